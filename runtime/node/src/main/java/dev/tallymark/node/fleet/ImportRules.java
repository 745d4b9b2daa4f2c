package dev.tallymark.node.fleet;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.parse.Parser;
import dev.tallymark.node.fleet.Catalog.Outcome;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What imports ask of a caller's change. Modules and programs have one space of names. And since a
 * program shows its readers the rules that it imports, it has no other readers than those have,
 * unless its author opens it afterwards. The catalog enforces both, and a call asks beforehand only
 * to word its refusal. See journal/an-import-is-its-text.md.
 */
public final class ImportRules {
  private ImportRules() {}

  /** What becomes of a change that is otherwise made. */
  static Transition enforce(Fleet before, Change change, Transition made) {
    if (made.outcome() != Outcome.CHANGED || !(change instanceof Change.ByCaller asked)) {
      return made;
    }
    Fleet after = made.fleet();
    boolean isAllowed =
        switch (asked.change()) {
          case Change.PutModule put -> isFreeForModule(before, put.name());
          case Change.AddProgram add ->
              isFreeForProgram(before, add.name()) && exposesNothing(before, after);
          case Change.ScheduleRuns _ -> exposesNothing(before, after);
          case Change.SetReaders set -> NewReaders.of(before, set).inTheWay().isEmpty();
          default -> true;
        };
    if (!isAllowed) {
      return Transition.unchanged(before, false);
    }
    return asked.change() instanceof Change.SetReaders set
        ? Transition.changed(
            after.with(
                after.version(),
                after.programs(),
                after.revisions().with(NewReaders.of(before, set).restrictions())))
        : made;
  }

  /** Names that clashed before formats 11 stay in use. */
  public static boolean isFreeForModule(Fleet fleet, String name) {
    return hasModule(fleet, name) || !fleet.programs().containsKey(name);
  }

  public static boolean isFreeForProgram(Fleet fleet, String name) {
    return fleet.programs().containsKey(name) || !hasModule(fleet, name);
  }

  private static boolean hasModule(Fleet fleet, String name) {
    return fleet.revisions().modules().byName().containsKey(name);
  }

  public static boolean isProgram(LinkedText.Import imported) {
    return Parser.hasOutput(imported.text());
  }

  private static boolean exposesNothing(Fleet before, Fleet after) {
    Restrictions restrictions = after.revisions().restrictions();
    return restrictions.readers().isEmpty()
        || after.programsNotIn(before).stream()
            .filter(program -> !QuestionName.isQuestion(program.name()))
            .allMatch(
                program ->
                    exposedBy(
                            before,
                            program.name(),
                            new LinkedText(program.source()),
                            restrictions.readersOf(program.name()))
                        .isEmpty());
  }

  /**
   * A restricted program of which this text would show its readers rules that no version of the
   * program with this name has shown them.
   */
  public static Optional<String> exposedBy(
      Fleet fleet, String name, LinkedText text, Optional<Groups> readers) {
    Restrictions restrictions = fleet.revisions().restrictions();
    if (text.sections().stream().allMatch(one -> restrictions.admitsAll(one.module(), readers))) {
      return Optional.empty();
    }
    Set<LinkedText.Import> shown =
        Stream.ofNullable(fleet.programs().get(name))
            .flatMap(ImportRules::everImportedBy)
            .collect(Collectors.toSet());
    return Parser.imports(text.ownText()).stream()
        .filter(direct -> !restrictions.admitsAll(direct, readers))
        .filter(direct -> !shown.containsAll(programsBroughtBy(direct, text)))
        .findFirst();
  }

  /** The program of this name, if it is one, and those that it imports in turn. */
  private static Set<LinkedText.Import> programsBroughtBy(String name, LinkedText text) {
    Set<LinkedText.Import> all = text.imported().keySet();
    var found = new HashSet<LinkedText.Import>();
    var wanted = new ArrayDeque<>(List.of(name));
    while (wanted.poll() instanceof String next) {
      all.stream()
          .filter(one -> one.name().equals(next) && isProgram(one) && found.add(one))
          .forEach(one -> wanted.addAll(Parser.imports(one.text())));
    }
    return found;
  }

  /** The list of a program's versions shows the earlier ones' imports too. */
  static Stream<LinkedText.Import> everImportedBy(Deployment program) {
    return program.history().stream()
        .map(ProgramVersion::source)
        .distinct()
        .flatMap(source -> new LinkedText(source).imported().keySet().stream());
  }
}
