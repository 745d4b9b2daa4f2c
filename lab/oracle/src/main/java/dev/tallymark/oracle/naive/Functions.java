package dev.tallymark.oracle.naive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.language.core.Functor;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions that Soufflé lacks, written in the plainest way and with the JDK's own zones. */
final class Functions {
  private Functions() {}

  static @Nullable Object numeric(Functor functor, Object first, Object last) {
    if (functor == Functor.ABS && first instanceof Long whole) {
      return fitting(BigInteger.valueOf(whole).abs());
    }
    if (first instanceof Double real && functor != Functor.ROUND) {
      return Expressions.real(
          switch (functor) {
            case ABS -> Math.abs(real);
            case FLOOR -> Math.floor(real);
            case CEIL -> Math.ceil(real);
            case SQRT -> StrictMath.sqrt(real);
            case LN -> StrictMath.log(real);
            default -> StrictMath.exp(real);
          });
    }
    long second = (Long) last;
    if (functor == Functor.DIV_ROUND) {
      return second == 0
          ? null
          : fitting(nearest(BigInteger.valueOf((Long) first), BigInteger.valueOf(second)));
    }
    if (second < 0 || second > 18) {
      return null;
    }
    int digits = (int) second;
    return switch (first) {
      case Double real when !Double.isFinite(real) -> real;
      case Double real -> Expressions.real(new BigDecimal(scaled(real.toString(), digits), digits));
      case String text ->
          text.matches("[-+]?\\d+(\\.\\d+)?") ? fitting(scaled(text, digits)) : null;
      default -> new BigDecimal(BigInteger.valueOf((Long) first), digits).toPlainString();
    };
  }

  private static BigInteger scaled(String decimal, int digits) {
    BigDecimal units = new BigDecimal(decimal).movePointRight(digits);
    return nearest(units.unscaledValue(), BigInteger.TEN.pow(units.scale()));
  }

  private static BigInteger nearest(BigInteger dividend, BigInteger divisor) {
    BigInteger size =
        dividend.abs().shiftLeft(1).add(divisor.abs()).divide(divisor.abs().shiftLeft(1));
    return dividend.signum() == divisor.signum() ? size : size.negate();
  }

  private static @Nullable Object fitting(BigInteger value) {
    return value.bitLength() < Long.SIZE ? (Object) value.longValue() : null;
  }

  static Object text(Functor functor, List<Object> arguments) {
    var text = (String) arguments.getFirst();
    String part = arguments.size() > 1 ? (String) arguments.get(1) : "";
    return switch (functor) {
      case UPPER -> text.toUpperCase(Locale.ROOT);
      case LOWER -> text.toLowerCase(Locale.ROOT);
      case TRIM -> text.strip();
      case REPLACE -> part.isEmpty() ? text : text.replace(part, (String) arguments.getLast());
      case INDEX_OF ->
          text.contains(part)
              ? (long) text.substring(0, text.indexOf(part)).getBytes(UTF_8).length
              : -1L;
      default -> {
        String[] fields =
            part.isEmpty() ? new String[] {text} : text.split(Pattern.quote(part), -1);
        long field = (Long) arguments.getLast();
        yield field >= 1 && field <= fields.length ? fields[(int) field - 1] : "";
      }
    };
  }

  static @Nullable Object calendar(Functor functor, long time, String wanted, String zone) {
    ZonedDateTime local;
    try {
      local = Instant.ofEpochMilli(time).atZone(ZoneId.of(zone));
    } catch (DateTimeException unknown) {
      return null;
    }
    if (functor == Functor.FORMAT_TIME) {
      return String.format(Locale.US, wanted.replace("%", "%1$t"), local);
    }
    if (functor == Functor.PART_OF) {
      return (long)
          switch (wanted) {
            case "year" -> local.getYear();
            case "month" -> local.getMonthValue();
            case "day" -> local.getDayOfMonth();
            case "weekday" -> local.getDayOfWeek().getValue();
            case "hour" -> local.getHour();
            case "minute" -> local.getMinute();
            default -> throw new UnsupportedOperationException("the oracle lacks " + wanted);
          };
    }
    if (time > 1L << 54 || time < -(1L << 54)) {
      return time;
    }
    int step = functor == Functor.START_OF ? -1 : 1;
    LocalDate date = local.toLocalDate().plusDays(Math.max(step, 0));
    while (!beginsPeriod(date, wanted)) {
      date = date.plusDays(step);
    }
    return date.atStartOfDay(local.getZone()).toInstant().toEpochMilli() - Math.max(step, 0);
  }

  private static boolean beginsPeriod(LocalDate date, String unit) {
    return switch (unit) {
      case "day" -> true;
      case "week" -> date.getDayOfWeek() == DayOfWeek.MONDAY;
      case "month" -> date.getDayOfMonth() == 1;
      case "quarter" -> date.getDayOfMonth() == 1 && date.getMonthValue() % 3 == 1;
      default -> date.getDayOfYear() == 1;
    };
  }
}
