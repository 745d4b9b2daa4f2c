package dev.tallymark.language.rules;

import dev.tallymark.input.IsoTime;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.NumberText;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/**
 * Finds the calls that can never have a value. Left alone, such a call would make its rule derive
 * nothing, and a count over that rule would be sealed as 0.
 */
final class UndefinedConstants {
  private static final String CODE = "no-value";

  private UndefinedConstants() {}

  /** An error if the call is constant, and a warning if it has no value whatever its variables. */
  static Optional<Diagnostic> check(Term.Call call, Span span) {
    List<Term> arguments = call.arguments();
    return switch (call.functor()) {
      case DIVIDE, MODULO, DIV_ROUND ->
          ConstantValues.bits(arguments.getLast())
              .filter(divisor -> divisor == 0)
              .map(_ -> report(call, span, "this divides by zero", "divide by something else"));
      case BUCKET ->
          ConstantValues.bits(arguments.getLast())
              .filter(period -> period <= 0)
              .map(
                  _ ->
                      report(
                          call,
                          span,
                          "the period is not positive",
                          "give a positive period, as in `bucket(t, 1h)`"));
      case TO_NUMBER, TO_UNSIGNED, TO_FLOAT ->
          ConstantValues.text(arguments.getFirst()).flatMap(text -> conversion(call, text, span));
      case ADD, SUBTRACT ->
          overflows(call)
              ? Optional.of(
                  report(call, span, "this time does not fit in 64 bits", "use a shorter duration"))
              : Optional.empty();
      default -> Optional.empty();
    };
  }

  private static Optional<Diagnostic> conversion(Term.Call call, String text, Span span) {
    if (IsoTime.startsWithDate(text)) {
      return Optional.of(
          Diagnostic.error(
                  CODE, "a time cannot be converted like this", span, "this would be only the year")
              .help(
                  "leave the conversion out: a string such as `\"2027-01-02T09:30:00Z\"` is a time"
                      + " wherever one is expected"));
    }
    if (NumberText.parsePrefix(text, call.type()).isPresent()) {
      return Optional.empty();
    }
    return Optional.of(
        report(
            call,
            span,
            "the text does not start with a number of this type",
            "write the number itself, or a time as in `\"2027-01-02T09:30:00Z\"`"));
  }

  private static boolean overflows(Term.Call call) {
    if (call.type() == Type.TIME
        && call.arguments().getFirst() instanceof Term.Numeric first
        && call.arguments().getLast() instanceof Term.Numeric last) {
      var left = BigInteger.valueOf(first.bits());
      var right = BigInteger.valueOf(last.bits());
      var exact = call.functor() == Functor.ADD ? left.add(right) : left.subtract(right);
      return exact.bitLength() >= Long.SIZE;
    }
    return false;
  }

  private static Diagnostic report(Term.Call call, Span span, String why, String help) {
    Diagnostic diagnostic =
        isConstant(call)
            ? Diagnostic.error(CODE, "this constant has no value", span, why)
            : Diagnostic.warning(CODE, "this expression never has a value", span, why);
    return diagnostic.note("an expression with no value derives nothing").help(help);
  }

  private static boolean isConstant(Term term) {
    return term instanceof Term.Call call
        ? call.arguments().stream().allMatch(UndefinedConstants::isConstant)
        : !(term instanceof Term.Variable);
  }
}
