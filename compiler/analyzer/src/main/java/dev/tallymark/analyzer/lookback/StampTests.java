package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;

/**
 * Makes the literals that compare a wait with a time. They agree with the stamps that an engine
 * gives: a wait that names no depot, or whose time has no value, is earlier than every time.
 *
 * <p>No need takes a bound from them, so a row has the same stamp with them as without.
 */
final class StampTests {
  private final String prefix;
  private int variables;

  /** Passes that work on the same rules must have different names. */
  StampTests(String pass) {
    prefix = pass + " guard ";
  }

  /** Holds if the wait ends after the time. It may name the given variables of the rule. */
  List<Literal> later(Wait wait, Collection<Variable> given, long time) {
    var literals = new ArrayList<>(apart(AwaitedDepots.bodyOf(wait, given), given));
    literals.add(later(wait.through(), time));
    return literals;
  }

  /** Holds just where {@link #later(Wait, Collection, long)} does not. */
  Literal noLater(Wait wait, Collection<Variable> given, long time) {
    if (AwaitedDepots.bodyOf(wait, given).isEmpty()) {
      return noLater(wait.through(), time);
    }
    return none(later(wait, given, time), given);
  }

  static Literal none(List<Literal> body, Collection<Variable> given) {
    List<Variable> outer = Variables.of(body).stream().filter(given::contains).toList();
    return new Literal.Negation(outer, List.copyOf(body), Span.NOWHERE);
  }

  /** A copy of the body that shares only the given variables with any other. */
  List<Literal> apart(List<Literal> body, Collection<Variable> given) {
    var copies = new HashMap<Variable, Term>();
    return Substitution.by(
            variable ->
                given.contains(variable)
                    ? variable
                    : copies.computeIfAbsent(
                        variable, _ -> new Variable(prefix + variables++, variable.type())))
        .body(body);
  }

  /** A copy of the body with variables of its own, in which these terms equal those values. */
  List<Literal> instance(List<Term> terms, List<Literal> body, List<Term> values) {
    List<Literal> copy =
        apart(Literals.concat(List.of(new Literal.Atom("", terms, Span.NOWHERE)), body), List.of());
    List<Term> own = ((Literal.Atom) copy.getFirst()).arguments();
    var instance = new ArrayList<Literal>();
    for (int i = 0; i < own.size(); i++) {
      instance.add(Literals.equal(values.get(i), own.get(i)));
    }
    instance.addAll(copy.subList(1, copy.size()));
    return instance;
  }

  /** Holds if the least of the times is after the limit. With no time, it always holds. */
  static Literal later(List<Term> times, long limit) {
    return compared(least(times), Literal.Operator.GREATER, limit);
  }

  static Literal noLater(List<Term> times, long limit) {
    return compared(least(times), Literal.Operator.LESS_OR_EQUAL, limit);
  }

  /** Holds if {@link #later(List, long)} does for any of the lists. */
  static Literal anyLater(List<List<Term>> lists, long limit) {
    return compared(greatest(lists), Literal.Operator.GREATER, limit);
  }

  static Term greatest(List<List<Term>> lists) {
    int half = lists.size() / 2;
    if (half == 0) {
      return least(lists.getFirst());
    }
    List<Term> halves =
        List.of(greatest(lists.subList(0, half)), greatest(lists.subList(half, lists.size())));
    return new Term.Call(Functor.MAX, halves, Type.TIME);
  }

  /** The time of a wait. */
  static Term least(List<Term> times) {
    Term least =
        times.stream()
            .reduce((a, b) -> new Term.Call(Functor.MIN, List.of(a, b), Type.TIME))
            .orElse(new Term.Numeric(Time.FOR_EVER, Type.TIME));
    return new Term.Call(Functor.WAIT_TIME, List.of(least), Type.TIME);
  }

  private static Literal compared(Term time, Literal.Operator operator, long limit) {
    return new Literal.Comparison(operator, time, new Term.Numeric(limit, Type.TIME), Span.NOWHERE);
  }
}
