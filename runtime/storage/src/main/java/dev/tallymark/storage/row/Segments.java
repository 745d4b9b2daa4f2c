package dev.tallymark.storage.row;

import static java.util.Objects.requireNonNull;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.TableLimits;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.block.Block;
import dev.tallymark.storage.block.BlockFile;
import dev.tallymark.storage.block.PackedLongs;
import dev.tallymark.storage.run.BlockSource;
import dev.tallymark.storage.run.Run;
import dev.tallymark.storage.run.RunFormat;
import dev.tallymark.storage.run.Runs;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table, by their positions. Rows never change or move, and leave oldest first, a
 * segment at a time. A segment that ends early leaves a gap in the positions.
 */
public final class Segments {
  /** A file with the rows of the open segment from this one on, up to those of the next part. */
  private record SavedPart(int firstRow, StoredFile file) {}

  private final List<ColumnKind> kinds;
  private final FileStore folder;
  private final Workers workers;
  private final long seed;
  private final TableLimits limits;
  private final int segmentBits;
  private final Runs<List<PackedSegment>> runs;

  /** The newest segments. Only the last can be open. */
  private final List<BufferedSegment> buffer = new ArrayList<>();

  /** Each is larger than the next. They are read only when the table is opened. */
  private final List<SavedPart> savedParts = new ArrayList<>();

  private int savedRows;

  /** Of the segments that last left the buffer for a file. */
  private long packingBytes;

  /** A ring, indexed by the number of a segment. */
  private @Nullable Segment[] ring = new Segment[1];

  private long tail;
  private long head;
  private long rows;

  public Segments(
      List<ColumnKind> kinds, FileStore folder, Workers workers, long seed, TableLimits limits) {
    this.kinds = kinds;
    this.folder = folder;
    this.workers = workers;
    this.seed = seed;
    this.limits = limits;
    segmentBits = limits.segmentBits();
    runs = new Runs<>(folder, workers, new RowRuns());
  }

  /** Every position below this one has been dropped. */
  public long tail() {
    return tail;
  }

  /** The position of the next row. */
  public long head() {
    return head;
  }

  public long rows() {
    return rows;
  }

  public Segment at(long position) {
    return requireNonNull(ring[slotOf(position)]);
  }

  /**
   * Replaces the positions of scattered rows by their words in a column. The result means nothing,
   * but must be kept, or the compiler drops the loads that run ahead.
   */
  public long getEach(int column, long[] positions, int count) {
    @Nullable PackedLongs[] stored = new PackedLongs[count];
    @Nullable ColumnDictionary[] dictionaries = null;
    for (int i = 0; i < count; i++) {
      Segment segment = at(positions[i]);
      positions[i] = rowOf(positions[i]);
      if (!(segment instanceof PackedSegment packed)) {
        positions[i] = segment.get((int) positions[i], column);
        continue;
      }
      stored[i] = packed.stored(column);
      if (packed.dictionaryOf(column) instanceof ColumnDictionary listed) {
        dictionaries = dictionaries == null ? new ColumnDictionary[count] : dictionaries;
        dictionaries[i] = listed;
      }
    }
    long sum = PackedLongs.getEach(stored, positions);
    return dictionaries == null
        ? sum
        : sum + ColumnDictionary.translateEach(dictionaries, positions);
  }

  /** The place of a position within its segment. */
  public int rowOf(long position) {
    return (int) position & ((1 << segmentBits) - 1);
  }

  /** The first position of the next segment. */
  public long endOf(long position) {
    return ((position >>> segmentBits) + 1) << segmentBits;
  }

  /** Adds so many rows at consecutive positions, for the caller to fill. */
  public void extend(int count) {
    boolean isLarge = rows >= limits.bufferRows() && count >= limits.parallelRows();
    int first = buffer.size() - Integer.signum(rowOf(head));
    for (int left = count; left > 0; ) {
      if (rowOf(head) == 0) {

        buffer.add(new BufferedSegment(head, kinds));
        makeRoomThrough(head);
        ring[slotOf(head)] = buffer.getLast();
      }
      int taken = (int) Math.min(left, endOf(head) - head);
      buffer.getLast().extend(taken);
      head += taken;
      left -= taken;
      if (rowOf(head) == 0) {
        forgetSavedParts();
      }
    }
    rows += count;
    int most = limits.segmentRows();
    Workers cores = buffer.size() - first > 2 ? workers : Workers.ALONE;
    cores.run(
        buffer.size() - first, (i, _) -> buffer.get(first + i).makeRoom(isLarge ? most : 0, most));
  }

  /** The next row begins a segment. */
  public void endSegment() {
    head = rowOf(head) == 0 ? head : endOf(head);
    forgetSavedParts();
  }

  /** Whether the open segment has rows from before the last {@link #save}. */
  public boolean isOpenSegmentSaved() {
    return savedRows > 0;
  }

  /** Drops the oldest segment, which must have ended. */
  public void dropOldest() {
    rows -= at(tail).size();
    ring[slotOf(tail)] = null;
    tail = endOf(tail);
    buffer.removeIf(segment -> segment.start() < tail);
    runs.dropBelow(tail);
  }

  public Runs<?> runs() {
    return runs;
  }

  public Stream<StoredFile> files() {
    return Stream.concat(runs.files(), savedParts.stream().map(SavedPart::file));
  }

  public long fileBytes() {
    return runs.bytes() + savedParts.stream().mapToLong(part -> part.file.bytes()).sum();
  }

  public long bufferBytes() {
    return heapBytesOf(buffer) + (runs.isAdding() ? packingBytes : 0);
  }

  /** Writes the buffer to a file if it is full. */
  public void packIfFull() {
    long textBytes = 0;
    long buffered = 0;
    for (BufferedSegment segment : buffer) {
      textBytes += segment.textBytes();
      buffered += segment.size();
    }
    if (textBytes >= limits.bufferBytes()) {
      endSegment();
    }
    if (textBytes >= limits.bufferBytes() || buffered >= limits.bufferRows()) {
      packEnded();
    }
  }

  /** The segments are read where they are until their file is there. */
  private void packEnded() {
    List<BufferedSegment> front = buffer.subList(0, buffer.size() - Integer.signum(rowOf(head)));
    if (!front.isEmpty()) {
      List<BufferedSegment> ended = List.copyOf(front);
      front.clear();
      runs.addLater(
          ended.getFirst().start(),
          endOf(ended.getLast().start()),
          new BlockSource(
              ended.size(), (i, _) -> PackedSegment.pack(ended.get(i), 0, kinds, seed)));
      packingBytes = heapBytesOf(ended);
    }
  }

  private static long heapBytesOf(List<BufferedSegment> segments) {
    return segments.stream().mapToLong(BufferedSegment::heapBytes).sum();
  }

  /** Puts every row in a file. The open segment stays open, so that saving makes no small ones. */
  public void save(Out out) {
    packEnded();
    runs.finishAdding();
    if (savedRows < rowOf(head)) {
      int first = savedRows;
      while (!savedParts.isEmpty()
          && first - savedParts.getLast().firstRow <= 2 * (rowOf(head) - first)) {
        first = savedParts.removeLast().firstRow;
      }
      try (var file = new BlockFile(folder)) {
        file.add(PackedSegment.pack(buffer.getLast(), first, kinds, seed));
        savedParts.add(new SavedPart(first, file.finish()));
      }
      savedRows = rowOf(head);
    }
    runs.write(out.natural(tail).natural(head - savedRows));
    out.list(savedParts, (part, o) -> part.file.write(o));
  }

  /** Takes on what was saved. Of the rows, it reads only those of the open segment. */
  public void open(In in) {
    tail = in.natural();
    head = in.natural();
    makeRoomThrough(head);
    runs.read(in);
    runs.dropBelow(tail);
    for (long position = tail; position < head; position = endOf(position)) {
      rows += at(position).size();
    }
    for (StoredFile file : in.list(StoredFile::read)) {
      savedParts.add(new SavedPart(savedRows, file));
      unpack(new PackedSegment(BlockFile.open(folder, file).getFirst()));
    }
  }

  private void unpack(PackedSegment part) {
    extend(part.size());
    BufferedSegment open = buffer.getLast();
    long textBytes = 0;
    for (int column = 0; column < kinds.size(); column++) {
      for (int row = 0; row < part.size(); row++) {
        long word = part.get(row, column);
        open.words(column)[savedRows + row] = word;
        if (kinds.get(column) == ColumnKind.SYMBOL && Symbols.isHash(word)) {
          open.texts(column)[savedRows + row] = part.text(row, column);
          textBytes += open.text(savedRows + row, column).length;
        }
      }
    }
    open.filled(savedRows, open.size(), textBytes);
    savedRows = open.size();
  }

  private void forgetSavedParts() {
    savedParts.clear();
    savedRows = 0;
  }

  private void makeRoomThrough(long position) {
    int needed = Math.toIntExact((position - tail) >>> segmentBits);
    if (needed >= ring.length) {
      @Nullable Segment[] old = ring;
      ring = new Segment[2 * Integer.highestOneBit(needed)];
      for (Segment segment : old) {
        if (segment != null) {
          ring[slotOf(segment.start())] = segment;
        }
      }
    }
  }

  private int slotOf(long position) {
    return (int) (position >>> segmentBits) & (ring.length - 1);
  }

  /** Small files of rows are merged by copying their blocks as they are. */
  private final class RowRuns implements RunFormat<List<PackedSegment>> {
    @Override
    public List<PackedSegment> open(MemorySegment file, List<Block> blocks) {
      return blocks.stream().map(PackedSegment::new).toList();
    }

    @Override
    public BlockSource merge(List<Run<List<PackedSegment>>> inputs, long firstKept) {
      List<PackedSegment> kept =
          inputs.stream()
              .flatMap(run -> run.contents().stream())
              .filter(segment -> segment.start() >= firstKept)
              .toList();
      return new BlockSource(kept.size(), (i, _) -> kept.get(i).copy());
    }

    @Override
    public double mergeRatio(long bytes) {
      return 3;
    }

    @Override
    public long settledBytes() {
      return limits.settledBytes();
    }

    @Override
    public void installed(Run<List<PackedSegment>> run) {
      folder.letGiveWay(run.file()); // Every append needs the keys, but none needs old rows.
      for (PackedSegment segment : run.contents()) {
        if (segment.start() >= tail) {
          ring[slotOf(segment.start())] = segment;
        }
      }
    }
  }
}
