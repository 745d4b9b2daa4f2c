package dev.tallymark.storage.run;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.block.BlockFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs in the order of their positions. Neighbours of about one size are merged, a step at a time,
 * so their number grows with the logarithm of their size however small each one begins.
 *
 * <p>Spare threads write the merged files beside the owner, but only the owner's calls change the
 * list. Without such threads, {@link #compactSome} takes the steps.
 *
 * <p>It deletes no finished file. It only ceases to list it.
 */
public final class Runs<C> {
  /** A merge must write so many times the bytes of the runs that are added meanwhile. */
  private static final int MERGED_PER_ADDED_BYTE = 2;

  /** A larger merge may take only a quarter of the disk's room, since several can be under way. */
  private static final long SMALL_MERGE_BYTES = 256 << 20;

  /** Nor may it take any of so much room, since a twin slows its depots when less is free. */
  private static final long SPARED_BYTES = 3L << 30;

  /** A run on its way, in place of its inputs. One that has none is being added. */
  private record Merge<C>(
      List<Run<C>> inputs, long start, long end, RunWriter output, long addedBefore) {}

  private final FileStore folder;
  private final Workers workers;
  private final RunFormat<C> format;
  private final List<Run<C>> runs = new ArrayList<>();

  /** In the order of their inputs. The last is the smallest, and is worked on first. */
  private final Deque<Merge<C>> merges = new ArrayDeque<>();

  private @Nullable Merge<C> adding;
  private long bytes;

  /** Of all the runs that were ever added. */
  private long addedBytes;

  private long tail;
  private long purgedBelow;

  public Runs(FileStore folder, Workers workers, RunFormat<C> format) {
    this.workers = workers;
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
    var _ = beginAdding(start, end, source);
    finishAdding();
  }

  /**
   * The same, but the file is written while the caller does a task that needs all blocks made.
   * Others may read the table while the blocks are made.
   */
  public void add(long start, long end, BlockSource source, Runnable task) {
    RunWriter output = beginAdding(start, end, source);
    workers.besideReaders(output::makeAll);
    var _ = output.goOnAlone();
    task.run();
    finishAdding();
  }

  /** A spare thread writes it, if there is one, so the source must not change any more. */
  public void addLater(long start, long end, BlockSource source) {
    if (!beginAdding(start, end, source).goOnAlone()) {
      finishAdding();
    }
  }

  /** Whether a run is yet to be added. */
  public boolean isAdding() {
    return adding != null;
  }

  private RunWriter beginAdding(long start, long end, BlockSource source) {
    finishAdding();
    adding = new Merge<>(List.of(), start, end, new RunWriter(folder, workers, source), addedBytes);
    return adding.output;
  }

  /** Adds the run that was left for later, if there is one. */
  public void finishAdding() {
    if (adding instanceof Merge<C> added) {
      install(runs.size(), added.start, added.end, added.output.finish());
      adding = null;
      addedBytes += runs.getLast().file().bytes();
      for (Merge<C> merge : merges.reversed()) {
        merge.output.writeAtLeast(MERGED_PER_ADDED_BYTE * (addedBytes - merge.addedBefore));
      }
      var _ = installMerged();
      plan();
    }
  }

  /** The rows below this position are gone. */
  public void dropBelow(long position) {
    tail = position;
    if (adding != null && adding.start < tail) {
      finishAdding();
    }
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

  /**
   * Takes one step of adding, merging or purging, and says whether there was one. What a spare
   * thread is doing counts only once it is done.
   */
  public boolean compactSome() {
    if (adding != null && adding.output.isOver()) {
      finishAdding();
      return true;
    }
    if (installMerged()) {
      return true;
    }
    if (merges.isEmpty()) {
      plan();
    }
    for (Merge<C> merge : merges.reversed()) {
      if (merge.output.isOver() || merge.output.stepUnlessAlone()) {
        return true;
      }
    }
    return false;
  }

  /** Gives up the runs that are on their way. */
  public void close() {
    merges.forEach(merge -> merge.output.close());
    merges.clear();
    if (adding != null) {
      adding.output.close();
      adding = null;
    }
  }

  /** Says whether a merge had ended. */
  private boolean installMerged() {
    int before = merges.size();
    for (Iterator<Merge<C>> each = merges.iterator(); each.hasNext(); ) {
      Merge<C> merge = each.next();
      if (merge.output.isOver()) {
        int first = indexOf(merge.inputs.getFirst());
        install(first, merge.start, merge.end, merge.output.finish());
        runs.subList(first + 1, first + 1 + merge.inputs.size()).clear();
        bytes -= bytesOf(merge.inputs);
        each.remove();
      }
    }
    return merges.size() < before;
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
    long room = folder.room();
    long most =
        Math.max(Math.min(room / 4, room - SPARED_BYTES), Math.min(room / 2, SMALL_MERGE_BYTES));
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
    var output = new RunWriter(folder, workers, format.merge(inputs, tail));
    output.reserve(bytesOf(inputs));
    merges.add(new Merge<>(inputs, start, inputs.getLast().end(), output, addedBytes));
    var _ = output.goOnAlone();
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
