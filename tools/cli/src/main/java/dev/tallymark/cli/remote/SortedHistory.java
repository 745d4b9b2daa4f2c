package dev.tallymark.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.cli.remote.SortedRun.Dated;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The rows of a directory of files, sorted by their clocks on disk, in bounded memory. The work
 * directory says how far that has come, so a sort that was stopped goes on. It says nothing of what
 * has been stored, which only the depots know.
 */
final class SortedHistory {
  /**
   * @param runChars how much is sorted in memory at once
   * @param fanIn how many sorted files are read at once
   */
  record Limits(int runChars, int fanIn) {
    static final Limits USUAL = new Limits(64 << 20, 64);
  }

  /**
   * @param inputs a digest of the files' names, sizes and times, and of the columns and options
   *     that they were read with
   * @param filesRead the runs have all rows of so many files, and {@code rowsRead} of the next
   * @param sentBefore once the greatest {@code long}, some fleet has had every row, and its depots
   *     may close by the clock already
   */
  record Progress(
      String inputs,
      int filesRead,
      long rowsRead,
      long rows,
      List<String> runs,
      List<String> depots,
      long sentBefore) {}

  private record Input(String stream, Path file) {}

  private static final int ROW_OVERHEAD_CHARS = 150;
  private static final String RUN = ".run";

  private final Path work;
  private final Map<String, JsonNode> streams;
  private final Function<String, StreamFiles> readerOf;
  private final Map<String, StreamFiles> readers = new HashMap<>();
  private final Limits limits;
  private final List<Input> inputs = new ArrayList<>();
  private final List<Dated> unsorted = new ArrayList<>();
  private long unsortedChars;
  private Progress progress;

  /** {@code streams} has the columns of each, by name. */
  SortedHistory(
      Path directory,
      Path work,
      Map<String, JsonNode> streams,
      StreamFiles.Options options,
      Function<String, StreamFiles> readerOf,
      Limits limits) {
    this.readerOf = readerOf;
    this.work = work;
    this.streams = streams;
    this.limits = limits;
    try {
      String digest = findInputs(directory, options);
      Files.createDirectories(
          work, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      Progress saved =
          Files.exists(progressFile()) ? FleetDir.read(progressFile(), Progress.class) : null;
      progress =
          saved != null && saved.inputs.equals(digest)
              ? saved
              : new Progress(digest, 0, 0, 0, List.of(), List.of(), Long.MIN_VALUE);
    } catch (IOException e) {
      throw Failure.ofFile(directory, e);
    }
  }

  Progress progress() {
    return progress;
  }

  /** Reads the files that it has not read yet. A bad line stops it, before anything is sent. */
  void sort(Consumer<String> tell) throws InterruptedException {
    Path current = work;
    try {
      for (int file = progress.filesRead; file < inputs.size(); file++) {
        current = inputs.get(file).file;
        read(file, file == progress.filesRead ? progress.rowsRead : 0, tell);
      }
      current = work;
      spill(inputs.size(), 0);
      while (progress.runs.size() > limits.fanIn) {
        tell.accept("Merging " + Table.count(progress.runs.size(), "sorted file"));
        mergeOldest();
      }
    } catch (IOException e) {
      throw Failure.ofFile(current, e);
    } catch (UncheckedIOException e) {
      throw Failure.ofFile(work, requireNonNull(e.getCause()));
    }
  }

  SortedRun open() throws IOException {
    return new SortedRun(progress.runs.stream().map(work::resolve).toList());
  }

  void markSentBefore(long clock) throws IOException {
    save(
        progress.filesRead,
        progress.rowsRead,
        progress.rows,
        progress.runs,
        progress.depots,
        clock);
  }

  /**
   * Deletes only its own files, since the work directory may be one that holds others. The note
   * that all rows were sent stays, so that the same load may be run again.
   */
  void deleteRows() throws IOException {
    save(0, 0, 0, List.of(), List.of(), progress.sentBefore);
    deleteRunsBut(List.of());
  }

  private String findInputs(Path directory, StreamFiles.Options options) throws IOException {
    var description = new StringBuilder(options.toString());
    for (Path folder : list(directory)) {
      String stream = String.valueOf(folder.getFileName());
      if (stream.startsWith(".")
          || folder.toAbsolutePath().normalize().equals(work.toAbsolutePath().normalize())) {
        continue;
      }
      // What was passed over could not be loaded afterwards, since its time would be closed.
      if (!streams.containsKey(stream) || !Files.isDirectory(folder)) {
        throw Failure.usage(
            folder
                + " is not a directory with the name of a stream: "
                + String.join(", ", streams.keySet())
                + ".");
      }
      description.append(streams.get(stream));
      try (Stream<Path> files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
        for (Path file : files.filter(one -> !Files.isDirectory(one)).sorted().toList()) {
          inputs.add(new Input(stream, file));
          description.append(
              List.of(
                  directory.relativize(file), Files.size(file), Files.getLastModifiedTime(file)));
        }
      }
    }
    if (inputs.isEmpty()) {
      throw Failure.usage(
          directory
              + " has no files. Put those of `scan` in "
              + directory.resolve("scan")
              + ", and so on.");
    }
    return UUID.nameUUIDFromBytes(description.toString().getBytes(UTF_8)).toString();
  }

  private void read(int file, long skipped, Consumer<String> tell) throws InterruptedException {
    Input input = inputs.get(file);
    StreamFiles reader = readers.computeIfAbsent(input.stream, readerOf);
    String name = input.file.toString();
    long[] seen = {0};
    reader.requireContent(name);
    reader.read(
        name,
        row -> {
          if (++seen[0] > skipped) {
            FactRow fact = reader.fact(name, row);
            unsorted.add(new Dated(reader.clockOf(row), input.stream, fact));
            unsortedChars += fact.fact().length() + ROW_OVERHEAD_CHARS;
          }
          if (unsortedChars >= limits.runChars) {
            spill(file, seen[0]);
            tell.accept(
                "Sorting file %d of %d: %s so far"
                    .formatted(file + 1, inputs.size(), Table.count(progress.rows, "row")));
          }
        });
  }

  private void spill(int filesRead, long rowsRead) {
    var runs = new ArrayList<>(progress.runs);
    var depots = new TreeSet<>(progress.depots);
    try {
      if (!unsorted.isEmpty()) {
        unsorted.sort(Comparator.comparingLong(Dated::clock));
        unsorted.forEach(one -> depots.add(one.row().depot()));
        Iterator<Dated> rows = unsorted.iterator();
        runs.add(write(() -> rows.hasNext() ? rows.next() : null));
      }
      save(
          filesRead,
          rowsRead,
          progress.rows + unsorted.size(),
          runs,
          List.copyOf(depots),
          progress.sentBefore);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    unsorted.clear();
    unsortedChars = 0;
  }

  private void mergeOldest() throws IOException {
    int merged = Math.min(limits.fanIn, progress.runs.size() - limits.fanIn + 1);
    var runs = new ArrayList<>(progress.runs.subList(merged, progress.runs.size()));
    try (var oldest =
        new SortedRun(progress.runs.stream().limit(merged).map(work::resolve).toList())) {
      runs.add(write(oldest::next));
    }
    save(
        progress.filesRead,
        progress.rowsRead,
        progress.rows,
        runs,
        progress.depots,
        progress.sentBefore);
  }

  private String write(SortedRun.Source sorted) throws IOException {
    String name = "history-" + UUID.randomUUID() + RUN;
    SortedRun.write(work.resolve(name), sorted);
    return name;
  }

  private void save(
      int filesRead,
      long rowsRead,
      long rows,
      List<String> runs,
      List<String> depots,
      long sentBefore)
      throws IOException {
    boolean otherRuns = !runs.equals(progress.runs);
    progress = new Progress(progress.inputs, filesRead, rowsRead, rows, runs, depots, sentBefore);
    FleetDir.writeJson(progressFile(), progress);
    if (otherRuns) {
      deleteRunsBut(runs);
    }
  }

  private void deleteRunsBut(List<String> kept) throws IOException {
    Set<String> names = Set.copyOf(kept);
    for (Path file : list(work)) {
      String name = String.valueOf(file.getFileName());
      if (name.startsWith("history-") && name.endsWith(RUN) && !names.contains(name)) {
        Files.delete(file);
      }
    }
  }

  private Path progressFile() {
    return work.resolve("history-progress.json");
  }

  private static List<Path> list(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }
}
