package dev.tallymark.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * What each mutant and its files were when it was last caught, and so which mutants are due again.
 * It goes by checksums and not by commits, so one tree makes one choice, with or without history.
 */
final class CaughtMutants {
  private static final String HEADING =
      """
      # Written by `bin/long-checks mutants`. A line has the checksums of a mutant and of its files
      # when it was last caught, the seeds that caught it, and its name.
      """;
  private static final int SEEDS_GUESSED = 10;

  private record Entry(String text, String files, List<Long> seeds) {}

  private final Map<String, Entry> entries = new HashMap<>();

  CaughtMutants(String written) {
    for (String line : written.lines().filter(line -> !line.startsWith("#")).toList()) {
      String[] parts = line.split(" ", 4);
      List<Long> seeds =
          parts[2].equals("-")
              ? List.of()
              : Stream.of(parts[2].split(",")).map(Long::valueOf).toList();
      entries.put(parts[3], new Entry(parts[0], parts[1], seeds));
    }
  }

  /**
   * Those that differ from their line. New and rewritten ones come first. The others are in the
   * order of their checksums, which favours no module and changes with their files.
   */
  List<Mutant> due(List<Mutant> mutants) throws IOException {
    record Due(Mutant mutant, boolean isSameText, String order) {}
    var due = new ArrayList<Due>();
    for (Mutant mutant : mutants) {
      Entry last = entries.get(mutant.name());
      Entry now = entryOf(mutant, List.of());
      boolean isSameText = last != null && last.text.equals(now.text);
      if (last == null || !isSameText || !last.files.equals(now.files)) {
        due.add(new Due(mutant, isSameText, checksum(now.text + now.files)));
      }
    }
    due.sort(comparing(Due::isSameText).thenComparing(Due::order));
    return due.stream().map(Due::mutant).toList();
  }

  /** As many as should take no more than this many runs of a test or a seed. */
  List<Mutant> within(int runs, List<Mutant> mutants) {
    var chosen = new ArrayList<Mutant>();
    long left = runs;
    for (Mutant mutant : mutants) {
      long cost = mutant.checks().stream().mapToLong(check -> runsOf(mutant, check)).sum();
      if (cost <= left) {
        chosen.add(mutant);
        left -= cost;
      }
    }
    return chosen;
  }

  /** A change may spoil the seed. The search is then about as long as the one that found it. */
  private long runsOf(Mutant mutant, String check) {
    return SeedSearch.of(check)
        .map(
            search ->
                seedsOf(mutant).stream()
                    .filter(search::has)
                    .mapToLong(seed -> seed - search.first() + 1)
                    .max()
                    .orElse(SEEDS_GUESSED))
        .orElse(1L);
  }

  List<Long> seedsOf(Mutant mutant) {
    return entries.get(mutant.name()) instanceof Entry last ? last.seeds : List.of();
  }

  private static Entry entryOf(Mutant mutant, List<Long> seeds) throws IOException {
    var files = new StringBuilder();
    for (Mutant.Edit edit : mutant.edits()) {
      files.append(Files.readString(edit.path()));
    }
    for (String check : mutant.checks()) {
      if (SeedSearch.of(check).isEmpty()) {
        files.append(Files.readString(sourceOf(check)));
      }
    }
    var text = new StringBuilder(String.join("\n", mutant.checks()));
    mutant
        .edits()
        .forEach(edit -> text.append(String.join("\n", edit.file(), edit.before(), edit.after())));
    return new Entry(checksum(text), checksum(files), seeds);
  }

  void caught(Mutant mutant, List<Long> seeds) throws IOException {
    entries.put(mutant.name(), entryOf(mutant, seeds));
  }

  /** It stays due, however little has changed. */
  void missed(Mutant mutant) {
    entries.remove(mutant.name());
  }

  /** The lines of these mutants. */
  String written(List<Mutant> mutants) {
    var lines = new StringBuilder(HEADING);
    for (Mutant mutant : mutants) {
      if (entries.get(mutant.name()) instanceof Entry entry) {
        String seeds =
            entry.seeds.isEmpty()
                ? "-"
                : entry.seeds.stream().map(String::valueOf).collect(joining(","));
        lines.append(String.join(" ", entry.text, entry.files, seeds, mutant.name())).append('\n');
      }
    }
    return lines.toString();
  }

  private static Path sourceOf(String test) {
    return Mutant.folderOf(test.split("/")[0])
        .resolve("src/test/java/dev/tallymark/" + test.split("[$#]")[0] + ".java");
  }

  private static String checksum(CharSequence text) {
    var sum = new CRC32();
    sum.update(text.toString().getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) sum.getValue());
  }
}
