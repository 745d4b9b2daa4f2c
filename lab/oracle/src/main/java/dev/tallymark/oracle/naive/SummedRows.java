package dev.tallymark.oracle.naive;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.syntax.Expr;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The manual's rule for the atoms of which a sum or a mean counts every row. */
record SummedRows(Relations relations) {
  /** The variables of those atoms. For any other aggregate there are none. */
  Set<String> columnsOf(Subgoal.Fold fold, List<Subgoal> body, Set<String> outer) {
    if (fold.fold() != Literal.Fold.SUM && fold.fold() != Literal.Fold.MEAN) {
      return Set.of();
    }
    Set<String> sources = sources(fold.target(), body, outer);
    List<Subgoal> facts = body.stream().filter(this::isFact).toList();
    List<Subgoal> listings = body.stream().filter(SummedRows::listsKeys).toList();
    var columns = new HashSet<String>();
    var given = new HashSet<String>();
    boolean isOfTables = true;
    for (Subgoal subgoal : body) {
      Set<String> share = bound(subgoal);
      share.retainAll(sources);
      isOfTables &= share.isEmpty() || !follows(subgoal);
      if (!share.isEmpty() && (facts.contains(subgoal) || listings.contains(subgoal))) {
        if (!Collections.disjoint(given, share)) {
          return Set.of();
        }
        given.addAll(share);
        columns.addAll(subgoal.variables());
      }
    }
    List<Subgoal> only = facts.isEmpty() ? listings : facts;
    if (isOfTables && only.size() == 1) {
      columns.addAll(only.getFirst().variables());
    }
    return columns;
  }

  /** The local variables that go into the value, as far back as the atoms that bind them. */
  private static Set<String> sources(String value, List<Subgoal> body, Set<String> outer) {
    Set<String> matched =
        body.stream()
            .filter(one -> !(one instanceof Subgoal.Point))
            .flatMap(one -> bound(one).stream())
            .collect(Collectors.toSet());
    var sources = new HashSet<>(Set.of(value));
    for (int before = 0; before < sources.size(); ) {
      before = sources.size();
      for (Subgoal subgoal : body) {
        if (subgoal instanceof Subgoal.Compare(var operator, boolean holds, Expr left, Expr right)
            && operator == (holds ? Literal.Operator.EQUAL : Literal.Operator.NOT_EQUAL)) {
          for (Expr side : List.of(left, right)) {
            if (side instanceof Expr.Variable(String name, _)
                && sources.contains(name)
                && !matched.contains(name)) {
              subgoal.variables().stream().filter(v -> !outer.contains(v)).forEach(sources::add);
            }
          }
        }
      }
    }
    return sources;
  }

  private static Set<String> bound(Subgoal subgoal) {
    return new HashSet<>(
        switch (subgoal) {
          case Subgoal.Match match -> match.arguments();
          case Subgoal.Read read -> read.arguments();
          case Subgoal.Tick tick -> List.of(tick.time());
          case Subgoal.Fold inner -> List.of(inner.result());
          default -> List.<String>of();
        });
  }

  private boolean isFact(Subgoal subgoal) {
    return subgoal instanceof Subgoal.Match(String relation, _) && relations.isStream(relation);
  }

  private static boolean listsKeys(Subgoal subgoal) {
    return subgoal instanceof Subgoal.Read read
        && read.reference().stream()
            .flatMap(table -> table.key().stream())
            .anyMatch(column -> read.arguments().get(column).startsWith(Flattener.WILDCARD));
  }

  /** Whether it rests on more than tables and the reads of references. */
  private boolean follows(Subgoal subgoal) {
    return switch (subgoal) {
      case Subgoal.Read read -> read.reference().isEmpty();
      case Subgoal.Point point ->
          point.body().stream().flatMap(List::stream).anyMatch(this::follows);
      default -> relations.isTimed(subgoal);
    };
  }
}
