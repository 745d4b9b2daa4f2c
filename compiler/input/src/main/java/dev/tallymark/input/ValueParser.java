package dev.tallymark.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Turns the text of one value into a value of its column.
 *
 * @param pointMayGroup whether the text may come from a place where 1.234 is over a thousand
 */
record ValueParser(Target target, TimeRule times, boolean pointMayGroup) {
  enum Target {
    /** A depot takes only finite floats, and symbols up to a length. */
    FACT,
    /** A fleet keeps its first tables as lines with tabs, so no symbol may hold either. */
    TABLE
  }

  private static final int MAX_SYMBOL_BYTES = 64 << 10;

  /** From twelve digits on, a spreadsheet saves a number rounded, as in 1.79638E+12. */
  private static final BigDecimal ROUNDED_FROM = BigDecimal.TEN.pow(11);

  /** A double holds every whole number below this. */
  private static final BigDecimal EXACT_BELOW = BigDecimal.TWO.pow(53);

  private static final Pattern POINT_OR_THOUSANDS = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");
  private static final Pattern WITH_SEPARATORS = Pattern.compile("[-+]?\\d++[.,'\\h][\\d.,'\\h]++");

  /**
   * What a spreadsheet makes of a barcode, or what guards one against that. No real code looks so.
   * Real ones do look like 610910.00 and 01.002.003, which are therefore taken as they are.
   */
  private static final Pattern RESPELLED_DIGITS =
      Pattern.compile("\\d(?:[.,]\\d++)?[eE]\\+\\d{1,3}|=\".*\"|['\\t]\\d{5,}+");

  /** What a failed formula leaves, in English and six other languages, or too narrow a column. */
  private static final Pattern SPREADSHEET_ERROR =
      Pattern.compile(
          """
          \\# (?: N/[ABD] | NV | \\#{3,}+ | [¡¿]? (?: NAME | NAAM | NOM | NOME | NOMBRE ) \\?
                | ¡? (?: DIV/0 | DEEL/0 | REF | RIF | BEZUG | VERW | NULL | NULO | NUL | LEEG
                       | NUM | NÚM | NOMBRE | ZAHL | GETAL | SPILL | CALC | ERROR
                       | VALUE | VALOR | VALORE | VALEUR | WERT | WAARDE ) ! )
          """,
          Pattern.COMMENTS);

  private static final String NO_BREAK_SPACES = "\u00A0\u2007\u202F";

  /** They are invisible, but part of the spelling of some words, even at their end. */
  private static final String JOINERS = "\u200C\u200D";

  ValueParser(Target target, TimeRule times) {
    this(target, times, false);
  }

  ValueParser inMilliseconds() {
    return new ValueParser(target, TimeRule.MILLISECONDS, pointMayGroup);
  }

  /** Spreadsheets put semicolons between values where the comma is the decimal mark. */
  ValueParser inTextDelimitedBy(char delimiter) {
    return new ValueParser(target, times, delimiter == ';');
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
          "has digits in `%s` that a spreadsheet seems to have rounded or respelled, as in 9.4E+21 or =\"0094\". Export that column as plain text. If the value is meant, give the file as JSON"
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
        case TIME -> Long.valueOf(typedTime(text.strip(), field, line));
      };
    } catch (NumberFormatException | ArithmeticException _) {
      TextInput.requireUnicode(text, line);
      throw wrongKind(describe(text.strip(), field), field, line);
    }
  }

  /**
   * A number in JSON was written by a program, whose point is a point and which drops only zeros.
   */
  Object ofJsonNumber(String text, Field field, long line) throws BadInput {
    if (field.type() == Field.Type.TIME) {
      return time(text, field, line);
    }
    if (field.type() != Field.Type.FLOAT
        && !isDigits(text)
        && TimeRule.DECIMAL.matcher(text).matches()) {
      BigDecimal number = new BigDecimal(text).stripTrailingZeros();
      if (number.scale() <= 0 && number.abs().compareTo(EXACT_BELOW) < 0) {
        return ofText(number.toPlainString(), field, line);
      }
    }
    return ofText(text, field, line);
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
    if (TimeRule.DECIMAL.matcher(text).matches()) {
      return "a number that is out of range";
    }
    if (field.type() == Field.Type.TIME && WrittenDates.parse(text + "Z").isPresent()) {
      return "a time with no zone or offset";
    }
    if (field.type() == Field.Type.TIME && WrittenDates.hasWrongWeekday(text)) {
      return "a weekday that is not that of its date";
    }
    if (field.type() == Field.Type.TIME && text.matches("\\d+[-/.]\\d\\d?[-/.]\\d.*")) {
      return "a date that does not exist, or does not begin with its year or name its month,";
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
    boolean plain = isDigits(text) || !TimeRule.DECIMAL.matcher(text).matches();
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

  /** Only a spreadsheet's exponent has a plus sign. Java's has none, and is exact. */
  private long typedTime(String text, Field field, long line) throws BadInput {
    long time = time(text, field, line);
    if (!isDigits(text) && TimeRule.DECIMAL.matcher(text).matches()) {
      requireDecimalPoint(text, field, line);
      if (text.indexOf('+') > 0) {
        requireEveryDigit(new BigDecimal(text), BigDecimal.valueOf(time), field, line);
      }
    }
    return time;
  }

  private long time(String text, Field field, long line) throws BadInput {
    OptionalLong time;
    try {
      time = times.read(text, field.isClock());
    } catch (TimeRule.Doubtful e) {
      throw new BadInput(line, "has " + e.in(field.name()))
          .withAdvice(TimeRule.advice("--time-unit"));
    }
    if (time.isEmpty()) {
      TextInput.requireUnicode(text, line);
      throw wrongKind(describe(text, field), field, line);
    }
    return time.getAsLong();
  }

  private static BigInteger whole(String text, Field field, long line) throws BadInput {
    if (!TimeRule.DECIMAL.matcher(text).matches()) {
      throw new NumberFormatException();
    }
    requireDecimalPoint(text, field, line);
    var number = new BigDecimal(text);
    requireEveryDigit(number, number, field, line);
    if (number.stripTrailingZeros().scale() > 0) {
      throw wrongKind("a fraction", field, line);
    }
    return number.toBigInteger();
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
    return TimeRule.DECIMAL.matcher(text).matches() || WrittenDates.parse(text).isPresent();
  }

  private static boolean isRespelled(String cell) {
    return !isDigits(cell)
        && !Character.isLetter(cell.charAt(0))
        && RESPELLED_DIGITS.matcher(cell).matches();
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
