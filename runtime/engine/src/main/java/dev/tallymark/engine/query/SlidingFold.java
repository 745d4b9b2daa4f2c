package dev.tallymark.engine.query;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.RowSource;
import dev.tallymark.engine.query.Accumulator.Partial;
import dev.tallymark.language.core.Type;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Folds a busy key's {@link SlidingWindow} from the totals of blocks of time, so that its cost
 * grows with the logarithm of its members. Only the two edges are read row by row.
 */
final class SlidingFold implements WindowFold {
  /**
   * An interval with more is divided. Its steps must not decide that, since a body that joins
   * another atom may take many over any interval, however short.
   */
  private static final int MEMBERS_OF_A_READING = 24;

  /** A window with more makes its key busy. */
  private static final int MEMBERS_OF_A_BUSY_KEY = 96;

  private static final int BLOCK_BYTES = 80;
  private static final int KEY_BYTES = 400;
  private static final long LEAST_SWEPT_BYTES = 64 << 10;
  private static final long MOST_BYTES = 16 << 20;

  /** An interval that is to be folded. It is the mark after its parts, if it has a sum so far. */
  private record Task(long from, long through, @Nullable Partial before) {
    /** Of the least block that holds it. */
    int bits() {
      return (Long.SIZE + 1 - Long.numberOfLeadingZeros(from ^ through)) & ~1;
    }

    boolean isBlock() {
      return WindowPlace.isNear(from) && bits() < Long.SIZE && through - from == (1L << bits()) - 1;
    }

    boolean canBeDivided() {
      return WindowPlace.isNear(from) && from < through;
    }
  }

  private final Machine machine;
  private final Folding folding;
  private final Accumulator accumulator;
  private final WindowPlace place;
  private final Type resultType;
  private final List<RowSource> searched;
  private final Map<ByteBuffer, BlockTotals> busyKeys = new HashMap<>();
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private long bytes;
  private long bytesAtLastSweep;
  private long purgesSeen;

  private @Nullable BlockTotals blocks;
  private Partial sum = Partial.NONE;
  private @Nullable Task reading;

  SlidingFold(
      Machine machine,
      WindowPlace place,
      Folding folding,
      Accumulator accumulator,
      Type resultType,
      List<RowSource> searched) {
    this.machine = machine;
    this.place = place;
    this.folding = folding;
    this.accumulator = accumulator;
    this.resultType = resultType;
    this.searched = searched;
  }

  @Override
  public boolean start(long[] registers) {
    if (!busyKeys.isEmpty()) {
      forgetIfPurged();
    }
    if (busyKeys.isEmpty()
        || !(busyKeys.get(place.keyIn(registers)) instanceof BlockTotals known)
        || !place.find(registers)) {
      return false;
    }
    known.noteWindow(place.from(), place.through());
    blocks = known;
    sum = Partial.NONE;
    tasks.clear();
    tasks.push(new Task(place.from(), place.through(), null));
    if (place.hasNoBeginning()) {
      tasks.push(new Task(Long.MIN_VALUE, -WindowPlace.FAR - 1, null));
    }
    return known.slides;
  }

  @Override
  public void noteReading(long[] registers, long members, long steps) {
    if (members > MEMBERS_OF_A_BUSY_KEY && place.find(registers)) {
      ByteBuffer name = place.keyIn(registers);
      if (busyKeys.putIfAbsent(name, new BlockTotals(place.from(), place.through())) == null) {
        count(KEY_BYTES + name.capacity());
        sweepIfLarge();
      }
    }
  }

  @Override
  public boolean fold(long[] registers) {
    BlockTotals known = requireNonNull(blocks);
    while (reading != null || !tasks.isEmpty()) {
      if (machine.exhausted()) {
        return false;
      }
      if (reading == null) {
        begin(tasks.pop(), known, registers);
      } else {
        readOn(reading, known);
      }
    }
    return true;
  }

  @Override
  public OptionalLong result() {
    accumulator.reset(sum);
    return accumulator.result(resultType);
  }

  /** A block from before a purge could show a reference's old row, whose deletion has gone. */
  private void forgetIfPurged() {
    long purges = 0;
    for (RowSource rows : searched) {
      purges += rows.purges();
    }
    if (purges != purgesSeen) {
      purgesSeen = purges;
      busyKeys.clear();
      count(-bytes);
      bytesAtLastSweep = 0;
    }
  }

  private void begin(Task task, BlockTotals known, long[] registers) {
    machine.spend(1);
    if (task.before instanceof Partial before) {
      finish(task, known, sum, before);
    } else if (task.isBlock() && known.get(task.from, task.bits()) instanceof Partial total) {
      sum = accumulator.combine(sum, total);
    } else if (task.isBlock()
        || !task.canBeDivided()
        || task.bits() <= known.edgeBits[edgeOf(task)]) {
      place.restrict(registers, task.from, task.through);
      accumulator.reset();
      folding.body().start();
      reading = task;
    } else {
      divide(task);
    }
  }

  private void readOn(Task task, BlockTotals known) {
    long most = task.canBeDivided() ? MEMBERS_OF_A_READING : Long.MAX_VALUE;
    boolean hasEnded =
        folding.read(
            term -> {
              accumulator.add(term);
              return accumulator.count() <= most;
            });
    if (!hasEnded) {
      return;
    }
    reading = null;
    boolean isEdge = !task.isBlock() && task.canBeDivided();
    if (accumulator.count() > most) {
      if (isEdge) {
        known.edgeBits[edgeOf(task)] = task.bits() - 2;
      }
      divide(task);
      return;
    }
    if (isEdge && accumulator.count() <= most / 8) {
      known.edgeBits[edgeOf(task)] = Math.max(known.edgeBits[edgeOf(task)], task.bits() + 2);
    }
    finish(task, known, accumulator.partial(), sum);
  }

  private void finish(Task task, BlockTotals known, Partial total, Partial before) {
    if (task.isBlock()) {
      known.put(task.from, task.bits(), total);
      count(BLOCK_BYTES);
      sweepIfLarge();
    }
    sum = accumulator.combine(before, total);
  }

  private void divide(Task task) {
    if (task.isBlock()) {
      tasks.push(new Task(task.from, task.through, sum));
      sum = Partial.NONE;
    }
    long lastOffset = (1L << (task.bits() - 2)) - 1;
    for (long through = task.through; through >= task.from; ) {
      long from = Math.max(task.from, through & ~lastOffset);
      tasks.push(new Task(from, through, null));
      through = from - 1;
    }
  }

  private int edgeOf(Task task) {
    return task.through == place.through() ? 1 : 0;
  }

  private void count(long more) {
    bytes += more;
    machine.countCache(more);
  }

  /** Drops what lies a window behind this one, and then, if need be, the smallest blocks. */
  private void sweepIfLarge() {
    if (bytes < Math.max(LEAST_SWEPT_BYTES, 2 * bytesAtLastSweep)) {
      return;
    }
    long behind = place.from() - (place.through() - place.from());
    busyKeys.values().removeIf(one -> one.latest() < behind);
    long leastMembers = 0;
    do {
      for (BlockTotals one : busyKeys.values()) {
        machine.spend(one.size() / Machine.WORDS_PER_FUEL);
        one.forget(behind, leastMembers);
      }
      if (leastMembers > Integer.MAX_VALUE) {
        busyKeys.clear();
      }
      leastMembers = Math.max(1, 4 * leastMembers);
      count(
          busyKeys.entrySet().stream()
                  .mapToLong(
                      one ->
                          KEY_BYTES
                              + one.getKey().capacity()
                              + (long) BLOCK_BYTES * one.getValue().size())
                  .sum()
              - bytes);
    } while (bytes > MOST_BYTES / 2
        || (bytes > LEAST_SWEPT_BYTES && machine.pages().isCrowdedBy(bytes)));
    bytesAtLastSweep = bytes;
  }
}
