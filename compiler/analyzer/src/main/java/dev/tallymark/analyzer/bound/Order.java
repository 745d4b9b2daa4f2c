package dev.tallymark.analyzer.bound;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Compares terms, for all values of their variables. It may fail to prove; it is never wrong. */
public final class Order {
  /** Stands for "no bound found". */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  /** Each {@code min} or {@code max} splits a proof in two, so only this many are opened. */
  private static final int MAX_SPLITS = 6;

  private static final int MOST_REMEMBERED = 1 << 14;

  /** The suprema that have been found so far, of terms with no constant. */
  private static final ScopedValue<Map<Linear, Long>> FOUND = ScopedValue.newInstance();

  private Order() {}

  /**
   * Does some work, in which each proof is paid for once. The planner asks the same of every rule
   * that guards have copied, and again for each placement that it tries.
   */
  public static <T> T remembering(Supplier<T> work) {
    return FOUND.isBound() ? work.get() : ScopedValue.where(FOUND, new HashMap<>()).call(work::get);
  }

  public static boolean atMost(Linear a, Linear b) {
    return a.equals(b) || excess(a, b) <= 0;
  }

  /** A number that {@code a - b} never exceeds. */
  public static long excess(Linear a, Linear b) {
    try {
      return supremum(a.minus(b), MAX_SPLITS);
    } catch (ArithmeticException tooLarge) {
      return UNBOUNDED;
    }
  }

  /**
   * The same where {@code b} is the time of a wait. One with no value is the earliest of all, so it
   * has no least length, whatever a {@code max} around it seems to say.
   */
  public static long excessOverWait(Linear a, Linear b) {
    return PartialCalls.haveValuesWith(List.of(b), List.of(a)) ? excess(a, b) : UNBOUNDED;
  }

  /** Whether the least of {@code a} is at most the least of {@code b}; that of none is for ever. */
  public static boolean leastAtMost(List<Linear> a, List<Linear> b) {
    return b.stream().allMatch(high -> a.stream().anyMatch(low -> atMost(low, high)));
  }

  /** The same least value, without the terms that never decide it. */
  public static List<Linear> least(Collection<Linear> terms) {
    var kept = new ArrayList<Linear>();
    for (Linear term : terms) {
      if (kept.stream().noneMatch(other -> atMost(other, term))) {
        kept.removeIf(other -> atMost(term, other));
        kept.add(term);
      }
    }
    return List.copyOf(kept);
  }

  /** The upper bounds that hold, and have a value, when all of {@code a} or all of {@code b} do. */
  public static List<Linear> either(List<Linear> a, List<Linear> b) {
    var common = new ArrayList<Linear>();
    for (Linear one : a) {
      for (Linear other : b) {
        higher(one, other)
            .or(() -> higherLine(one, other))
            .or(() -> higher(PartialCalls.total(one), PartialCalls.total(other)))
            .map(
                bound ->
                    PartialCalls.haveValuesWith(List.of(bound), a)
                            && PartialCalls.haveValuesWith(List.of(bound), b)
                        ? bound
                        : max(PartialCalls.total(one), PartialCalls.total(other)))
            .ifPresent(common::add);
      }
    }
    return least(common);
  }

  /** Those of {@code bounds} that hold, and have a value, wherever all of {@code others} do. */
  public static List<Linear> impliedBy(List<Linear> bounds, List<Linear> others) {
    return bounds.stream()
        .filter(bound -> leastAtMost(others, List.of(bound)))
        .filter(bound -> PartialCalls.haveValuesWith(List.of(bound), others))
        .toList();
  }

  /** The greater of the two, as a {@code max} if neither always is. */
  static Linear max(Linear a, Linear b) {
    return higher(a, b)
        .orElseGet(() -> Linear.of(Linear.call(Functor.MAX, a.toTerm(), b.toTerm())));
  }

  private static Optional<Linear> higher(Linear a, Linear b) {
    return atMost(b, a) ? Optional.of(a) : atMost(a, b) ? Optional.of(b) : Optional.empty();
  }

  private static Optional<Linear> higherLine(Linear a, Linear b) {
    try {
      return higher(a.relaxed(), b.relaxed());
    } catch (ArithmeticException tooLarge) {
      return Optional.empty();
    }
  }

  private static long supremum(Linear term, int splits) {
    if (term.isConstant()) {
      return term.constant();
    }
    // Replacing a bucket by a line loses up to its width; rounding to the step wins that back.
    long loose = remembered(new Linear(term.parts(), 0), splits);
    return loose == UNBOUNDED
        ? UNBOUNDED
        : Math.addExact(Linear.roundDown(loose, term.step()), term.constant());
  }

  private static long remembered(Linear parts, int splits) {
    if (splits < MAX_SPLITS || !FOUND.isBound()) {
      return supremumOfParts(parts, splits);
    }
    CompileBudget.spend(2L * parts.size());
    Map<Linear, Long> found = FOUND.get();
    if (found.get(parts) instanceof Long known) {
      return known;
    }
    long supremum = supremumOfParts(parts, splits);
    if (found.size() == MOST_REMEMBERED) {
      found.clear();
    }
    found.put(parts, supremum);
    return supremum;
  }

  private static long supremumOfParts(Linear term, int splits) {
    // The largest unit goes first: what is inside it may cancel against a smaller one.
    Optional<Linear.Unit> largest =
        term.parts().keySet().stream()
            .filter(
                unit ->
                    unit instanceof Linear.Floor
                        || PeriodEdge.of(unit).isPresent()
                        || (splits > 0 && isExtreme(unit)))
            .max(Comparator.comparingInt(unit -> Linear.of(unit).size()));
    return switch (largest.orElse(null)) {
      case Linear.Floor floor -> supremum(term.relaxed(floor), splits);
      case Linear.Leaf leaf when PeriodEdge.of(leaf).isPresent() -> {
        PeriodEdge edge = PeriodEdge.of(leaf).get();
        long factor = requireNonNull(term.parts().get(leaf));
        Linear line = factor > 0 ? edge.lineAbove() : edge.lineBelow();
        yield supremum(term.without(leaf).plus(line.times(factor)), splits);
      }
      case Linear.Leaf(Term.Call extreme) -> supremumOfCases(term, extreme, splits);
      case null, default -> UNBOUNDED;
    };
  }

  private static long supremumOfCases(Linear term, Term.Call extreme, int splits) {
    var unit = new Linear.Leaf(extreme);
    long factor = requireNonNull(term.parts().get(unit));
    int left = splits - (extreme.arguments().size() - 1);
    LongStream cases =
        extreme.arguments().stream()
            .mapToLong(a -> supremum(term.without(unit).plus(Linear.of(a).times(factor)), left));
    boolean anyCanWin = (extreme.functor() == Functor.MAX) == (factor > 0);
    return (anyCanWin ? cases.max() : cases.min()).orElse(UNBOUNDED);
  }

  static boolean isExtreme(Linear.Unit unit) {
    return unit instanceof Linear.Leaf(Term.Call call)
        && (call.functor() == Functor.MIN || call.functor() == Functor.MAX);
  }
}
