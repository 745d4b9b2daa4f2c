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
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the last row of each key of a table. The keys of a few new rows enter a buffer, which
 * becomes a run once it is full, and those of many become a run at once. So the newest entry of a
 * key is the one that counts, and a run is of no more use once the rows of its time have been
 * dropped. {@link KeyProbe} searches it.
 */
public final class KeyIndex {
  private static final int BYTES_PER_BLOCK_ENTRY = 64;

  /** It only guesses how many keys some rows have, before they are decoded. */
  private static final int USUAL_ROW_BYTES = 32;

  /** A join's blocks are so much smaller than a merge's, since it must stay in the core's cache. */
  private static final int SMALLER_BLOCKS = 4;

  /** During a backfill, six small runs become one, so keys are seldom copied. */
  private static final double SMALL_MERGE_RATIO = 4.5;

  /** A search pays more for each large run, and the disk for its old entries, so three do. */
  private static final double LARGE_MERGE_RATIO = 1.5;

  /** Otherwise there is time to keep the runs few, and with them the old entries of each key. */
  private static final double CALM_MERGE_RATIO = 0.5;

  /** Adds to a packer at least the keys from one id up to another. */
  @FunctionalInterface
  private interface KeySource {
    void copyRange(long from, long to, KeyPacker into);
  }

  private final KeyHash hash;
  private final Workers workers;
  private final TableLimits limits;
  private final Runs<KeyRun> runs;
  private final KeyBuffer[] buffers = new KeyBuffer[KeyIds.PARTITIONS];

  /** For the appends of a few rows, which are too frequent to make their own. */
  private final KeyJoin smallJoin = new KeyJoin(this);

  /** The buffers have the keys of the rows from this position on. */
  private long bufferedFrom;

  /** A bound on their texts, which spares a small append a look at each of them. */
  private long mostText;

  private long tail;

  private boolean hasFilledSinceSave;
  private boolean isBusy;

  public KeyIndex(FileStore folder, Workers workers, KeyHash hash, TableLimits limits) {
    this.hash = hash;
    this.workers = workers;
    this.limits = limits;
    runs = new Runs<>(folder, workers, new KeyRuns());
    clearBuffers(0);
  }

  public KeyHash hash() {
    return hash;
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

  /** For the {@link PieceKeys} of rows that take so many bytes together. */
  public int partitionBitsFor(long rowBytes) {
    return Math.max(KeyIds.PARTITION_BITS, blockBitsFor(rowBytes));
  }

  private int blockBitsFor(long rowBytes) {
    return Integer.numberOfTrailingZeros(blocksFor(SMALLER_BLOCKS * rowBytes / USUAL_ROW_BYTES, 0));
  }

  /**
   * Makes some new rows the last of their keys, and tells the pieces what it has found.
   *
   * @param rowBytes what the rows take together
   * @param task is run once the pieces know, and must not search the index
   */
  public void add(List<PieceKeys> pieces, long rowBytes, Workers cores, Runnable task) {
    long first = pieces.getFirst().firstPosition();
    long head = pieces.getLast().firstPosition() + pieces.getLast().size();
    if (rowBytes >= limits.ownRunBytes()) {
      writeBuffers(first);
      noteBackfill();
      runs.add(first, head, joinAsRun(pieces, blockBitsFor(rowBytes)), task);
      bufferedFrom = head;
      return;
    }
    if (rowBytes < (long) limits.parallelRows() * USUAL_ROW_BYTES) {
      smallJoin.joinAndBuffer(pieces, 0, KeyIds.BITS);
    } else {
      joinIntoBuffers(pieces, cores);
    }
    task.run();
    if (isFull(head, rowBytes)) {
      noteBackfill();
      writeBuffers(head);
    }
  }

  private BlockSource joinAsRun(List<PieceKeys> pieces, int blockBits) {
    int rangeBits = KeyIds.BITS - blockBits;
    List<KeyJoin> joins = joinsFor(workers);
    return new BlockSource(
        1 << blockBits,
        (block, worker) ->
            joins.get(worker).joinAndPack(pieces, (long) block << rangeBits, rangeBits));
  }

  /** Even one core takes many keys a partition at a time, since that fits its caches better. */
  private void joinIntoBuffers(List<PieceKeys> pieces, Workers cores) {
    List<KeyJoin> joins = joinsFor(cores);
    cores.run(
        KeyIds.PARTITIONS,
        (partition, worker) ->
            joins
                .get(worker)
                .joinAndBuffer(pieces, KeyIds.startOfPartition(partition), KeyIds.PARTITION_SHIFT));
  }

  private List<KeyJoin> joinsFor(Workers cores) {
    return Stream.generate(() -> new KeyJoin(this)).limit(cores.count()).toList();
  }

  private boolean isFull(long head, long newBytes) {
    mostText += newBytes;
    if (mostText >= limits.bufferBytes()) {
      mostText = bufferedText();
    }
    return head - bufferedFrom >= limits.bufferRows() || mostText >= limits.bufferBytes();
  }

  /** So many keys have come at once, or since the last save, that as many are likely to follow. */
  private void noteBackfill() {
    isBusy = true;
    hasFilledSinceSave = true;
  }

  /** Few keys will follow, so it is time to merge the runs that the many have left. */
  public void endBackfill() {
    isBusy = false;
    hasFilledSinceSave = false;
  }

  /** Writes the buffers as a run, since the table is being saved. */
  public void flush(long head) {
    isBusy = hasFilledSinceSave;
    hasFilledSinceSave = false;
    writeBuffers(head);
  }

  private void writeBuffers(long head) {
    long keys = Stream.of(buffers).mapToLong(buffer -> buffer.keys.size).sum();
    if (keys > 0) {
      int blocks = Math.min(KeyIds.PARTITIONS, blocksFor(keys, bufferedText()));
      runs.add(Math.max(bufferedFrom, tail), head, pack(this::copyBuffers, blocks, tail));
    }
    clearBuffers(head);
  }

  private void copyBuffers(long from, long to, KeyPacker into) {
    for (int i = KeyIds.partitionOf(from); i < KeyIds.partitionOf(to); i++) {
      into.add(buffers[i].keys);
    }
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

  int runCount() {
    return runs.size();
  }

  /** The oldest is the first. */
  KeyRun run(int index) {
    return runs.get(index).contents();
  }

  /** Whether a run of this size has its directory on the heap. */
  private boolean isSmall(long runBytes) {
    return runBytes < limits.largeRunBytes();
  }

  private long bufferedText() {
    long bytes = 0;
    for (KeyBuffer buffer : buffers) {
      bytes += buffer.keys.stemBytes;
    }
    return bytes;
  }

  private void clearBuffers(long head) {
    Arrays.setAll(buffers, _ -> new KeyBuffer());
    bufferedFrom = head;
  }

  private int blocksFor(long keys, long bytes) {
    long weight = Math.max(keys, bytes / BYTES_PER_BLOCK_ENTRY);
    return (int) Long.highestOneBit(Math.max(1, weight / limits.blockEntries()));
  }

  private BlockSource pack(KeySource source, int blocks, long firstKept) {
    int rangeBits = KeyIds.BITS - Integer.numberOfTrailingZeros(blocks);
    List<KeyPacker> packers = Stream.generate(KeyPacker::new).limit(workers.count()).toList();
    return new BlockSource(
        blocks,
        (block, worker) -> {
          long from = (long) block << rangeBits;
          source.copyRange(from, from + (1L << rangeBits), packers.get(worker));
          return packers.get(worker).pack(from, rangeBits, firstKept);
        });
  }

  private final class KeyRuns implements RunFormat<KeyRun> {
    @Override
    public KeyRun open(MemorySegment file, List<Block> blocks) {
      return new KeyRun(file, blocks, isSmall(file.byteSize()));
    }

    @Override
    public BlockSource merge(List<Run<KeyRun>> inputs, long firstKept) {
      long keys = inputs.stream().mapToLong(run -> run.contents().size()).sum();
      long bytes = inputs.stream().mapToLong(run -> run.file().bytes()).sum();
      return pack(
          (from, to, into) -> inputs.forEach(run -> run.contents().copyRange(from, to, into)),
          blocksFor(keys, bytes),
          firstKept);
    }

    @Override
    public double mergeRatio(long bytes) {
      if (!isBusy) {
        return CALM_MERGE_RATIO;
      }
      return isSmall(bytes) ? SMALL_MERGE_RATIO : LARGE_MERGE_RATIO;
    }
  }
}
