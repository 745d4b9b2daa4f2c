package dev.tallymark.language.link;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.parse.Parser;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import dev.tallymark.language.text.Findings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks the borders between a program and its modules. What is left is one ordinary program. */
public final class Imports {
  /** Stands for the program's own text among the names of modules. */
  private static final String PROGRAM = "";

  private final Findings findings;
  private final TreeMap<Integer, String> moduleFromOffset = new TreeMap<>(Map.of(0, PROGRAM));
  private final Map<String, Map<String, Name>> importsOf = new HashMap<>();
  private final Set<String> namesOfProgram = new HashSet<>();

  /** Modules that are linked in two versions, since an imported program is pinned to one. */
  private final Set<String> twice = new HashSet<>();

  private Imports(Tree tree, Findings findings) {
    this.findings = findings;
    for (LinkedText.Section section : new LinkedText(tree.source().text()).sections()) {
      if (moduleFromOffset.containsValue(section.module())) {
        twice.add(section.module());
      }
      moduleFromOffset.put(section.start(), section.module());
    }
    moduleFromOffset.values().forEach(module -> importsOf.put(module, new LinkedHashMap<>()));
    tree.statements().stream()
        .filter(one -> moduleOf(one).equals(PROGRAM))
        .flatMap(OwnNames::declaredBy)
        .forEach(name -> namesOfProgram.add(name.text()));
    for (Statement.Import one : tree.all(Statement.Import.class)) {
      importsOf(moduleOf(one)).putIfAbsent(one.module().text(), one.module());
    }
  }

  /** Empty after an error, since each use of a missing module would be another. */
  public static Optional<Tree> check(Tree tree, Schema schema, Findings findings) {
    var linked = new LinkedText(tree.source().text());
    String own = linked.ownText();
    return findings.attempt(
        () -> {
          if (own.length() < linked.rules().length()) {
            // A comment or a rule that the program leaves open would go on in its first module.
            var _ = Parser.parse(new Source(tree.source().name(), own), findings);
          }
          var imports = new Imports(tree, findings);
          imports.follow(PROGRAM, new ArrayList<>(), new HashSet<>());
          tree.statements().forEach(imports::check);
          imports.requireSameLateness(tree, schema);
          return new Tree(
              tree.source(), tree.statements().stream().filter(imports::isKept).toList());
        });
  }

  private void follow(String module, List<String> path, Set<String> seen) {
    path.add(module);
    for (Name next : importsOf(module).values()) {
      if (!importsOf.containsKey(next.text())) {
        findings.add(unknown(next));
      } else if (twice.remove(next.text())) {
        findings.add(twoVersions(next));
      } else if (path.contains(next.text())) {
        findings.add(cycle(next, path.subList(path.indexOf(next.text()), path.size())));
      } else if (seen.add(next.text())) {
        follow(next.text(), path, seen);
      }
    }
    path.removeLast();
  }

  private void check(Statement statement) {
    String module = moduleOf(statement);
    OwnNames.declaredBy(statement).forEach(name -> requireOwn(name, module));
    if (statement instanceof Statement.Clause clause) {
      clause.heads().forEach(head -> requireOwn(head.atom().relation(), module));
    } else if (statement instanceof Statement.Io io && module.equals(PROGRAM)) {
      requireOwn(io.relation(), module);
    } else if (statement instanceof Statement.Io io && io.kind() == Directive.Kind.INPUT) {
      findings.add(ofModule(io));
    }
    OwnNames.usedBy(statement).forEach(name -> requireVisible(name, module));
  }

  /**
   * A {@code .late} holds for the whole text, and must not change what an imported program means.
   */
  private void requireSameLateness(Tree tree, Schema schema) {
    List<Statement.Late> unusual =
        tree.all(Statement.Late.class).stream()
            .filter(
                late -> late.millis() != schema.lateness().getOrDefault(late.stream().text(), 0L))
            .toList();
    // Of what is imported, only programs have outputs.
    List<String> programs =
        tree.all(Statement.Io.class).stream()
            .map(this::moduleOf)
            .filter(name -> !name.equals(PROGRAM))
            .distinct()
            .toList();
    for (String program : programs) {
      var own = new HashSet<String>();
      addWithImports(program, own);
      Set<String> unstated =
          tree.statements().stream()
              .filter(one -> own.contains(moduleOf(one)))
              .flatMap(OwnNames::usedBy)
              .map(Name::text)
              .collect(Collectors.toCollection(HashSet::new));
      tree.all(Statement.Late.class).stream()
          .filter(late -> own.contains(moduleOf(late)))
          .forEach(late -> unstated.remove(late.stream().text()));
      unusual.stream()
          .filter(late -> unstated.contains(late.stream().text()))
          .forEach(late -> findings.add(otherLateness(late, program)));
    }
  }

  private void addWithImports(String module, Set<String> found) {
    if (importsOf.containsKey(module) && found.add(module)) {
      importsOf(module).keySet().forEach(next -> addWithImports(next, found));
    }
  }

  private static Diagnostic otherLateness(Statement.Late late, String program) {
    return Diagnostic.error(
            "imported-lateness",
            "this would change which facts of `%s` count for the imported `%s`"
                .formatted(late.stream().text(), program),
            late.span(),
            "it holds for the whole program")
        .help("remove this, or give `" + program + "` the same `.late` first");
  }

  /** The outputs of an imported program are not those of its importer. */
  private boolean isKept(Statement statement) {
    return !(statement instanceof Statement.Io) || moduleOf(statement).equals(PROGRAM);
  }

  static Diagnostic ofModule(Statement.Io io) {
    return Diagnostic.error("module-output", "a module has no inputs or outputs", io.span(), "")
        .help("remove this. Programs that import the module can read all of its relations");
  }

  private static Diagnostic twoVersions(Name module) {
    return Diagnostic.error(
            "two-versions",
            "`" + module.text() + "` is imported in two versions",
            module.span(),
            "an imported program has an earlier one")
        .help("replace that program with its own text, which gives it the newest");
  }

  private void requireOwn(Name name, String module) {
    String other = qualifierOf(name).orElse(module);
    if (!other.equals(module)) {
      findings.add(
          Diagnostic.error(
                  "module-name",
                  "`%s` belongs to the module `%s`, and can only be read here"
                      .formatted(name.text(), other),
                  name.span(),
                  "")
              .help(
                  "declare a relation of your own, with a rule that reads `" + name.text() + "`"));
    }
  }

  private void requireVisible(Name name, String module) {
    String other = qualifierOf(name).orElse(module);
    if (!other.equals(module) && !importsOf(module).containsKey(other)) {
      findings.add(
          Diagnostic.error(
                  "not-imported", "the module `" + other + "` is not imported", name.span(), "")
              .help("add the line `.import " + other + "`"));
    } else if (!module.equals(PROGRAM) && namesOfProgram.contains(name.text())) {
      findings.add(
          Diagnostic.error(
                  "module-name",
                  "the module `%s` declares no `%s`".formatted(module, name.text()),
                  name.span(),
                  "")
              .help("declare it in the module, which cannot see the program that imports it"));
    }
  }

  private static Diagnostic unknown(Name module) {
    return Diagnostic.error(
            "unknown-module", "unknown module `" + module.text() + "`", module.span(), "not found")
        .help(
            "give it to the fleet with `tallymark module put %1$s.dl`, or deploy a program of that name. Without a fleet, put %1$s.dl beside the program, or name its folder with `--modules`"
                .formatted(module.text()));
  }

  private static Diagnostic cycle(Name module, List<String> path) {
    return Diagnostic.error(
            "import-cycle",
            "modules import each other in a cycle: %s, %s"
                .formatted(String.join(", ", path), module.text()),
            module.span(),
            "closes the cycle")
        .help("move the rules that they share into a module of their own");
  }

  private static Optional<String> qualifierOf(Name name) {
    int dot = name.text().indexOf('.');
    return dot < 0 ? Optional.empty() : Optional.of(name.text().substring(0, dot));
  }

  private String moduleOf(Statement statement) {
    return requireNonNull(moduleFromOffset.floorEntry(statement.span().start())).getValue();
  }

  private Map<String, Name> importsOf(String module) {
    return requireNonNull(importsOf.get(module));
  }
}
