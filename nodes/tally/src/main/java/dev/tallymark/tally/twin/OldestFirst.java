package dev.tallymark.tally.twin;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Chooses among flows that are far behind their depots' logs. The one at the earliest close goes
 * first, since a twin can forget nothing until the slowest depot has passed it (I6).
 */
final class OldestFirst<F extends OldestFirst.Flow> {
  interface Flow {
    FlowQueue queue();

    /** The latest close that the twin has taken from it. */
    long horizon();
  }

  /** How far a depot may run ahead of the slowest, in event time, when that takes much memory. */
  static final long LEAD_MILLIS = 120_000;

  /** Programs that keep less than this between them need not have their depots in step. */
  private static final long SMALL_STATE_BYTES = 16 << 20;

  /** Choosing visits every flow, so it takes the oldest of so many at once. */
  private static final int FLOWS_A_CHOICE = 16;

  private final Deque<F> chosen = new ArrayDeque<>();
  private final long leadMillis;

  OldestFirst() {
    this(LEAD_MILLIS);
  }

  OldestFirst(long leadMillis) {
    this.leadMillis = leadMillis;
  }

  /** The flow whose next message should be taken, if there is one. */
  Optional<F> next(Collection<F> flows, long stateBytes, long now) {
    return next(flows, _ -> true, stateBytes, now);
  }

  /** None waits for a flow that may not go on, since that one may be waiting for it. */
  Optional<F> next(Collection<F> flows, Predicate<F> mayGoOn, long stateBytes, long now) {
    while (chosen.poll() instanceof F flow) {
      if (!flow.queue().isEmpty() && mayGoOn.test(flow)) {
        return Optional.of(flow);
      }
    }
    var ready = new ArrayList<F>();
    long slowest = Time.FOR_EVER;
    for (F flow : flows) {
      if (!mayGoOn.test(flow)) {
        continue;
      }
      if (flow.queue().isActive(now)) {
        slowest = Math.min(slowest, flow.horizon());
      }
      if (!flow.queue().isEmpty()) {
        ready.add(flow);
      }
    }
    long limit =
        stateBytes > SMALL_STATE_BYTES ? Saturating.add(slowest, leadMillis) : Time.FOR_EVER;
    ready.removeIf(flow -> flow.horizon() > limit);
    ready.sort(Comparator.comparingLong(Flow::horizon));
    chosen.addAll(ready.subList(0, Math.ceilDiv(ready.size(), FLOWS_A_CHOICE)));
    return Optional.ofNullable(chosen.poll());
  }

  /** A flow that is further back may have got a message since the last choice. */
  void chooseAgain() {
    chosen.clear();
  }

  /** It is no longer among the flows. */
  void forget(F flow) {
    chosen.remove(flow);
  }

  /** The close up to which other depots may go while the slowest is at this one. */
  static long leadOf(long slowest) {
    return Math.min(slowest, Time.FOR_EVER - LEAD_MILLIS) + LEAD_MILLIS;
  }
}
