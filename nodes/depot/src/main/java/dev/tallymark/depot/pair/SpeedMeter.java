package dev.tallymark.depot.pair;

import dev.tallymark.node.Clock;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;

/**
 * Measures this machine's {@link Speed}, from the syncs and timers that it has anyway.
 *
 * <p>A member may be slow only because of its work, which would slow its successor as much. So one
 * that is quick as soon as it is a spare keeps its figure as a member, for twice as long each time.
 */
final class SpeedMeter {
  /** Slowness is lasting once it has shown in so many seconds in a row. */
  private static final int SECONDS = 3;

  /** A second in which the log grew by this much shows the load, and not the machine. */
  private static final long BULK_WEIGHT = 1 << 20;

  private static final long FIRST_DOUBT_MILLIS = 60_000;
  private static final int MAX_DOUBLINGS = 10;

  // One timer a second is too few to tell starvation, so a late one is followed by more. Their
  // delays vary, since a scheduler may give the process its turns at a steady rate.
  private static final long NOTICEABLE_MILLIS = 10;
  private static final long LEAST_PROBE_MILLIS = 20;
  private static final long MOST_PROBE_MILLIS = 80;
  private static final int PROBE_STRIDE = 37;

  private record Second(long syncMillis, long lateMillis, boolean isTelling) {
    long lastingMillis() {
      return isTelling ? syncMillis + lateMillis : 0;
    }
  }

  private final Clock clock;
  private final long started;
  private final ArrayDeque<Second> seconds =
      new ArrayDeque<>(Collections.nCopies(SECONDS, new Second(0, 0, false)));

  /** When each sync began that has not ended. */
  private final ArrayDeque<Long> syncing = new ArrayDeque<>();

  // The second that is under way.
  private LongSummaryStatistics syncs = new LongSummaryStatistics();
  private LongSummaryStatistics timers = new LongSummaryStatistics();
  private long weight;

  private Speed speed = Speed.QUICK;
  private long lastSyncMillis;
  private long probes;
  private boolean isProbing;

  private long asMemberMillis;
  private long doubtedUntil;
  private int doubts;
  private long secondsAsSpare;

  SpeedMeter(Clock clock) {
    this.clock = clock;
    started = clock.steadyMillis();
  }

  Speed speed() {
    return speed;
  }

  void syncBegan() {
    syncing.add(clock.steadyMillis());
  }

  /** The oldest. */
  void syncEnded() {
    syncs.accept(clock.steadyMillis() - syncing.remove());
  }

  void timerCame(long lateMillis) {
    timers.accept(Math.max(0, lateMillis));
    if (!isProbing && Math.max(lateMillis, seconds.getLast().lateMillis) >= NOTICEABLE_MILLIS) {
      probe();
    }
  }

  void logGrew(long byWeight) {
    weight += byWeight;
  }

  void becameSpare() {
    if (speed.usualMillis() >= Speed.MARGIN_MILLIS) {
      asMemberMillis = speed.usualMillis();
      doubtedUntil =
          clock.steadyMillis() + (FIRST_DOUBT_MILLIS << Math.min(doubts++, MAX_DOUBLINGS));
      secondsAsSpare = 0;
    }
  }

  void secondPassed() {
    long now = clock.steadyMillis();
    long unfinished = syncing.isEmpty() ? 0 : now - syncing.getFirst();
    boolean isTelling = weight < BULK_WEIGHT && now - started >= Patience.WARM_UP_MILLIS;
    // A change of the pair can leave one second without a sync.
    long syncMillis = syncs.getCount() > 0 ? (long) syncs.getAverage() : lastSyncMillis;
    lastSyncMillis = (long) syncs.getAverage();
    seconds.remove();
    seconds.add(
        new Second(Math.max(syncMillis, unfinished), (long) timers.getAverage(), isTelling));
    syncs = new LongSummaryStatistics();
    timers = new LongSummaryStatistics();
    weight = 0;

    long lasting = seconds.stream().mapToLong(Second::lastingMillis).min().orElseThrow();
    secondsAsSpare++;
    if (asMemberMillis > 0
        && secondsAsSpare > SECONDS
        && Speed.FACTOR * lasting >= asMemberMillis) {
      // It is slow without the work too, so its own figures will show when it is well again.
      asMemberMillis = 0;
      doubts--;
    } else if (now >= doubtedUntil) {
      asMemberMillis = 0;
    }
    speed =
        new Speed(median(Second::syncMillis), median(Second::lateMillis), lasting, asMemberMillis);
  }

  private long median(ToLongFunction<Second> part) {
    return seconds.stream().mapToLong(part).sorted().toArray()[SECONDS / 2];
  }

  private void probe() {
    long delay =
        LEAST_PROBE_MILLIS + probes++ * PROBE_STRIDE % (MOST_PROBE_MILLIS - LEAST_PROBE_MILLIS);
    long due = clock.steadyMillis() + delay;
    isProbing = true;
    clock.after(
        delay,
        () -> {
          isProbing = false;
          timerCame(clock.steadyMillis() - due);
        });
  }
}
