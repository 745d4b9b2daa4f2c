package dev.tallymark.analyzer.blind;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The last line of defence for blinded values. A depot blinds exactly the columns that the finished
 * plan marks as {@link Column.Role#BLINDED}, so this check reads those marks and the schema, and
 * trusts none of the passes that made them. At the depots an unmarked column may get only values
 * that are known to be open. On the shards a marked column may be used only as a token can.
 */
public final class TokenCheck {
  private final Schema schema;
  private final Map<String, Relation> relations = new HashMap<>();
  private final Set<String> read = new HashSet<>();
  private final Set<Diagnostic> refusals = new LinkedHashSet<>();

  private TokenCheck(Schema schema) {
    this.schema = schema;
    schema.streams().forEach(stream -> relations.put(stream.name(), stream));
  }

  /** For a plan that is laid out for a fleet. */
  public static Result<Plan> check(Plan plan) {
    var check = new TokenCheck(plan.schema());
    for (Stage stage : plan.stages()) {
      stage.tables().forEach(check::note);
      steps(stage).forEach(step -> check.read.addAll(Steps.inputs(step)));
    }
    check.atDepots(plan.stages().getFirst());
    plan.stages().stream().skip(1).forEach(stage -> check.onShards(stage, plan));
    return Result.of(plan, List.copyOf(check.refusals));
  }

  /** The ways in which a blinded value could leave a depot's stage in the clear. */
  public static List<Diagnostic> leaksAtDepots(Stage stage, Schema schema) {
    var check = new TokenCheck(schema);
    if (stage.tables().stream().anyMatch(table -> marks(table.relation()).length > 0)) {
      stage
          .tables()
          .forEach(table -> check.relations.put(table.relation().name(), table.relation()));
      check.atDepots(stage);
    }
    return List.copyOf(check.refusals);
  }

  private static List<Step> steps(Stage stage) {
    return stage.strata().stream().flatMap(List::stream).toList();
  }

  private void note(Table table) {
    Relation relation = table.relation();
    if (!Arrays.equals(
        marks(relation), marks(relations.computeIfAbsent(relation.name(), _ -> relation)))) {
      refusals.add(TokenRefusals.leak("as stages disagree on what it is", relation.span()));
    }
  }

  private static int[] marks(Relation relation) {
    return relation.columnsWith(Column.Role.BLINDED);
  }

  private boolean isMarked(String relation, int column) {
    return relation(relation).columns().get(column).role() == Column.Role.BLINDED;
  }

  private Relation relation(String name) {
    return requireNonNull(relations.get(name), name);
  }

  private void atDepots(Stage stage) {
    for (Step step : steps(stage)) {
      Atom head = step.head();
      Set<Variable> open = open(Steps.asRule(step).body(), Set.of());
      for (int column = 0; column < head.arguments().size(); column++) {
        if (!isMarked(head.relation(), column)
            && !open.containsAll(Variables.of(head.arguments().get(column)))) {
          refusals.add(TokenRefusals.leak("in `" + head.relation() + "`", head.span()));
        }
      }
      // A need leaves with every tuple that rests on it, and is never blinded.
      if (step instanceof Step.Decide decide) {
        Set<Variable> awaited = TokenUses.variables(decide.need());
        awaited.retainAll(Variables.of(decide.candidate()));
        if (!open.containsAll(awaited)) {
          refusals.add(TokenRefusals.inNeed(decide.point().span()));
        }
      }
      if (stage.sends().stream().anyMatch(send -> send.relation().equals(head.relation()))
          && Arrays.stream(marks(relation(head.relation())))
              .anyMatch(column -> head.arguments().get(column).type() != Type.SYMBOL)) {
        refusals.add(TokenRefusals.number(head.span()));
      }
    }
  }

  /** The variables whose values come from unmarked columns, constants and counts alone. */
  private Set<Variable> open(List<Literal> body, Set<Variable> openOutside) {
    var open = new HashSet<>(openOutside);
    var blinded = new HashSet<Variable>();
    for (Literal literal : body) {
      if (literal instanceof Atom atom) {
        for (int column = 0; column < atom.arguments().size(); column++) {
          (isMarked(atom.relation(), column) ? blinded : open)
              .addAll(Variables.of(atom.arguments().get(column)));
        }
      }
    }
    open.removeAll(blinded);
    List<Literal> definitions =
        body.stream()
            .filter(l -> l instanceof Literal.Comparison || l instanceof Literal.Range)
            .toList();
    for (int before = -1; before != open.size(); ) {
      before = open.size();
      open.addAll(Variables.bound(definitions, open));
      for (Literal literal : body) {
        if (literal instanceof Literal.Aggregate aggregate
            && open(aggregate.body(), open)
                .containsAll(Variables.ofTerms(aggregate.target().stream().toList()))) {
          open.add(aggregate.result());
        }
      }
      open.removeAll(blinded);
    }
    return open;
  }

  private void onShards(Stage stage, Plan plan) {
    for (Step step : steps(stage)) {
      refusals.addAll(
          TokenUses.misuses(step, this::isMarked, !read.contains(step.head().relation())));
    }
    stage.tables().forEach(table -> checkTable(table, stage));
    for (Send send : stage.sends()) {
      if (send instanceof Send.Answer(String relation, int output)
          && !Arrays.equals(marks(relation(relation)), plan.tokenColumns(output))) {
        refusals.add(TokenRefusals.stored(relation(relation).span()));
      }
    }
  }

  private void checkTable(Table table, Stage stage) {
    Relation relation = table.relation();
    var waits = new ArrayList<>(table.complete());
    waits.addAll(table.spent());
    for (Compaction compaction : stage.compactions()) {
      if (compaction instanceof Compaction.Superseded later && later.by().equals(relation.name())) {
        waits.addAll(later.after());
      }
    }
    Set<Variable> awaited = TokenUses.variables(waits);
    for (int column : marks(relation)) {
      if (refusals.isEmpty() && awaited.contains(table.row().get(column))) {
        refusals.add(TokenRefusals.awaited(relation.span()));
      }
    }
    if (table.arranged().filter(spec -> !isMarkedAsArranged(relation, spec)).isPresent()) {
      refusals.add(TokenRefusals.leak("in the rows of an arrangement", relation.span()));
    }
  }

  /** The depots blind an arrangement's rows by the schema, whatever the plan says. */
  private boolean isMarkedAsArranged(Relation relation, ArrangementSpec spec) {
    return spec.isAllowedBy(schema) && Arrays.equals(marks(relation), spec.tokenIndexes(schema));
  }
}
