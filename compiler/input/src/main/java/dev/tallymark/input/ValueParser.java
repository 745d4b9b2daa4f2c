package dev.tallymark.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Turns the text of one value into a value of its column.
 *
 * @param unit of the times that are written as numbers
 * @param pointMayGroup whether the text may come from a place where 1.234 is over a thousand
 * @param tableTimes is shown each time that is written as a bare number
 */
record ValueParser(
    Target target, TimeUnit unit, boolean pointMayGroup, Optional<TableTimeCheck> tableTimes) {
  enum Target {
    /** A depot takes only finite floats, and symbols up to a length. */
    FACT,
    /** A fleet keeps its first tables as lines with tabs, so no symbol may hold either. */
    TABLE
  }

  private static final int MAX_SYMBOL_BYTES = 64 << 10;

  /** From twelve digits on, a spreadsheet saves a number rounded, as in 1.79638E+12. */
  private static final BigDecimal ROUNDED_FROM = BigDecimal.TEN.pow(11);

  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?\\d{1,40}(?:\\.\\d{0,40})?(?:[eE][-+]?\\d{1,2})?");
  private static final Pattern POINT_OR_THOUSANDS = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");
  private static final Pattern WITH_SEPARATORS = Pattern.compile("[-+]?\\d++[.,'\\h][\\d.,'\\h]++");

  /** What becomes of a barcode that is taken for a number, or guarded against that. */
  private static final Pattern RESPELLED_DIGITS =
      Pattern.compile(
          """
          \\d (?: [.,]\\d++[eE]\\+? | [eE]\\+ ) \\d{1,3}   # 9.4E+21
          | \\d{5,}+ [.,]0++                               # 94001100.0
          | \\d{1,3}+ (?: (?:[.,'’\\h&&[^\\x20]]\\d{3}){2,}+ # 9.400.110
                       | (?:\\x20\\d{3}){3,}+              # longer than a telephone number
                       | (?:,\\d\\d){2,},\\d{3}            # 94,00,110
                     ) (?:[.,]0++)?
          | =".*" | '\\d{3,}+ | \\t.++                     # guards
          """,
          Pattern.COMMENTS);

  /** What a failed formula leaves, in a spreadsheet's own language, or too narrow a column. */
  private static final Pattern SPREADSHEET_ERROR =
      Pattern.compile("#(?:N/[ABD]|NV|[\\p{Lu}¡¿][\\p{Lu}/0]{2,20}[!?]|#{3,}+)");

  private static final Pattern IP_ADDRESS =
      Pattern.compile("(?:(?:25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)(?:\\.|$)){4}");

  private static final String NO_BREAK_SPACES = "\u00A0\u2007\u202F";

  /** They are invisible, but part of the spelling of some words, even at their end. */
  private static final String JOINERS = "\u200C\u200D";

  ValueParser(Target target, TimeUnit unit) {
    this(target, unit, false, Optional.empty());
  }

  /** Spreadsheets put semicolons between values where the comma is the decimal mark. */
  ValueParser inTextDelimitedBy(char delimiter) {
    return new ValueParser(target, unit, delimiter == ';', tableTimes);
  }

  /** As {@link #ofText}, but a cell may have been typed or pasted, and so padded unseen. */
  Object ofCell(String cell, Field field, long line) throws BadInput {
    if (!cell.isEmpty()
        && (isInvisible(cell.charAt(0)) || isInvisible(cell.charAt(cell.length() - 1)))) {
      throw new BadInput(
          line,
          "has a no-break space or another invisible character at one end of `%s`. Delete that"
              .formatted(field.name()));
    }
    if (field.type() == Field.Type.SYMBOL && isRespelled(cell)) {
      throw new BadInput(
          line,
          "has digits in `%s` that a spreadsheet seems to have rounded or respelled, as in 9.4E+21 or 94001100.0. Export that column as plain text. If the value is meant, give the file as JSON"
              .formatted(field.name()));
    }
    if (cell.startsWith("#") && SPREADSHEET_ERROR.matcher(cell).matches()) {
      throw new BadInput(
          line,
          "has a spreadsheet's error in `%s`, such as #N/A or ####. Mend the cell. If the value is meant, give the file as JSON"
              .formatted(field.name()));
    }
    return ofText(cell, field, line);
  }

  Object ofText(String text, Field field, long line) throws BadInput {
    try {
      return switch (field.type()) {
        case SYMBOL -> symbol(text, field, line);
        case NUMBER -> Long.valueOf(number(text.strip(), field, line));
        case UNSIGNED -> Long.valueOf(unsigned(text.strip(), field, line));
        case FLOAT -> Double.valueOf(real(text.strip(), field, line));
        case TIME -> time(text.strip(), field, line);
      };
    } catch (NumberFormatException | ArithmeticException _) {
      TextInput.requireUnicode(text, line);
      throw wrongKind(describe(text.strip(), field), field, line);
    }
  }

  static BadInput wrongKind(String found, Field field, long line) {
    String wanted =
        switch (field.type()) {
          case SYMBOL -> "a string";
          case NUMBER -> "a whole number of at most 64 bits";
          case UNSIGNED -> "a whole number from 0 to 2^64 - 1";
          case FLOAT -> "a finite number such as 1234.5";
          case TIME -> "a time: whole milliseconds since 1970, or as in 2027-01-04T09:30:00Z";
        };
    return new BadInput(
        line, "has %s in `%s`, which takes %s".formatted(found, field.name(), wanted));
  }

  private static String describe(String text, Field field) {
    if (text.isEmpty()) {
      return "an empty value";
    }
    if (DECIMAL.matcher(text).matches()) {
      return "a number that is out of range";
    }
    if (field.type() == Field.Type.TIME && IsoTime.parse(text + "Z").isPresent()) {
      return "a time with no zone or offset";
    }
    if (field.type() == Field.Type.TIME && text.matches("\\d+[-/.]\\d\\d?[-/.]\\d.*")) {
      return "a date that is not valid ISO 8601";
    }
    return WITH_SEPARATORS.matcher(text).matches()
        ? "a decimal comma or a thousands separator"
        : "the wrong kind of value";
  }

  private String symbol(String text, Field field, long line) throws BadInput {
    TextInput.requireUnicode(text, line);
    if (target == Target.FACT
        && text.length() > MAX_SYMBOL_BYTES / 3
        && text.getBytes(UTF_8).length > MAX_SYMBOL_BYTES) {
      throw new BadInput(
          line, "has more than %d bytes in `%s`".formatted(MAX_SYMBOL_BYTES, field.name()));
    }
    if (target == Target.TABLE
        && (text.contains("\t") || text.contains("\n") || text.contains("\r"))) {
      throw new BadInput(
          line,
          "has a tab or a line break in `%s`, which a table cannot hold. A quote may not be closed"
              .formatted(field.name()));
    }
    return text;
  }

  private static long number(String text, Field field, long line) throws BadInput {
    return isDigits(text) ? Long.parseLong(text) : whole(text, field, line).longValueExact();
  }

  private static long unsigned(String text, Field field, long line) throws BadInput {
    boolean plain = isDigits(text) || !DECIMAL.matcher(text).matches();
    return Numerals.unsigned(plain ? text : whole(text, field, line).toString());
  }

  private double real(String text, Field field, long line) throws BadInput {
    if (pointMayGroup) {
      requireDecimalPoint(text, field, line);
    }
    double value = Numerals.real(text);
    if (target == Target.FACT && !Double.isFinite(value)) {
      throw new NumberFormatException();
    }
    return value;
  }

  private Object time(String text, Field field, long line) throws BadInput {
    boolean isDigits = isDigits(text);
    if (isDigits
        && (target == Target.FACT || tableTimes.isPresent())
        && DateDigits.isPaddedDate(text)) {
      throw wrongKind("a leading zero, as a date without its separators has,", field, line);
    }
    OptionalLong spelled = isDigits ? OptionalLong.empty() : IsoTime.parse(text);
    return spelled.isPresent()
        ? new Row.SpelledTime(spelled.getAsLong())
        : Long.valueOf(countedTime(text, field, line));
  }

  private long countedTime(String text, Field field, long line) throws BadInput {
    if (target == Target.TABLE && text.endsWith("ms")) {
      return number(text.substring(0, text.length() - "ms".length()), field, line);
    }
    if (unit == TimeUnit.MILLISECONDS) {
      long time = number(text, field, line);
      tableTimes.ifPresent(check -> check.see(time, field, line));
      return time;
    }
    BigDecimal count = decimal(text, field, line);
    BigDecimal millis = count.multiply(BigDecimal.valueOf(unit.toNanos(1), 6));
    requireEveryDigit(count, millis, field, line);
    TimeUnitCheck.requireNoOtherUnit(count.longValue(), unit, field, line);
    return millis.setScale(0, RoundingMode.FLOOR).longValueExact();
  }

  private static BigInteger whole(String text, Field field, long line) throws BadInput {
    BigDecimal number = decimal(text, field, line);
    if (number.stripTrailingZeros().scale() > 0) {
      String found =
          field.type() == Field.Type.TIME
              ? "a fraction, as seconds or a spreadsheet's date would have,"
              : "a fraction";
      throw wrongKind(found, field, line);
    }
    return number.toBigInteger();
  }

  private static BigDecimal decimal(String text, Field field, long line) throws BadInput {
    if (!DECIMAL.matcher(text).matches()) {
      throw new NumberFormatException();
    }
    requireDecimalPoint(text, field, line);
    var number = new BigDecimal(text);
    requireEveryDigit(number, number, field, line);
    return number;
  }

  private static void requireEveryDigit(
      BigDecimal written, BigDecimal value, Field field, long line) throws BadInput {
    if (written.scale() < 0 && value.abs().compareTo(ROUNDED_FROM) >= 0) {
      throw new BadInput(
          line,
          "has an exponent in `%s`, so a spreadsheet may have rounded it. Write every digit"
              .formatted(field.name()));
    }
  }

  private static void requireDecimalPoint(String text, Field field, long line) throws BadInput {
    if (POINT_OR_THOUSANDS.matcher(text).matches()) {
      throw new BadInput(
          line,
          "has a point in `%s` that may be a thousands separator. Leave it out if it is, and otherwise add a 0 to the decimals"
              .formatted(field.name()));
    }
  }

  static boolean mayBeTime(String text) {
    return DECIMAL.matcher(text).matches() || IsoTime.parse(text).isPresent();
  }

  private static boolean isRespelled(String cell) {
    return !isDigits(cell)
        && !Character.isLetter(cell.charAt(0))
        && RESPELLED_DIGITS.matcher(cell).matches()
        && !IP_ADDRESS.matcher(cell).matches();
  }

  private static boolean isDigits(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < '0' || text.charAt(i) > '9') {
        return false;
      }
    }
    return true;
  }

  private static boolean isInvisible(char one) {
    if (one <= '~') {
      return one == 0;
    }
    return NO_BREAK_SPACES.indexOf(one) >= 0
        || (Character.getType(one) == Character.FORMAT && JOINERS.indexOf(one) < 0);
  }
}
