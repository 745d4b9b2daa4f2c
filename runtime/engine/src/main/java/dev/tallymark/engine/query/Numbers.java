package dev.tallymark.engine.query;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Conversions between the numeric types and to text, as C++ makes them. */
final class Numbers {
  private static final double TWO_TO_63 = 0x1p63;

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
}
