package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The constant lower bounds that a join's comparisons put on the clocks of its rows. From {@code u
 * >= 100, u <= t + 10} it finds that {@code t} is at least 90. It reads only comparisons between
 * constants and clocks with a constant added, where nothing can overflow.
 */
final class LeastClocks {
  private static final int MOST_COMPARISONS = 64;
  private static final int ROUNDS = 4;
  private static final long LARGEST_CONSTANT = 1L << 56;

  /** A clock plus a constant, or the constant alone. */
  private record Shifted(Optional<Term> clock, long offset) {}

  private record AtMost(Shifted low, Shifted high) {}

  private final Set<Term> clocks;
  private final Map<Term, Long> least = new HashMap<>();

  LeastClocks(Set<Term> clocks, List<Comparison> comparisons) {
    this.clocks = clocks;
    var orders = new ArrayList<AtMost>();
    for (Comparison one : comparisons.stream().limit(MOST_COMPARISONS).toList()) {
      if (shifted(one.left()).orElse(null) instanceof Shifted left
          && shifted(one.right()).orElse(null) instanceof Shifted right) {
        switch (one.operator()) {
          case LESS, LESS_OR_EQUAL -> orders.add(new AtMost(left, right));
          case GREATER, GREATER_OR_EQUAL -> orders.add(new AtMost(right, left));
          default -> {}
        }
      }
    }
    for (int round = 0; round < ROUNDS; round++) {
      orders.forEach(this::raise);
    }
  }

  /** {@link Time#NEVER} if nothing bounds it. */
  long of(Term clock) {
    return least.getOrDefault(clock, Time.NEVER);
  }

  private void raise(AtMost order) {
    long low = order.low.clock.map(this::of).orElse(0L);
    long bound = low + order.low.offset - order.high.offset;
    if (low != Time.NEVER && Math.abs(bound) < LARGEST_CONSTANT) {
      order.high.clock.ifPresent(clock -> least.merge(clock, bound, Math::max));
    }
  }

  private Optional<Shifted> shifted(Term term) {
    if (term instanceof Term.Call(Functor functor, List<Term> parts, _)
        && (functor == Functor.ADD || functor == Functor.SUBTRACT)
        && clocks.contains(parts.getFirst())) {
      return constant(parts.getLast())
          .map(by -> new Shifted(Optional.of(parts.getFirst()), functor == Functor.ADD ? by : -by));
    }
    return clocks.contains(term)
        ? Optional.of(new Shifted(Optional.of(term), 0))
        : constant(term).map(value -> new Shifted(Optional.empty(), value));
  }

  private static Optional<Long> constant(Term term) {
    return term instanceof Term.Numeric(long bits, var type)
            && Linear.isInteger(type)
            && -LARGEST_CONSTANT < bits
            && bits < LARGEST_CONSTANT
        ? Optional.of(bits)
        : Optional.empty();
  }
}
