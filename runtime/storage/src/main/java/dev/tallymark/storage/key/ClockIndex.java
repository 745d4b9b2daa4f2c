package dev.tallymark.storage.key;

import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.TableLimits;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.run.BlockSource;
import dev.tallymark.storage.run.Run;
import dev.tallymark.storage.run.RunFormat;
import dev.tallymark.storage.run.Runs;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * The rows of a table's hot keys, ordered by key, clock and position. Without it every search of
 * such a key would walk all its rows.
 */
public final class ClockIndex {
  /** One row of a hot key. */
  public record Entry(long key, long clock, long position) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      if (key != other.key) {
        return Long.compare(key, other.key);
      }
      return clock != other.clock
          ? Long.compare(clock, other.clock)
          : Long.compare(position, other.position);
    }
  }

  /** The next entry of a source. */
  private record Head(Entry entry, SortedEntries source, long index) {}

  private static final Entry BEFORE_ALL = new Entry(KeyIds.NONE, 0, 0);
  private static final Entry AFTER_ALL = new Entry(Long.MAX_VALUE, 0, 0);
  private static final int SAMPLES_A_BLOCK = 2;

  private final TableLimits limits;
  private final Runs<EntryRun> runs;

  /** By partition of the keys. Each array is more than twice as long as the next. */
  private final List<List<EntryArray>> buffers =
      Stream.<List<EntryArray>>generate(ArrayList::new).limit(KeyIds.PARTITIONS).toList();

  private long bufferedEntries;
  private long tail;

  public ClockIndex(FileStore folder, Workers workers, TableLimits limits) {

    this.limits = limits;
    runs = new Runs<>(folder, workers, new EntryRuns());
  }

  public Runs<?> runs() {
    return runs;
  }

  public long bufferBytes() {
    return bufferedEntries * EntryArray.FIELDS * Long.BYTES;
  }

  /**
   * Adds entries, each given as its key, its clock and its position. Several threads may each add
   * to a partition of their own, and the owner then calls {@link #endAdding}.
   */
  public void add(int partition, long[] fields) {
    List<EntryArray> buffer = buffers.get(partition);
    EntryArray added = EntryArray.sort(fields);
    while (!buffer.isEmpty() && buffer.getLast().size() <= 2 * added.size()) {
      added = EntryArray.merge(List.of(buffer.removeLast(), added));
    }
    buffer.add(added);
  }

  /** So many entries have been added, and the table's rows reach {@code head}. */
  public void endAdding(long entries, long head) {
    bufferedEntries += entries;
    if (bufferBytes() >= limits.bufferBytes()) {
      flush(head);
    }
  }

  public void flush(long head) {
    List<EntryArray> all = buffers.stream().flatMap(List::stream).toList();
    if (!all.isEmpty() && head > tail) {
      long first = all.stream().mapToLong(EntryArray::leastPosition).min().orElseThrow();
      runs.add(Math.max(tail, first), head, blocksOf(all, tail));
    }
    buffers.forEach(List::clear);
    bufferedEntries = 0;
  }

  public void dropBelow(long position) {
    tail = position;
    runs.dropBelow(tail);
  }

  /** The first entries of a key that follow one, which need not exist, as far as a clock. */
  public List<Entry> after(Entry last, long through, int most) {
    var heads = new PriorityQueue<>(Comparator.comparing(Head::entry));
    var sources = new ArrayList<SortedEntries>(buffers.get(KeyIds.partitionOf(last.key)));
    for (int i = 0; i < runs.size(); i++) {
      sources.add(runs.get(i).contents());
    }
    sources.forEach(source -> offer(source, source.countThrough(last), heads));
    var found = new ArrayList<Entry>();
    while (found.size() < most
        && heads.poll() instanceof Head(Entry entry, SortedEntries source, long index)
        && entry.key == last.key
        && entry.clock <= through) {
      if (entry.position >= tail) {
        found.add(entry);
      }
      offer(source, index + 1, heads);
    }
    return found;
  }

  private static void offer(SortedEntries source, long index, Queue<Head> heads) {
    if (index < source.size()) {
      heads.add(new Head(source.get(index), source, index));
    }
  }

  private BlockSource blocksOf(List<? extends SortedEntries> sources, long firstKept) {
    List<Entry> bounds = boundsOfBlocks(sources);
    return new BlockSource(
        bounds.size() - 1,
        (block, _) -> {
          List<EntryArray> parts =
              sources.stream()
                  .map(
                      source ->
                          source.slice(
                              source.countThrough(bounds.get(block)),
                              source.countThrough(bounds.get(block + 1))))
                  .filter(part -> part.size() > 0)
                  .toList();
          return EntryRun.pack(EntryArray.merge(parts).withoutRowsBelow(firstKept));
        });
  }

  /** A block has the entries that follow one of these, through the next. */
  private List<Entry> boundsOfBlocks(List<? extends SortedEntries> sources) {
    int step = Math.ceilDiv(limits.blockEntries(), SAMPLES_A_BLOCK);
    var samples = new ArrayList<Entry>();
    for (SortedEntries source : sources) {
      for (long index = step - 1L; index < source.size() - 1; index += step) {
        samples.add(source.get(index));
      }
    }
    samples.sort(null);
    var bounds = new ArrayList<>(List.of(BEFORE_ALL));
    for (int i = SAMPLES_A_BLOCK - 1; i < samples.size(); i += SAMPLES_A_BLOCK) {
      bounds.add(samples.get(i));
    }
    bounds.add(AFTER_ALL);
    return bounds;
  }

  private final class EntryRuns implements RunFormat<EntryRun> {
    @Override
    public EntryRun open(MemorySegment file, List<Block> blocks) {
      return new EntryRun(blocks);
    }

    @Override
    public BlockSource merge(List<Run<EntryRun>> inputs, long firstKept) {
      return blocksOf(inputs.stream().map(Run::contents).toList(), firstKept);
    }
  }
}
