package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** The deadlines that an old version's tables and ticks had set by the time of a change. */
final class OpenDeadlines {
  /** So many ticks are looked at on each side of the last one whose wait has ended. */
  private static final int TICKS = 32;

  private OpenDeadlines() {}

  /**
   * A rule for each way whose deadlines need no fact. It gives the names, and then each of their
   * deadlines up to that time.
   */
  static List<Rule> past(
      String relation, Derivations old, List<Way> ways, Set<Integer> names, long at) {
    var rules = new ArrayList<Rule>();
    for (Way way : ways) {
      OpenWaits.Evaluated listed =
          OpenWaits.evaluate(withRecentTicks(way, old, at), way.waits(), Set.of(), old.needs());
      var row = new ArrayList<>(names.stream().map(way.row()::get).toList());
      if (!listed.ends().isEmpty()
          && listed.ends().stream().noneMatch(List::isEmpty)
          && listed.known().containsAll(Variables.ofTerms(row))) {
        var deadline = new Variable("the deadline", Type.TIME);
        row.add(deadline);
        List<Literal> isPast =
            List.of(
                Literals.equal(deadline, StampTests.greatest(listed.ends())),
                ImpliedBounds.atMost(deadline, at));
        rules.add(
            new Rule(
                new Literal.Atom(relation, List.copyOf(row), Span.NOWHERE),
                Literals.concat(listed.conditions(), isPast),
                Span.NOWHERE));
      }
    }
    return rules;
  }

  /** The rule that keeps, of the deadlines in {@code past}, only the last for each of the names. */
  static Rule last(String relation, Relation past) {
    List<Term> row = RowTest.rowOf(past);
    List<Term> names = row.subList(0, row.size() - 1);
    var each = new Variable("each deadline", Type.TIME);
    var last = new Variable("last deadline", Type.TIME);
    Function<Term, List<Term>> with =
        time -> Stream.concat(names.stream(), Stream.of(time)).toList();
    return new Rule(
        new Literal.Atom(relation, with.apply(last), Span.NOWHERE),
        List.of(
            new Literal.Atom(past.name(), row, Span.NOWHERE),
            new Literal.Aggregate(
                last,
                Literal.Fold.MAX,
                Optional.of(each),
                List.of(each),
                List.copyOf(Variables.ofTerms(names)),
                List.of(new Literal.Atom(past.name(), with.apply(each), Span.NOWHERE)),
                Span.NOWHERE)),
        Span.NOWHERE);
  }

  /** The ticks of a way that no table picks. */
  static List<Literal> freeTicks(Way way, Derivations version) {
    Set<Variable> listed =
        Variables.bound(way.body().stream().filter(version.needs()::timeless).toList(), Set.of());
    return way.body().stream()
        .filter(one -> version.tickOf(one).isPresent() && !listed.containsAll(Variables.of(one)))
        .toList();
  }

  private static List<Literal> withRecentTicks(Way way, Derivations old, long at) {
    var body = new ArrayList<>(way.body());
    for (Literal atom : freeTicks(way, old)) {
      long period = old.tickOf(atom).orElseThrow().period();
      Variable tick = Variables.of(atom).iterator().next();
      var bounds = new ImpliedBounds(old.needs(), way.body());
      long delay =
          way.waits().stream()
              .mapToLong(
                  wait ->
                      wait.stream()
                          .map(time -> Linear.of(time).minus(Linear.of(tick)).toTerm())
                          .mapToLong(bounds::upperBound)
                          .min()
                          .orElse(Time.FOR_EVER))
              .filter(millis -> millis < LookBack.LAST_CLOCK / 8)
              .reduce(0, Math::max);
      long last = Math.floorDiv(at - delay, period) * period;
      long reach = Math.min(TICKS, LookBack.LAST_CLOCK / period + 1) * period;
      body.add(
          new Literal.Range(
              tick,
              new Term.Numeric(last - reach, tick.type()),
              new Term.Numeric(last + reach, tick.type()),
              Optional.of(new Term.Numeric(period, tick.type())),
              Span.NOWHERE));
    }
    return body;
  }
}
