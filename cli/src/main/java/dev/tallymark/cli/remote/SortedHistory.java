package dev.tallymark.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.cli.remote.Rows.Row;
import dev.tallymark.cli.remote.SortedRun.Dated;
import dev.tallymark.language.core.IsoTime;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.FleetDir;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
   * @param inputs a digest of the files' names, sizes and times, and of the columns that they were
   *     read with
   * @param filesRead the runs have all rows of so many files, and {@code rowsRead} of the next
   * @param sentBefore once the greatest {@code long}, some fleet has had every row, and its depots
   *     may close by the clock already
   * @param lookups those that the runs rest on. An earlier build did not note them.
   */
  record Progress(
      String inputs,
      int filesRead,
      long rowsRead,
      long rows,
      List<String> runs,
      List<String> depots,
      long sentBefore,
      @Nullable List<Lookup> lookups) {}

  /** The columns that the catalog confirmed, for a header with names that a depot did not know. */
  record Lookup(String stream, List<String> header, String columns) {}

  /** As {@link Rows.NewestColumns}, for any stream. */
  @FunctionalInterface
  interface NewestColumns {
    JsonNode of(String stream, List<String> header) throws InterruptedException;
  }

  private record Input(String stream, Path file) {}

  private static final int ROW_OVERHEAD_CHARS = 150;
  private static final String RUN = ".run";

  private final Path work;
  private final Map<String, JsonNode> streams;
  private final NewestColumns newest;
  private final Limits limits;
  private final List<Input> inputs = new ArrayList<>();
  private final List<Dated> unsorted = new ArrayList<>();
  private final Set<Lookup> lookups = new LinkedHashSet<>();
  private long unsortedChars;
  private Progress progress;

  /** {@code streams} has the columns of each, by name. */
  SortedHistory(
      Path directory,
      Path work,
      Map<String, JsonNode> streams,
      NewestColumns newest,
      Limits limits) {
    this.newest = newest;
    this.work = work;
    this.streams = streams;
    this.limits = limits;
    try {
      String digest = findInputs(directory);
      Files.createDirectories(
          work, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      Progress saved =
          Files.exists(progressFile()) ? FleetDir.read(progressFile(), Progress.class) : null;
      progress =
          saved != null && saved.inputs.equals(digest)
              ? saved
              : new Progress(digest, 0, 0, 0, List.of(), List.of(), Long.MIN_VALUE, List.of());
    } catch (IOException e) {
      throw Failure.ofFile(directory, e);
    }
  }

  Progress progress() {
    return progress;
  }

  /** Reads the files that it has not read yet. A bad line stops it, before anything is sent. */
  void sort(char delimiter, Consumer<String> tell) throws InterruptedException {
    Path current = work;
    try {
      if (!hasSameColumns()) {
        deleteRows();
      }
      for (int file = progress.filesRead; file < inputs.size(); file++) {
        current = inputs.get(file).file;
        read(file, file == progress.filesRead ? progress.rowsRead : 0, delimiter, tell);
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

  /** A column that was left out may have been added since, and the depot may not know that yet. */
  private boolean hasSameColumns() throws InterruptedException {
    if (progress.lookups == null) {
      return false;
    }
    for (Lookup earlier : progress.lookups) {
      if (!lookUp(earlier.stream, earlier.header).toString().equals(earlier.columns)) {
        return false;
      }
    }
    return true;
  }

  private JsonNode lookUp(String stream, List<String> header) throws InterruptedException {
    JsonNode columns = newest.of(stream, header);
    lookups.add(new Lookup(stream, header, columns.toString()));
    return columns;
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

  private String findInputs(Path directory) throws IOException {
    var description = new StringBuilder();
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

  private void read(int file, long skipped, char delimiter, Consumer<String> tell)
      throws IOException, InterruptedException {
    Input input = inputs.get(file);
    JsonNode columns = requireNonNull(streams.get(input.stream));
    String clock =
        columns
            .valueStream()
            .filter(column -> column.path("role").asString().equals("clock"))
            .findFirst()
            .orElseThrow()
            .path("name")
            .asString();
    long[] seen = {0};
    Rows.Sink sink =
        row -> {
          if (++seen[0] > skipped) {
            unsorted.add(new Dated(clockOf(row, clock), input.stream, row));
            unsortedChars += row.fact().length() + ROW_OVERHEAD_CHARS;
          }
          if (unsortedChars >= limits.runChars) {
            spill(file, seen[0]);
            tell.accept(
                "Sorting file %d of %d: %s so far"
                    .formatted(file + 1, inputs.size(), Table.count(progress.rows, "row")));
          }
        };
    try (SeekableByteChannel raw = Files.newByteChannel(input.file);
        InputStream bytes =
            input.file.toString().endsWith(".gz")
                ? new WholeGzip(raw)
                : Channels.newInputStream(raw)) {
      new Rows(input.file.toString(), columns, header -> lookUp(input.stream, header), sink)
          .read(new BufferedReader(new InputStreamReader(bytes, UTF_8.newDecoder())), delimiter);
    }
  }

  private static long clockOf(Row row, String column) {
    JsonNode value = Json.MAPPER.readTree(row.fact()).path(column);
    OptionalLong clock =
        value.isString()
            ? IsoTime.parse(value.stringValue())
            : value.isIntegralNumber() && value.canConvertToLong()
                ? OptionalLong.of(value.longValue())
                : OptionalLong.empty();
    return clock.orElseThrow(
        () -> new Failure(Exit.NO, row.place() + ": this line has no time in `" + column + "`."));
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
    progress =
        new Progress(
            progress.inputs,
            filesRead,
            rowsRead,
            rows,
            runs,
            depots,
            sentBefore,
            List.copyOf(lookups));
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
