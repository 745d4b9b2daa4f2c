package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * A negation whose candidates each have a deadline of their own. A candidate is sifted when its
 * deadline is near, or at the horizon if that is sooner, which is the table's delay. The engine is
 * then handed the new witnesses of its key, so a distant deadline keeps no rows.
 *
 * @param row the atom from which the candidates come
 * @param statics the values that the row selects in static relations
 * @param comparisons those of the join that derives the candidates
 * @param deadlines every depot must have closed the row's stream through the least of these
 */
public record VariableWait(
    Atom row, List<StaticValue> statics, List<Comparison> comparisons, List<Term> deadlines) {
  static final long MAX_HORIZON_MILLIS = 24 * 3_600_000L;

  /** No two clocks are further apart, and sums of such lengths cannot overflow. */
  private static final long LONGEST_MILLIS = 1L << 54;

  /** An integer in the rows of a static relation that have one of the arranged row's symbols. */
  public record StaticValue(
      String relation, int keyColumn, Variable key, int valueColumn, Variable value) {}

  /** Empty unless the deadlines follow from the row, and from one step into static relations. */
  static Optional<VariableWait> of(
      Atom row, Term rowKey, List<Atom> fixed, List<Comparison> comparisons, List<Term> deadlines) {
    var known = new HashSet<Variable>(Variables.of(row));
    var statics = new ArrayList<StaticValue>();
    for (Atom atom : fixed) {
      List<Term> terms = atom.arguments();
      for (Term term : terms) {
        if (term instanceof Variable key
            && key.type() == Type.SYMBOL
            && !key.equals(rowKey)
            && row.arguments().contains(key)) {
          for (int column = 0; column < terms.size(); column++) {
            if (terms.get(column) instanceof Variable value
                && isArithmetic(value)
                && known.add(value)) {
              statics.add(new StaticValue(atom.relation(), terms.indexOf(key), key, column, value));
            }
          }
        }
      }
    }
    List<Comparison> definitions =
        comparisons.stream()
            .filter(test -> isArithmetic(test.left()) && isArithmetic(test.right()))
            .toList();
    return !deadlines.isEmpty()
            && deadlines.stream().allMatch(VariableWait::isArithmetic)
            && Variables.bound(definitions, known).containsAll(Variables.ofTerms(deadlines))
        ? Optional.of(new VariableWait(row, statics, comparisons, deadlines))
        : Optional.empty();
  }

  /** How far a witness's clock can lie before its candidate's, if some condition limits that. */
  static OptionalLong lookBackMillis(Term candidate, Term witness, List<Comparison> conditions) {
    return conditions.stream()
        .filter(test -> test.left().type() == Type.TIME)
        .flatMapToLong(
            test ->
                switch (test.operator()) {
                  case LESS, LESS_OR_EQUAL -> slack(candidate, witness, test.left(), test.right());
                  case GREATER, GREATER_OR_EQUAL ->
                      slack(candidate, witness, test.right(), test.left());
                  default -> LongStream.empty();
                })
        .filter(millis -> millis < LONGEST_MILLIS)
        .map(millis -> Math.max(0, millis))
        .min();
  }

  private static boolean isArithmetic(Term term) {
    return (term.type() == Type.TIME || term.type() == Type.NUMBER)
        && (!(term instanceof Term.Call call)
            || call.arguments().stream().allMatch(VariableWait::isArithmetic));
  }

  /** A bound on {@code a - b} wherever {@code low} is at most {@code high}. */
  private static LongStream slack(Term a, Term b, Term low, Term high) {
    try {
      return LongStream.of(
          Order.excess(Linear.of(a).minus(Linear.of(b)), Linear.of(low).minus(Linear.of(high))));
    } catch (ArithmeticException tooLarge) {
      return LongStream.empty();
    }
  }
}
