package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One way to derive a row: the facts and ticks that it rests on, and all that it asks of them. The
 * relations that it reads positively are written out, and so are the values that it computes.
 *
 * @param events its atoms of streams, ticks and recursions
 * @param tests its other subgoals
 * @param groups by the result of each aggregate, the values that it takes from the rule
 */
record Selection(
    List<Term> row,
    List<Literal.Atom> events,
    List<Literal> tests,
    Map<Variable, List<Term>> groups) {
  private static final int MAX_WAYS = 64;
  private static final int MAX_TERM = 64;

  /** Empty if the ways are too many. */
  static Optional<List<Selection>> allOf(String relation, Analysis version) {
    return allOf(relation, version, new HashMap<>())
        .map(ways -> ways.stream().map(Selection::withValuesWrittenOut).toList());
  }

  /** One for each of its own rules, with the relations that those read as events. */
  static List<Selection> ofEachRule(String relation, Analysis version) {
    return version.needs().dependencies().rules(relation).stream()
        .map(rule -> of(withMembers(rule, version), List.of(), version).withValuesWrittenOut())
        .toList();
  }

  List<Literal> body() {
    return Stream.concat(events.stream(), tests.stream()).toList();
  }

  private static Optional<List<Selection>> allOf(
      String relation, Analysis version, Map<String, List<Selection>> known) {
    if (known.get(relation) instanceof List<Selection> found) {
      return Optional.of(found);
    }
    var all = new ArrayList<Selection>();
    for (Rule written : version.needs().dependencies().rules(relation)) {
      Rule rule = withMembers(written, version);
      List<Literal.Atom> parts = Candidates.partsOf(rule, version);
      List<Selection> ways = List.of(of(rule, parts, version));
      for (Literal.Atom part : parts) {
        if (!(allOf(part.relation(), version, known).orElse(null) instanceof List<Selection> inner)
            || all.size() + ways.size() * inner.size() > MAX_WAYS) {
          return Optional.empty();
        }
        ways =
            ways.stream()
                .flatMap(
                    way -> inner.stream().map(one -> way.reading(part, one, parts.indexOf(part))))
                .toList();
      }
      all.addAll(ways);
    }
    known.put(relation, all);
    return Optional.of(all);
  }

  private static Selection of(Rule rule, List<Literal.Atom> parts, Analysis version) {
    var events = new ArrayList<Literal.Atom>();
    var tests = new ArrayList<Literal>();
    for (Literal literal : rule.body()) {
      if (!(literal instanceof Literal.Atom atom
          && StretchGuards.isPositive(atom, version.needs()))) {
        tests.add(literal);
      } else if (!parts.contains(atom)) {
        events.add(atom);
      }
    }
    return new Selection(rule.head().arguments(), events, tests, Map.of());
  }

  /** A member of a threshold that streams is a fact of the row too. */
  private static Rule withMembers(Rule rule, Analysis version) {
    var body = new ArrayList<>(rule.body());
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Point point
          && StretchGuards.isThreshold(point, rule, version)) {
        String mark = "/member " + body.size();
        body.addAll(
            Substitution.by(
                    one ->
                        point.outer().contains(one)
                            ? one
                            : new Variable(one.name() + mark, one.type()))
                .body(point.body()));
      }
    }
    return new Rule(rule.head(), body, rule.span());
  }

  private Selection reading(Literal.Atom atom, Selection part, int place) {
    Substitution apart = Substitution.by(one -> new Variable(one.name() + "/" + place, one.type()));
    var allTests = new ArrayList<>(tests);
    allTests.addAll(apart.body(part.tests));
    for (int i = 0; i < part.row.size(); i++) {
      allTests.add(Literals.equal(atom.arguments().get(i), apart.apply(part.row.get(i))));
    }
    return new Selection(
        row,
        Stream.concat(events.stream(), part.events.stream().map(apart::apply)).toList(),
        allTests,
        groups);
  }

  private Selection withValuesWrittenOut() {
    var taken = new LinkedHashMap<Variable, List<Term>>();
    for (Literal test : tests) {
      if (test instanceof Literal.Aggregate fold) {
        taken.put(fold.result(), List.copyOf(fold.outer()));
      }
    }
    var way = new Selection(row, events, tests, taken);
    // Names go first, so that it is known which variables an atom binds.
    for (boolean computed : List.of(false, true)) {
      for (int i = way.tests.size() - 1; i >= 0; i--) {
        if (way.tests.get(i) instanceof Literal.Comparison(var operator, var left, var right, _)
            && operator == Literal.Operator.EQUAL) {
          if (way.mayReplace(left, right, computed)) {
            way = way.replacing(i, (Variable) left, right);
          } else if (way.mayReplace(right, left, computed)) {
            way = way.replacing(i, (Variable) right, left);
          }
        }
      }
    }
    return way;
  }

  private boolean mayReplace(Term name, Term value, boolean computed) {
    return name instanceof Variable variable
        && !Variables.of(value).contains(variable)
        && !groups.containsKey(variable)
        && Stream.concat(
                tests.stream(), Literals.points(tests).stream().flatMap(one -> one.body().stream()))
            .noneMatch(one -> one instanceof Literal.Range range && range.value().equals(variable))
        && (!(value instanceof Term.Call)
            || (computed
                && Linear.size(value) <= MAX_TERM
                && body().stream()
                    .noneMatch(
                        one ->
                            one instanceof Literal.Atom atom
                                && atom.arguments().contains(variable))));
  }

  private Selection replacing(int equation, Variable name, Term value) {
    Substitution by = Substitution.of(Map.of(name, value));
    var others = new ArrayList<>(tests);
    others.remove(equation);
    var taken = new LinkedHashMap<>(groups);
    taken.replaceAll((_, group) -> by.terms(group));
    return new Selection(
        by.terms(row), events.stream().map(by::apply).toList(), by.body(others), taken);
  }
}
