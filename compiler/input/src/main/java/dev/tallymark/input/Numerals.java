package dev.tallymark.input;

import java.util.Locale;
import java.util.regex.Pattern;

/** Numbers as Soufflé spells them. Each method throws {@link NumberFormatException} otherwise. */
public final class Numerals {
  private static final Pattern REAL =
      Pattern.compile("[-+]?(?:[0-9]++\\.?[0-9]*+|\\.[0-9]++)(?:[eE][-+]?[0-9]++)?");

  private Numerals() {}

  public static long unsigned(String text) {
    int radix = text.startsWith("0x") ? 16 : text.startsWith("0b") ? 2 : 10;
    return Long.parseUnsignedLong(radix == 10 ? text : text.substring(2), radix);
  }

  public static double real(String text) {
    if (REAL.matcher(text).matches()) {
      return Double.parseDouble(text);
    }
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan", "-nan" -> Double.NaN;
      case "inf", "infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> throw new NumberFormatException();
    };
  }
}
