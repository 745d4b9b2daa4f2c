package dev.tallymark.oracle.naive;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One head and one conjunction. A state's inserts and deletes have their time as a last column. */
record Clause(String relation, List<String> head, List<Subgoal> body) {
  static String inserts(String state) {
    return "+" + state;
  }

  static String deletes(String state) {
    return "-" + state;
  }

  /** The relations that it reads, beneath points too. */
  Set<String> reads() {
    var relations = new LinkedHashSet<String>();
    collect(body, relations);
    return relations;
  }

  private static void collect(List<Subgoal> body, Set<String> relations) {
    for (Subgoal subgoal : body) {
      switch (subgoal) {
        case Subgoal.Match match -> relations.add(match.relation());
        case Subgoal.Read read ->
            relations.addAll(List.of(inserts(read.state()), deletes(read.state())));
        case Subgoal.Point point -> point.body().forEach(branch -> collect(branch, relations));
        default -> {}
      }
    }
  }
}
