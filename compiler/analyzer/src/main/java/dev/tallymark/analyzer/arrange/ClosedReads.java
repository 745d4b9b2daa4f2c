package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import java.util.List;

/**
 * Tells whether a plan derives nothing from a row of a reference until a close covers that row. The
 * rows that are not closed can then be taken away again, as they must be when the office is lost.
 */
public final class ClosedReads {
  private ClosedReads() {}

  /** {@code table} is an arranged one of the stage, with the rows' clocks in that column. */
  public static boolean areAll(Plan plan, Stage stage, String table, int clock) {
    return stage.sends().stream().noneMatch(send -> send.relation().equals(table))
        && stepsOf(stage).stream().allMatch(step -> waits(plan, step, table, clock));
  }

  private static boolean waits(Plan plan, Step step, String table, int clock) {
    return switch (step) {
      case Step.Rank rank -> !rank.members().relation().equals(table);
      case Step.Decide decide ->
          !decide.candidate().relation().equals(table)
              && (!decide.cancelsAtOnce() || uses(decide.point().body(), table).isEmpty());
      case Step.Join join ->
          uses(join.body(), table).stream()
              .allMatch(
                  row ->
                      Literals.atoms(join.body()).stream()
                          .anyMatch(other -> hasFound(plan, other, row.arguments().get(clock))));
    };
  }

  /** Whether the atom gives that time as the latest change of a key, which a close has decided. */
  private static boolean hasFound(Plan plan, Atom atom, Term time) {
    int column = atom.arguments().indexOf(time);
    List<Step> rules =
        plan.stages().stream()
            .flatMap(stage -> stepsOf(stage).stream())
            .filter(step -> step.head().relation().equals(atom.relation()))
            .toList();
    return column >= 0
        && !rules.isEmpty()
        && rules.stream()
            .allMatch(
                rule ->
                    rule instanceof Step.Decide decide
                        && decide.point() instanceof Literal.Aggregate latest
                        && latest.result().equals(rule.head().arguments().get(column))
                        && isLatestChange(plan, latest));
  }

  private static boolean isLatestChange(Plan plan, Literal.Aggregate latest) {
    return latest.fold() == Literal.Fold.MAX
        && Literals.atoms(latest.body()).stream()
            .allMatch(
                atom ->
                    plan.stages().stream()
                        .flatMap(stage -> stage.tables().stream())
                        .filter(table -> table.relation().name().equals(atom.relation()))
                        .flatMap(table -> table.arranged().stream())
                        .anyMatch(spec -> plan.schema().isReference(spec.stream())));
  }

  private static List<Atom> uses(List<Literal> body, String table) {
    return Literals.atoms(body).stream().filter(atom -> atom.relation().equals(table)).toList();
  }

  private static List<Step> stepsOf(Stage stage) {
    return stage.strata().stream().flatMap(List::stream).toList();
  }
}
