package dev.tallymark.simulator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A seeded bug, as {@code mutants.txt} describes it.
 *
 * @param checks each must fail: a {@link SeedSearch}, or a test
 */
record Mutant(String name, List<Edit> edits, List<String> checks) {
  static final Path HOME = Path.of(System.getProperty("tallymark.home"));
  static final Path RESOURCES = HOME.resolve("lab/simulator/src/test/resources");

  /** {@code file} is {@code module/package/Class}. */
  record Edit(String file, String before, String after) {
    String module() {
      return file.substring(0, file.indexOf('/'));
    }

    Path path() {
      return folderOf(module()).resolve("src/main/java/dev/tallymark/" + file + ".java");
    }

    /** Throws unless it matches exactly once, so that a mutant cannot rot unnoticed. */
    String applyTo(String source) {
      String regex =
          before
              .replaceAll("\\s", "")
              .chars()
              .mapToObj(letter -> Pattern.quote(Character.toString(letter)))
              .collect(Collectors.joining("\\s*"));
      var matches = Pattern.compile(regex).matcher(source).results().toList();
      if (matches.size() != 1) {
        throw new IllegalStateException(
            "%s has `%s` %d times: bring mutants.txt or squeezes.txt up to date"
                .formatted(file, before, matches.size()));
      }
      return source.substring(0, matches.getFirst().start())
          + after
          + source.substring(matches.getFirst().end());
    }
  }

  /** The text of each file after these edits. */
  static Map<Path, String> sourcesAfter(List<Edit> edits) throws IOException {
    var sources = new TreeMap<Path, String>();
    for (Edit edit : edits) {
      sources.put(
          edit.path(),
          edit.applyTo(sources.getOrDefault(edit.path(), Files.readString(edit.path()))));
    }
    return sources;
  }

  static Path folderOf(String module) {
    return Stream.of("compiler", "runtime", "nodes", "lab")
        .map(group -> HOME.resolve(group, module))
        .filter(Files::isDirectory)
        .findFirst()
        .orElseThrow();
  }

  static List<Mutant> read(String resource) throws IOException {
    var mutants = new ArrayList<Mutant>();
    String file = "";
    for (String line : Files.readAllLines(RESOURCES.resolve(resource))) {
      String[] parts = line.split(" ", 2);
      String rest = parts.length > 1 ? parts[1] : "";
      switch (parts[0]) {
        case "", "#" -> {}
        case "mutant" -> mutants.add(new Mutant(rest, new ArrayList<>(), new ArrayList<>()));
        case "in" -> file = rest;
        case "-" -> mutants.getLast().edits.add(new Edit(file, rest, ""));
        case "+" -> {
          Edit edit = mutants.getLast().edits.removeLast();
          mutants.getLast().edits.add(new Edit(edit.file, edit.before, edit.after + " " + rest));
        }
        case "fails" -> mutants.getLast().checks.add(rest);
        default -> throw new IllegalStateException(resource + " has a stray line: " + line);
      }
    }
    return mutants;
  }
}
