package dev.tallymark.engine.query;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.query.Accumulator.Partial;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Folds a busy key's {@link SlidingWindow} from the totals of blocks of time, so that its cost
 * grows with the logarithm of its members. Only the two edges are read row by row.
 *
 * <p>It serves only a point whose need is met. A block within such a window is final, so its total
 * holds for every later window, in any order and under any cut. The totals are a cache: they are
 * never saved, and any may be dropped.
 */
final class SlidingFold {
  /**
   * An interval with more is divided. Its steps must not decide that, since a body that joins
   * another atom may take many over any interval, however short.
   */
  private static final int MEMBERS_OF_A_READING = 24;

  /** Times up to this can be shifted by as much with no overflow, and have names as blocks. */
  private static final long FAR = 1L << 59;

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
      return isNear(from) && bits() < Long.SIZE && through - from == (1L << bits()) - 1;
    }

    boolean canBeDivided() {
      return isNear(from) && from < through;
    }
  }

  private final Machine machine;
  private final Folding folding;
  private final Accumulator accumulator;
  private final SlidingWindow window;
  private final Limit[] ends;
  private final int[] keyRegisters;
  private final int fromRegister;
  private final int throughRegister;
  private final Map<ByteBuffer, BlockTotals> busyKeys = new HashMap<>();
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private final long[] interval = new long[2];
  private final Out key = new Out();
  private long bytes;
  private long bytesAtLastSweep;

  private @Nullable BlockTotals blocks;
  private boolean hasNoBeginning;
  private Partial sum = Partial.NONE;
  private @Nullable Task reading;

  /**
   * @param scope that in which the window's body was compiled
   */
  SlidingFold(
      Scope scope, SlidingWindow window, Limit[] ends, Folding folding, Accumulator accumulator) {
    machine = scope.machine();
    this.window = window;
    this.ends = ends;
    this.folding = folding;
    this.accumulator = accumulator;
    keyRegisters = window.key().stream().mapToInt(one -> scope.register(one.name())).toArray();
    fromRegister = scope.register(SlidingWindow.FROM.name());
    throughRegister = scope.register(SlidingWindow.THROUGH.name());
  }

  /** Says whether it takes this candidate's window on. If not, that is to be read row by row. */
  boolean start(long[] registers) {
    if (busyKeys.isEmpty()
        || !(busyKeys.get(keyIn(registers)) instanceof BlockTotals known)
        || !findInterval(registers)) {
      return false;
    }
    known.noteWindow(interval[0], interval[1]);
    blocks = known;
    sum = Partial.NONE;
    tasks.clear();
    tasks.push(new Task(interval[0], interval[1], null));
    if (hasNoBeginning) {
      tasks.push(new Task(Long.MIN_VALUE, -FAR - 1, null));
    }
    return known.slides;
  }

  /** Hears of a window that was read row by row. */
  void noteMembers(long[] registers, long members) {
    if (members > MEMBERS_OF_A_BUSY_KEY && findInterval(registers)) {
      ByteBuffer name = keyIn(registers);
      if (busyKeys.putIfAbsent(name, new BlockTotals(interval[0], interval[1])) == null) {
        count(KEY_BYTES + name.capacity());
        sweepIfLarge();
      }
    }
  }

  /** Leaves the window's total in the accumulator. False if the fuel ran out. */
  boolean fold(long[] registers) {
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
    accumulator.reset(sum);
    return true;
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
      registers[fromRegister] = task.from;
      registers[throughRegister] = task.through;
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
    return task.through == interval[1] ? 1 : 0;
  }

  /** False unless the interval is exact, and has a time. */
  private boolean findInterval(long[] registers) {
    interval[0] = Long.MIN_VALUE;
    interval[1] = Long.MAX_VALUE;
    boolean isShifted = false;
    for (Limit end : ends) {
      if (!Check.all(end.compute(), registers) || !isNear(registers[end.operand()])) {
        return false;
      }
      end.narrow(registers, -FAR, FAR, interval);
      isShifted |= end.shape() != Limit.Shape.SHIFTED || registers[end.operand()] != 0;
    }
    hasNoBeginning = interval[0] == Long.MIN_VALUE && !isShifted;
    interval[0] = hasNoBeginning ? -FAR : interval[0];
    return isNear(interval[0]) && isNear(interval[1]) && interval[0] <= interval[1];
  }

  private static boolean isNear(long time) {
    return -FAR <= time && time <= FAR;
  }

  /** By their texts, since a symbol's word may pass to another. */
  private ByteBuffer keyIn(long[] registers) {
    key.clear();
    for (int i = 0; i < keyRegisters.length; i++) {
      if (window.key().get(i).type() == Type.SYMBOL) {
        machine.symbols().write(registers[keyRegisters[i]], key);
      } else {
        key.fixed(registers[keyRegisters[i]]);
      }
    }
    machine.spend(1 + key.size() / Texts.BYTES_PER_FUEL);
    return ByteBuffer.wrap(key.toBytes());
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
    long behind = interval[0] - (interval[1] - interval[0]);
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
