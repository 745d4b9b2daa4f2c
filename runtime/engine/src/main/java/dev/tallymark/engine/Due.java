package dev.tallymark.engine;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * The earliest times that an engine at rest waits for. A cut that reaches none of them would make
 * it do nothing, so whoever holds the engine may keep that cut from it, and call it finished.
 *
 * <p>There is one time for each <i>dial</i>, a number that can be read off a cut: how far ticks are
 * known, and for each stream how far every depot has closed it, and how far any has. So its size
 * does not depend on the depots, and many engines can be sorted by it.
 */
public final class Due {
  public static final int TICKS = 0;

  private long[] times;
  // No time can stand for "nothing", since a need may be for ever.
  private boolean[] set;

  public Due(int streams) {
    times = new long[dials(streams)];
    set = new boolean[times.length];
  }

  public static int dials(int streams) {
    return 1 + 2 * streams;
  }

  public int dials() {
    return times.length;
  }

  public static long reading(Cut cut, int dial) {
    if (dial == TICKS) {
      return cut.ticksKnownThrough();
    }
    return dial % 2 == 1 ? cut.through(dial / 2) : cut.furthest(dial / 2 - 1);
  }

  public void awaitTicks(long time) {
    await(TICKS, time);
  }

  public void awaitClose(int stream, Depots depots, long time) {
    await(dialOf(stream, depots), time);
  }

  /** The dial that these depots' closes of the stream are never beyond. */
  public static int dialOf(int stream, Depots depots) {
    return depots instanceof Depots.All ? 1 + 2 * stream : 2 + 2 * stream;
  }

  public void awaitAll(Due other) {
    for (int dial = 0; dial < other.times.length; dial++) {
      if (other.set[dial]) {
        await(dial, other.times[dial]);
      }
    }
  }

  public OptionalLong at(int dial) {
    return dial < set.length && set[dial] ? OptionalLong.of(times[dial]) : OptionalLong.empty();
  }

  /** The next tick, or an earlier time through which it waits for the ticks to be known. */
  public OptionalLong ticks() {
    return at(TICKS);
  }

  /** The earliest close of the stream, by whichever depot, that could matter. */
  public OptionalLong close(int stream) {
    return LongStream.concat(at(1 + 2 * stream).stream(), at(2 + 2 * stream).stream()).min();
  }

  /** If not, the cut would do nothing. Where depots are named, {@link Engine#awaits} knows more. */
  public boolean isReachedBy(Cut cut) {
    for (int dial = 0; dial < times.length; dial++) {
      if (set[dial] && reading(cut, dial) >= times[dial]) {
        return true;
      }
    }
    return false;
  }

  public void await(int dial, long time) {
    if (dial >= times.length) {
      // It was sized by a cut from before this stream was added to the schema.
      times = Arrays.copyOf(times, dial + 1);
      set = Arrays.copyOf(set, dial + 1);
    }
    times[dial] = set[dial] ? Math.min(times[dial], time) : time;
    set[dial] = true;
  }
}
