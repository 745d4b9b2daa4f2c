package dev.tallymark.language.core;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How {@code to_number} and its kin read a symbol, which the checker and the engine do alike. */
public final class NumberText {
  private static final Pattern INTEGER =
      Pattern.compile("(-?)0b([01]+)|(-?)0x([0-9a-fA-F]+)|\\s*([-+]?)([0-9]+)");
  private static final Pattern REAL =
      Pattern.compile(
          "(?i)\\s*([-+]?)(?:((?:[0-9]+\\.?[0-9]*|\\.[0-9]+)(?:e[-+]?[0-9]+)?)|(inf)|nan)");
  private static final int[] RADIXES = {2, 16, 10};

  private NumberText() {}

  /** The number that the text starts with, if it has one that the type can hold. */
  public static OptionalLong parsePrefix(String text, Type type) {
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
      return OptionalLong.of(Double.doubleToLongBits(value + 0.0));
    }
    double value = sign * Double.parseDouble(matcher.group(2));
    return Double.isFinite(value)
        ? OptionalLong.of(Double.doubleToLongBits(value + 0.0))
        : OptionalLong.empty();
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
