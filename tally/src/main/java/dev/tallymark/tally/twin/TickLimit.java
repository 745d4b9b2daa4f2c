package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a program's engines from making ticks of which nothing can come yet.
 *
 * <p>Whatever follows from a tick waits for a close at or after it. So no tick is of use beyond the
 * furthest of the closes that such rules wait for, however far ahead some other depot has closed.
 * The engines are given a cut with that horizon, so they keep all that a later tick may meet.
 *
 * <p>The limit depends on the plan and the cut alone, and rises with the cut. So a stage never
 * counts on a tick that an earlier stage, at any shard, has not made.
 */
final class TickLimit {
  private final Plan plan;
  private final List<Wait.Close> closes;

  TickLimit(Plan plan) {
    this.plan = plan;
    closes = plan.ticks() ? closesAroundTicks(plan) : List.of();
  }

  /** The same object, if the limit makes no difference. */
  Cut apply(Cut cut) {
    long limit = closes.isEmpty() ? Time.FOR_EVER : Time.NEVER;
    for (Wait.Close close : closes) {
      limit = Math.max(limit, furthest(close, cut));
    }
    return limit >= cut.horizon() ? cut : cut.withHorizon(limit);
  }

  private long furthest(Wait.Close close, Cut cut) {
    int stream = plan.schema().streamNumber(close.stream());
    return switch (close.owners()) {
      case Wait.Every _ -> cut.through(stream);
      case Wait.One(Term.Symbol(String depot)) -> cut.through(stream, depot);
      case Wait.One _, Wait.Group _ -> cut.furthest(stream);
    };
  }

  /** The waits of all that follows from a tick, and of all whose tuples are joined with that. */
  private static List<Wait.Close> closesAroundTicks(Plan plan) {
    List<Step> steps =
        plan.stages().stream()
            .flatMap(stage -> stage.strata().stream())
            .flatMap(List::stream)
            .toList();
    var around = new HashSet<String>();
    plan.stages().stream()
        .flatMap(stage -> stage.tables().stream())
        .filter(table -> table.relation().kind() instanceof Relation.Tick)
        .forEach(table -> around.add(table.relation().name()));
    for (int before = -1; before != around.size(); ) {
      before = around.size();
      steps.stream()
          .filter(step -> reads(step).anyMatch(around::contains))
          .forEach(step -> around.add(step.head().relation()));
    }
    for (int before = -1; before != around.size(); ) {
      before = around.size();
      stepsOf(around, steps).stream().flatMap(TickLimit::drivers).forEach(around::add);
    }
    return stepsOf(around, steps).stream()
        .flatMap(
            step -> step instanceof Step.Decide decide ? decide.need().stream() : Stream.empty())
        .filter(Wait.Close.class::isInstance)
        .map(Wait.Close.class::cast)
        .toList();
  }

  private static List<Step> stepsOf(Set<String> relations, List<Step> steps) {
    return steps.stream().filter(step -> relations.contains(step.head().relation())).toList();
  }

  private static Stream<String> reads(Step step) {
    List<? extends Literal> body =
        switch (step) {
          case Step.Join join -> join.body();
          case Step.Decide decide -> List.of(decide.candidate(), decide.point());
          case Step.Rank rank -> List.of(rank.members());
        };
    return Literals.atoms(body).stream().map(Literal.Atom::relation);
  }

  private static Stream<String> drivers(Step step) {
    return step instanceof Step.Decide decide
        ? Stream.of(decide.candidate().relation())
        : reads(step);
  }
}
