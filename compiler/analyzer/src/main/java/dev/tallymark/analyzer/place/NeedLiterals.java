package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;

/**
 * Writes a need as negations that wait for just that: {@code !{ scan{at: u}, u <= t + 24h }}. An
 * analysis of rules then sees what a {@code Decide} really waits for, whatever has become of its
 * point since the need was derived.
 */
final class NeedLiterals {
  private final Namespace names;
  private final String everyMoment;

  NeedLiterals(Namespace names) {
    this.names = names;
    this.everyMoment =
        names.declare(
            "tick/any",
            List.of(new Column("at", Type.TIME, Column.Role.PLAIN)),
            new Relation.Tick(1),
            Span.NOWHERE);
  }

  /** A rule that is settled when the step has derived all that it will. */
  Rule timing(Step step) {
    if (!(step instanceof Step.Decide decide)) {
      return Steps.asRule(step);
    }
    var body = new ArrayList<>(decided(decide));
    // The tests of an extreme bound it by the candidate, as when the next scan is within a day.
    if (Points.isExtreme(decide.point())) {
      body.addAll(decide.then());
    }
    // What is computed from a candidate afterwards ties the head to it as a column of it would.
    for (Literal literal : decide.then()) {
      if (literal instanceof Literal.Comparison(var operator, Variable _, Term.Call call, _)
          && operator == Literal.Operator.EQUAL
          && decide.point() instanceof Literal.Negation
          && Variables.of(decide.candidate()).containsAll(Variables.of(call))) {
        body.add(literal);
      }
    }
    return new Rule(decide.head(), body, decide.head().span());
  }

  /** The same, where the result of a minimum or a maximum also keeps the bounds of its members. */
  Rule timingWithMembers(Step step) {
    Rule rule = timing(step);
    if (!(step instanceof Step.Decide decide
        && decide.point() instanceof Literal.Aggregate extreme
        && Points.isExtreme(extreme))) {
      return rule;
    }
    Substitution member = names.apart(extreme.outer());
    var body = new ArrayList<>(rule.body());
    extreme.body().stream()
        .filter(Literal.Comparison.class::isInstance)
        .forEach(test -> body.add(member.apply(test)));
    body.add(Literals.equal(extreme.result(), member.apply(extreme.target().orElseThrow())));
    return new Rule(rule.head(), body, rule.span());
  }

  /** A body that is settled when its candidates are all there and all decided. */
  List<Literal> decided(Step.Decide decide) {
    var body = new ArrayList<Literal>(List.of(decide.candidate()));
    body.addAll(of(decide));
    return body;
  }

  private List<Literal> of(Step.Decide decide) {
    Set<Variable> given = Variables.of(decide.candidate());
    return decide.need().stream().map(wait -> negation(wait, given)).toList();
  }

  private Literal negation(Wait wait, Set<Variable> given) {
    Variable clock = names.fresh("clock", Type.TIME);
    var body = new ArrayList<Literal>();
    switch (wait) {
      case Wait.Ticks _ -> body.add(new Atom(everyMoment, List.of(clock), Span.NOWHERE));
      case Wait.Close close ->
          body.addFirst(fact(close.stream(), owner(close.owners(), given, body), clock));
    }
    for (Term through : wait.through()) {
      body.add(
          new Literal.Comparison(
              Literal.Operator.LESS_OR_EQUAL, clock, asTime(through), Span.NOWHERE));
    }
    List<Variable> outer = Variables.of(body).stream().filter(given::contains).toList();
    return new Literal.Negation(outer, body, Span.NOWHERE);
  }

  /** The term for the owner column. Adds what binds it to the body. */
  private Term owner(Wait.Owners owners, Set<Variable> given, List<Literal> body) {
    return switch (owners) {
      case Wait.Every _ -> names.fresh("depot", Type.SYMBOL);
      case Wait.AllBut(var excluded) -> {
        Variable depot = names.fresh("depot", Type.SYMBOL);
        for (String name : excluded) {
          body.add(
              new Literal.Comparison(
                  Literal.Operator.NOT_EQUAL, depot, new Term.Symbol(name), Span.NOWHERE));
        }
        yield depot;
      }
      case Wait.One one -> one.depot();
      case Wait.Group group -> {
        var own = new HashMap<Variable, Variable>();
        var apart =
            Substitution.by(
                v ->
                    given.contains(v)
                        ? v
                        : own.computeIfAbsent(v, _ -> names.fresh(v.name(), v.type())));
        body.addAll(apart.body(group.body()));
        yield apart.apply(group.depot());
      }
    };
  }

  private Atom fact(String stream, Term owner, Variable clock) {
    List<Term> arguments =
        names.relation(stream).columns().stream()
            .map(
                column ->
                    switch (column.role()) {
                      case OWNER -> owner;
                      case CLOCK -> clock;
                      default -> names.fresh(column.name(), column.type());
                    })
            .toList();
    return new Atom(stream, arguments, Span.NOWHERE);
  }

  /**
   * A wait is computed over the integers, so its arithmetic must not be taken for one that wraps.
   */
  private static Term asTime(Term through) {
    return through.sumsTimes()
        ? through
        : new Term.Call(Functor.ADD, List.of(through, new Term.Numeric(0, Type.TIME)), Type.TIME);
  }
}
