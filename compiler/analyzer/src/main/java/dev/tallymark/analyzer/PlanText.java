package dev.tallymark.analyzer;

import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Term;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A plan in full, for those who work on the planner. Analysts get {@code explain}. */
public final class PlanText {
  private PlanText() {}

  public static String of(Plan plan) {
    var text = new StringBuilder();
    for (int i = 0; i < plan.stages().size(); i++) {
      Stage stage = plan.stages().get(i);
      text.append("stage ").append(i).append(stage.stateless() ? ", stateless\n" : "\n");
      Stream.of(
              stage.tables().stream().filter(t -> !t.complete().isEmpty()).map(PlanText::of),
              stage.strata().stream().flatMap(List::stream).map(PlanText::of),
              stage.sends().stream().map(PlanText::of),
              stage.compactions().stream().map(PlanText::of))
          .flatMap(lines -> lines)
          .forEach(line -> text.append("  ").append(line).append('\n'));
    }
    return text.toString();
  }

  public static String of(Step step) {
    String rule = Printer.print(Steps.asRule(step));
    return switch (step) {
      case Step.Join _ -> "join " + rule;
      case Step.Rank(var head, var members) ->
          "rank " + Printer.print(head) + " :- " + Printer.print(members) + ".";
      case Step.Decide decide ->
          "decide "
              + rule
              + " after "
              + of(decide.need())
              + decide.order().map(order -> " in order of " + Printer.print(order)).orElse("");
    };
  }

  public static String of(List<Wait> waits) {
    return waits.stream().map(PlanText::of).collect(Collectors.joining("; ", "[", "]"));
  }

  public static String of(Compaction compaction) {
    return switch (compaction) {
      case Compaction.Superseded(var relation, _, var by, var after, _) ->
          "supersede " + relation + " by " + by + " after " + of(after);
      case Compaction.Recomputed(var relation, var tables) ->
          "recompute " + String.join(", ", tables) + " from " + relation;
      case Compaction.Purged(var relation, _, var after) ->
          "purge " + relation + " after " + of(after);
      case Compaction.Summarized(var relation, var group, long enough, var least, var greatest) ->
          "summarize %s by (%s): %d, least (%s), greatest (%s)"
              .formatted(relation, terms(group), enough, terms(least), terms(greatest));
      case Compaction.Recent(var relation, int rows) ->
          "keep the latest " + rows + " of " + relation;
    };
  }

  private static String of(Table table) {
    return "%s %s(%s) complete %s spent %s"
        .formatted(
            table.arranged().isPresent() ? "arranged" : table.received() ? "receive" : "table",
            table.relation().name(),
            terms(table.row()),
            of(table.complete()),
            of(table.spent()));
  }

  private static String of(Send send) {
    return switch (send) {
      case Send.ByKey(var relation, int stage, var key, int home, int sample) ->
          "send "
              + relation
              + " to "
              + stage
              + " by "
              + key
              + (home == 0 ? "" : " at shard " + home)
              + (sample == 0 ? "" : ", only " + sample);
      case Send.Broadcast(var relation, int stage) -> "broadcast " + relation + " to " + stage;
      case Send.Answer(var relation, _) -> "answer " + relation;
    };
  }

  private static String of(Wait wait) {
    String until = wait.through().isEmpty() ? " for ever" : " through " + terms(wait.through());
    return switch (wait) {
      case Wait.Ticks _ -> "ticks" + until;
      case Wait.Close close -> close.stream() + " at " + of(close.owners()) + until;
    };
  }

  private static String of(Wait.Owners owners) {
    return switch (owners) {
      case Wait.Every _ -> "all";
      case Wait.AllBut(var excluded) -> "all but " + String.join(", ", excluded);
      case Wait.One(var depot) -> Printer.print(depot);
      case Wait.Group(var depot, var body) ->
          "{" + Printer.print(depot) + ": " + Printer.print(body) + "}";
    };
  }

  private static String terms(List<? extends Term> terms) {
    return terms.stream().map(Printer::print).collect(Collectors.joining(", "));
  }
}
