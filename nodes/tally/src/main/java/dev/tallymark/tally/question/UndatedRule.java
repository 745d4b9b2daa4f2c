package dev.tallymark.tally.question;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.tally.question.TickTests.Varies;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Weakens the body of a rule that reads no stream, so that it holds in 1970 if it holds at any time
 * up to a start.
 */
final class UndatedRule {
  private final Rule rule;
  private final TickTests tests;
  private final TickTests.Body body;
  private final List<Term> awaited;
  private final Term start;

  /** No row of the rule is final before any of the {@code awaited} times. */
  UndatedRule(Rule rule, TickTests tests, List<Term> awaited, long start) {
    this.rule = rule;
    this.tests = tests;
    this.awaited = awaited;
    this.start = new Term.Numeric(start, Type.TIME);
    body = tests.of(rule);
  }

  boolean testsTheDate() {
    return rule.body().stream().anyMatch(one -> body.test(one) == Varies.WITH_THE_DATE);
  }

  /** The parts of the head that are the same at every tick. */
  List<Term> series() {
    Set<Variable> bound = Variables.bound(without(Varies.WITH_THE_DATE), Set.of());
    return rule.head().arguments().stream()
        .flatMap(term -> fixedParts(body.spelledOut().apply(term)))
        .filter(term -> bound.containsAll(Variables.of(term)))
        .distinct()
        .toList();
  }

  private Stream<Term> fixedParts(Term term) {
    if (isFixed(term)) {
      return Variables.of(term).isEmpty() ? Stream.empty() : Stream.of(term);
    }
    return term instanceof Term.Call call
        ? call.arguments().stream().flatMap(this::fixedParts)
        : Stream.empty();
  }

  /** The body without the tests that vary so or more, and without what needs their values. */
  List<Literal> without(Varies least) {
    var kept = new ArrayList<Literal>();
    for (Literal literal : rule.body()) {
      if (body.test(literal).compareTo(least) < 0) {
        kept.add(literal);
      } else {
        atBestTick(
                literal instanceof Literal.Comparison ? body.spelledOut().apply(literal) : literal)
            .ifPresent(kept::add);
      }
    }
    awaited.stream()
        .filter(this::isFixed)
        .map(time -> new Term.Call(Functor.WAIT_TIME, List.of(time), Type.TIME))
        .forEach(time -> kept.add(compare(Literal.Operator.LESS_OR_EQUAL, time, start)));
    Set<Variable> bound = Variables.bound(kept, Set.of());
    return kept.stream().filter(one -> bound.containsAll(Variables.of(one))).toList();
  }

  /** A bound of a tick holds for some tick only if it does for the first or the last. */
  private Optional<Literal> atBestTick(Literal test) {
    List<Variable> varying = varyingIn(test);
    if (varying.size() == 1 && isGrowingCount(varying.getFirst())) {
      return Optional.of(test)
          .filter(one -> staysTrue(one, varying.getFirst(), true) && !tests.readsTicks(one));
    }
    if (varying.size() != 1 || !tests.isTick(rule, varying.getFirst()) || tests.readsTicks(test)) {
      return Optional.empty();
    }
    Variable tick = varying.getFirst();
    if (test instanceof Literal.Aggregate fold) {
      return !isFixed(fold.result())
              && fold.body().stream().allMatch(one -> staysTrue(one, tick, true))
          ? Optional.of(Substitution.of(Map.of(tick, start)).apply(test))
          : Optional.empty();
    }
    Literal bound = test;
    if (test instanceof Literal.Comparison(var operator, var left, var right, _)
        && operator == Literal.Operator.EQUAL) {
      bound =
          compare(
              rises(left, tick)
                  ? Literal.Operator.GREATER_OR_EQUAL
                  : Literal.Operator.LESS_OR_EQUAL,
              left,
              right);
    }
    bound = withoutMaximum(bound);
    boolean isLower = staysTrue(bound, tick, true);
    Term best = isLower ? start : new Term.Numeric(0, Type.TIME);
    return isLower || staysTrue(bound, tick, false)
        ? Optional.of(Substitution.of(Map.of(tick, best)).apply(bound))
        : Optional.empty();
  }

  /**
   * Whether a test that holds of one tick surely does of all later ones, or of all earlier ones.
   */
  private static boolean staysTrue(Literal test, Variable tick, boolean later) {
    return switch (test) {
      case Literal any when !Variables.of(any).contains(tick) -> true;
      case Literal.Negation none ->
          none.body().stream().allMatch(one -> staysTrue(one, tick, !later));
      case Literal.Comparison(var operator, var left, var right, _) ->
          switch (later ? operator : operator.turned()) {
            case GREATER, GREATER_OR_EQUAL ->
                rises(left, tick) && !Variables.of(right).contains(tick);
            case LESS, LESS_OR_EQUAL -> rises(right, tick) && !Variables.of(left).contains(tick);
            default -> false;
          };
      default -> false;
    };
  }

  /** What is above a maximum is above the fixed part of it. */
  private Literal withoutMaximum(Literal test) {
    if (!(test instanceof Literal.Comparison(var operator, var left, var right, _))) {
      return test;
    }
    return switch (operator) {
      case LESS, LESS_OR_EQUAL -> compare(operator, fixedPartOfMaximum(left), right);
      case GREATER, GREATER_OR_EQUAL -> compare(operator, left, fixedPartOfMaximum(right));
      default -> test;
    };
  }

  private Term fixedPartOfMaximum(Term term) {
    return term instanceof Term.Call call && call.functor() == Functor.MAX
        ? call.arguments().stream().filter(this::isFixed).findFirst().orElse(term)
        : term;
  }

  private List<Variable> varyingIn(Literal test) {
    return (test instanceof Literal.Point point
            ? point.outer().stream()
            : Variables.of(test).stream())
        .filter(one -> !isFixed(one))
        .toList();
  }

  private boolean isGrowingCount(Variable value) {
    return rule.body().stream()
        .anyMatch(
            one ->
                one instanceof Literal.Aggregate count
                    && count.fold() == Literal.Fold.COUNT
                    && count.result().equals(value)
                    && atBestTick(count).isPresent());
  }

  private static boolean rises(Term term, Variable tick) {
    if (!(term instanceof Term.Call call)) {
      return term.equals(tick);
    }
    List<Term> parts = call.arguments();
    boolean keepsOrder =
        switch (call.functor()) {
          case ADD, SUBTRACT -> call.sumsTimes() && !Variables.of(parts.getLast()).contains(tick);
          case START_OF, END_OF -> true;
          case DIVIDE, BUCKET -> parts.getLast() instanceof Term.Numeric(long by, _) && by > 0;
          default -> false;
        };
    return keepsOrder && rises(parts.getFirst(), tick);
  }

  private boolean isFixed(Term term) {
    return body.value(term) == Varies.NEVER;
  }

  private static Literal compare(Literal.Operator operator, Term left, Term right) {
    return new Literal.Comparison(operator, left, right, Span.NOWHERE);
  }
}
