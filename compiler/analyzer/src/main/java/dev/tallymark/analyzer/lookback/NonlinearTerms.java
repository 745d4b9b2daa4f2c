package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Interval;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.ValueRanges;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/** Bounds products, quotients and roundings by a variable, from the intervals of their operands. */
final class NonlinearTerms {
  private static final BigInteger LAST_CLOCK = BigInteger.valueOf(LookBack.LAST_CLOCK);

  private final ValueRanges ranges;
  private final List<Literal> found = new ArrayList<>();

  private NonlinearTerms(ValueRanges ranges) {
    this.ranges = ranges;
  }

  /** Comparisons that hold of every binding of the body. */
  static List<Literal> boundsIn(List<Literal> body, Needs needs) {
    var terms = new NonlinearTerms(needs.ranges().within(body));
    for (Literal literal : body) {
      if (literal instanceof Literal.Comparison comparison) {
        terms.visit(comparison.left());
        terms.visit(comparison.right());
      }
    }
    return terms.found.stream().distinct().toList();
  }

  private void visit(Term term) {
    if (!(term instanceof Term.Call call) || !Linear.isInteger(call.type())) {
      return;
    }
    call.arguments().forEach(this::visit);
    if (call.arguments().size() != 2 || Variables.of(call.arguments().getLast()).isEmpty()) {
      return;
    }
    if (call.functor() == Functor.BUCKET && Linear.isInteger(call.arguments().getLast().type())) {
      Interval width = ranges.of(call.arguments().getLast());
      if (width.low().signum() > 0 && isSmall(width)) {
        Term rest =
            Linear.of(ranges.exact(call.arguments().getFirst())).minus(Linear.of(call)).toTerm();
        found.add(ImpliedBounds.atMost(rest, width.high().longValueExact() - 1));
      }
    } else if (call.functor() == Functor.DIVIDE
        || call.functor() == Functor.MODULO
        || (call.functor() == Functor.MULTIPLY
            && !Variables.of(call.arguments().getFirst()).isEmpty())) {
      Interval values = ranges.of(call);
      if (isSmall(values)) {
        found.add(ImpliedBounds.atLeast(call, values.low().longValueExact()));
        found.add(ImpliedBounds.atMost(call, values.high().longValueExact()));
      }
    }
  }

  private static boolean isSmall(Interval values) {
    return values.low().abs().max(values.high().abs()).compareTo(LAST_CLOCK) < 0;
  }
}
