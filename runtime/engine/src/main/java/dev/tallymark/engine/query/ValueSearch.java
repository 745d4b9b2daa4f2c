package dev.tallymark.engine.query;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Type;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A loop for {@link SoughtValues}. For a busy key it remembers the {@link BestValues} of blocks of
 * time, and reads only the blocks that may have a value which it seeks.
 *
 * <p>That is a cache. A row that goes leaves its block too promising, which does no harm. A row
 * that comes drops the blocks from its time on, before the next loop begins. A loop that is under
 * way may miss it, as any loop may, since such a row finds its own partners.
 */
final class ValueSearch extends Level {
  /** A loop that takes more makes its key busy. */
  private static final int STEPS_OF_A_BUSY_KEY = 512;

  /** A block with more is divided. */
  private static final int ROWS_OF_A_READING = 24;

  private static final int BLOCK_BYTES = 128;
  private static final int KEY_BYTES = 400;
  private static final long LEAST_SWEPT_BYTES = 64 << 10;
  private static final long MOST_BYTES = 32 << 20;

  /** So many times, of which the first is a multiple of their number. Ordered by the last. */
  private record Block(long through, int bits) implements Comparable<Block> {
    static Block around(long time, int bits) {
      return new Block(time | ((1L << bits) - 1), bits);
    }

    long from() {
      return through - (1L << bits) + 1;
    }

    Block quarter(int number) {
      return around(from() + ((long) number << (bits - 2)), bits - 2);
    }

    @Override
    public int compareTo(Block other) {
      return through == other.through ? bits - other.bits : Long.compare(through, other.through);
    }
  }

  /** A divided block has no values until each of its quarters has. */
  private record Summary(boolean isDivided, @Nullable BestValues values) {}

  private record Task(Block block, boolean followsItsQuarters) {}

  private final Machine machine;
  private final RangedLevel rows;
  private final Query values;
  private final WindowPlace place;
  private final LongSupplier earliestNewRow;
  private final Type type;
  private final Operator operator;
  private final int boundRegister;
  private final Map<ByteBuffer, TreeMap<Block, Summary>> busyKeys = new HashMap<>();
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private final LongArrayList read = new LongArrayList();
  private final LongOpenHashSet given = new LongOpenHashSet();
  private long bytes;
  private long bytesAtLastSweep;

  // They find a row's value, if nothing later can tell two rows with one value apart.
  private Check @Nullable [] naming;
  private int valueRegister;

  // Of the loop that is under way.
  private @Nullable TreeMap<Block, Summary> blocks;
  private @Nullable Block reading;
  private boolean givesRows;
  private long steps;
  private long from;
  private long through;
  private long least;
  private long greatest;

  /**
   * @param values gives the value of each row that the place is restricted to
   * @param earliestNewRow of those that have come since it was last asked
   */
  ValueSearch(
      Scope scope,
      SoughtValues sought,
      RangedLevel rows,
      Query values,
      WindowPlace place,
      LongSupplier earliestNewRow) {
    machine = scope.machine();
    this.rows = rows;
    this.values = values;
    this.place = place;
    this.earliestNewRow = earliestNewRow;
    type = sought.value().type();
    operator = sought.operator();
    boundRegister = Match.operand(sought.bound(), scope);
  }

  /** From now on it may leave out a row whose value it has given in the same loop. */
  void giveEachValueOnce(Check[] compute, int register) {
    naming = compute;
    valueRegister = register;
  }

  @Override
  @Nullable Level expect(long[] registers, @Nullable Match known) {
    return rows.expect(registers, known);
  }

  @Override
  void open(long[] registers) {
    rows.stopsEarly = stopsEarly;
    rows.finished = false;
    rows.open(registers);
    steps = 0;
    blocks = busyKeys.isEmpty() || rows.finished ? null : blocksOf(registers);
    if (blocks != null) {
      begin(registers);
    }
  }

  private @Nullable TreeMap<Block, Summary> blocksOf(long[] registers) {
    from = rows.least();
    through = rows.greatest();
    if (from > through || !WindowPlace.isNear(from) || !WindowPlace.isNear(through)) {
      return null;
    }
    ByteBuffer key = place.keyIn(registers);
    if (busyKeys.containsKey(key)) {
      forgetFrom(earliestNewRow.getAsLong());
      sweepIfLarge();
    }
    return busyKeys.get(key);
  }

  private void begin(long[] registers) {
    tasks.clear();
    given.clear();
    reading = null;
    givesRows = false;
    int bits = (Long.SIZE + 1 - Long.numberOfLeadingZeros(through - from)) & ~1;
    if (Block.around(from, bits).through < through) {
      tasks.push(new Task(Block.around(through, bits), false));
    }
    tasks.push(new Task(Block.around(from, bits), false));
    long bound = registers[boundRegister];
    boolean isZero = type == Type.FLOAT && Double.longBitsToDouble(bound) == 0;
    long one = rankOf(isZero ? Double.doubleToLongBits(-0.0) : bound);
    long other = rankOf(isZero ? Values.bits(0.0) : bound);
    least = Math.min(one, other);
    greatest = operator == Operator.EQUAL ? Math.max(one, other) : Long.MAX_VALUE;
  }

  /** The values that are sought have the greatest. */
  private long rankOf(long value) {
    long rank = RankSearch.ordered(value, type);
    return operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL ? ~rank : rank;
  }

  @Override
  Outcome next(long[] registers) {
    if (blocks instanceof TreeMap<Block, Summary> known) {
      return nextByBlocks(known, registers);
    }
    long fuel = machine.fuel();
    Outcome outcome = rows.finished ? Outcome.DONE : rows.next(registers);
    if (steps <= STEPS_OF_A_BUSY_KEY) {
      steps += 1 + fuel - machine.fuel();
      if (steps > STEPS_OF_A_BUSY_KEY) {
        noteBusy(place.keyIn(registers));
      }
    }
    return outcome;
  }

  private void noteBusy(ByteBuffer key) {
    if (busyKeys.putIfAbsent(key, new TreeMap<>()) == null) {
      count(KEY_BYTES + key.capacity());
      from = rows.least();
      through = rows.greatest();
      sweepIfLarge();
    }
  }

  private Outcome nextByBlocks(TreeMap<Block, Summary> known, long[] registers) {
    while (!machine.exhausted()) {
      machine.spend(1);
      if (givesRows) {
        Outcome outcome = rows.next(registers);
        if (outcome == Outcome.PAUSED || (outcome == Outcome.FOUND && mayBeNew(registers))) {
          return outcome;
        }
        givesRows = outcome == Outcome.FOUND;
      } else if (reading instanceof Block block) {
        readOn(block, known);
      } else if (!(tasks.poll() instanceof Task task)) {
        return Outcome.DONE;
      } else if (task.followsItsQuarters) {
        addUp(task.block, known);
      } else {
        visit(task.block, known, registers);
      }
    }
    return Outcome.PAUSED;
  }

  private boolean mayBeNew(long[] registers) {
    return naming == null
        || (Check.all(checks, registers)
            && (!Check.all(naming, registers) || given.add(rankOf(registers[valueRegister]))));
  }

  private void visit(Block block, TreeMap<Block, Summary> known, long[] registers) {
    if (!(known.get(block) instanceof Summary summary)) {
      place.restrict(registers, block.from(), block.through);
      values.start();
      read.clear();
      reading = block;
    } else if (summary.values != null && !summary.values.mayHave(least, greatest, given)) {
      return;
    } else if (!summary.isDivided) {
      rows.reopen(registers, Math.max(from, block.from()), Math.min(through, block.through));
      givesRows = true;
    } else {
      if (summary.values == null) {
        tasks.push(new Task(block, true));
      }
      for (int number = 3; number >= 0; number--) {
        Block quarter = block.quarter(number);
        if (quarter.from() <= through && from <= quarter.through) {
          tasks.push(new Task(quarter, false));
        }
      }
    }
  }

  private void readOn(Block block, TreeMap<Block, Summary> known) {
    long undefined = machine.undefined();
    Outcome outcome = values.next();
    machine.setUndefined(undefined); // No rule need ever compute these values.
    if (outcome == Outcome.FOUND) {
      read.add(rankOf(values.results()[0]));
    }
    boolean isDivided = read.size() > ROWS_OF_A_READING && block.bits > 0;
    if (isDivided || outcome == Outcome.DONE) {
      put(block, new Summary(isDivided, isDivided ? null : BestValues.of(read)), known);
      reading = null;
      tasks.push(new Task(block, false));
    }
  }

  private void addUp(Block block, TreeMap<Block, Summary> known) {
    var parts = new ArrayList<BestValues>();
    for (int number = 0; number < 4; number++) {
      if (known.get(block.quarter(number)) instanceof Summary part && part.values != null) {
        parts.add(part.values);
      }
    }
    if (parts.size() == 4) {
      put(block, new Summary(true, BestValues.of(parts)), known);
    }
  }

  private void put(Block block, Summary summary, TreeMap<Block, Summary> known) {
    machine.spend(2);
    count(bytesOf(summary) - (known.put(block, summary) instanceof Summary old ? bytesOf(old) : 0));
  }

  private static long bytesOf(Summary summary) {
    return BLOCK_BYTES + (summary.values == null ? 0 : summary.values.bytes());
  }

  private void forgetFrom(long time) {
    if (time != Long.MAX_VALUE) {
      machine.spend(busyKeys.size());
      busyKeys.values().forEach(known -> forget(known.tailMap(new Block(time, 0))));
    }
  }

  private void forget(Map<Block, Summary> some) {
    some.values().forEach(summary -> count(-bytesOf(summary)));
    some.clear();
  }

  /** Drops what lies a window behind this one, and then, if need be, all. */
  private void sweepIfLarge() {
    if (bytes < Math.max(LEAST_SWEPT_BYTES, 2 * bytesAtLastSweep)) {
      return;
    }
    machine.spend(busyKeys.size());
    var behind = new Block(from - (through - from), 0);
    busyKeys.values().forEach(known -> forget(known.headMap(behind)));
    if (bytes > MOST_BYTES || (bytes > LEAST_SWEPT_BYTES && machine.pages().isCrowdedBy(bytes))) {
      busyKeys.values().forEach(this::forget);
    }
    for (ByteBuffer key : List.copyOf(busyKeys.keySet())) {
      if (requireNonNull(busyKeys.get(key)).isEmpty()) {
        busyKeys.remove(key);
        count(-KEY_BYTES - key.capacity());
      }
    }
    bytesAtLastSweep = bytes;
  }

  private void count(long more) {
    bytes += more;
    machine.countCache(more);
  }
}
