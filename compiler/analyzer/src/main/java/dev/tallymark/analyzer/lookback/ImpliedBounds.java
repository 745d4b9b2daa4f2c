package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Literals that are taken to hold together, and the constant bounds that follow from them. */
final class ImpliedBounds {
  /** No clock is further from 1970, so a bound beyond it says nothing about one. */
  private static final long MAX_CLOCK = 1L << 53;

  private final Needs needs;
  private final List<Literal> literals;
  private final List<ColumnRange> ranges;
  private @Nullable Function<Linear, List<Linear>> above;

  ImpliedBounds(Needs needs, List<Literal> literals) {
    this(needs, literals, List.of());
  }

  /**
   * No literals yet. It also bounds {@link FoldRanges} and {@link NonlinearTerms}, which takes more
   * work.
   */
  static ImpliedBounds given(List<ColumnRange> ranges, Program program) {
    return new ImpliedBounds(Needs.of(ColumnRange.statedIn(program, ranges)), List.of(), ranges);
  }

  private ImpliedBounds(Needs needs, List<Literal> literals, List<ColumnRange> ranges) {
    this.ranges = ranges;
    this.needs = needs;
    this.literals = literals;
  }

  ImpliedBounds and(List<? extends Literal> more) {
    return new ImpliedBounds(
        needs, Stream.<Literal>concat(literals.stream(), more.stream()).toList(), ranges);
  }

  /** With each term at or above its bound as well. */
  ImpliedBounds and(List<? extends Term> terms, LowerBounds bounds) {
    return and(atLeast(terms, bounds));
  }

  int size() {
    return literals.size();
  }

  LowerBounds lowerBounds(List<? extends Term> terms) {
    return new LowerBounds(terms.stream().map(this::lowerBound).toList());
  }

  /** Whether it can be shown that the term never exceeds the limit. */
  boolean provesAtMost(Term term, long limit) {
    return constantsAbove(Linear.of(term)).anyMatch(bound -> bound <= limit);
  }

  /** {@link Time#FOR_EVER} if none can be shown. */
  long upperBound(Term term) {
    return constantsAbove(Linear.of(term)).min().orElse(Time.FOR_EVER);
  }

  /** By how much the last of the waits can end after a time. {@link Time#FOR_EVER} if unknown. */
  long delayOf(List<List<Term>> waits, Variable time) {
    Function<Linear, List<Linear>> byTime = needs.upperBounds(literals, Set.of(time));
    return waits.stream()
        .mapToLong(
            wait ->
                wait.stream()
                    .map(Linear::of)
                    .flatMap(end -> Stream.concat(Stream.of(end), byTime.apply(end).stream()))
                    .mapToLong(end -> upperBound(end.relaxed().minus(Linear.of(time)).toTerm()))
                    .filter(millis -> millis < MAX_CLOCK / 8)
                    .min()
                    .orElse(Time.FOR_EVER))
        .reduce(0, Math::max);
  }

  /** The comparisons that hold each term at or above its bound. */
  static List<Literal> atLeast(List<? extends Term> terms, LowerBounds bounds) {
    var comparisons = new ArrayList<Literal>();
    for (int i = 0; i < terms.size(); i++) {
      if (bounds.get(i) != Time.NEVER) {
        comparisons.add(atLeast(terms.get(i), bounds.get(i)));
      }
    }
    return comparisons;
  }

  static Literal atLeast(Term term, long bound) {
    return new Literal.Comparison(
        Literal.Operator.GREATER_OR_EQUAL,
        term,
        new Term.Numeric(bound, term.type()),
        Span.NOWHERE);
  }

  static Literal atMost(Term term, long bound) {
    return new Literal.Comparison(
        Literal.Operator.LESS_OR_EQUAL, term, new Term.Numeric(bound, term.type()), Span.NOWHERE);
  }

  private long lowerBound(Term term) {
    if (!Linear.isInteger(term.type())) {
      return Time.NEVER;
    }
    return constantsAbove(Linear.of(term).times(-1))
        .map(bound -> -bound)
        .filter(bound -> bound > -MAX_CLOCK)
        .max()
        .orElse(Time.NEVER);
  }

  private LongStream constantsAbove(Linear term) {
    if (above == null) {
      ImpliedBounds all = ranges.isEmpty() ? this : withRanges();
      above = needs.upperBounds(all.literals);
      List<Literal> dividends = boundsOfDividends();
      if (!dividends.isEmpty()) {
        above = needs.upperBounds(all.and(dividends).literals);
      }
    }
    return above.apply(term).stream().filter(Linear::isConstant).mapToLong(Linear::constant);
  }

  private ImpliedBounds withRanges() {
    List<Literal> stated = FoldRanges.statedIn(literals, ranges);
    return new ImpliedBounds(needs, stated).and(NonlinearTerms.boundsIn(stated, needs));
  }

  /** Needs are upper bounds, so their analysis has no rule to bound a dividend from below. */
  private List<Literal> boundsOfDividends() {
    var found = new ArrayList<Literal>();
    for (Literal literal : literals) {
      if (literal instanceof Literal.Comparison comparison) {
        boundDividends(comparison.left(), found);
        boundDividends(comparison.right(), found);
      }
    }
    return found;
  }

  private void boundDividends(Term term, List<Literal> found) {
    if (!(term instanceof Term.Call call)) {
      return;
    }
    call.arguments().forEach(argument -> boundDividends(argument, found));
    if (call.functor() == Functor.DIVIDE
        && call.arguments().getLast() instanceof Term.Numeric(long divisor, _)
        && divisor > 0) {
      // Division rounds towards zero, so only a positive quotient starts at its multiple.
      long quotient = lowerBound(call);
      if (quotient > 0 && quotient < MAX_CLOCK / divisor) {
        found.add(atLeast(call.arguments().getFirst(), quotient * divisor));
      }
    }
  }
}
