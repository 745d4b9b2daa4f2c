package dev.tallymark.node;

import dev.tallymark.engine.Pages;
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

  /** Of the disk, for the answers and checkpoints. The highest lane may use most of it. */
  private static final long DISK_RESERVE_BYTES = 1_536 << 20;

  private static final long HIGHEST_DISK_RESERVE_BYTES = 256 << 20;

  /** Rows that take less than this many times what is free are not why the disk is full. */
  private static final int LEAST_STORED_RATIO = 4;

  private final long budgetBytes;
  private final long limitBytes;
  private final LongSupplier displacedBytes;
  private final Scratch scratch;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong storedBytes = new AtomicLong();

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

  /** The same, of their rows in the store. */
  public void addStored(long bytes) {
    storedBytes.addAndGet(bytes);
  }

  long storedBytes() {
    return storedBytes.get();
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

  /** Whether the heap is used up and the disk takes no more. */
  private boolean isFull() {
    return mustSpill() && scratch.roomBytes() < Pages.pageBytes();
  }

  /** Whether programs have taken room that these rows need. */
  boolean isCrowdedOut() {
    return usedBytes.get() > 0 && displacedBytes.getAsLong() > 0 && isFull();
  }

  /** Whether less is left, of the heap and the disk together, than may be on its way. */
  public boolean isNearlyExhausted() {
    return limitBytes() - usedWithHigher() + scratch.roomBytes() < Kennel.LEAST_OVERRUN_BYTES;
  }

  public boolean isExhausted() {
    return usedWithHigher() > limitBytes();
  }

  /** Whether the lane must stop adding rows to the store. */
  public boolean isDiskShort() {
    return isShort(scratch.freeDiskBytes());
  }

  /** Whether the store has little more room than what is on its way may take. */
  public boolean isDiskNearlyShort() {
    return isShort(scratch.freeDiskBytes() / 3 * 2);
  }

  private boolean isShort(long free) {
    return free < (higher == null ? HIGHEST_DISK_RESERVE_BYTES : DISK_RESERVE_BYTES)
        && free < storedBytes() / LEAST_STORED_RATIO;
  }

  long usedWithHigher() {
    return usedBytes.get() + (higher == null ? 0 : higher.usedWithHigher());
  }
}
