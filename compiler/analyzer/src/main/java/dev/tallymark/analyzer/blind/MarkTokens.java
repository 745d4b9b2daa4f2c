package dev.tallymark.analyzer.blind;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.BlindedColumns;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.UnaryOperator;

/** Gives the role {@link Column.Role#BLINDED} to each column of a plan that has blinded values. */
final class MarkTokens {
  private MarkTokens() {}

  static Plan apply(Plan plan) {
    var relations = new LinkedHashMap<String, Relation>();
    var rules = new ArrayList<Rule>();
    for (Stage stage : plan.stages()) {
      stage.tables().forEach(table -> relations.put(table.relation().name(), table.relation()));
      stage.strata().forEach(steps -> steps.forEach(step -> rules.add(Steps.asRule(step))));
    }
    var columns = BlindedColumns.of(new Program(plan.schema(), relations, rules, List.of()));
    var stages = new ArrayList<Stage>();
    var outputs = new ArrayList<>(plan.outputs());
    for (Stage stage : plan.stages()) {
      List<Table> tables = stage.tables().stream().map(table -> marked(table, columns)).toList();
      stages.add(stage.with(tables, stage.strata()));
      for (Send send : stage.sends()) {
        if (send instanceof Send.Answer(String relation, int output)) {
          outputs.set(output, marked(outputs.get(output), columns.in(relation)));
        }
      }
    }
    return with(plan, stages, outputs);
  }

  /**
   * A table whose life would depend on the depot that a token names waits for every depot instead.
   * Its rows are then kept longer, and no answer waits for that.
   */
  static Plan withWiderLifetimes(Plan marked) {
    List<Stage> stages =
        marked.stages().stream()
            .map(
                stage ->
                    stage.with(
                        stage.tables().stream().map(MarkTokens::withWiderLifetime).toList(),
                        stage.strata()))
            .toList();
    return with(marked, stages, marked.outputs());
  }

  private static Table withWiderLifetime(Table table) {
    List<Variable> tokens =
        Arrays.stream(table.relation().columnsWith(Column.Role.BLINDED))
            .mapToObj(table.row()::get)
            .toList();
    UnaryOperator<Wait> widen =
        wait ->
            wait instanceof Wait.Close close
                    && !Collections.disjoint(TokenUses.variables(List.of(wait)), tokens)
                ? new Wait.Close(close.stream(), new Wait.Every(), close.through())
                : wait;
    return new Table(
        table.relation(),
        table.received(),
        table.row(),
        table.complete().stream().map(widen).toList(),
        table.spent().stream().map(widen).toList(),
        table.arranged());
  }

  /** For one process, whose answers hold values even where an output is a stream. */
  static Plan none(Plan plan) {
    return with(
        plan,
        plan.stages(),
        plan.outputs().stream().map(output -> marked(output, new BitSet())).toList());
  }

  private static Plan with(Plan plan, List<Stage> stages, List<Relation> outputs) {
    return new Plan(
        plan.schema(),
        List.copyOf(stages),
        List.copyOf(outputs),
        plan.streams(),
        plan.ticks(),
        plan.emptyGroups(),
        plan.awaitsBounds());
  }

  private static Table marked(Table table, BlindedColumns columns) {
    return new Table(
        marked(table.relation(), columns.in(table.relation().name())),
        table.received(),
        table.row(),
        table.complete(),
        table.spent(),
        table.arranged());
  }

  private static Relation marked(Relation relation, BitSet blinded) {
    var columns = new ArrayList<Column>();
    for (Column column : relation.columns()) {
      Column.Role role = blinded.get(columns.size()) ? Column.Role.BLINDED : Column.Role.PLAIN;
      columns.add(column.isOrdinary() ? new Column(column.name(), column.type(), role) : column);
    }
    return columns.equals(relation.columns())
        ? relation
        : new Relation(relation.name(), List.copyOf(columns), relation.kind(), relation.span());
  }
}
