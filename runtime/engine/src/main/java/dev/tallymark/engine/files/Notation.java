package dev.tallymark.engine.files;

import dev.tallymark.engine.Values;
import dev.tallymark.input.IsoTime;
import dev.tallymark.input.Numerals;
import dev.tallymark.language.core.Type;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** How numbers and times are written in files. */
public final class Notation {
  private static final Pattern INTEGER = Pattern.compile("[-+]?[0-9]++");
  private static final MathContext ENOUGH_DIGITS = new MathContext(17, RoundingMode.HALF_EVEN);

  private Notation() {}

  /** The 64 bits of a value that is not a symbol, if the text is one. */
  public static OptionalLong parse(String field, Type type) {
    String text = field.strip();
    try {
      return OptionalLong.of(
          switch (type) {
            case NUMBER -> Long.parseLong(text);
            case TIME -> INTEGER.matcher(text).matches() ? Long.parseLong(text) : instant(text);
            case UNSIGNED -> Numerals.unsigned(text);
            case FLOAT -> Values.bits(Numerals.real(text));
            case SYMBOL -> throw new IllegalArgumentException("a symbol is its own notation");
          });
    } catch (NumberFormatException e) {
      return OptionalLong.empty();
    }
  }

  public static String expected(Type type) {
    return switch (type) {
      case NUMBER -> "a whole number of at most 64 bits";
      case TIME -> "a time, in milliseconds or like 2027-01-04T09:30:00Z";
      case UNSIGNED -> "a whole number from 0 to 2^64 - 1";
      case FLOAT -> "a float";
      case SYMBOL -> "a symbol";
    };
  }

  /** As C's {@code %.17g}, which is how Soufflé prints. */
  static String format(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "nan" : value > 0 ? "inf" : "-inf";
    }
    BigDecimal rounded = new BigDecimal(value).round(ENOUGH_DIGITS).stripTrailingZeros();
    int exponent = rounded.precision() - rounded.scale() - 1;
    if (exponent >= -4 && exponent < ENOUGH_DIGITS.getPrecision()) {
      return rounded.toPlainString();
    }
    return rounded.scaleByPowerOfTen(-exponent).toPlainString()
        + String.format(Locale.ROOT, "e%+03d", exponent);
  }

  private static long instant(String text) {
    return IsoTime.parse(text).orElseThrow(NumberFormatException::new);
  }
}
