package dev.tallymark.storage.key;

import dev.tallymark.seal.In;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.TableLimits;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.run.BlockSource;
import dev.tallymark.storage.run.Run;
import dev.tallymark.storage.run.RunFormat;
import dev.tallymark.storage.run.Runs;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the last row of each key of a table. A key that gains a row enters a buffer, and buffers
 * become runs. So the newest entry of a key is the one that counts, and a run is of no more use
 * once the rows of its time have been dropped. {@link KeyProbe} searches it.
 */
public final class KeyIndex {
  private static final int BYTES_PER_BLOCK_ENTRY = 64;

  private final Workers workers;
  private final TableLimits limits;
  private final Runs<KeyBlock> runs;
  private final KeyBuffer[] buffers = new KeyBuffer[KeyIds.PARTITIONS];

  /** The buffers have the keys of the rows from this position on. */
  private long bufferedFrom;

  /** A bound on their texts, which spares a small append a look at each of them. */
  private long mostText;

  private long tail;

  public KeyIndex(FileStore folder, Workers workers, TableLimits limits) {
    this.workers = workers;
    this.limits = limits;
    runs = new Runs<>(folder, new KeyRuns());
    clearBuffers(0);
  }

  public Runs<?> runs() {
    return runs;
  }

  public long bufferBytes() {
    long bytes = 0;
    for (KeyBuffer buffer : buffers) {
      bytes += buffer.heapBytes();
    }
    return bytes;
  }

  /** Whether the buffers should be written, now that rows of so many bytes reach this position. */
  public boolean isFull(long head, long newBytes) {
    mostText += newBytes;
    if (mostText >= limits.bufferBytes()) {
      mostText = bufferedText();
    }
    return head - bufferedFrom >= limits.bufferRows() || mostText >= limits.bufferBytes();
  }

  /** Writes the buffers as a run. */
  public void flush(long head) {
    long keys = Stream.of(buffers).mapToLong(KeyBuffer::size).sum();
    if (keys > 0) {
      runs.add(
          Math.max(bufferedFrom, tail),
          head,
          blocksOf(List.of(List.of(buffers)), keys, bufferedText(), tail));
    }
    clearBuffers(head);
  }

  /** The same, when as many keys are likely to follow. */
  public void flushFull(long head) {
    KeyBuffer[] full = buffers.clone();
    flush(head);
    Arrays.setAll(buffers, i -> full[i].successor());
  }

  /** Opens the runs that were written when the rows reached this position. */
  public void open(In in, long head) {
    runs.read(in);
    bufferedFrom = head;
  }

  /** Only the rows between these positions are left. */
  public void keepOnly(long from, long head) {
    tail = from;
    runs.dropBelow(tail);
    if (tail == head) {
      clearBuffers(head);
    }
  }

  long tail() {
    return tail;
  }

  int hotKeyRows() {
    return limits.hotKeyRows();
  }

  KeyBuffer bufferOf(long id) {
    return buffers[KeyIds.partitionOf(id)];
  }

  void makeRoom(NewKeys keys) {
    for (int partition = 0; partition < buffers.length; partition++) {
      if (keys.countIn(partition) > 0) {
        buffers[partition].makeRoom(keys.countIn(partition));
      }
    }
  }

  int runCount() {
    return runs.size();
  }

  /** They divide the ids evenly, and their number is a power of two. */
  List<KeyBlock> blocksOfRun(int index) {
    return runs.get(index).blocks();
  }

  private long bufferedText() {
    long bytes = 0;
    for (KeyBuffer buffer : buffers) {
      bytes += buffer.textBytes();
    }
    return bytes;
  }

  private void clearBuffers(long head) {
    Arrays.setAll(buffers, _ -> new KeyBuffer());
    bufferedFrom = head;
  }

  /** Merges sources, oldest first, which have about so many keys and bytes together. */
  private BlockSource blocksOf(
      List<? extends List<? extends KeyTable>> sources, long keys, long bytes, long firstKept) {
    long weight = Math.max(keys, bytes / BYTES_PER_BLOCK_ENTRY);
    int blocks = (int) Long.highestOneBit(Math.max(1, weight / limits.blockEntries()));
    int rangeBits = KeyIds.BITS - Integer.numberOfTrailingZeros(blocks);
    return BlockSource.inParallel(
        workers,
        blocks,
        block -> {
          long from = (long) block << rangeBits;
          long to = from + (1L << rangeBits);
          var entries =
              new KeyEntries((int) (keys * 9 / 8 / blocks), (int) (bytes * 9 / 8 / blocks));
          for (List<? extends KeyTable> source : sources.reversed()) {
            copyRange(source, from, to, entries);
            entries.merge(from, to, firstKept);
          }
          return KeyBlock.pack(entries, from, rangeBits, keys <= limits.filteredKeys());
        });
  }

  private static void copyRange(
      List<? extends KeyTable> source, long from, long to, KeyEntries into) {
    long width = (1L << KeyIds.BITS) / source.size();
    for (long id = from; id < to; id += width) {
      source.get((int) (id / width)).copyRange(id, Math.min(to, id + width), into);
    }
  }

  private final class KeyRuns implements RunFormat<KeyBlock> {
    @Override
    public KeyBlock open(Block block) {
      return new KeyBlock(block);
    }

    @Override
    public BlockSource merge(List<Run<KeyBlock>> inputs, long firstKept) {
      List<List<KeyBlock>> sources = inputs.stream().map(Run::blocks).toList();
      return blocksOf(
          sources,
          sources.stream().flatMap(List::stream).mapToLong(KeyBlock::size).sum(),
          inputs.stream().mapToLong(run -> run.file().bytes()).sum(),
          firstKept);
    }
  }
}
