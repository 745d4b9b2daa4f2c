package dev.tallymark.storage.run;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.block.BlockFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs in the order of their positions. Neighbours of about one size are merged, a step at a time,
 * so their number grows with the logarithm of their size however small each one begins.
 *
 * <p>It deletes no finished file. It only ceases to list it.
 */
public final class Runs<C> {
  /** A new run does so many times its bytes of the merging that nobody has found time for. */
  private static final int MERGED_PER_ADDED_BYTE = 16;

  /** But no more, since its owner does nothing else meanwhile. See {@link #mergeAbout}. */
  private static final long MOST_MERGED_AT_ONCE = 64 << 20;

  /**
   * For each worker, where the caller waits for many steps anyway. A slow one then idles no other.
   */
  private static final int BLOCKS_A_LONG_STEP = 4;

  /** A larger merge may take only a quarter of the disk's room, since several can be under way. */
  private static final long SMALL_MERGE_BYTES = 256 << 20;

  private record Merge<C>(
      List<Run<C>> inputs, long start, long end, BlockSource source, BlockFile output) {}

  private final FileStore folder;
  private final RunFormat<C> format;
  private final List<Run<C>> runs = new ArrayList<>();

  /** In the order of their inputs. The last is the smallest, and is worked on first. */
  private final Deque<Merge<C>> merges = new ArrayDeque<>();

  private long bytes;
  private long credit;
  private long tail;
  private long purgedBelow;

  public Runs(FileStore folder, RunFormat<C> format) {
    this.folder = folder;
    this.format = format;
  }

  public int size() {
    return runs.size();
  }

  /** The oldest is the first. */
  public Run<C> get(int index) {
    return runs.get(index);
  }

  public Stream<StoredFile> files() {
    return runs.stream().map(Run::file);
  }

  public long bytes() {
    return bytes;
  }

  public void write(Out out) {
    out.list(runs, (run, o) -> run.file().write(o.natural(run.start()).natural(run.end())));
  }

  /** Opens the runs that were written. */
  public void read(In in) {
    for (int left = in.index(); left > 0; left--) {
      install(runs.size(), in.natural(), in.natural(), StoredFile.read(in));
    }
  }

  public void add(long start, long end, BlockSource source) {
    try (var output = new BlockFile(folder)) {
      while (source.step(BLOCKS_A_LONG_STEP, output::add)) {}
      install(runs.size(), start, end, output.finish());
    }
    long added = runs.getLast().file().bytes();
    credit = 0;
    mergeAbout(Math.min(MOST_MERGED_AT_ONCE, MERGED_PER_ADDED_BYTE * added));
    plan();
  }

  /**
   * Has the merges that are under way write so many bytes. The next call makes up for an excess.
   */
  public void mergeAbout(long wantedBytes) {
    credit = Math.min(0, credit) + wantedBytes;
    while (credit > 0 && !merges.isEmpty()) {
      credit -= step(BLOCKS_A_LONG_STEP);
    }
  }

  /** The rows below this position are gone. */
  public void dropBelow(long position) {
    tail = position;
    while (!merges.isEmpty() && merges.getFirst().end <= tail) {
      merges.removeFirst().output.close();
    }
    while (!runs.isEmpty() && runs.getFirst().end() <= tail && !isMerging(runs.getFirst())) {
      bytes -= runs.removeFirst().file().bytes();
    }
  }

  /** Has {@link #compactSome} rewrite every file that still holds something of a dropped row. */
  public void purge() {
    purgedBelow = tail;
  }

  /** Takes one step of merging or purging, and says whether there was one. */
  public boolean compactSome() {
    if (merges.isEmpty()) {
      plan();
    }
    if (merges.isEmpty()) {
      return false;
    }
    var _ = step(1);
    return true;
  }

  /** Gives up the merges that are under way. */
  public void close() {
    merges.forEach(merge -> merge.output.close());
    merges.clear();
  }

  /** Returns how many bytes it wrote. */
  private long step(int blocksEach) {
    Merge<C> merge = merges.getLast();
    long before = merge.output.bytes();
    boolean hasMore = merge.source.step(blocksEach, merge.output::add);
    long written = merge.output.bytes() - before;
    if (!hasMore) {
      int first = indexOf(merge.inputs.getFirst());
      install(first, merge.start, merge.end, merge.output.finish());
      runs.subList(first + 1, first + 1 + merge.inputs.size()).clear();
      bytes -= bytesOf(merge.inputs);
      merges.removeLast();
    }
    return written;
  }

  private void install(int index, long start, long end, StoredFile file) {
    MemorySegment mapped = folder.map(file);
    runs.add(index, new Run<>(file, start, end, format.open(mapped, BlockFile.open(file, mapped))));
    bytes += file.bytes();
    format.installed(runs.get(index));
  }

  private void plan() {
    int firstFree = merges.isEmpty() ? 0 : indexOf(merges.getLast().inputs.getLast()) + 1;
    for (int i = firstFree; i < runs.size() && tail > 0; i++) {
      if (needsRewriting(runs.get(i)) && begin(runs.subList(i, i + 1))) {
        firstFree = i + 1;
      }
    }
    int first = runs.size();
    long newerBytes = 0;
    long most = Math.max(folder.room() / 4, Math.min(folder.room() / 2, SMALL_MERGE_BYTES));
    for (int i = runs.size() - 2; i >= firstFree && !isSettled(runs.get(i)); i--) {
      newerBytes += runs.get(i + 1).file().bytes();
      long own = runs.get(i).file().bytes();
      first = newerBytes >= format.mergeRatio(own) * own && newerBytes + own <= most ? i : first;
    }
    if (first < runs.size()) {
      var _ = begin(runs.subList(first, runs.size()));
    }
  }

  private boolean needsRewriting(Run<C> run) {
    return run.start() < purgedBelow || (tail - run.start() > run.end() - tail && !isSettled(run));
  }

  private boolean isSettled(Run<C> run) {
    return run.file().bytes() >= format.settledBytes();
  }

  /** Says whether the disk has room for it. */
  private boolean begin(List<Run<C>> some) {
    if (folder.room() / 2 < bytesOf(some)) {
      return false;
    }
    List<Run<C>> inputs = List.copyOf(some);
    long start = Math.max(tail, inputs.stream().mapToLong(Run::start).min().orElseThrow());
    BlockSource source = format.merge(inputs, tail);
    merges.add(new Merge<>(inputs, start, inputs.getLast().end(), source, new BlockFile(folder)));
    return true;
  }

  private long bytesOf(List<Run<C>> some) {
    return some.stream().mapToLong(run -> run.file().bytes()).sum();
  }

  private boolean isMerging(Run<C> oldest) {
    return !merges.isEmpty() && merges.getFirst().inputs.getFirst().file().equals(oldest.file());
  }

  private int indexOf(Run<C> run) {
    int index = runs.size() - 1;
    while (!runs.get(index).file().equals(run.file())) {
      index--;
    }
    return index;
  }
}
