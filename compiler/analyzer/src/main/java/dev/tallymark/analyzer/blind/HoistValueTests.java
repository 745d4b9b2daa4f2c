package dev.tallymark.analyzer.blind;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.BlindedColumns;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Takes out of a point the tests of a blinded value that comes from outside it. {@code !{
 * watched(p), move{at: u} }} becomes {@code k = count : { watched(p) }, !{ k > 0, move{at: u} }},
 * where the count is 0 or 1. {@link PushValueTests} can then have the depots work that out. A
 * lookup whose results the point uses is instead joined, in a rule of its own, to the fact that has
 * the value. If the rule has the value from a derived relation, {@link ValueOrigins} finds that
 * fact.
 */
final class HoistValueTests {
  private final Namespace names;
  private final Feeds feeds;
  private final BlindedColumns blinded;
  private final Set<String> written;
  private final ValueOrigins origins;
  private final Set<String> beneathPoints;
  private final Set<Variable> outcomes = new HashSet<>();
  private final List<Rule> lookups = new ArrayList<>();

  private HoistValueTests(Program program, Namespace names) {
    this.names = names;
    feeds = Feeds.of(program);
    blinded = BlindedColumns.of(program);
    written = program.relations().keySet();
    origins = new ValueOrigins(names, feeds, blinded);
    List<String> read =
        program.rules().stream()
            .flatMap(rule -> Literals.atoms(Literals.points(rule.body())).stream())
            .map(Literal.Atom::relation)
            .toList();
    beneathPoints = feeds.dependencies().beneath(read, _ -> false);
  }

  static List<Rule> apply(List<Rule> rules, Namespace names) {
    var pass = new HoistValueTests(names.program(rules), names);
    List<Rule> rewritten =
        rules.stream()
            .map(
                rule ->
                    new Rule(
                        rule.head(),
                        pass.rewrite(
                            rule.body(),
                            List.of(),
                            pass.blinded.variables(rule.body()),
                            !pass.beneathPoints.contains(rule.head().relation())),
                        rule.span()))
            .toList();
    return Stream.of(rewritten, pass.lookups, pass.origins.rulesFrom(rewritten))
        .flatMap(List::stream)
        .toList();
  }

  /**
   * @param mayTrace false beneath a point, which does not see the clock of a value's fact, and
   *     could then wait longer than it did
   */
  private List<Literal> rewrite(
      List<Literal> body, List<Literal> around, Set<Variable> secrets, boolean mayTrace) {
    List<Literal> enclosing = Stream.concat(body.stream(), around.stream()).toList();
    var rewritten = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (literal instanceof Point point && !feeds.fixed(point)) {
        List<Literal> inner =
            rewrite(point.body(), enclosing, blinded.variables(point, secrets), false);
        rewritten.addAll(hoisted(withBody(point, inner, enclosing), secrets, enclosing, mayTrace));
      } else {
        rewritten.add(literal);
      }
    }
    return List.copyOf(rewritten);
  }

  /** A point within it may now use the depot and the clock of a fact outside it. */
  private static Point withBody(Point point, List<Literal> body, List<Literal> enclosing) {
    Set<Variable> added = Variables.of(body);
    added.removeAll(Variables.of(point.body()));
    added.retainAll(Variables.of(enclosing));
    added.removeAll(point.outer());
    return with(point, Stream.concat(point.outer().stream(), added.stream()).toList(), body);
  }

  /** The outcomes of the tests, and then the point that reads them. */
  private List<Literal> hoisted(
      Point point, Set<Variable> secrets, List<Literal> enclosing, boolean mayTrace) {
    var tested = new HashSet<>(point.outer());
    tested.retainAll(secrets);
    var around = new ArrayList<Literal>();
    var body = new ArrayList<>(point.body());
    var outer = new ArrayList<>(point.outer());
    for (Literal literal : point.body()) {
      if (!body.contains(literal) || !isFixed(literal) || !needsAValue(literal, tested)) {
        continue;
      }
      if (literal instanceof Aggregate count && outcomes.contains(count.result())) {
        if (outer.containsAll(count.outer())) {
          body.remove(count);
          around.add(count);
          outer.add(count.result());
        }
        continue;
      }
      List<Literal> test = withWhatItShares(literal, body, outer);
      Set<Variable> given = Variables.of(test);
      boolean standsAlone =
          test.stream().allMatch(this::isFixed)
              && Stream.concat(Points.read(point).stream(), Points.counted(point).stream())
                  .noneMatch(variable -> given.contains(variable) && !outer.contains(variable));
      if (standsAlone) {
        Variable outcome = names.fresh("passes", Type.NUMBER);
        outcomes.add(outcome);
        List<Variable> itsOuter = given.stream().filter(outer::contains).toList();
        around.add(
            new Aggregate(
                outcome,
                Literal.Fold.COUNT,
                Optional.empty(),
                List.of(),
                itsOuter,
                test,
                literal.span()));
        body.removeAll(test);
        body.add(
            new Literal.Comparison(
                Literal.Operator.GREATER,
                outcome,
                new Term.Numeric(0, Type.NUMBER),
                literal.span()));
        outer.add(outcome);
      } else if (literal instanceof Literal.Atom lookup
          && factFor(lookup, tested, enclosing).orElse(null) instanceof Literal.Atom fact) {
        Literal.Atom found = joined(fact, lookup);
        body.set(body.indexOf(lookup), found);
        Variables.of(found).stream()
            .filter(variable -> fact.arguments().contains(variable) && !outer.contains(variable))
            .forEach(outer::add);
      } else if (mayTrace
          && literal instanceof Literal.Atom lookup
          && Variables.of(lookup).stream().filter(tested::contains).toList()
              instanceof List<Variable> values
          && values.size() == 1
          && origins.trace(values.getFirst(), enclosing).orElse(null)
              instanceof ValueOrigins.Traced traced) {
        around.add(traced.atom());
        body.set(body.indexOf(lookup), joined(traced, values.getFirst(), lookup));
        outer.addAll(Variables.ofTerms(List.of(traced.depot(), traced.clock())));
      }
    }
    around.add(with(point, List.copyOf(outer), List.copyOf(body)));
    return around;
  }

  /** A lookup that this pass has joined to a fact is fixed no longer. */
  private boolean isFixed(Literal literal) {
    return Literals.atoms(List.of(literal)).stream()
            .allMatch(atom -> written.contains(atom.relation()))
        && feeds.fixed(literal);
  }

  private Optional<Literal.Atom> factFor(
      Literal.Atom lookup, Set<Variable> tested, List<Literal> enclosing) {
    Set<Variable> values = Variables.of(lookup);
    values.retainAll(tested);
    return enclosing.stream()
        .flatMap(one -> one instanceof Literal.Atom atom ? Stream.of(atom) : Stream.empty())
        .filter(atom -> names.isStream(atom.relation()) && blinded.in(atom).containsAll(values))
        .findFirst();
  }

  /**
   * It keeps the fact's depot and clock, so that the point waits only for that fact's own close.
   */
  private Literal.Atom joined(Literal.Atom fact, Literal.Atom lookup) {
    Set<Variable> row = Variables.of(lookup);
    for (Column.Role role : List.of(Column.Role.OWNER, Column.Role.CLOCK)) {
      row.addAll(Variables.of(fact.arguments().get(names.relation(fact.relation()).indexOf(role))));
    }
    List<Literal> body = List.of(fact, lookup);
    Literal.Atom head = names.declare(lookup.relation() + "/found", row, body, lookup.span());
    lookups.add(new Rule(head, body, lookup.span()));
    return head;
  }

  /** The same for a value that may come from the facts of several streams. */
  private Literal.Atom joined(ValueOrigins.Traced traced, Variable value, Literal.Atom lookup) {
    Set<Variable> row = Variables.of(lookup);
    row.addAll(Variables.ofTerms(List.of(traced.depot(), traced.clock())));
    Literal.Atom head =
        names.declare(lookup.relation() + "/found", row, List.of(lookup), lookup.span());
    for (ValueOrigins.Position source : traced.streams()) {
      Relation stream = names.relation(source.relation());
      var arguments = new ArrayList<Term>();
      stream.columns().forEach(column -> arguments.add(names.fresh(column.name(), column.type())));
      arguments.set(source.column(), value);
      arguments.set(stream.indexOf(Column.Role.OWNER), traced.depot());
      arguments.set(stream.indexOf(Column.Role.CLOCK), traced.clock());
      var fact = new Literal.Atom(stream.name(), List.copyOf(arguments), lookup.span());
      lookups.add(new Rule(head, List.of(fact, lookup), lookup.span()));
    }
    return head;
  }

  /** Two variables can be compared as tokens. */
  private static boolean needsAValue(Literal literal, Set<Variable> tested) {
    return !Collections.disjoint(Variables.of(literal), tested)
        && !(literal instanceof Literal.Comparison(var operator, Variable _, Variable _, _)
            && (operator == Literal.Operator.EQUAL || operator == Literal.Operator.NOT_EQUAL));
  }

  /** The literal, and all that are tied to it by the point's own variables. */
  private static List<Literal> withWhatItShares(
      Literal first, List<Literal> body, List<Variable> outer) {
    List<Literal> tied = List.of(first);
    for (int before = 0; before != tied.size(); ) {
      before = tied.size();
      Set<Variable> own = Variables.of(tied);
      outer.forEach(own::remove);
      tied =
          body.stream()
              .filter(one -> one.equals(first) || !Collections.disjoint(Variables.of(one), own))
              .toList();
    }
    return tied;
  }

  private static Point with(Point point, List<Variable> outer, List<Literal> body) {
    return Points.with(
        switch (point) {
          case Literal.Negation negation -> new Literal.Negation(outer, body, negation.span());
          case Aggregate(var result, var fold, var target, var over, _, _, var span) ->
              new Aggregate(result, fold, target, over, outer, body, span);
        },
        body);
  }
}
