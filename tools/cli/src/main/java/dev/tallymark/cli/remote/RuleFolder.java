package dev.tallymark.cli.remote;

import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The modules and programs in a folder. A file with no output is a module. */
final class RuleFolder {
  private static final String FILES = "[!.]*.dl";

  /**
   * @param needs its imports, and what it imports through the fleet's other modules
   */
  record Entry(
      String name,
      Path file,
      String text,
      boolean isModule,
      List<String> imports,
      Set<String> needs) {
    String kind() {
      return isModule ? "module" : "program";
    }
  }

  /** Says what a module of the fleet imports. Any other name imports nothing. */
  interface FleetModules {
    List<String> importsOf(String name) throws IOException, InterruptedException;
  }

  private RuleFolder() {}

  /** Modules come first, and each file after those that it imports. A schema is left out. */
  static List<Entry> read(Path folder, FleetModules fleet)
      throws IOException, InterruptedException {
    if (!Files.isDirectory(folder)) {
      throw Failure.usage(folder + " is not a folder.");
    }
    var byName = new TreeMap<String, Entry>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, FILES)) {
      for (Path file : files) {
        entryOf(file).ifPresent(entry -> byName.put(entry.name, entry));
      }
    }
    for (Entry entry : byName.values()) {
      var wanted = new ArrayDeque<>(entry.imports);
      while (wanted.poll() instanceof String name) {
        if (entry.needs.add(name) && !byName.containsKey(name)) {
          wanted.addAll(fleet.importsOf(name));
        }
      }
    }
    var ordered = new LinkedHashMap<String, Entry>();
    for (boolean modules : List.of(true, false)) {
      byName.values().stream()
          .filter(entry -> entry.isModule == modules)
          .forEach(entry -> add(entry, byName, new ArrayList<>(), ordered));
    }
    return List.copyOf(ordered.values());
  }

  /** The name of every file, whatever it holds. */
  static Set<String> names(Path folder) throws IOException {
    var names = new HashSet<String>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, FILES)) {
      files.forEach(file -> names.add(nameOf(file)));
    }
    return names;
  }

  private static String nameOf(Path file) {
    return String.valueOf(file.getFileName()).replaceFirst("\\.dl$", "");
  }

  /** In the same order. No file of a batch imports another of it. */
  static List<List<Entry>> inBatches(List<Entry> entries, int most) {
    var batches = new ArrayList<List<Entry>>();
    for (Entry entry : entries) {
      if (batches.isEmpty()
          || batches.getLast().size() == most
          || batches.getLast().stream().anyMatch(other -> entry.needs.contains(other.name))) {
        batches.add(new ArrayList<>());
      }
      batches.getLast().add(entry);
    }
    return batches;
  }

  private static Optional<Entry> entryOf(Path file) throws IOException {
    String text = Whereabouts.read(file.toString());
    Result<Tree> parsed = Language.parse(new Source(file.toString(), text));
    Tree tree =
        parsed
            .value()
            .orElseThrow(() -> new Failure(Exit.NO, Diagnostics.render(parsed.diagnostics())));
    return isSchema(tree)
        ? Optional.empty()
        : Optional.of(
            new Entry(
                nameOf(file),
                file,
                text,
                tree.all(Statement.Io.class).stream()
                    .noneMatch(one -> one.kind() == Directive.Kind.OUTPUT),
                tree.all(Statement.Import.class).stream().map(one -> one.module().text()).toList(),
                new LinkedHashSet<>()));
  }

  /** A file with anything else besides is for the fleet to refuse, and is never passed over. */
  private static boolean isSchema(Tree tree) {
    List<Statement.Declaration> declared = tree.all(Statement.Declaration.class);
    return !declared.isEmpty()
        && declared.stream()
            .map(Statement.Declaration::keyword)
            .noneMatch(word -> word == Statement.Keyword.DECL || word == Statement.Keyword.STATE)
        && tree.all(Statement.Clause.class).isEmpty()
        && tree.all(Statement.Import.class).isEmpty()
        && tree.all(Statement.Io.class).isEmpty();
  }

  private static void add(
      Entry entry, Map<String, Entry> all, List<String> path, Map<String, Entry> ordered) {
    if (ordered.containsKey(entry.name)) {
      return;
    }
    boolean isCycle = path.contains(entry.name);
    path.add(entry.name);
    if (isCycle) {
      throw new Failure(Exit.NO, "These import each other: " + String.join(", ", path) + ".");
    }
    for (String name : entry.needs) {
      if (all.get(name) instanceof Entry imported) {
        add(imported, all, path, ordered);
      }
    }
    path.removeLast();
    ordered.put(entry.name, entry);
  }
}
