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
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Where the analysis takes a {@code range} with a step to end, such as the one behind {@code hop}.
 *
 * <p>That decides the stamps of rows, so all the runs of one program must be planned alike. A run
 * with earlier stamps would take rows for given that the run before it had not given yet.
 */
public enum RangeEnds {
  /** At its limit, which is up to a step too far. Earlier builds planned every program so. */
  AT_LIMIT,

  /** At its last value. A plan says so if its rules have such a range. */
  AT_LAST_VALUE,

  /** The same for a program with a plan that says so. Each of its later plans says so too. */
  AT_LAST_VALUE_AS_BEFORE;

  private static final ScopedValue<RangeEnds> CURRENT = ScopedValue.newInstance();

  public static RangeEnds current() {
    return CURRENT.orElse(AT_LAST_VALUE);
  }

  /** Runs passes of the compiler in this way. An analysis that they make must not outlive them. */
  public <T> T during(Supplier<T> passes) {
    return ScopedValue.where(CURRENT, this).call(passes::get);
  }

  /** Whether a plan that is made now for these rules must say that it goes by last values. */
  public static boolean mustBeStated(Program program) {
    return current() == AT_LAST_VALUE_AS_BEFORE
        || (current() == AT_LAST_VALUE && matterTo(program));
  }

  /** False only if the rules have the same waits either way. */
  public static boolean matterTo(Program program) {
    return program.rules().stream()
        .flatMap(
            rule ->
                Stream.concat(
                    rule.body().stream(),
                    Literals.points(rule.body()).stream().flatMap(point -> point.body().stream())))
        .anyMatch(literal -> literal instanceof Literal.Range range && range.step().isPresent());
  }

  /** How far the last value lies from the first, if that is known and may be used. */
  static Optional<Long> spanOf(Literal.Range range, Linear from, Linear to) {
    if (current() == AT_LIMIT
        || !(range.step().orElse(null) instanceof Term.Numeric(long step, var type))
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
                      new Literal.Range(value, from, to, step.map(RangeEnds::asSum), span);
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
