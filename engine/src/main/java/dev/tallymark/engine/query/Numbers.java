package dev.tallymark.engine.query;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.OptionalLong;

/** Conversions between the numeric types and text, as C++ makes them. */
final class Numbers {
  private static final double TWO_TO_63 = 0x1p63;
  private static final Pattern INTEGER =
      Pattern.compile("(-?)0b([01]+)|(-?)0x([0-9a-fA-F]+)|\\s*([-+]?)([0-9]+)");
  private static final Pattern REAL =
      Pattern.compile(
          "(?i)\\s*([-+]?)(?:((?:[0-9]+\\.?[0-9]*|\\.[0-9]+)(?:e[-+]?[0-9]+)?)|(inf)|nan)");
  private static final int[] RADIXES = {2, 16, 10};

  private Numbers() {}

  static double toDouble(long word, Type type) {
    if (type == Type.FLOAT) {
      return Double.longBitsToDouble(word);
    }
    // Halving keeps the lowest bit, so that the one rounding goes the right way.
    return type == Type.UNSIGNED && word < 0 ? 2.0 * (word >>> 1 | word & 1) : (double) word;
  }

  static long fromDouble(double value, Type type) {
    if (type == Type.FLOAT) {
      return Values.bits(value);
    }
    return type == Type.UNSIGNED && value >= TWO_TO_63
        ? (long) (value - TWO_TO_63) ^ Long.MIN_VALUE
        : (long) value;
  }

  static String toText(long word, Type type) {
    if (type != Type.FLOAT) {
      return type == Type.UNSIGNED ? Long.toUnsignedString(word) : Long.toString(word);
    }
    double value = Double.longBitsToDouble(word);
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "nan" : value > 0 ? "inf" : "-inf";
    }
    return (value < 0 ? "-" : "")
        + new BigDecimal(Math.abs(value)).setScale(6, RoundingMode.HALF_EVEN).toPlainString();
  }

  /** The number that the text starts with, if it has one that the type can hold. */
  static OptionalLong parsePrefix(String text, Type type) {
    Matcher matcher = (type == Type.FLOAT ? REAL : INTEGER).matcher(text);
    if (!matcher.lookingAt()) {
      return OptionalLong.empty();
    }
    return type == Type.FLOAT ? real(matcher) : integer(matcher, type);
  }

  private static OptionalLong real(Matcher matcher) {
    double sign = matcher.group(1).equals("-") ? -1 : 1;
    if (matcher.group(2) == null) {
      double value = matcher.group(3) == null ? Double.NaN : sign * Double.POSITIVE_INFINITY;
      return OptionalLong.of(Values.bits(value));
    }
    double value = sign * Double.parseDouble(matcher.group(2));
    return Double.isFinite(value) ? OptionalLong.of(Values.bits(value)) : OptionalLong.empty();
  }

  private static OptionalLong integer(Matcher matcher, Type type) {
    int form = matcher.group(2) != null ? 0 : matcher.group(4) != null ? 1 : 2;
    String digits = matcher.group(2 * form + 1) + matcher.group(2 * form + 2);
    try {
      return OptionalLong.of(
          type == Type.UNSIGNED
              ? Long.parseUnsignedLong(digits, RADIXES[form])
              : Long.parseLong(digits, RADIXES[form]));
    } catch (NumberFormatException outOfRange) {
      return OptionalLong.empty();
    }
  }
}
