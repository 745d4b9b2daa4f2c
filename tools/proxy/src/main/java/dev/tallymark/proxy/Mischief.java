package dev.tallymark.proxy;

import dev.tallymark.proxy.Stats.Counter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Decides the fate of one sender's messages. The same seed and sender give the same draws. */
final class Mischief {
  record Delivery(byte[] frame, int delayMillis) {}

  // Beyond the longest delay, so that whatever is sent soon after overtakes it.
  private static final int MAX_HOLD_MILLIS = 50;

  private final Faults faults;
  private final Stats stats;
  private final RandomGenerator random;

  Mischief(Faults faults, String sender, Stats stats) {
    this.faults = faults;
    this.stats = stats;
    random =
        new SplittableRandom(new SplittableRandom(faults.seed()).nextLong() + sender.hashCode());
  }

  Faults faults() {
    return faults;
  }

  /** None, one or two. */
  List<Delivery> deliveries(byte[] frame) {
    if (happens(faults.drop(), Counter.DROPPED)) {
      return List.of();
    }
    return happens(faults.duplicate(), Counter.DUPLICATED)
        ? List.of(delivery(frame), delivery(frame))
        : List.of(delivery(frame));
  }

  private Delivery delivery(byte[] frame) {
    int delay = random.nextInt(faults.minDelayMillis(), faults.maxDelayMillis() + 1);
    if (delay > 0) {
      stats.count(Counter.DELAYED);
    }
    if (happens(faults.reorder(), Counter.REORDERED)) {
      delay = faults.maxDelayMillis() + 1 + random.nextInt(MAX_HOLD_MILLIS);
    }
    return new Delivery(
        happens(faults.corrupt(), Counter.CORRUPTED) ? flipBit(frame) : frame, delay);
  }

  private byte[] flipBit(byte[] frame) {
    byte[] damaged = frame.clone();
    damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return damaged;
  }

  private boolean happens(double chance, Counter counter) {
    boolean happens = chance > 0 && random.nextDouble() < chance;
    if (happens) {
      stats.count(counter);
    }
    return happens;
  }
}
