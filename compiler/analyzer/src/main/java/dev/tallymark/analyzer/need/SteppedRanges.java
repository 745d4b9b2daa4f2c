package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Where a {@code range} with a step ends, such as the one behind {@code hop}. */
public final class SteppedRanges {
  private SteppedRanges() {}

  public static boolean areIn(Program program) {
    return program.rules().stream()
        .flatMap(
            rule ->
                Stream.concat(
                    rule.body().stream(),
                    Literals.points(rule.body()).stream().flatMap(point -> point.body().stream())))
        .anyMatch(literal -> literal instanceof Literal.Range range && range.step().isPresent());
  }

  /** How far the last value lies from the first, if that is known . */
  static Optional<Long> spanOf(Literal.Range range, Linear from, Linear to) {
    if (!(range.step().orElse(null) instanceof Term.Numeric(long step, var type))
        || !Linear.isInteger(type)) {
      return Optional.empty();
    }
    try {
      Linear length = to.minus(from);
      return length.isConstant() && step != 0 && Long.signum(length.constant()) == Long.signum(step)
          ? Optional.of((length.constant() - Long.signum(step)) / step * step)
          : Optional.empty();
    } catch (ArithmeticException tooLarge) {
      return Optional.empty();
    }
  }

  /** The same rules with each step written as a sum, so that every pass goes by the limits. */
  public static Program endingAtLimits(Program program) {
    return new Program(
        program.schema(),
        program.relations(),
        program.rules().stream()
            .map(rule -> new Rule(rule.head(), endingAtLimits(rule.body()), rule.span()))
            .toList(),
        program.outputs(),
        program.directives());
  }

  private static List<Literal> endingAtLimits(List<Literal> body) {
    return body.stream()
        .map(
            literal ->
                switch (literal) {
                  case Literal.Range(var value, var from, var to, var step, var span) ->
                      new Literal.Range(value, from, to, step.map(SteppedRanges::asSum), span);
                  case Literal.Point point -> Points.with(point, endingAtLimits(point.body()));
                  default -> literal;
                })
        .toList();
  }

  private static Term asSum(Term step) {
    return step instanceof Term.Numeric && Linear.isInteger(step.type())
        ? new Term.Call(Functor.ADD, List.of(step, new Term.Numeric(0, step.type())), step.type())
        : step;
  }
}
