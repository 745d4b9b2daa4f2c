package dev.tallymark.engine.query;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** Rounding, and decimals that are kept exactly as whole numbers. Halves go away from zero. */
final class Decimals {
  /** What one of these calls costs, beside a probe. */
  static final int FUEL = 16;

  private static final int MOST_DIGITS = 18;
  private static final Pattern PLAIN = Pattern.compile("[-+]?[0-9]{1,40}(\\.[0-9]{1,40})?");

  private Decimals() {}

  static boolean allows(long digits) {
    return 0 <= digits && digits <= MOST_DIGITS;
  }

  /** Rounds the decimal that the float is written as, so that 2.675 becomes 2.68. */
  static double round(double value, long digits) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).setScale((int) digits, RoundingMode.HALF_UP).doubleValue()
        : value;
  }

  static OptionalLong divide(long dividend, long divisor) {
    return divisor == 0
        ? OptionalLong.empty()
        : whole(
            BigDecimal.valueOf(dividend)
                .divide(BigDecimal.valueOf(divisor), 0, RoundingMode.HALF_UP));
  }

  static OptionalLong parse(String text, long digits) {
    return allows(digits) && PLAIN.matcher(text).matches()
        ? whole(new BigDecimal(text).setScale((int) digits, RoundingMode.HALF_UP))
        : OptionalLong.empty();
  }

  static String format(long units, long digits) {
    return BigDecimal.valueOf(units, (int) digits).toPlainString();
  }

  private static OptionalLong whole(BigDecimal value) {
    BigInteger units = value.unscaledValue();
    return units.bitLength() < Long.SIZE
        ? OptionalLong.of(units.longValue())
        : OptionalLong.empty();
  }
}
