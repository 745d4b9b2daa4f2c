package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the terms of a body that are clocks of facts, also through relations that have one rule.
 */
final class StreamClocks {
  record Clock(Term time, String stream) {}

  private record ClockColumn(int column, String stream) {}

  private final Map<String, ClockColumn> columns = new HashMap<>();

  StreamClocks(Dependencies dependencies, Namespace names) {
    for (List<String> component : dependencies.components()) {
      String name = component.getFirst();
      if (names.isStream(name)) {
        columns.put(name, new ClockColumn(names.relation(name).indexOf(Column.Role.CLOCK), name));
      } else if (dependencies.rules(name).size() == 1) {
        follow(dependencies.rules(name).getFirst());
      }
    }
  }

  List<Clock> in(List<Literal> body) {
    var clocks = new ArrayList<Clock>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Atom atom
          && columns.get(atom.relation()) instanceof ClockColumn(int column, String stream)) {
        clocks.add(new Clock(atom.arguments().get(column), stream));
      }
    }
    return clocks;
  }

  private void follow(Rule rule) {
    for (Clock clock : in(rule.body())) {
      int column = rule.head().arguments().indexOf(clock.time);
      if (column >= 0) {
        columns.putIfAbsent(rule.head().relation(), new ClockColumn(column, clock.stream));
      }
    }
  }
}
