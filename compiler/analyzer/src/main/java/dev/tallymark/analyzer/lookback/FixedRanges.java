package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the ranges of the numbers that a rule takes from its text and tables, by evaluating them.
 * They bound a window whose offset or width is looked up.
 */
final class FixedRanges {
  private final FixedRules rules;
  private final Map<List<Object>, OptionalLong> greatest = new HashMap<>();

  FixedRanges(FixedRules rules) {
    this.rules = rules;
  }

  /** Comparisons that hold of every binding of the body. */
  List<Literal> impliedBy(List<Literal> body, Needs needs) {
    List<Literal> timeless =
        body.stream().filter(needs::timeless).flatMap(FixedRanges::anyMember).toList();
    Set<Term.Variable> known = Variables.bound(timeless, Set.of());
    List<Literal> fixed =
        timeless.stream().filter(one -> known.containsAll(Variables.of(one))).toList();
    var implied = new ArrayList<Literal>();
    for (Term.Variable value : Variables.of(fixed)) {
      if (known.contains(value) && Linear.isInteger(value.type())) {
        greatest(value, 1, fixed).ifPresent(most -> implied.add(ImpliedBounds.atMost(value, most)));
        greatest(value, -1, fixed)
            .ifPresent(most -> implied.add(ImpliedBounds.atLeast(value, -most)));
      }
    }
    for (Literal literal : body) {
      if (literal instanceof Literal.Comparison(var operator, var left, var right, _)
          && operator == Literal.Operator.EQUAL
          && Linear.isInteger(left.type())) {
        Linear zero = Linear.of(left).minus(Linear.of(right));
        for (Term.Call call : Stream.of(left, right).flatMap(FixedRanges::callsIn).toList()) {
          Term width = call.arguments().getLast();
          if (known.containsAll(Variables.of(width))
              && !Collections.disjoint(known, Variables.of(call))
              && remainderOf(call).orElse(null) instanceof Linear remainder
              && greatest(width, -1, fixed).orElse(0) < 0) {
            // The equation may cancel the rounding, and leave the distance from clock to window.
            Term small =
                Collections.min(
                        List.of(zero.minus(remainder), zero.plus(remainder), remainder),
                        Comparator.comparingInt(one -> one.parts().size()))
                    .toTerm();
            greatest(width, 1, fixed)
                .ifPresent(
                    most ->
                        implied.addAll(
                            List.of(
                                ImpliedBounds.atMost(small, most - 1),
                                ImpliedBounds.atLeast(small, 1 - most))));
          }
        }
      }
    }
    return implied;
  }

  /** A least or greatest value is that of some member. */
  private static Stream<Literal> anyMember(Literal literal) {
    return literal instanceof Literal.Aggregate fold
            && (fold.fold() == Literal.Fold.MIN || fold.fold() == Literal.Fold.MAX)
        ? Stream.concat(
            fold.body().stream(),
            Stream.of(Literals.equal(fold.result(), fold.target().orElseThrow())))
        : Stream.of(literal);
  }

  /** If it rounds by its last operand, what is smaller than that. */
  private static Optional<Linear> remainderOf(Term.Call call) {
    Term first = call.arguments().getFirst();
    if (!Linear.isInteger(call.type())) {
      return Optional.empty();
    }
    if (call.functor() == Functor.MULTIPLY
        && first instanceof Term.Call quotient
        && quotient.functor() == Functor.DIVIDE
        && quotient.arguments().getLast().equals(call.arguments().getLast())) {
      return Optional.of(Linear.of(quotient.arguments().getFirst()).minus(Linear.of(call)));
    }
    return switch (call.functor()) {
      case MODULO -> Optional.of(Linear.of(call));
      case BUCKET -> Optional.of(Linear.of(first).minus(Linear.of(call)));
      default -> Optional.empty();
    };
  }

  private static Stream<Term.Call> callsIn(Term term) {
    return term instanceof Term.Call call && !call.arguments().isEmpty()
        ? Stream.concat(Stream.of(call), call.arguments().stream().flatMap(FixedRanges::callsIn))
        : Stream.empty();
  }

  /** Empty also if it is beyond all clocks. */
  private OptionalLong greatest(Term value, int sign, List<Literal> fixed) {
    return greatest.computeIfAbsent(
        List.of(value, sign, fixed),
        _ ->
            rules.greatest(Linear.of(value).times(sign).toTerm(), fixed).stream()
                .filter(most -> -LookBack.LAST_CLOCK < most && most < LookBack.LAST_CLOCK)
                .findAny());
  }
}
