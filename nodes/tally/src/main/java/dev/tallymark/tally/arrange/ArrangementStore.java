package dev.tallymark.tally.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.arrange.Arrangement;
import dev.tallymark.engine.arrange.ArrangementContext;
import dev.tallymark.engine.arrange.ArrangementLimits;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.ArrangementMemory;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.Manifest;
import dev.tallymark.storage.StoredFile;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The arrangements of one twin, in their files. A checkpoint holds only their manifests. It never
 * deletes a file: that is for whoever knows which checkpoints name it.
 */
final class ArrangementStore {
  private static final Logger LOG = LoggerFactory.getLogger(ArrangementStore.class);

  /** Each takes some ten microseconds, unless it has to read the disk. */
  private static final int SLICES_PER_STEP = 8;

  /** Of the arrangements' heap. Rows take eight times their bytes while they are appended. */
  private static final int APPENDED_PART = 32;

  /** A smaller buffer is not worth a file, however short the heap is. */
  private static final long LEAST_FLUSH_BYTES = 64 << 10;

  /**
   * It follows a zero. Earlier records begin with the next id and then the number of arrangements,
   * which is never greater.
   */
  private static final int VERSION = 6;

  private static final int VERSION_WITHOUT_GAUGE = 5;

  private static final int FIRST_READ_TAG = 1;

  private final Supplier<Schema> schema;
  private final RowPlace place;
  private final ArrangementMemory memory;
  private final ArrangementLimits limits;
  private final RowRoom.Gauge gauge;
  private final TreeMap<Long, SharedArrangement> live = new TreeMap<>();

  /** While a checkpoint is under way, the floors as they were when it began. */
  private @Nullable Map<SharedArrangement, Long> saving;

  private long seed;
  private ArrangementContext context;

  private long nextId;

  private boolean mayHaveOldRows = true;
  private long accountedBytes;
  private long accountedStoredBytes;

  ArrangementStore(
      Supplier<Schema> schema,
      RowPlace place,
      ArrangementMemory memory,
      ArrangementLimits limits,
      long seed) {
    this.schema = schema;
    this.place = place;
    this.memory = memory;
    gauge = new RowRoom.Gauge(memory);
    this.limits = limits;
    this.seed = seed;
    context = newContext();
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

  List<StoredFile> files() {
    return live.values().stream().flatMap(one -> one.rows.files().stream()).distinct().toList();
  }

  SharedArrangement create(ArrangementSpec spec, long floor) {
    return add(nextId++, new Arrangement(schema.get(), spec, context), floor);
  }

  /** No program of a checkpoint that is under way may read it. */
  void retire(SharedArrangement arrangement) {
    if (!arrangement.supply.mayGrow()) {
      LOG.info("Retiring arrangement {} with {} rows", arrangement.id, arrangement.rows.rows());
    }
    live.remove(arrangement.id);
    if (saving != null) {
      saving.remove(arrangement);
    }
    arrangement.rows.close();
    account();
  }

  /**
   * Drops a few of the rows that are below their floors, or merges files for a millisecond. Says
   * whether there may be more.
   */
  boolean dropSome() {
    int left = SLICES_PER_STEP;
    for (SharedArrangement one : live.values()) {
      // The checkpoint that is under way will have only the rows that are left at its end.
      long floor = orderedFloor(one);
      while (left > 0 && (one.rows.dropOldestBelow(floor) || one.moveFutureRows(floor))) {
        left--;
      }
    }
    boolean more = left == 0 || live.values().stream().anyMatch(one -> one.rows.compactSome());
    account();
    return more;
  }

  /** While the heap is short, writes the largest buffers to files. */
  void makeRoom() {
    account();
    while (memory.isOverBudget()
        && live.values().stream()
                .max(Comparator.comparingLong(SharedArrangement::bufferedBytes))
                .orElse(null)
            instanceof SharedArrangement largest
        && largest.bufferedBytes() >= LEAST_FLUSH_BYTES) {
      largest.flush();
      account();
    }
  }

  /** Whether its arrangements are too many for the heap even after {@link #makeRoom}. */
  boolean isOutOfMemory() {
    return !live.isEmpty() && accountedBytes >= memory.limitBytes();
  }

  long mostBytesAtOnce() {
    return Math.min(memory.limitBytes() / APPENDED_PART, context.batchBytes());
  }

  long freeBytes() {
    return place.files().room();
  }

  boolean isOfAReference(SharedArrangement one) {
    return schema.get().isReference(one.spec().stream());
  }

  boolean hasOffsiteLimit(SharedArrangement one) {
    var stream = (Relation.Stream) schema.get().streams().get(one.spec().stream()).kind();
    return stream.offsite().isPresent();
  }

  /** A copy may take half of what is free. */
  boolean hasRoomForCopyOf(SharedArrangement one) {
    return one.rows.diskBytes() <= freeBytes() / 2;
  }

  /** Whether the lane's rows had taken the last room when {@link #room} was last asked. */
  boolean hasFilledTheDisk() {
    return gauge.rowsTookTheRest();
  }

  /** Buffered rows count as if they had been written, since the next checkpoint will write them. */
  RowRoom room() {
    account();
    long buffered = live.values().stream().mapToLong(SharedArrangement::bufferedBytes).sum();
    return gauge.read(
        place.files().room() - buffered,
        memory.storedBytes() + buffered,
        accountedStoredBytes + buffered,
        memory.diskReserveBytes());
  }

  /**
   * The depots must send the rows from this clock on. A restart could go back to the saved floor.
   */
  long orderedFloor(SharedArrangement one) {
    return saving != null && saving.get(one) instanceof Long saved
        ? Math.min(saved, one.floor)
        : one.floor;
  }

  boolean isSaving() {
    return saving != null;
  }

  /** Programs that are saved from now on need no row below the present floors. */
  void beginCheckpoint() {
    var floors = new LinkedHashMap<SharedArrangement, Long>();
    live.values().forEach(one -> floors.put(one, one.floor));
    saving = floors;
  }

  /** A program of the checkpoint that is under way has moved to it. */
  void addToCheckpoint(SharedArrangement one) {
    requireNonNull(saving).putIfAbsent(one, one.floor);
  }

  /** Every row that has come by now is part of the checkpoint, once its files are synced. */
  void save(Out out) {
    Collection<SharedArrangement> saved = saving == null ? List.of() : saving.keySet();
    out.natural(0).natural(VERSION).fixed(seed).natural(nextId).natural(saved.size());
    for (SharedArrangement one : saved) {
      one.spec().write(out.natural(one.id));
      one.flush().write(out.signed(orderedFloor(one)));
      new TaggedFields().put(FIRST_READ_TAG, one.firstRead, (time, o) -> o.signed(time)).write(out);
    }
    var _ = room();
    gauge.write(out);
  }

  /** The checkpoint has been written. */
  void endCheckpoint() {
    saving = null;
    if (mayHaveOldRows) {
      mayHaveOldRows = false;
      place.oldRows().erase();
    }
  }

  void abandonCheckpoint() {
    saving = null;
  }

  void restore(In in) {
    nextId = in.natural();
    int countOrVersion = in.index();
    if (countOrVersion <= nextId) {
      importOldRows(in, countOrVersion);
    } else if (countOrVersion == VERSION_WITHOUT_GAUGE) {
      openManifests(in);
    } else if (countOrVersion == VERSION) {
      openManifests(in);
      account();
      gauge.restore(in, accountedStoredBytes);
    } else {
      throw new In.Malformed("arrangements of version " + countOrVersion);
    }
    live.values().forEach(one -> one.futureRows.countArrivals(one.rows.rows()));
    account();
  }

  private void openManifests(In in) {
    seed = in.fixed();
    context = newContext();
    nextId = in.natural();
    for (int left = in.index(); left > 0; left--) {
      long id = in.natural();
      ArrangementSpec spec = ArrangementSpec.read(in);
      long floor = in.signed();
      SharedArrangement one =
          add(id, Arrangement.open(schema.get(), spec, context, Manifest.read(in)), floor);
      one.firstRead = TaggedFields.read(in).get(FIRST_READ_TAG, In::signed).orElse(Time.NEVER);
    }
  }

  private void importOldRows(In in, int count) {
    for (int left = count; left > 0; left--) {
      long id = in.natural();
      ArrangementSpec spec = ArrangementSpec.read(in);
      var _ = in.signed(); // how far its backfill had come, which only saved work
      SharedArrangement one = add(id, new Arrangement(schema.get(), spec, context), in.signed());
      place
          .oldRows()
          .read(
              id,
              in,
              rows -> {
                one.rows.append(rows);
                makeRoom();
              });
      one.flush();
      LOG.info("Imported arrangement {} with {} rows into files", id, one.rows.rows());
    }
  }

  /** Gives the memory back at once, and leaves the disk as it is. */
  void close() {
    live.values().forEach(one -> one.rows.close());
    live.clear();
    gauge.close();
    account();
  }

  private ArrangementContext newContext() {
    return new ArrangementContext(place.files(), place.workers(), seed, limits, memory);
  }

  private SharedArrangement add(long id, Arrangement rows, long floor) {
    var arrangement = new SharedArrangement(id, rows, floor);
    live.put(id, arrangement);
    return arrangement;
  }

  private void account() {
    long bytes = 0;
    long stored = 0;
    for (SharedArrangement one : live.values()) {
      bytes += one.rows.heapBytes();
      stored += one.rows.diskBytes();
    }
    memory.add(bytes - accountedBytes);
    accountedBytes = bytes;
    memory.addStored(stored - accountedStoredBytes);
    accountedStoredBytes = stored;
  }
}
