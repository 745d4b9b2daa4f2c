package dev.tallymark.analyzer;

import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.List;

/** Plans programs over the Northgate schema, and reads parts of the plans as text. */
public final class Plans {
  public static final Layout ONE_PROCESS = new Layout.OneProcess();
  public static final Layout SHARDED = new Layout.Fleet(4);

  private Plans() {}

  public static Result<Plan> compile(String text, Layout layout) {
    return Compiler.compile(Analyzed.SCHEMA, new Source("test.dl", text), layout);
  }

  public static Plan plan(String text, Layout layout) {
    Result<Plan> result = compile(text, layout);
    return result
        .value()
        .orElseThrow(() -> new AssertionError(Diagnostics.render(result.diagnostics())));
  }

  public static Plan example(String name, Layout layout) {
    return plan(Analyzed.example(name).text(), layout);
  }

  /** The steps of a plan for one process. */
  public static List<String> steps(String text) {
    return steps(plan(text, ONE_PROCESS), 0);
  }

  /** Without the numbers that keep made-up variables apart. */
  public static List<String> steps(Plan plan, int stage) {
    return plan.stages().get(stage).strata().stream()
        .flatMap(List::stream)
        .map(step -> PlanText.of(step).replaceAll("[#^]\\d+", ""))
        .toList();
  }

  /** What a stage sends on, as in {@code late(parcel, route) to 1 by route}. */
  public static List<String> sends(Plan plan, int stage) {
    var sends = new ArrayList<String>();
    for (Send send : plan.stages().get(stage).sends()) {
      List<String> columns =
          table(plan, stage, send.relation()).row().stream().map(Term.Variable::name).toList();
      String row = send.relation() + "(" + String.join(", ", columns) + ")";
      switch (send) {
        case Send.ByKey(_, int to, var key, _, _) ->
            sends.add(row + " to " + to + " by " + key.stream().map(columns::get).toList());
        case Send.Broadcast(_, int to) -> sends.add(row + " to all of " + to);
        case Send.Answer _ -> {}
      }
    }
    return sends;
  }

  public static Table table(Plan plan, int stage, String relation) {
    return plan.stages().get(stage).tables().stream()
        .filter(table -> table.relation().name().equals(relation))
        .findFirst()
        .orElseThrow(() -> new AssertionError(relation + " is not in\n" + PlanText.of(plan)));
  }
}
