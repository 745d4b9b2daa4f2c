package dev.tallymark.node;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the arrangements of one lane's twins may use: the node's budget, less what the
 * higher lanes use, and less if programs keep much state of their own. Beyond it their oldest rows
 * move to the disk's scratch pages. For any thread.
 */
public final class ArrangementMemory {
  private static final int CROWDED_PERCENT = 80;

  private final long budgetBytes;
  private final long limitBytes;
  private final LongSupplier displacedBytes;
  private final Scratch scratch;
  private final AtomicLong usedBytes = new AtomicLong();

  private final @Nullable ArrangementMemory higher;

  /** What the disk cannot take may exceed the budget, up to the limit. */
  public ArrangementMemory(long budgetBytes, long limitBytes, Scratch scratch) {
    this(budgetBytes, limitBytes, () -> 0, scratch, null);
  }

  /**
   * @param displacedBytes how much of the budget and of the limit is in other use just now
   */
  ArrangementMemory(
      long budgetBytes,
      long limitBytes,
      LongSupplier displacedBytes,
      Scratch scratch,
      @Nullable ArrangementMemory higher) {
    this.limitBytes = limitBytes;
    this.displacedBytes = displacedBytes;
    this.higher = higher;
    this.budgetBytes = budgetBytes;
    this.scratch = scratch;
  }

  public long limitBytes() {
    return limitBytes - displacedBytes.getAsLong();
  }

  public Scratch scratch() {
    return scratch;
  }

  /** A twin's arrangements have grown by so much, or shrunk if it is negative. */
  public void add(long bytes) {
    usedBytes.addAndGet(bytes);
  }

  public boolean mustSpill() {
    return usedWithHigher() + displacedBytes.getAsLong() > budgetBytes;
  }

  /** Whether the heap is nearly used up, and the disk cannot take much more than it has. */
  public boolean isCrowded(long bytesOnDisk) {
    long room = scratch.roomBytes();
    boolean diskIsFilling = room <= (bytesOnDisk + room) / 100 * (100 - CROWDED_PERCENT);
    return mustSpill()
        || (diskIsFilling && usedWithHigher() + bytesOnDisk > budgetBytes / 100 * CROWDED_PERCENT);
  }

  public boolean isExhausted() {
    return usedWithHigher() > limitBytes();
  }

  long usedWithHigher() {
    return usedBytes.get() + (higher == null ? 0 : higher.usedWithHigher());
  }
}
