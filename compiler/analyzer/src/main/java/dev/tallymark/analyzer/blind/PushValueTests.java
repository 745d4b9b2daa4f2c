package dev.tallymark.analyzer.blind;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.BlindedColumns;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Schedule;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves each test, lookup and computation that needs a blinded value itself down to the fact that
 * the value comes from. The atom that binds the value is replaced by a copy of its relation which
 * has only the tuples that pass, and a further column for each result that is still used. The
 * copy's rules are treated in the same way, until a rule reads a single stream.
 */
final class PushValueTests {
  /** A recursion that computes new values would be copied without end. */
  private static final int MOST_COPIES = 64;

  /** Tests over a relation's columns, with variables that are numbered in a fixed way. */
  private record Selection(String relation, List<Literal> tests, List<Variable> results) {}

  private final Namespace names;
  private final Feeds feeds;
  private final BlindedColumns blinded;
  private final Map<Selection, String> copies = new HashMap<>();
  private final Deque<Rule> pending;
  private final List<Rule> done = new ArrayList<>();

  private final Map<String, Integer> copiesOfEach = new HashMap<>();
  private final int mostInAll;
  private int mostOfOne;

  private PushValueTests(List<Rule> rules, Namespace names, int mostInAll) {
    this.mostInAll = mostInAll;
    Program program = names.program(rules);
    this.names = names;
    feeds = Feeds.of(program);
    blinded = BlindedColumns.of(program);
    pending = new ArrayDeque<>(rules);
  }

  static List<Rule> apply(List<Rule> rules, Namespace names) {
    var pass = new PushValueTests(rules, names, MOST_COPIES);
    while (!pass.pending.isEmpty()) {
      pass.done.add(pass.rewrite(pass.pending.remove()));
    }
    return List.copyOf(pass.done);
  }

  /**
   * Guards repeat a program's relations, and each repeat needs copies of its own. So here the limit
   * is for each relation, unless one of them reaches it.
   */
  static List<Rule> applyToRun(List<Rule> rules, Namespace names) {
    var pass = new PushValueTests(rules, names, Integer.MAX_VALUE);
    while (!pass.pending.isEmpty()) {
      if (pass.mostOfOne > MOST_COPIES) {
        return apply(rules, names);
      }
      pass.done.add(pass.rewrite(pass.pending.remove()));
    }
    return List.copyOf(pass.done);
  }

  private Rule rewrite(Rule rule) {
    List<Literal> changing = rule.body().stream().filter(one -> !feeds.fixed(one)).toList();
    if (changing.size() == 1
        && changing.getFirst() instanceof Atom atom
        && names.isStream(atom.relation())) {
      return rule;
    }
    Set<Variable> secrets = blinded.variables(rule.body());
    var body = new ArrayList<>(rule.body());
    List<Term> arguments =
        rule.head().arguments().stream()
            .map(term -> named(term, secrets, body, rule.head().span()))
            .toList();
    var head = new Atom(rule.head().relation(), arguments, rule.head().span());
    return new Rule(head, rewrite(body, Variables.of(head), blinded::variables), rule.span());
  }

  /** {@code used} are the variables that the body's surroundings read or bind. */
  private List<Literal> rewrite(
      List<Literal> written, Set<Variable> used, Function<List<Literal>, Set<Variable>> secretsOf) {
    List<Literal> body = withNamedValues(written, secretsOf.apply(written));
    Set<Variable> secrets = secretsOf.apply(body);
    List<Atom> atoms =
        body.stream()
            .filter(l -> l instanceof Atom && !feeds.fixed(l))
            .map(Atom.class::cast)
            .sorted(Comparator.comparing(atom -> !names.isStream(atom.relation())))
            .toList();
    Set<Variable> anchored = Variables.of(atoms);
    var selected = new ArrayList<Literal>();
    List<Literal> rest = body;
    for (Atom atom : atoms) {
      List<Literal> tests = testsOf(atom, rest, secrets, anchored);
      var others = new ArrayList<>(rest);
      others.remove(atom);
      if (tests.isEmpty() || copies.size() >= mostInAll) {
        selected.add(atom);
      } else {
        others.removeAll(tests);
        Set<Variable> live = Variables.of(others);
        live.addAll(Variables.of(selected));
        live.addAll(used);
        selected.add(select(atom, distinct(tests, atom, live), live));
      }
      rest = others;
    }
    for (Literal literal : rest) {
      boolean changes = literal instanceof Point && !feeds.fixed(literal);
      selected.add(changes ? rewrite((Point) literal, secrets) : literal);
    }
    return List.copyOf(selected);
  }

  private Point rewrite(Point point, Set<Variable> around) {
    Set<Variable> used = Points.read(point);
    used.addAll(Points.counted(point));
    return Points.with(
        point,
        rewrite(point.body(), used, body -> blinded.variables(Points.with(point, body), around)));
  }

  /** Gives a variable to each constant in a blinded column, and to both sides of an equation. */
  private List<Literal> withNamedValues(List<Literal> written, Set<Variable> secrets) {
    var body = new ArrayList<Literal>();
    for (Literal literal : written) {
      if (literal instanceof Atom atom && !names.isStream(atom.relation())) {
        var arguments = new ArrayList<>(atom.arguments());
        blinded.in(atom.relation()).stream()
            .filter(column -> !(arguments.get(column) instanceof Variable))
            .forEach(
                column -> arguments.set(column, define(arguments.get(column), body, atom.span())));
        body.add(new Atom(atom.relation(), List.copyOf(arguments), atom.span()));
      } else if (literal instanceof Comparison(var operator, var left, var right, var span)
          && (operator == Operator.NOT_EQUAL
              || (operator == Operator.EQUAL
                  && left instanceof Term.Call
                  && right instanceof Term.Call))
          && !Collections.disjoint(Variables.of(left), secrets)
          && !Collections.disjoint(Variables.of(right), secrets)) {
        body.add(
            new Comparison(
                operator,
                named(left, secrets, body, span),
                named(right, secrets, body, span),
                span));
      } else {
        body.add(literal);
      }
    }
    return body;
  }

  private Term named(Term term, Set<Variable> secrets, List<Literal> body, Span span) {
    return term instanceof Term.Call && !Collections.disjoint(Variables.of(term), secrets)
        ? define(term, body, span)
        : term;
  }

  private Variable define(Term term, List<Literal> body, Span span) {
    Variable variable = names.fresh("value", term.type());
    body.add(new Comparison(Operator.EQUAL, variable, term, span));
    return variable;
  }

  /** The tests of the atom's blinded values that it alone suffices for, with what they build on. */
  private List<Literal> testsOf(
      Atom atom, List<Literal> body, Set<Variable> secrets, Set<Variable> anchored) {
    Set<Variable> reached = blinded.in(atom);
    var connected = new LinkedHashSet<Literal>();
    for (int before = -1; before != connected.size(); ) {
      before = connected.size();
      for (Literal literal : body) {
        if (feeds.fixed(literal) && !Collections.disjoint(Variables.of(literal), reached)) {
          connected.add(literal);
          Variables.of(literal).stream().filter(v -> !anchored.contains(v)).forEach(reached::add);
        }
      }
    }
    Predicate<Literal> isTest = literal -> !Collections.disjoint(Variables.of(literal), secrets);
    List<Literal> alone = readyAfter(atom, body, isTest.and(connected::contains));
    List<Literal> helped = readyAfter(atom, body, connected::contains);
    return helped.stream().filter(isTest).count() > alone.size() ? helped : alone;
  }

  private static List<Literal> readyAfter(
      Atom atom, List<Literal> body, Predicate<Literal> wanted) {
    var schedule = new Schedule(body);
    schedule.take(atom);
    return schedule.takeAll(wanted);
  }

  /** A recursion brings the same test round again, and must then find the copy that it has made. */
  private static List<Literal> distinct(List<Literal> tests, Atom atom, Set<Variable> live) {
    var seen = new HashSet<Literal>();
    var distinct = new ArrayList<Literal>();
    for (Literal test : tests) {
      Set<Variable> shared = Variables.of(tests.stream().filter(t -> !t.equals(test)).toList());
      shared.addAll(Variables.of(atom));
      shared.addAll(live);
      List<Variable> own = List.copyOf(Variables.deep(List.of(test)));
      var anonymous =
          Substitution.by(v -> shared.contains(v) ? v : numbered(own.indexOf(v), v.type()));
      if (seen.add(anonymous.apply(test))) {
        distinct.add(test);
      }
    }
    return distinct;
  }

  private Atom select(Atom atom, List<Literal> tests, Set<Variable> live) {
    var body = new ArrayList<Literal>(List.of(atom));
    body.addAll(tests);
    List<Variable> row = Variables.of(body).stream().filter(live::contains).toList();
    if (names.isStream(atom.relation())) {
      Atom head = names.declare(atom.relation() + "/selected", row, body, tests.getFirst().span());
      done.add(new Rule(head, List.copyOf(body), atom.span()));
      return new Atom(head.relation(), head.arguments(), atom.span());
    }
    List<Variable> results = row.stream().filter(v -> !atom.arguments().contains(v)).toList();
    var numbers = new HashMap<Variable, Term>();
    for (Variable variable : Variables.deep(body)) {
      int column = atom.arguments().indexOf(variable);
      int number = column >= 0 ? column : atom.arguments().size() + numbers.size();
      numbers.put(variable, numbered(number, variable.type()));
    }
    var numbering = Substitution.of(numbers);
    var selection =
        new Selection(
            atom.relation(),
            numbering.body(tests),
            List.copyOf(Variables.ofTerms(numbering.terms(results))));
    String copy = copies.computeIfAbsent(selection, this::copy);
    return new Atom(
        copy, Stream.concat(atom.arguments().stream(), results.stream()).toList(), atom.span());
  }

  private static Variable numbered(int number, Type type) {
    return new Variable("#" + number, type);
  }

  private String copy(Selection selection) {
    mostOfOne = Math.max(mostOfOne, copiesOfEach.merge(selection.relation, 1, Integer::sum));
    Relation original = names.relation(selection.relation);
    var columns = new ArrayList<>(original.columns());
    for (Variable result : selection.results) {
      columns.add(new Column("result" + columns.size(), result.type(), Column.Role.PLAIN));
    }
    String name =
        names.declare(
            original.name() + "/selected", List.copyOf(columns), original.kind(), original.span());
    for (Rule rule : feeds.dependencies().rules(original.name())) {
      pending.add(Blinding.unified(copy(rule, selection, name)));
    }
    return name;
  }

  private Rule copy(Rule rule, Selection selection, String name) {
    Substitution fresh = names.apart(List.of());
    var body = new ArrayList<>(rule.body());
    var head = new ArrayList<>(rule.head().arguments());
    for (Variable tested : Variables.of(selection.tests)) {
      for (int column = 0; column < head.size(); column++) {
        if (tested.equals(numbered(column, tested.type()))) {
          body.add(Literals.equal(head.get(column), fresh.apply(tested)));
        }
      }
    }
    body.addAll(fresh.body(selection.tests));
    head.addAll(fresh.terms(selection.results));
    return new Rule(
        new Atom(name, List.copyOf(head), rule.head().span()), List.copyOf(body), rule.span());
  }
}
