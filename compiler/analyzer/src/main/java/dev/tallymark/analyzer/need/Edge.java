package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One atom by which a rule reads its own component.
 *
 * @param point the outermost point around the atom, if any
 * @param rise at most how much later a column of the atom is than a column of the head, for the
 *     pairs of columns where that is bounded
 */
record Edge(
    Rule rule, Literal.Atom atom, Optional<Literal.Point> point, Map<Edge.Pair, Long> rise) {
  record Pair(int headColumn, int atomColumn) {}

  String head() {
    return rule.head().relation();
  }

  String read() {
    return atom.relation();
  }

  /** The rule's edges into the relations that {@code inside} accepts. */
  static List<Edge> of(Rule rule, Predicate<Literal> inside, InvariantTable invariants) {
    var finder = new Finder(rule, inside, invariants);
    finder.search(rule.body(), Columns.bind(finder.columns, rule), Optional.empty());
    return finder.edges;
  }

  private static final class Finder {
    final Rule rule;
    final Predicate<Literal> inside;
    final InvariantTable invariants;
    final List<Variable> columns;
    final List<Integer> times = new ArrayList<>();
    final List<Edge> edges = new ArrayList<>();

    Finder(Rule rule, Predicate<Literal> inside, InvariantTable invariants) {
      this.rule = rule;
      this.inside = inside;
      this.invariants = invariants;
      columns = Columns.of(invariants.program().relation(rule.head().relation()));
      // Candidates are ordered by the head's time, so it must be known before they are decided.
      // A comparison with the result of such a point is made only afterwards.
      List<Variable> results =
          rule.body().stream()
              .filter(inside)
              .flatMap(
                  l -> l instanceof Literal.Aggregate a ? Stream.of(a.result()) : Stream.empty())
              .toList();
      Set<Variable> early =
          Variables.bound(
              rule.body().stream()
                  .filter(l -> !(l instanceof Literal.Point && inside.test(l)))
                  .filter(
                      l ->
                          !(l instanceof Literal.Comparison)
                              || Collections.disjoint(Variables.of(l), results))
                  .toList(),
              Set.of());
      for (int i = 0; i < columns.size(); i++) {
        if (Linear.isInteger(columns.get(i).type())
            && early.containsAll(Variables.of(rule.head().arguments().get(i)))) {
          times.add(i);
        }
      }
    }

    void search(List<Literal> body, List<Literal> holding, Optional<Literal.Point> around) {
      Context context = invariants.context(holding, new LinkedHashSet<>(columns));
      for (Literal literal : body.stream().filter(inside).toList()) {
        if (literal instanceof Literal.Point point) {
          var within = new ArrayList<>(holding);
          within.remove(point);
          within.addAll(point.body());
          search(point.body(), within, around.or(() -> Optional.of(point)));
        } else if (literal instanceof Literal.Atom atom) {
          edges.add(new Edge(rule, atom, around, rise(atom, context)));
        }
      }
    }

    private Map<Pair, Long> rise(Literal.Atom atom, Context context) {
      var rise = new HashMap<Pair, Long>();
      for (int j = 0; j < atom.arguments().size(); j++) {
        Term argument = atom.arguments().get(j);
        if (Linear.isInteger(argument.type())) {
          for (Linear bound : context.above(Linear.of(argument))) {
            for (int i : times) {
              long excess = Order.excess(bound, Linear.of(columns.get(i)));
              if (excess != Order.UNBOUNDED) {
                rise.merge(new Pair(i, j), excess, Math::min);
              }
            }
          }
        }
      }
      return rise;
    }
  }
}
