package dev.tallymark.analyzer.blind;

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
 * the value.
 */
final class HoistValueTests {
  private final Namespace names;
  private final Feeds feeds;
  private final BlindedColumns blinded;
  private final Set<Variable> outcomes = new HashSet<>();
  private final List<Rule> lookups = new ArrayList<>();

  private HoistValueTests(Program program, Namespace names) {
    this.names = names;
    feeds = Feeds.of(program);
    blinded = BlindedColumns.of(program);
  }

  static List<Rule> apply(List<Rule> rules, Namespace names) {
    var pass = new HoistValueTests(names.program(rules), names);
    List<Rule> rewritten =
        rules.stream()
            .map(
                rule ->
                    new Rule(
                        rule.head(),
                        pass.rewrite(rule.body(), pass.blinded.variables(rule.body())),
                        rule.span()))
            .toList();
    return Stream.concat(rewritten.stream(), pass.lookups.stream()).toList();
  }

  private List<Literal> rewrite(List<Literal> body, Set<Variable> secrets) {
    var rewritten = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (literal instanceof Point point && !feeds.fixed(point)) {
        Point inner = Points.with(point, rewrite(point.body(), blinded.variables(point, secrets)));
        rewritten.addAll(hoisted(inner, secrets, body));
      } else {
        rewritten.add(literal);
      }
    }
    return List.copyOf(rewritten);
  }

  /** The outcomes of the tests, and then the point that reads them. */
  private List<Literal> hoisted(Point point, Set<Variable> secrets, List<Literal> enclosing) {
    var tested = new HashSet<>(point.outer());
    tested.retainAll(secrets);
    var around = new ArrayList<Literal>();
    var body = new ArrayList<>(point.body());
    var outer = new ArrayList<>(point.outer());
    for (Literal literal : point.body()) {
      if (!body.contains(literal) || !feeds.fixed(literal) || !needsAValue(literal, tested)) {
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
          test.stream().allMatch(feeds::fixed)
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
      }
    }
    around.add(with(point, List.copyOf(outer), List.copyOf(body)));
    return around;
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
