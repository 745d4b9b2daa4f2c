package dev.tallymark.engine.arrange;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * About how many different rows a table's searches have found since its engine last rested. A wide
 * row counts as several. A loop that finds the same few again and again adds nothing.
 *
 * <p>It remembers a sample that gets thinner as it grows, and each row of that stands for those
 * that were left out.
 */
final class FoundRows {
  private static final int BYTES_PER_INPUT = 128;
  private static final int FIRST_SHIFT = 3;

  /** The sample is halved after so many, which makes the count right to a few percent. */
  private static final int KEPT_A_SHIFT = 1_024;

  private @Nullable LongOpenHashSet kept;
  private long oneIn = 1 << FIRST_SHIFT;
  private long untold;
  private long widest = 1;

  void add(long position, int bytes) {
    long inputs = 1 + bytes / BYTES_PER_INPUT;
    if ((HashCommon.murmurHash3(position) & (oneIn - 1)) < inputs) {
      kept = kept == null ? new LongOpenHashSet() : kept;
      if (kept.add(position)) {
        untold += Math.max(inputs, oneIn);
        widest = Math.max(widest, inputs);
        oneIn = 1L << (FIRST_SHIFT + kept.size() / KEPT_A_SHIFT);
      }
    }
  }

  /** How many more it has found since this was last called. */
  long take() {
    long taken = untold;
    untold = 0;
    return taken;
  }

  /** As how many the widest row has counted. */
  long widest() {
    return widest;
  }

  void rest() {
    kept = null;
    oneIn = 1 << FIRST_SHIFT;
  }
}
