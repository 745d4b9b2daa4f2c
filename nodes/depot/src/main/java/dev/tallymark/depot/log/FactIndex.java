package dev.tallymark.depot.log;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.Entry;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which facts the log holds, and how many lie between two times.
 *
 * <p>Only the log has the rows. The index has each fact's clock, a short fingerprint and its
 * entry's position, in pages by time. The pages that new facts fall into stay in memory, and a
 * match is confirmed by reading the row.
 *
 * <p>The index follows the log. A checkpoint writes the changed pages together with the place in
 * the log that they have reached, and a restart goes on from there. A log without a checkpoint,
 * such as one that an older build wrote, is indexed from its start in the same way.
 */
public final class FactIndex {
  private static final byte[] CHECKPOINT = IndexKeys.CHECKPOINT.key().toBytes();
  private static final long UNREAD = -1;
  private static final int VERSION = 1;

  private final Disk disk;
  private final Streams streams;
  private final Log log;
  private final IndexLimits limits;
  private final KeptLateFacts keptLate;
  private final ScannerGuesses guesses;
  private final ReferenceIndex references;
  private PageTree[] trees = {};

  // For each stream, how many facts it has ever had, and a time that none of them is after. These
  // are saved in the log's head with every entry.
  private long[] totals = {};
  private long[] newest = {};

  // The pages have the facts of all entries before this position, and so many rows of that entry.
  private long position = UNREAD;
  private int rowsDone;

  private long savedPosition;
  private long factsSinceSaved;

  /** A batch is first looked up and then added, so its keys are kept for the second time. */
  private @Nullable FactKeys lastKeys;

  FactIndex(Disk disk, Streams streams, Log log, IndexLimits limits) {
    this.disk = disk;
    this.streams = streams;
    this.log = log;
    this.limits = limits;
    keptLate = new KeptLateFacts(disk, streams, log::name);
    guesses = new ScannerGuesses(disk, streams, log::name);
    references = new ReferenceIndex(disk, streams);
    makeRoomFor(streams.count());
  }

  private void makeRoomFor(int count) {
    int had = trees.length;
    if (count > had) {
      trees = Arrays.copyOf(trees, count);
      totals = Arrays.copyOf(totals, count);
      newest = Arrays.copyOf(newest, count);
      for (int stream = had; stream < count; stream++) {
        trees[stream] = new PageTree(disk, IndexKeys.PAGE.key(stream).toBytes());
        newest[stream] = Time.NEVER;
      }
    }
  }

  /** Indexes the entries that it has not seen. After a restart, the first use does so anyway. */
  public void catchUp() {
    if (position == UNREAD) {
      readCheckpoint();
    }
    while (position < log.length()) {
      Entry entry = log.read(position);
      if (factsIn(entry) instanceof Entry.Facts facts && !streams.isReference(facts.stream())) {
        addRows(keys(facts.stream(), facts.rows()), entry instanceof Entry.Carried);
      }
      lastKeys = null;
      position++;
      rowsDone = 0;
      if (isCheckpointDue(entry)) {
        checkpoint();
      }
    }
  }

  public FactKeys keys(int stream, List<byte[]> rows) {
    makeRoomFor(streams.count());
    FactBatch batch = FactBatch.of(rows);
    if (lastKeys == null || lastKeys.stream != stream || lastKeys.rows.buffer() != batch.buffer()) {
      lastKeys = newKeys(stream, batch);
    }
    return lastKeys;
  }

  private FactKeys newKeys(int stream, FactBatch rows) {
    return new FactKeys(
        stream, rows, streams.clockColumn(stream), streams.printedColumns(stream), log.name());
  }

  /**
   * Marks those of some new facts that differ from an earlier one only in added columns.
   *
   * @param entry the position that they will have
   */
  public FactBatch withRepeatsMarked(int stream, FactBatch fresh, long entry) {
    if (streams.printedColumns(stream) == 0) {
      return fresh;
    }
    catchUp();
    FactKeys keys = keys(stream, fresh);
    Set<Long> earlier = candidates(keys, log.start()).keySet();
    if (earlier.isEmpty() && Arrays.stream(keys.fingerprints).distinct().count() == fresh.size()) {
      return fresh;
    }
    var prefixes = new ColumnPrefixes(streams.added(stream));
    earlier.forEach(at -> requireNonNull(factsIn(log.read(at))).rows().forEach(prefixes::add));
    List<FactIdentity> identities =
        IntStream.range(0, fresh.size())
            .mapToObj(
                row ->
                    new FactIdentity(
                        FactIdentity.at(entry, row).place(), prefixes.add(fresh.get(row))))
            .toList();
    return identities.stream().allMatch(one -> one.repeatedColumns() == 0)
        ? fresh
        : fresh.identifiedAs(identities);
  }

  public boolean holds(int stream, byte[] row) {
    return held(keys(stream, List.of(row))).get(0);
  }

  /** Which of the rows the log holds. It reads no entry twice. */
  public BitSet held(FactKeys keys) {
    catchUp();
    return find(keys, log.start());
  }

  public ReferenceIndex references() {
    return references;
  }

  public ScannerGuesses guesses() {
    return guesses;
  }

  public boolean keptLate(int stream, byte[] row) {
    return keptLate.contains(stream, row);
  }

  /** When a late fact that was kept was recorded, if that is known. */
  public OptionalLong recorded(int stream, byte[] row) {
    return keptLate.recorded(stream, row);
  }

  /** The mark for closing a stream through a time later than its last close. */
  public Mark advance(int stream, Mark last, long through) {
    makeRoomFor(streams.count());
    if (through >= newest[stream] || last.count() == totals[stream]) {
      return new Mark(through, totals[stream]);
    }
    if (streams.isReference(stream)) {
      return new Mark(through, last.count() + references.count(stream, last.through(), through));
    }
    catchUp();
    keepWithinHeap();
    PageTree.RangeCount closing = trees[stream].count(last.through(), through);
    // One close can cover most of a long history. Then what stays open is quicker to count.
    PageTree.RangeCount staying = null;
    while (!closing.proceed()) {
      staying = staying == null ? trees[stream].count(through, newest[stream]) : staying;
      if (staying.proceed()) {
        return new Mark(through, totals[stream] - staying.items());
      }
    }
    return new Mark(through, last.count() + closing.items());
  }

  /** The earliest clock of a fact that it knows. */
  public OptionalLong oldestClock() {
    catchUp();
    return Arrays.stream(trees).flatMapToLong(tree -> tree.firstClock().stream()).min();
  }

  /** No fact that it has counted has a later clock. */
  public long newestClock() {
    return Arrays.stream(newest).max().orElse(Time.NEVER);
  }

  /** The same by stream. */
  List<Long> newestClocks() {
    return Arrays.stream(newest).boxed().toList();
  }

  /** The same of one stream. */
  public long newestClock(int stream) {
    return stream < newest.length ? newest[stream] : Time.NEVER;
  }

  /** Counts the facts of an entry that is being written, and returns their latest clock. */
  long count(Entry.Facts facts, Batch batch) {
    FactKeys keys = keys(facts.stream(), facts.rows());
    if (streams.isReference(keys.stream)) {
      references.add(keys.stream, keys.rows, totals[keys.stream], batch);
    }
    totals[keys.stream] += keys.rows.size();
    newest[keys.stream] = Math.max(newest[keys.stream], keys.newest());
    keptLate.add(keys.stream, keys.rows, batch);
    return keys.newest();
  }

  /** Carried facts are counted already, but a copy that began after them has not met them. */
  void noteCarried(Entry.Facts facts, Batch batch) {
    count(facts, batch);
    totals[facts.stream()] -= facts.rows().size();
  }

  /** The same of kept rows, which only such a copy is shown. */
  void noteKept(Entry.Facts facts, long entry, Base base, Batch batch) {
    FactKeys keys = keys(facts.stream(), facts.rows());
    references.addKept(keys.stream, keys.rows, entry, base, batch);
    newest[keys.stream] = Math.max(newest[keys.stream], keys.newest());
  }

  /** For each stream, how many facts the log has ever had. */
  public List<Long> totals() {
    makeRoomFor(streams.count());
    return Arrays.stream(totals).boxed().toList();
  }

  /** Forgets the log's last entry, which the batch will delete. */
  void removeLast(Batch batch) {
    catchUp();
    Entry entry = log.read(--position);
    if (entry instanceof Entry.Facts(int stream, List<byte[]> rows)
        && streams.isReference(stream)) {
      totals[stream] -= rows.size();
      references.remove(stream, rows, totals[stream], batch);
      if (position > log.start() && log.read(position - 1) instanceof Entry.Freeze) {
        references.addOpen(stream, rows, batch);
      }
    } else if (entry instanceof Entry.OpenChanges changes) {
      references.remove(changes, batch);
    } else if (entry instanceof Entry.Freeze freeze) {
      OpenRows.freeze(freeze.stream(), freeze.before(), batch);
    } else if (factsIn(entry) instanceof Entry.Facts facts) {
      FactKeys keys = keys(facts.stream(), facts.rows());
      for (rowsDone = keys.rows.size(); rowsDone > 0; ) {
        keepWithinHeap();
        rowsDone--;
        trees[keys.stream].remove(keys.clocks[rowsDone], keys.fingerprints[rowsDone], position);
      }
      if (entry instanceof Entry.Facts) {
        totals[keys.stream] -= keys.rows.size();
        keptLate.remove(keys.stream, keys.rows, batch);
      }
    }
    if (savedPosition >= position) {
      checkpointInto(batch);
    }
  }

  /** Makes carried facts point at their new entry, since those before {@code start} will expire. */
  void move(Entry.Facts facts, long to, long start) {
    catchUp();
    FactKeys keys = keys(facts.stream(), facts.rows());
    BitSet moved = find(keys, start);
    for (int row = 0; row < keys.rows.size(); row++) {
      keepWithinHeap();
      int print = keys.fingerprints[row];
      trees[keys.stream].removeBefore(keys.clocks[row], Fingerprints.leadingByte(print), start);
      if (!moved.get(row)) {
        trees[keys.stream].insert(keys.clocks[row], print, to);
      }
    }
  }

  /** Drops what it knows of the closed facts up to a time for each stream, as entries expire. */
  void forget(List<Long> through, Batch batch) {
    catchUp();
    makeRoomFor(through.size());
    for (int stream = 0; stream < through.size(); stream++) {
      long time = through.get(stream);
      if (totals[stream] > 0 && time != Time.NEVER) {
        trees[stream].dropThrough(time, batch);
      }
      if (!Streams.isCompanion(stream) && totals[Streams.companionOf(stream)] > 0) {
        keptLate.dropThrough(stream, time, through.get(Streams.companionOf(stream)), batch);
      }
      guesses.dropThrough(stream, time, batch);
    }
    checkpointInto(batch); // a restart cannot go on from an entry that has expired
  }

  /** Knows no fact before a position, but that there were so many. */
  void restart(long start, List<Long> facts, Batch batch) {
    batch.deletePrefix(Space.FACTS.key().toBytes());
    makeRoomFor(facts.size());
    Arrays.setAll(totals, stream -> stream < facts.size() ? facts.get(stream) : 0);
    Arrays.fill(newest, Time.NEVER);
    Arrays.stream(trees).forEach(PageTree::clear);
    position = start;
    rowsDone = 0;
    checkpointInto(batch);
  }

  /** The totals of the streams that the fleet was founded with. */
  void write(Out out) {
    write(0, streams.founding(), out);
  }

  /** Those of the others, which end the log's head. */
  void writeAdded(Out out) {
    write(streams.founding(), totals.length, out);
  }

  private void write(int from, int to, Out out) {
    for (int stream = from; stream < to; stream++) {
      out.natural(totals[stream]).signed(newest[stream]);
    }
  }

  void read(In in) {
    for (int stream = 0; stream < streams.founding(); stream++) {
      read(stream, in);
    }
  }

  void readAdded(In in) {
    for (int stream = streams.founding(); in.hasMore(); stream++) {
      makeRoomFor(stream + 1);
      read(stream, in);
    }
  }

  private void read(int stream, In in) {
    totals[stream] = in.natural();
    newest[stream] = in.signed();
  }

  private void readCheckpoint() {
    byte[] saved = disk.get(CHECKPOINT);
    if (saved == null) {
      position = log.start();
    } else {
      var in = new In(saved);
      position = in.natural();
      rowsDone = in.index();
      // Up to format 5, every fingerprint was of a whole row.
      if (!in.hasMore()
          && streams.all().stream().anyMatch(stream -> streams.printedColumns(stream) > 0)) {
        disk.write(new Batch().deletePrefix(IndexKeys.PAGE.key().toBytes()).delete(CHECKPOINT));
        position = log.start();
        rowsDone = 0;
      }
    }
    savedPosition = position;
  }

  /** A copy of the log that began after a carried fact's first entry meets the fact only here. */
  private void addRows(FactKeys keys, boolean carried) {
    BitSet known = carried ? find(keys, log.start()) : new BitSet();
    PageTree tree = trees[keys.stream];
    long heapBytes = -1;
    for (; rowsDone < keys.clocks.length; rowsDone++) {
      if (tree.heapBytes() != heapBytes) {
        keepWithinHeap();
        heapBytes = tree.heapBytes();
      }
      if (!carried || !known.get(rowsDone)) {
        tree.insert(keys.clocks[rowsDone], keys.fingerprints[rowsDone], position);
      }
    }
    factsSinceSaved += keys.clocks.length;
  }

  /** Which of the rows are in an entry from a position on. */
  private BitSet find(FactKeys keys, long start) {
    var held = new BitSet();
    candidates(keys, start).forEach((at, rows) -> confirm(keys, rows, log.read(at), held));
    return held;
  }

  /** By their positions, the entries that may have each of some rows. */
  private Map<Long, List<Integer>> candidates(FactKeys keys, long start) {
    var candidates = new TreeMap<Long, List<Integer>>();
    PageTree tree = trees[keys.stream];
    long heapBytes = -1;
    for (int row = 0; row < keys.clocks.length; row++) {
      long clock = keys.clocks[row];
      if (clock > newest[keys.stream]) {
        continue;
      }
      if (tree.heapBytes() != heapBytes) {
        keepWithinHeap();
        heapBytes = tree.heapBytes();
      }
      int print = keys.fingerprints[row];
      int leading = Fingerprints.leadingByte(print);
      IndexPage page = tree.pageFor(clock, leading);
      for (int item = page.rank(clock, leading) - 1; page.hasKey(item, clock, leading); item--) {
        if (page.position(item) >= start && Fingerprints.matches(page.fingerprint(item), print)) {
          candidates.computeIfAbsent(page.position(item), _ -> new ArrayList<>()).add(row);
        }
      }
    }
    return candidates;
  }

  private void confirm(FactKeys keys, List<Integer> rows, Entry entry, BitSet held) {
    if (!(factsIn(entry) instanceof Entry.Facts facts)) {
      throw new Disk.Failure(Disk.Failure.Kind.CORRUPT, "the index names an entry without facts");
    }
    var there = newKeys(keys.stream, FactBatch.of(facts.rows()));
    for (int row : rows) {
      if (there.contains(keys, row)) {
        held.set(row);
      }
    }
  }

  /** A checkpoint waits until half of what it writes is new, and a close seldom brings one. */
  private boolean isCheckpointDue(Entry last) {
    long entries = position - savedPosition;
    if (!(last instanceof Entry.Facts)) {
      return entries >= 2L * limits.checkpointEntries();
    }
    return entries >= limits.checkpointEntries()
        || (factsSinceSaved >= limits.checkpointFacts()
            && 2 * factsSinceSaved >= Arrays.stream(trees).mapToLong(PageTree::dirtyItems).sum());
  }

  /** Empties the memory if the pages have outgrown it. */
  private void keepWithinHeap() {
    long heapBytes = 0;
    for (PageTree tree : trees) {
      heapBytes += tree.heapBytes();
    }
    if (heapBytes > limits.heapBytes()) {
      checkpoint();
      Arrays.stream(trees).forEach(PageTree::clear);
    }
  }

  private void checkpoint() {
    var batch = new Batch();
    checkpointInto(batch);
    disk.write(batch);
  }

  private void checkpointInto(Batch batch) {
    if (disk.get(CHECKPOINT) == null) {
      IndexKeys.deleteRetired(batch);
    }
    for (PageTree tree : trees) {
      tree.flush(batch);
    }
    batch.put(CHECKPOINT, new Out().natural(position).natural(rowsDone).natural(VERSION).toBytes());
    savedPosition = position;
    factsSinceSaved = 0;
  }

  private static Entry.@Nullable Facts factsIn(Entry entry) {
    return switch (entry) {
      case Entry.Facts facts -> facts;
      case Entry.Carried carried -> carried.facts();
      default -> null;
    };
  }
}
