package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Writes a program that lists the hours in which the waits of some outputs' candidates end. It has
 * their positive subgoals, and of their negations only what facts have refuted already. So it waits
 * for no later close, and may list more hours but never fewer.
 */
public final class LastWaitRules {
  /** Each row is the first moment of a period of this length, so that the rows are few. */
  public static final long PERIOD_MILLIS = 3_600_000;

  private static final String CANDIDATES = "/candidates";
  private static final Relation OUTPUT =
      new Relation(
          "last waits",
          List.of(new Column("hour", Type.TIME, Column.Role.PLAIN)),
          new Relation.Derived(),
          Span.NOWHERE);

  private final Program program;
  private final Needs needs;
  private final long after;
  private final Refuting refuting;
  private final Map<String, Relation> relations;
  private final List<Rule> rules;
  private final ArrayDeque<String> pending = new ArrayDeque<>();

  /** The clocks of the facts that may refute a candidate. */
  record Refuting(long after, long through) {}

  private LastWaitRules(Program program, long after, Refuting refuting) {
    this.refuting = refuting;
    this.program = program;
    this.after = after;
    needs = Needs.of(program);
    relations = new LinkedHashMap<>(program.relations());
    relations.put(OUTPUT.name(), OUTPUT);
    rules = new ArrayList<>(program.rules());
  }

  /** For the waits that end after a time. Empty if a candidate does not tell when its waits end. */
  static Optional<Program> of(
      Program program, List<String> outputs, long after, Refuting refuting) {
    return new LastWaitRules(program, after, refuting).written(outputs);
  }

  private Optional<Program> written(List<String> outputs) {
    for (String output : outputs) {
      if (!needs.dependencies().rules(output).stream().allMatch(this::addWaits)) {
        return Optional.empty();
      }
    }
    while (!pending.isEmpty()) {
      for (Rule rule : needs.dependencies().rules(pending.remove())) {
        List<Literal> body = candidates(rule);
        if (!addWaits(rule)
            || !Variables.bound(body, Set.of()).containsAll(Variables.of(rule.head()))) {
          return Optional.empty();
        }
        rules.add(new Rule(candidates(rule.head()), body, rule.span()));
      }
    }
    var whole = new Program(program.schema(), relations, rules, List.of(OUTPUT.name()));
    return Optional.of(ScopedProgram.withUsedRules(whole, relations, rules));
  }

  /** Says whether each wait of the rule has an end. */
  private boolean addWaits(Rule rule) {
    List<Literal> body = candidates(rule);
    List<Literal> undecided = rule.body().stream().filter(one -> !isPositive(one)).toList();
    List<List<Term>> waits =
        needs.settle(undecided, Variables.bound(body, Set.of())).stream()
            .map(Wait::through)
            .distinct()
            .toList();
    for (List<Term> times : waits) {
      var last = new Term.Numeric(LookBack.LAST_CLOCK, Type.TIME);
      var end = new Term.Call(Functor.MIN, List.of(StampTests.least(times), last), Type.TIME);
      var hour =
          new Term.Call(
              Functor.BUCKET,
              List.of(end, new Term.Numeric(PERIOD_MILLIS, Type.NUMBER)),
              Type.TIME);
      rules.add(
          new Rule(
              new Literal.Atom(OUTPUT.name(), List.of(hour), rule.span()),
              Stream.of(body, notYetRefuted(rule, body), List.of(StampTests.later(times, after)))
                  .flatMap(List::stream)
                  .toList(),
              rule.span()));
    }
    return !waits.contains(List.<Term>of());
  }

  private List<Literal> notYetRefuted(Rule rule, List<Literal> candidates) {
    Set<Term.Variable> bound = Variables.bound(candidates, Set.of());
    return rule.body().stream()
        .flatMap(
            one ->
                one instanceof Literal.Negation none
                        && refuting.after < refuting.through
                        && !needs.timeless(none)
                        && bound.containsAll(none.outer())
                    ? soFar(none).stream()
                    : Stream.empty())
        .toList();
  }

  /** Empty unless plain facts refute it, which no later one can undo. */
  private Optional<Literal> soFar(Literal.Negation none) {
    var body = new ArrayList<Literal>();
    for (Literal literal : none.body()) {
      if (needs.timeless(literal)) {
        body.add(literal);
      } else if (literal instanceof Literal.Atom read
          && LateUnions.withoutLateFacts(read) instanceof Literal.Atom atom
          && program.relation(atom.relation()).kind() instanceof Relation.Stream) {
        Term clock =
            atom.arguments().get(LookBackAnalysis.clockOf(program.relation(atom.relation())));
        body.addAll(List.of(atom, ImpliedBounds.atMost(clock, refuting.through)));
        if (refuting.after != Time.NEVER) {
          body.add(ImpliedBounds.atLeast(clock, refuting.after + 1));
        }
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(Points.with(none, List.copyOf(body)));
  }

  /** The positive subgoals, and the tests that need no others. */
  private List<Literal> candidates(Rule rule) {
    List<Literal> kept =
        rule.body().stream().filter(one -> isPositive(one) || needs.timeless(one)).toList();
    Set<Term.Variable> bound = Variables.bound(kept, Set.of());
    return kept.stream()
        .filter(
            one ->
                bound.containsAll(
                    one instanceof Literal.Point point ? point.outer() : Variables.of(one)))
        .map(one -> one instanceof Literal.Atom atom && isPositive(atom) ? candidates(atom) : one)
        .toList();
  }

  private Literal.Atom candidates(Literal.Atom atom) {
    Relation model = program.relation(atom.relation());
    if (!(model.kind() instanceof Relation.Derived)) {
      return atom;
    }
    var copy = new Relation(model.name() + CANDIDATES, model.columns(), model.kind(), model.span());
    if (relations.putIfAbsent(copy.name(), copy) == null) {
      pending.add(model.name());
    }
    return new Literal.Atom(copy.name(), atom.arguments(), atom.span());
  }

  private boolean isPositive(Literal literal) {
    return literal instanceof Literal.Atom atom && StretchGuards.isPositive(atom, needs);
  }
}
