package dev.tallymark.tally.twin;

import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Time;
import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tells which of the hundreds of seals of a close is the last, without a look at the other depots.
 * It only decides how soon a cut is made, never what the cut says.
 */
final class SlowestCloses {
  private final IntSupplier streams;
  private final Supplier<Stream<Reach>> depots;

  /** By stream, the earliest close of any depot. Empty until it is next needed. */
  private long[] slowest = {};

  /** By stream, how many depots are at that close. */
  private int[] holders = {};

  SlowestCloses(IntSupplier streams, Supplier<Stream<Reach>> depots) {
    this.streams = streams;
    this.depots = depots;
  }

  /**
   * Whether this depot was the last to hold some stream back. The supplier still has {@code
   * before}.
   */
  boolean areMovedBy(Reach before, Reach after) {
    if (slowest.length == 0) {
      survey();
    }
    boolean isLast = false;
    for (int stream = 0; stream < slowest.length; stream++) {
      if (before.mark(stream).through() == slowest[stream]
          && after.mark(stream).through() > slowest[stream]) {
        isLast |= --holders[stream] == 0;
      }
    }
    if (isLast || before.isAfter(after)) {
      forget();
    }
    return isLast;
  }

  /** The depots have changed in some other way. */
  void forget() {
    slowest = new long[0];
  }

  private void survey() {
    slowest = new long[streams.getAsInt()];
    holders = new int[slowest.length];
    Arrays.fill(slowest, Time.FOR_EVER);
    depots.get().forEach(this::count);
  }

  private void count(Reach depot) {
    for (int stream = 0; stream < slowest.length; stream++) {
      long through = depot.mark(stream).through();
      if (through <= slowest[stream]) {
        holders[stream] = through == slowest[stream] ? holders[stream] + 1 : 1;
        slowest[stream] = through;
      }
    }
  }
}
