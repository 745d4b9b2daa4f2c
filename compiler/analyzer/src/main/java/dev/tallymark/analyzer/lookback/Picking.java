package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Sorts the subgoals of a {@link Selection} by whether they choose among the facts of a row.
 *
 * @param picks its events, and the tests that may hold for one fact of a row and not for another
 * @param ofTheRow the other tests, in groups that share no variable but the row's {@link #columns}
 */
record Picking(List<Literal> picks, List<List<Literal>> ofTheRow) {
  static Picking of(Selection way, RowShape shape) {
    List<Variable> columns = columns(way);
    Map<Term, Term> shown = shown(way, columns);
    var left = new LinkedHashMap<Literal, Literal>();
    way.tests().stream()
        .filter(test -> !onlyGivesAValue(test, way, shape))
        .forEach(test -> left.put(test, replaced(test, shown)));
    var picks = new ArrayList<Literal>(way.events());
    Set<Variable> hidden = Variables.of(way.events());
    hidden.removeIf(shown::containsKey);
    picks.addAll(takeConnected(left, hidden, columns).keySet());
    var ofTheRow = new ArrayList<List<Literal>>();
    while (!left.isEmpty()) {
      var group = new ArrayList<>(List.of(left.pollFirstEntry().getValue()));
      group.addAll(takeConnected(left, Variables.of(group), columns).values());
      ofTheRow.add(group);
    }
    return new Picking(picks, ofTheRow);
  }

  /** Variables for its row, which are the same in every way and version. */
  static List<Variable> columns(Selection way) {
    return IntStream.range(0, way.row().size())
        .mapToObj(i -> new Variable("shown " + i, way.row().get(i).type()))
        .toList();
  }

  /** A count has a value for every fact, and a measure from one fact's clock belongs to that. */
  private static boolean onlyGivesAValue(Literal test, Selection way, RowShape shape) {
    return test instanceof Literal.Aggregate fold
        && way.body().stream().filter(one -> Variables.of(one).contains(fold.result())).count() == 1
        && (fold.fold() == Literal.Fold.COUNT
            || fold.fold() == Literal.Fold.SUM
            || (shape.isOfOneFact(fold) && Variables.ofTerms(way.row()).contains(fold.result())));
  }

  /** The values that follow from the row, in terms of its columns. */
  private static Map<Term, Term> shown(Selection way, List<Variable> columns) {
    var shown = new HashMap<Term, Term>();
    for (int i = 0; i < columns.size(); i++) {
      Term value = way.row().get(i);
      Term known = columns.get(i);
      Set<Variable> used = Variables.of(value);
      if (used.isEmpty() || !Collections.disjoint(used, way.groups().keySet())) {
        continue;
      }
      shown.putIfAbsent(value, known);
      while (value instanceof Term.Call(var functor, var operands, _)
          && (functor == Functor.ADD || functor == Functor.SUBTRACT)
          && Linear.isInteger(value.type())
          && operands.getLast() instanceof Term.Numeric offset) {
        value = operands.getFirst();
        known =
            new Term.Call(
                functor == Functor.ADD ? Functor.SUBTRACT : Functor.ADD,
                List.of(known, offset),
                value.type());
        shown.putIfAbsent(value, known);
      }
    }
    return shown;
  }

  private static Map<Literal, Literal> takeConnected(
      Map<Literal, Literal> left, Set<Variable> reached, List<Variable> columns) {
    var taken = new LinkedHashMap<Literal, Literal>();
    for (int before = -1; before != taken.size(); ) {
      before = taken.size();
      reached.addAll(Variables.of(taken.values()));
      columns.forEach(reached::remove);
      left.forEach(
          (written, test) -> {
            if (!Collections.disjoint(Variables.of(test), reached)) {
              taken.put(written, test);
            }
          });
    }
    left.keySet().removeAll(taken.keySet());
    return taken;
  }

  static Literal replaced(Literal literal, Map<Term, Term> shown) {
    UnaryOperator<Term> by = term -> replaced(term, shown);
    return switch (literal) {
      case Literal.Atom(var relation, var arguments, var span) ->
          new Literal.Atom(relation, arguments.stream().map(by).toList(), span);
      case Literal.Comparison(var operator, var left, var right, var span) ->
          new Literal.Comparison(operator, by.apply(left), by.apply(right), span);
      case Literal.Range(var value, var from, var to, var step, var span) ->
          new Literal.Range(
              by.apply(value) instanceof Variable column ? column : value,
              by.apply(from),
              by.apply(to),
              step.map(by),
              span);
      case Literal.Point point -> {
        List<Literal> body = point.body().stream().map(one -> replaced(one, shown)).toList();
        Optional<Term> target =
            point instanceof Literal.Aggregate fold ? fold.target().map(by) : Optional.empty();
        Set<Variable> own = Variables.of(point.body());
        point.outer().forEach(own::remove);
        Set<Variable> outer = Variables.of(body);
        target.ifPresent(term -> outer.addAll(Variables.of(term)));
        outer.removeAll(own);
        yield point instanceof Literal.Aggregate fold
            ? new Literal.Aggregate(
                fold.result(),
                fold.fold(),
                target,
                fold.over(),
                List.copyOf(outer),
                body,
                fold.span())
            : new Literal.Negation(List.copyOf(outer), body, point.span());
      }
    };
  }

  private static Term replaced(Term term, Map<Term, Term> shown) {
    if (shown.get(term) instanceof Term known) {
      return known;
    }
    return term instanceof Term.Call(var functor, var operands, var type)
        ? new Term.Call(functor, operands.stream().map(one -> replaced(one, shown)).toList(), type)
        : term;
  }
}
