package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.arrange.Arrangement;
import dev.tallymark.engine.arrange.ArrangementLimits;
import dev.tallymark.engine.arrange.DiscardedRows;
import dev.tallymark.engine.arrange.KeyFilter;
import dev.tallymark.engine.arrange.ValueDictionary;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.ArrangementMemory;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where the arrangements of one twin lie: in memory, in scratch pages, and in its checkpoints. */
final class ArrangementStore {
  private static final Logger LOG = LoggerFactory.getLogger(ArrangementStore.class);

  /** Each takes some ten microseconds, unless it has to read the disk. */
  private static final int SLICES_PER_STEP = 8;

  private final Supplier<Schema> schema;
  private final Disk disk;
  private final byte[] prefix;
  private final ArrangementMemory memory;
  private final ArrangementLimits limits;
  private final ValueDictionary values;
  private final TreeMap<Long, SharedArrangement> live = new TreeMap<>();

  /** These have no readers. Their memory is freed a step at a time. */
  private final Deque<DiscardedRows> dismantling = new ArrayDeque<>();

  /** The last checkpoint may still name the pieces of these. */
  private final List<RowLog> retiredLogs = new ArrayList<>();

  /** While a checkpoint is under way, the floors as they were when it began. */
  private @Nullable Map<SharedArrangement, RowLog.Floor> saving;

  private KeyFilter earlyKeys = new KeyFilter(1);
  private long nextId;
  private boolean couldNotSpill;
  private long accountedBytes;
  private long accountedStoredBytes;

  /** The store owns every key that starts with the prefix. */
  ArrangementStore(
      Supplier<Schema> schema,
      Disk disk,
      byte[] prefix,
      ArrangementMemory memory,
      ArrangementLimits limits,
      long seed) {
    this.schema = schema;
    this.disk = disk;
    this.prefix = prefix;
    this.memory = memory;
    this.limits = limits;
    values = new ValueDictionary(seed, memory.scratch());
  }

  /** In order of creation. */
  Collection<SharedArrangement> all() {
    return live.values();
  }

  NavigableSet<Long> ids() {
    return live.navigableKeySet();
  }

  @Nullable SharedArrangement get(long id) {
    return live.get(id);
  }

  long greatestId() {
    return nextId - 1;
  }

  int symbols() {
    return values.size();
  }

  SharedArrangement create(ArrangementSpec spec, long floor) {
    LOG.info("Ordering arrangement {} from {} on: {}", nextId, floor, spec);
    SharedArrangement created = open(nextId++, spec, floor);
    watchArrivals(created, floor);
    return created;
  }

  /** Those that are still being watched keep the filter that they share. */
  private void watchArrivals(SharedArrangement one, long expectedThrough) {
    if (live.values().stream().noneMatch(other -> other.rows.arrivals().isRunning())) {
      earlyKeys = new KeyFilter(limits.earlyKeys());
    }
    one.rows.arrivals().start(earlyKeys);
    one.rows.arrivals().expectThrough(expectedThrough);
  }

  /** Not while a checkpoint is under way, since a program in it may read the arrangement. */
  void retire(SharedArrangement arrangement) {
    LOG.info("Retiring arrangement {} with {} rows", arrangement.id, arrangement.rows.rows());
    live.remove(arrangement.id);
    dismantling.add(arrangement.rows.discard());
    retiredLogs.add(arrangement.log);
  }

  /** Drops a few of the rows that are below their floors, and says whether there may be more. */
  boolean dropSome() {
    int left = SLICES_PER_STEP;
    while (left > 0 && dismantling.peek() instanceof DiscardedRows rows) {
      if (rows.releaseSome()) {
        left--;
      } else {
        dismantling.remove();
      }
    }
    for (SharedArrangement one : live.values()) {
      while (left > 0 && (one.rows.dropOldestBelow(one.floor) || one.moveFutureRows())) {
        left--;
      }
    }
    account();
    return left == 0;
  }

  /**
   * While memory is short, moves to the disk what is likely to be read least: long strings, then
   * cold symbols, and then the arrangements that have the fewest readers.
   */
  void makeRoom() {
    account();
    couldNotSpill = false;
    if (!memory.mustSpill()) {
      return;
    }
    values.spillLongStrings();
    live.values().forEach(one -> one.rows.spillLongStrings());
    account();
    while (memory.mustSpill() && values.spillOne()) {
      account();
    }
    var leastRead = new ArrayList<>(live.values());
    leastRead.sort(Comparator.comparingInt(one -> one.readers.size()));
    for (SharedArrangement one : leastRead) {
      while (memory.mustSpill() && one.rows.spillOne()) {
        account();
      }
    }
    couldNotSpill = memory.mustSpill();
  }

  /** Whether further rows have no room, in memory or on the disk. */
  boolean isFull() {
    if (couldNotSpill) {
      makeRoom(); // The disk may have room by now, and no rows come that would show it.
    }
    return couldNotSpill
        || memory.isDiskNearlyShort()
        || (memory.isNearlyExhausted() && isCrowded());
  }

  /** Whether room is running out, so that depots which catch up should keep in step. */
  boolean isCrowded() {
    return memory.isCrowded(
        values.diskBytes() + live.values().stream().mapToLong(one -> one.rows.diskBytes()).sum());
  }

  /** Whether the heap has more than it may, because the disk takes no more of it. */
  boolean isOutOfMemory() {
    return memory.isExhausted();
  }

  /** Whether the logs of its rows are about to fill the disk, which would end the node. */
  boolean isOutOfDisk() {
    return memory.isDiskShort();
  }

  long limitBytes() {
    return memory.limitBytes();
  }

  /**
   * The depots must send the rows from this clock on. A restart could go back to the saved floor.
   */
  long orderedFloor(SharedArrangement one) {
    return saving != null && saving.get(one) instanceof RowLog.Floor saved
        ? saved.clock()
        : one.floor;
  }

  boolean isSaving() {
    return saving != null;
  }

  /** Programs that are saved from now on need no row below the present floors. */
  void beginCheckpoint() {
    var floors = new LinkedHashMap<SharedArrangement, RowLog.Floor>();
    live.values().forEach(one -> floors.put(one, new RowLog.Floor(one.floor, one.rows.tail())));
    saving = floors;
  }

  /** Every row that has come by now is part of the checkpoint. */
  void save(Out out) {
    Map<SharedArrangement, RowLog.Floor> floors = saving == null ? Map.of() : saving;
    out.natural(nextId).natural(floors.size());
    floors.forEach(
        (one, floor) -> {
          one.spec().write(out.natural(one.id));
          out.signed(one.rows.arrivals().expectedThrough());
          one.log.save(floor, out.signed(floor.clock()));
        });
  }

  /** The checkpoint has been written, so what only the one before it needed can go. */
  void endCheckpoint() {
    saving = null;
    live.values().forEach(one -> one.log.trim());
    retiredLogs.forEach(RowLog::erase);
    retiredLogs.clear();
  }

  /** The last checkpoint stands, so all its rows stay. */
  void abandonCheckpoint() {
    saving = null;
  }

  void restore(In in) {
    nextId = in.natural();
    for (int left = in.index(); left > 0; left--) {
      long id = in.natural();
      ArrangementSpec spec = ArrangementSpec.read(in);
      long expectedThrough = in.signed();
      SharedArrangement one = open(id, spec, in.signed());
      if (expectedThrough != Time.FOR_EVER) {
        watchArrivals(one, expectedThrough);
      }
      one.log.restore(
          in,
          rows -> {
            makeRoom();
            long latest = one.rows.append(rows);
            return new RowLog.Extent(latest, one.rows.head());
          });
      one.futureRows.countArrivals(one.rows.rows());
    }
  }

  /**
   * Deletes the pieces of arrangements that no checkpoint names. To be called once, at the start.
   */
  void deleteOrphans() {
    byte[] from = prefix;
    for (long id : live.keySet()) {
      RowLog.deleteIfAny(disk, from, prefixOf(id));
      from = prefixOf(id + 1);
    }
    RowLog.deleteIfAny(disk, from, Space.after(prefix));
  }

  /** Gives the memory back at once, and leaves the disk as it is. */
  void close() {
    live.values().forEach(one -> dismantling.add(one.rows.discard()));
    live.clear();
    dismantling.forEach(DiscardedRows::abandon);
    dismantling.clear();
    values.abandon();
    memory.add(-accountedBytes);
    memory.addStored(-accountedStoredBytes);
    accountedBytes = 0;
    accountedStoredBytes = 0;
  }

  private SharedArrangement open(long id, ArrangementSpec spec, long floor) {
    var arrangement =
        new SharedArrangement(
            id,
            new Arrangement(schema.get(), spec, values, limits),
            new RowLog(disk, prefixOf(id), limits.pieceBytes()),
            floor);
    live.put(id, arrangement);
    return arrangement;
  }

  private void account() {
    long bytes = values.heapBytes();
    long stored = 0;
    for (SharedArrangement one : live.values()) {
      bytes += one.rows.heapBytes();
      stored += one.log.bytes();
    }
    for (DiscardedRows rows : dismantling) {
      bytes += rows.heapBytes();
    }
    memory.add(bytes - accountedBytes);
    accountedBytes = bytes;
    memory.addStored(stored - accountedStoredBytes);
    accountedStoredBytes = stored;
  }

  private byte[] prefixOf(long id) {
    return new Out().raw(prefix).fixed(id).toBytes();
  }
}
