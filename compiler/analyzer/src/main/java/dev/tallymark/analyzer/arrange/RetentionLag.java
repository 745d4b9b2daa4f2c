package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An upper bound on one wait of a row: it is met once every depot has closed the stream this far
 * past the row's clock.
 *
 * @param stream empty for a wait on ticks
 * @param millis {@link #UNBOUNDED} if the wait is not within a constant of the clock
 */
public record RetentionLag(Optional<String> stream, long millis) {
  public static final long UNBOUNDED = Order.UNBOUNDED;

  /** One bound for each wait. */
  public static List<RetentionLag> of(List<Wait> waits, Term clock) {
    var lags = new ArrayList<RetentionLag>();
    for (Wait wait : waits) {
      long millis =
          wait.through().stream()
              .mapToLong(time -> Order.excess(Linear.of(time), Linear.of(clock)))
              .min()
              .orElse(Order.UNBOUNDED);

      Optional<String> stream =
          wait instanceof Wait.Close close ? Optional.of(close.stream()) : Optional.empty();
      lags.add(new RetentionLag(stream, millis));
    }
    return lags;
  }
}
