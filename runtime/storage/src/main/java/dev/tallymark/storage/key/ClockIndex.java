package dev.tallymark.storage.key;

import dev.tallymark.seal.In;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.TableLimits;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.BlockBuilder;
import dev.tallymark.storage.block.BlockImage;
import dev.tallymark.storage.block.PackedLongs;
import dev.tallymark.storage.run.BlockSource;
import dev.tallymark.storage.run.Run;
import dev.tallymark.storage.run.RunFormat;
import dev.tallymark.storage.run.Runs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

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

  /** Consecutive entries in a file. There is at least one. */
  private record EntryBlock(PackedLongs keys, PackedLongs clocks, PackedLongs positions) {
    Entry get(int index) {
      return new Entry(keys.get(index), clocks.get(index), positions.get(index));
    }
  }

  private static final Entry BEFORE_ALL = new Entry(KeyIds.NONE, 0, 0);
  private static final int BUFFERED_ENTRY_BYTES = 72;

  private final TableLimits limits;
  private final Runs<EntryBlock> runs;
  private final TreeSet<Entry> buffer = new TreeSet<>();
  private long bufferedFrom = Long.MAX_VALUE;
  private long tail;

  public ClockIndex(FileStore folder, TableLimits limits) {
    this.limits = limits;
    runs = new Runs<>(folder, new EntryRuns());
  }

  public Runs<?> runs() {
    return runs;
  }

  public long bufferBytes() {
    return (long) BUFFERED_ENTRY_BYTES * buffer.size();
  }

  /** The table's rows reach {@code head}. */
  public void add(Entry entry, long head) {
    buffer.add(entry);
    bufferedFrom = Math.min(bufferedFrom, entry.position);
    if (bufferBytes() >= limits.bufferBytes()) {
      flush(head);
    }
  }

  public void flush(long head) {
    if (!buffer.isEmpty() && head > tail) {
      runs.add(Math.max(tail, bufferedFrom), head, blocksOf(List.of(buffer.iterator()), tail));
    }
    buffer.clear();
    bufferedFrom = Long.MAX_VALUE;
  }

  public void dropBelow(long position) {
    tail = position;
    runs.dropBelow(tail);
  }

  /** The first entries of a key that follow one, which need not exist, as far as a clock. */
  public List<Entry> after(Entry last, long through, int most) {
    var sources = new ArrayList<Iterator<Entry>>();
    sources.add(buffer.tailSet(last, false).iterator());
    for (int i = 0; i < runs.size(); i++) {
      sources.add(new RunReader(runs.get(i).blocks(), last));
    }
    var found = new ArrayList<Entry>();
    var merged = new MergedEntries(sources);
    while (found.size() < most
        && merged.next() instanceof Entry entry
        && entry.key == last.key
        && entry.clock <= through) {
      if (entry.position >= tail) {
        found.add(entry);
      }
    }
    return found;
  }

  private BlockSource blocksOf(List<? extends Iterator<Entry>> sources, long firstKept) {
    var merged = new MergedEntries(sources);
    return (_, file) -> {
      var entries = new ArrayList<Entry>();
      while (entries.size() < limits.blockEntries() && merged.next() instanceof Entry entry) {
        if (entry.position >= firstKept) {
          entries.add(entry);
        }
      }
      if (!entries.isEmpty()) {
        file.accept(pack(entries));
      }
      return !entries.isEmpty();
    };
  }

  private static BlockImage pack(List<Entry> entries) {
    int size = entries.size();
    var block = new BlockBuilder(size * Long.BYTES);
    PackedLongs.write(block, entries.stream().mapToLong(Entry::key).toArray(), 0, size);
    PackedLongs.write(block, entries.stream().mapToLong(Entry::clock).toArray(), 0, size);
    PackedLongs.write(block, entries.stream().mapToLong(Entry::position).toArray(), 0, size);
    return block.finish();
  }

  /** The entries of one run that follow a given one. */
  private static final class RunReader implements Iterator<Entry> {
    private final List<EntryBlock> blocks;
    private int block;
    private int index;

    RunReader(List<EntryBlock> blocks, Entry last) {
      this.blocks = blocks;
      block = countThrough(last, blocks.size(), i -> blocks.get(i).get(sizeOf(i) - 1));
      index = block < blocks.size() ? countThrough(last, sizeOf(block), blocks.get(block)::get) : 0;
    }

    private static int countThrough(Entry last, int size, IntFunction<Entry> entries) {
      int low = 0;
      for (int high = size; low < high; ) {
        int middle = (low + high) >>> 1;
        if (entries.apply(middle).compareTo(last) <= 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    private int sizeOf(int number) {
      return blocks.get(number).keys.size();
    }

    @Override
    public boolean hasNext() {
      return block < blocks.size();
    }

    @Override
    public Entry next() {
      Entry entry = blocks.get(block).get(index++);
      if (index == sizeOf(block)) {
        block++;
        index = 0;
      }
      return entry;
    }
  }

  /** The entries of several ordered sources, in order. */
  private static final class MergedEntries {
    private record Head(Entry entry, Iterator<Entry> rest) {}

    private final PriorityQueue<Head> heads =
        new PriorityQueue<>(Comparator.comparing(Head::entry));

    MergedEntries(List<? extends Iterator<Entry>> sources) {
      sources.forEach(this::advance);
    }

    @Nullable Entry next() {
      if (!(heads.poll() instanceof Head first)) {
        return null;
      }
      advance(first.rest);
      return first.entry;
    }

    private void advance(Iterator<Entry> source) {
      if (source.hasNext()) {
        heads.add(new Head(source.next(), source));
      }
    }
  }

  private final class EntryRuns implements RunFormat<EntryBlock> {
    @Override
    public EntryBlock open(Block block) {
      var header = new In(block.header());
      return new EntryBlock(
          new PackedLongs(block, header),
          new PackedLongs(block, header),
          new PackedLongs(block, header));
    }

    @Override
    public BlockSource merge(List<Run<EntryBlock>> inputs, long firstKept) {
      return blocksOf(
          inputs.stream().map(run -> new RunReader(run.blocks(), BEFORE_ALL)).toList(), firstKept);
    }
  }
}
