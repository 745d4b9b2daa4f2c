package dev.tallymark.analyzer.waits;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One way in which a plan derives a tuple from a single fact, with all its steps written out. The
 * variables are named after what gives them their values, so the ways of two plans can be compared.
 *
 * @param fact has a variable for each column of its stream
 * @param stamp the same as {@code clock}, unless it is a late fact, which has that of its recording
 * @param tests read only relations that never change
 * @param waitsIn the stages in which it has passed a wait, or a join with later facts, which is
 *     left out
 */
record FactWay(
    List<Term> row,
    Atom fact,
    Variable clock,
    Variable stamp,
    List<Literal> tests,
    Set<Integer> waitsIn) {
  /** Says that the clock is at least a constant, which it gives. */
  Optional<Long> leastClock(Literal test) {
    if (!(test instanceof Comparison(var operator, var left, var right, _))) {
      return Optional.empty();
    }
    return switch (operator) {
      case GREATER_OR_EQUAL -> below(right, left);
      case GREATER -> below(right, left).map(time -> time + 1);
      case LESS_OR_EQUAL -> below(left, right);
      case LESS -> below(left, right).map(time -> time + 1);
      default -> Optional.empty();
    };
  }

  /** As the tests of a run's start and end have. */
  static boolean hasAFixedTime(Literal test) {
    if (test instanceof Literal.Negation negation && !readsATable(negation)) {
      return negation.body().stream().anyMatch(FactWay::hasAFixedTime);
    }
    return test instanceof Comparison(_, var left, var right, _)
        && left.type() == Type.TIME
        && (left instanceof Term.Numeric || right instanceof Term.Numeric);
  }

  static boolean readsATable(Literal test) {
    return !Literals.atoms(List.of(test)).isEmpty();
  }

  boolean isLate() {
    return !stamp.equals(clock);
  }

  /** The outcome of a run's test of its start or end, for any fact that had come by a time. */
  Optional<Boolean> outcomeIfComeBy(long time, Literal test) {
    if (!(test instanceof Comparison(var operator, var left, Term.Numeric limit, _))
        || limit.bits() < time
        || !List.<Term>of(clock, stamp)
            .contains(
                left instanceof Term.Call call && call.functor() == Functor.WAIT_TIME
                    ? call.arguments().getFirst()
                    : left)) {
      return Optional.empty();
    }
    return switch (operator) {
      case LESS_OR_EQUAL -> Optional.of(true);
      case GREATER -> Optional.of(false);
      default -> Optional.empty();
    };
  }

  /** Whether it ends the fact's window at a time that these variables give. */
  boolean isDeadline(Literal test, Set<Variable> given) {
    if (!(test instanceof Comparison(var operator, var left, var right, _))) {
      return false;
    }
    return switch (operator) {
      case LESS, LESS_OR_EQUAL -> left.equals(clock) && given.containsAll(Variables.of(right));
      case GREATER, GREATER_OR_EQUAL ->
          right.equals(clock) && given.containsAll(Variables.of(left));
      default -> false;
    };
  }

  /** The constant that a column of the fact must have, if any. */
  Optional<Term> constantIn(Term column) {
    return equalTo(column).stream().filter(term -> Variables.of(term).isEmpty()).findFirst();
  }

  /** The variables and constants that a test equates a column with. */
  List<Term> equalTo(Term column) {
    return tests.stream()
        .flatMap(
            test ->
                test instanceof Comparison(var operator, var left, var right, _)
                        && operator == Literal.Operator.EQUAL
                        && left.equals(column)
                        && !(right instanceof Term.Call)
                    ? Stream.of(right)
                    : Stream.empty())
        .toList();
  }

  /** A variable by the first test that computes it from the fact's columns, if there is one. */
  Term overColumns(Term variable) {
    return tests.stream()
        .filter(
            test ->
                PlanWays.isEquality(test, (one, other) -> List.of(one, other).contains(variable)))
        .flatMap(test -> Stream.of(((Comparison) test).left(), ((Comparison) test).right()))
        .filter(side -> Variables.of(fact).containsAll(Variables.of(side)))
        .filter(_ -> !fact.arguments().contains(variable))
        .findFirst()
        .orElse(variable);
  }

  private Optional<Long> below(Term low, Term high) {
    return high.equals(clock) && low instanceof Term.Numeric time
        ? Optional.of(time.bits())
        : Optional.empty();
  }
}
