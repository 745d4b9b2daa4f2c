package dev.tallymark.oracle.naive;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.syntax.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Which relations are streams, and the rules of the others. */
final class Relations {
  private final Map<String, Statement.Declaration> declarations;
  private final Map<String, List<Clause>> rules;
  private final LateFacts late;

  Relations(Map<String, Statement.Declaration> declarations, List<Clause> clauses, LateFacts late) {
    this.late = late;
    this.declarations = declarations;
    rules = clauses.stream().collect(Collectors.groupingBy(Clause::relation));
  }

  LateFacts late() {
    return late;
  }

  List<Clause> rulesOf(String relation) {
    return rules.getOrDefault(relation, List.of());
  }

  boolean isStream(String relation) {
    return clockColumn(relation) >= 0;
  }

  /** Whether it reads a stream or a tick, at any depth. */
  boolean isTimed(Subgoal subgoal) {
    return isTimed(subgoal, new HashSet<>());
  }

  private boolean isTimed(Subgoal subgoal, Set<String> entered) {
    return switch (subgoal) {
      case Subgoal.Match(String relation, _) ->
          isStream(relation)
              || (entered.add(relation)
                  && rulesOf(relation).stream()
                      .flatMap(rule -> rule.body().stream())
                      .anyMatch(one -> isTimed(one, entered)));
      case Subgoal.Point point ->
          point.body().stream().flatMap(List::stream).anyMatch(one -> isTimed(one, entered));
      case Subgoal.Read _, Subgoal.Tick _ -> true;
      case Subgoal.Compare _, Subgoal.Range _ -> false;
    };
  }

  boolean isRecursive(String relation) {
    var read = new HashSet<String>();
    rulesOf(relation).forEach(rule -> read.addAll(rule.reads()));
    for (int before = -1; before < read.size(); ) {
      before = read.size();
      List.copyOf(read).forEach(one -> rulesOf(one).forEach(rule -> read.addAll(rule.reads())));
    }
    return read.contains(relation);
  }

  boolean isTime(String relation, int column) {
    return declarations.get(relation) instanceof Statement.Declaration declared
        && declared.columns().get(column).type().text().equals("time");
  }

  /** The clock of a late stream is the time at which the depot recorded the fact. */
  int clockColumn(String relation) {
    List<Column.Role> roles = roles(relation);
    return declarations.containsKey(relation) || !roles.contains(Column.Role.CLOCK)
        ? roles.indexOf(Column.Role.CLOCK)
        : roles.size();
  }

  String clockOf(Subgoal.Match stream) {
    return stream.arguments().get(clockColumn(stream.relation()));
  }

  String ownerOf(Subgoal.Match stream) {
    return stream.arguments().get(roles(stream.relation()).indexOf(Column.Role.OWNER));
  }

  private List<Column.Role> roles(String relation) {
    Statement.Declaration declared = declarations.get(relation);
    if (declared == null && relation.endsWith("_late")) {
      declared = declarations.get(relation.substring(0, relation.lastIndexOf('_')));
    }
    return declared == null
        ? List.of()
        : declared.columns().stream().map(Statement.Attribute::role).toList();
  }
}
