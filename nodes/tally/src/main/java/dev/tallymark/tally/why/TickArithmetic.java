package dev.tallymark.tally.why;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Spells ticks as arithmetic. A probe often leaves out the negation that a tick was written for,
 * and the compiler allows no tick in a rule that waits for nothing.
 */
final class TickArithmetic {
  private static final long MAX_TICKS = 2_000;

  /** No clock is later, and a close can be. */
  private static final long LAST_CLOCK = 1L << 53;

  private final Subject subject;
  private final long first;
  private final long horizon;
  private boolean truncated;
  private boolean leavesOutLater;

  /** Ticks hold from {@code first} through {@code horizon}. */
  TickArithmetic(Subject subject, long first, long horizon) {
    this.subject = subject;
    this.first = first;
    this.horizon = Math.clamp(horizon, first - 1, Math.max(first, LAST_CLOCK));
  }

  /** With the ticks that hold now. */
  List<Literal> past(List<Literal> body) {
    return replace(body, false);
  }

  /** With those that are still to come as well, or at least the next one. */
  List<Literal> pastAndFuture(List<Literal> body) {
    return replace(body, true);
  }

  /** Whether early ticks have been left out, because there were too many. */
  boolean isTruncated() {
    return truncated;
  }

  /** Whether only the next tick has stood for all that are still to come. */
  boolean leavesOutLaterTicks() {
    return leavesOutLater;
  }

  private List<Literal> replace(List<Literal> body, boolean future) {
    var rest = new ArrayList<>(body);
    rest.removeIf(subject::isTick);
    for (Literal literal : body) {
      if (literal instanceof Literal.Atom atom
          && subject.relation(atom.relation()).kind() instanceof Relation.Tick tick) {
        Term time = atom.arguments().getFirst();
        if (time instanceof Term.Variable variable
            && !Variables.bound(rest, Set.of()).contains(variable)) {
          rest.add(range(variable, tick.period(), future, subject.needs().upperBounds(body)));
          rest.add(isWhole(time, tick.period()));
        } else {
          rest.addAll(tests(time, tick.period(), future));
        }
      }
    }
    return rest;
  }

  /** A row that has {@code w - 1h} in a column fixes its tick as well as one that has {@code w}. */
  private Literal range(
      Term.Variable time, long period, boolean future, Function<Linear, List<Linear>> above) {
    long least = -leastConstant(above.apply(Linear.of(time).times(-1)));
    long most = leastConstant(above.apply(Linear.of(time)));
    long from = Math.ceilDiv(Math.max(first, Math.min(least, LAST_CLOCK)), period);
    long end = Math.floorDiv(Math.min(most, LAST_CLOCK), period) + 1;
    long next = Math.floorDiv(horizon, period) + (future ? 2 : 1);
    long to = future && most < LAST_CLOCK && end - from <= MAX_TICKS ? end : Math.min(end, next);
    // If the first tick that the body allows is still further off, that one stands for the rest.
    to = future && to < end ? Math.max(to, from + 1) : to;
    leavesOutLater |= future && to < end;
    truncated |= to - from > MAX_TICKS;
    return new Literal.Range(
        time,
        new Term.Numeric(Math.max(from, to - MAX_TICKS) * period, time.type()),
        new Term.Numeric(Math.max(from, to) * period, time.type()),
        Optional.of(new Term.Numeric(period, time.type())),
        Span.NOWHERE);
  }

  static long leastConstant(List<Linear> bounds) {
    return bounds.stream()
        .filter(Linear::isConstant)
        .mapToLong(Linear::constant)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private List<Literal> tests(Term time, long period, boolean future) {
    var tests = new ArrayList<Literal>();
    tests.add(isWhole(time, period));
    tests.add(compare(Operator.GREATER_OR_EQUAL, time, first));
    if (!future) {
      tests.add(compare(Operator.LESS_OR_EQUAL, time, horizon));
    }
    return tests;
  }

  /** In this form the planner sees the period, and has the depots fold each window themselves. */
  private static Literal isWhole(Term time, long period) {
    List<Term> arguments = List.of(time, new Term.Numeric(period, Type.NUMBER));
    return Literals.equal(time, new Term.Call(Functor.BUCKET, arguments, time.type()));
  }

  private static Literal compare(Operator operator, Term time, long limit) {
    return new Literal.Comparison(
        operator, time, new Term.Numeric(limit, time.type()), Span.NOWHERE);
  }
}
