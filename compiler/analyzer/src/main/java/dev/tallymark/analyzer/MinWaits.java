package dev.tallymark.analyzer;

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

  /** Until the depots have closed up to the fact that it found. */
  FOR_FIRST_FACT;

  private static final ScopedValue<MinWaits> CURRENT = ScopedValue.newInstance();

  public static MinWaits current() {
    return CURRENT.orElse(FOR_FIRST_FACT);
  }

  /** Runs passes of the compiler in this way. */
  public <T> T during(Supplier<T> passes) {
    return ScopedValue.where(CURRENT, this).call(passes::get);
  }
}
