package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Writes a limit on the clock beside every atom of some streams and ticks, inside points too. */
final class ClockFilters {
  private ClockFilters() {}

  static Program apply(Program program, Map<String, Long> from) {
    return inEachRule(program, body -> apply(program, from, body));
  }

  static List<Literal> apply(Program program, Map<String, Long> from, List<Literal> body) {
    return filtered(program, from, ImpliedBounds::atLeast, body);
  }

  static Program upTo(Program program, Map<String, Long> last) {
    return inEachRule(program, body -> upTo(program, last, body));
  }

  static List<Literal> upTo(Program program, Map<String, Long> last, List<Literal> body) {
    return filtered(program, last, ImpliedBounds::atMost, body);
  }

  private static Program inEachRule(Program program, UnaryOperator<List<Literal>> change) {
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> new Rule(rule.head(), change.apply(rule.body()), rule.span()))
            .toList();
    return new Program(
        program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  private static List<Literal> filtered(
      Program program,
      Map<String, Long> limits,
      BiFunction<Term, Long, Literal> test,
      List<Literal> body) {
    var filtered = new ArrayList<Literal>();
    for (Literal literal : body) {
      filtered.add(
          literal instanceof Literal.Point point
              ? Points.with(point, filtered(program, limits, test, point.body()))
              : literal);
      if (literal instanceof Literal.Atom atom
          && limits.get(atom.relation()) instanceof Long limit) {
        int clock = LookBackAnalysis.clockOf(program.relation(atom.relation()));
        filtered.add(test.apply(atom.arguments().get(clock), limit));
      }
    }
    return List.copyOf(filtered);
  }
}
