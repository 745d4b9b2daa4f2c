package dev.tallymark.tally.twin;

import dev.tallymark.seal.Time;
import java.util.Collection;
import java.util.Optional;

/**
 * Chooses among flows that are far behind their depots' logs. The one at the earliest close goes
 * first, since a twin can forget nothing until the slowest depot has passed it (I6).
 */
final class OldestFirst {
  interface Flow {
    FlowQueue queue();

    /** The latest close that the twin has taken from it. */
    long horizon();
  }

  /** How far a depot may run ahead of the slowest, in event time, when that takes much memory. */
  static final long LEAD_MILLIS = 120_000;

  /** Programs that keep less than this between them need not have their depots in step. */
  private static final long SMALL_STATE_BYTES = 16 << 20;

  private OldestFirst() {}

  /** The flow whose next message should be taken, if there is one. */
  static <F extends Flow> Optional<F> among(Collection<F> flows, long stateBytes, long now) {
    F oldest = null;
    long slowest = Time.FOR_EVER;
    for (F flow : flows) {
      if (flow.queue().isActive(now)) {
        slowest = Math.min(slowest, flow.horizon());
      }
      if (!flow.queue().isEmpty() && (oldest == null || flow.horizon() < oldest.horizon())) {
        oldest = flow;
      }
    }
    long limit = stateBytes > SMALL_STATE_BYTES ? leadOf(slowest) : Time.FOR_EVER;
    return Optional.ofNullable(oldest).filter(flow -> flow.horizon() <= limit);
  }

  /** The close up to which other depots may go while the slowest is at this one. */
  static long leadOf(long slowest) {
    return Math.min(slowest, Time.FOR_EVER - LEAD_MILLIS) + LEAD_MILLIS;
  }
}
