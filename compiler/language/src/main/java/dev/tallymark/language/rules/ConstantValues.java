package dev.tallymark.language.rules;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.NumberText;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * The values of constant terms, for diagnostics alone. A result is empty if the term has a variable
 * or a rare functor; the engine then counts it when it turns out to have no value.
 */
final class ConstantValues {
  /** Sugar copies a term many times, so the work on each copy must be small. */
  private static final int LONGEST_TEXT = 256;

  private ConstantValues() {}

  /** A numeric term's 64 bits. The one float zero has the bits 0. */
  static Optional<Long> bits(Term term) {
    return switch (term) {
      case Term.Numeric constant -> Optional.of(constant.bits());
      case Term.Call call when call.arguments().getFirst().type() == Type.SYMBOL ->
          text(call.arguments().getFirst()).flatMap(text -> ofText(call, text));
      case Term.Call call -> ofNumbers(call);
      default -> Optional.empty();
    };
  }

  static Optional<String> text(Term term) {
    Optional<String> text =
        switch (term) {
          case Term.Symbol(String value) -> Optional.of(value);
          case Term.Call(var functor, var parts, _) when functor == Functor.CAT -> joined(parts);
          default -> Optional.empty();
        };
    return text.filter(value -> value.length() <= LONGEST_TEXT);
  }

  private static Optional<String> joined(List<Term> parts) {
    var joined = new StringBuilder();
    for (Term part : parts) {
      Optional<String> text = text(part);
      if (text.isEmpty() || joined.length() > LONGEST_TEXT) {
        return Optional.empty();
      }
      joined.append(text.get());
    }
    return Optional.of(joined.toString());
  }

  private static Optional<Long> ofText(Term.Call call, String text) {
    return switch (call.functor()) {
      case STRLEN -> Optional.of((long) text.getBytes(StandardCharsets.UTF_8).length);
      case TO_NUMBER, TO_UNSIGNED, TO_FLOAT ->
          NumberText.parsePrefix(text, call.type()).stream().boxed().findFirst();
      default -> Optional.empty();
    };
  }

  private static Optional<Long> ofNumbers(Term.Call call) {
    List<Term> arguments = call.arguments();
    Optional<Long> first = bits(arguments.getFirst());
    if (first.isEmpty() || arguments.size() > 2) {
      return Optional.empty();
    }
    long a = first.get();
    Optional<Long> last = arguments.size() == 1 ? first : bits(arguments.getLast());
    return switch (arguments.getFirst().type()) {
      case NUMBER, TIME -> last.flatMap(b -> signed(call.functor(), a, b));
      case UNSIGNED ->
          last.filter(b -> a >= 0 && b >= 0).flatMap(b -> signed(call.functor(), a, b));
      case FLOAT -> last.flatMap(b -> real(call.functor(), a, b));
      case SYMBOL -> Optional.empty();
    };
  }

  private static Optional<Long> signed(Functor functor, long a, long b) {
    return switch (functor) {
      case NEGATE -> Optional.of(-a);
      case MODULO -> b == 0 ? Optional.empty() : Optional.of(a % b);
      case MIN -> Optional.of(Math.min(a, b));
      case MAX -> Optional.of(Math.max(a, b));
      case BIT_AND -> Optional.of(a & b);
      case BIT_OR -> Optional.of(a | b);
      case BIT_XOR -> Optional.of(a ^ b);
      case TO_NUMBER, TO_UNSIGNED -> Optional.of(a);
      case TO_FLOAT -> Optional.of(Double.doubleToLongBits((double) a));
      default -> Terms.fold(functor, a, b);
    };
  }

  private static Optional<Long> real(Functor functor, long left, long right) {
    double a = Double.longBitsToDouble(left);
    double b = Double.longBitsToDouble(right);
    Optional<Double> value =
        switch (functor) {
          case NEGATE -> Optional.of(-a);
          case ADD -> Optional.of(a + b);
          case SUBTRACT -> Optional.of(a - b);
          case MULTIPLY -> Optional.of(a * b);
          default -> Optional.empty();
        };
    return value.map(real -> Double.doubleToLongBits(real + 0.0));
  }
}
