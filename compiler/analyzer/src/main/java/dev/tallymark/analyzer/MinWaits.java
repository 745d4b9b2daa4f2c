package dev.tallymark.analyzer;

import java.util.Arrays;
import java.util.function.Supplier;

/**
 * How long a {@code min} of the clock waits if it has a bound. That decides the stamps of its rows,
 * and a run must not have earlier ones than the run before it.
 */
public enum MinWaits {
  /** For its whole bound, as in the plans of earlier builds. */
  FOR_BOUND,

  /**
   * As in the plans of format 7, which wait for the bound if the subject is a constant, the target
   * is computed, the bound is a time of the row, or some other minimum of the program must.
   */
  FOR_PLAIN_FIRST_FACT,

  /** As in earlier plans of format 9, which wait for the bound if the key is a route or a depot. */
  FOR_FIRST_FACT_OF_A_SUBJECT,

  /** As in the last plans of format 9, which wait for a bound such as {@code due}. */
  FOR_FIRST_FACT_IN_A_SPAN,

  /** Until the depots have closed up to the fact that it found. */
  FOR_FIRST_FACT;

  /** How a plan states its way. */
  public record Flags(boolean early, boolean more, boolean anySpan) {}

  private static final ScopedValue<MinWaits> CURRENT = ScopedValue.newInstance();

  public static MinWaits current() {
    return CURRENT.orElse(FOR_FIRST_FACT);
  }

  public Flags flags() {
    return switch (this) {
      case FOR_BOUND -> new Flags(false, false, false);
      case FOR_PLAIN_FIRST_FACT -> new Flags(true, false, false);
      case FOR_FIRST_FACT_OF_A_SUBJECT -> new Flags(true, true, false);
      case FOR_FIRST_FACT_IN_A_SPAN -> new Flags(false, true, false);
      case FOR_FIRST_FACT -> new Flags(false, false, true);
    };
  }

  public static MinWaits of(Flags flags) {
    return flags.anySpan
        ? FOR_FIRST_FACT
        : Arrays.stream(values())
            .filter(way -> way.flags().equals(flags))
            .findFirst()
            .orElseThrow();
  }

  /** The way before this one. {@link #FOR_BOUND} has none. */
  public MinWaits longer() {
    return switch (this) {
      case FOR_FIRST_FACT -> FOR_FIRST_FACT_IN_A_SPAN;
      case FOR_FIRST_FACT_IN_A_SPAN -> FOR_FIRST_FACT_OF_A_SUBJECT;
      case FOR_FIRST_FACT_OF_A_SUBJECT -> FOR_PLAIN_FIRST_FACT;
      case FOR_PLAIN_FIRST_FACT -> FOR_BOUND;
      case FOR_BOUND -> throw new IllegalStateException("no minimum waits beyond its bound");
    };
  }

  /** Runs passes of the compiler in this way. */
  public <T> T during(Supplier<T> passes) {
    return ScopedValue.where(CURRENT, this).call(passes::get);
  }
}
