package dev.tallymark.node;

import dev.tallymark.engine.arrange.HintRoom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the arrangements of one lane's twins take. Their write buffers may use the node's budget of
 * heap, less what the higher lanes use, and less if programs keep much state of their own. For any
 * thread.
 */
public final class ArrangementMemory implements HintRoom {
  /** Hints take at most this fraction of the limit, and only what nothing else wants. */
  private static final int HINT_PART = 4;

  /** Of the disk, for the answers and checkpoints. The highest lane may use most of it. */
  private static final long DISK_RESERVE_BYTES = 1_024 << 20;

  private static final long HIGHEST_DISK_RESERVE_BYTES = 256 << 20;

  private final long limitBytes;
  private final LongSupplier leftByPrograms;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong hintBytes = new AtomicLong();
  private final AtomicLong storedBytes = new AtomicLong();
  private final AtomicLong takenOfReserve = new AtomicLong();
  private final @Nullable ArrangementMemory higher;

  /** With no limit but the one on buffers. */
  public ArrangementMemory(long budgetBytes) {
    this(Long.MAX_VALUE, () -> budgetBytes, null);
  }

  ArrangementMemory(
      long limitBytes, LongSupplier leftByPrograms, @Nullable ArrangementMemory higher) {
    this.limitBytes = limitBytes;
    this.leftByPrograms = leftByPrograms;
    this.higher = higher;
  }

  /** The heap of a twin's arrangements has grown by so much, or shrunk if it is negative. */
  public void add(long bytes) {
    usedBytes.addAndGet(bytes);
  }

  /** The same, of their files. */
  public void addStored(long bytes) {
    storedBytes.addAndGet(bytes);
  }

  /** The same, of what they have taken since the disk became short. Returns the lane's total. */
  public long addTakenOfReserve(long bytes) {
    return takenOfReserve.addAndGet(bytes);
  }

  @Override
  public boolean take(long bytes) {
    long hints = hintsWithHigher() + bytes;
    if (hints > limitBytes / HINT_PART || hints + usedWithHigher() > leftByPrograms.getAsLong()) {
      return false;
    }
    hintBytes.addAndGet(bytes);
    return true;
  }

  @Override
  public void giveBack(long bytes) {
    hintBytes.addAndGet(-bytes);
  }

  private long hintsWithHigher() {
    return hintBytes.get() + (higher == null ? 0 : higher.hintsWithHigher());
  }

  public long limitBytes() {
    return limitBytes;
  }

  public long storedBytes() {
    return storedBytes.get();
  }

  /** What the lane's rows leave free of a large disk. */
  public long diskReserveBytes() {
    return higher == null ? HIGHEST_DISK_RESERVE_BYTES : DISK_RESERVE_BYTES;
  }

  /** Whether buffered rows must be written to files before their buffers are full. */
  public boolean isOverBudget() {
    return usedWithHigher() > Math.min(limitBytes, leftByPrograms.getAsLong());
  }

  long usedWithHigher() {
    return usedBytes.get() + (higher == null ? 0 : higher.usedWithHigher());
  }
}
