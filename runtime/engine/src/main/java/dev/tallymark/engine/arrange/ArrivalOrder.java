package dev.tallymark.engine.arrange;

import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells how far the rows of a backfill have come, apart from a few <i>early</i> ones: those of a
 * scanner with a wrong clock, or of a depot whose log is so short that it is live at once. A row
 * that comes after an early row of its key, in any arrangement, is noted as a <i>follower</i>.
 */
public final class ArrivalOrder {
  private final int mostFollowers;
  private final LongArrayList followers = new LongArrayList(0);
  private @Nullable KeyFilter earlyKeys;
  private long expectedThrough = Time.NEVER;
  private long reached = Time.FOR_EVER;

  ArrivalOrder(int mostFollowers) {
    this.mostFollowers = mostFollowers;
  }

  /**
   * To be called before the first row, if at all.
   *
   * @param shared the same for all arrangements of a twin that have not stopped
   */
  public void start(KeyFilter shared) {
    earlyKeys = shared;
    reached = Time.NEVER;
  }

  /** From now on, a row is early only if its clock is later than this. */
  public void expectThrough(long clock) {
    expectedThrough = Math.max(expectedThrough, clock);
  }

  /** {@link Time#FOR_EVER} once it has stopped. */
  public long expectedThrough() {
    return isRunning() ? expectedThrough : Time.FOR_EVER;
  }

  public boolean isRunning() {
    return earlyKeys != null;
  }

  /** The backfill is over. */
  public void stop() {
    earlyKeys = null;
    reached = Time.FOR_EVER;
    followers.clear();
    followers.trim();
  }

  /** Every row with a later clock was early. */
  long reached() {
    return reached;
  }

  /** Shows the followers from this position on. */
  void forEachFollower(long from, LongConsumer reader) {
    int found = Arrays.binarySearch(followers.elements(), 0, followers.size(), from);
    for (int i = found < 0 ? -found - 1 : found; i < followers.size(); i++) {
      reader.accept(followers.getLong(i));
    }
  }

  /** Some rows have been appended at these positions. */
  void appended(long[] positions, long[] clocks, long[] keyHashes, int count) {
    if (earlyKeys == null) {
      return;
    }
    for (int i = 0; i < count; i++) {
      if (earlyKeys.contains(keyHashes[i])) {
        followers.add(positions[i]);
      }
      if (clocks[i] > expectedThrough) {
        earlyKeys.add(keyHashes[i]);
      } else {
        reached = Math.max(reached, clocks[i]);
      }
    }
    if (followers.size() > mostFollowers) {
      stop();
    }
  }
}
