package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Writes {@code clock >= from} beside every atom of some streams and ticks, inside points too. */
final class ClockFilters {
  private ClockFilters() {}

  static Program apply(Program program, Map<String, Long> from) {
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> new Rule(rule.head(), apply(program, from, rule.body()), rule.span()))
            .toList();
    return new Program(
        program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  static List<Literal> apply(Program program, Map<String, Long> from, List<Literal> body) {
    var filtered = new ArrayList<Literal>();
    for (Literal literal : body) {
      filtered.add(
          literal instanceof Literal.Point point
              ? Points.with(point, apply(program, from, point.body()))
              : literal);
      if (literal instanceof Literal.Atom atom && from.get(atom.relation()) instanceof Long least) {
        int clock = LookBackAnalysis.clockOf(program.relation(atom.relation()));
        filtered.add(ImpliedBounds.atLeast(atom.arguments().get(clock), least));
      }
    }
    return List.copyOf(filtered);
  }
}
