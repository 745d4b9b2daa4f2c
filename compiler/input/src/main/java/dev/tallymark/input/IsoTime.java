package dev.tallymark.input;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The spellings of a time, other than a number, in programs, files, records and HTTP calls. */
public final class IsoTime {
  private static final Pattern DATE = Pattern.compile("([-+]\\d{4,9}|\\d{4})-(\\d\\d)-(\\d\\d)");
  private static final Pattern TIME =
      Pattern.compile(
          DATE
              + "(?:[Tt ](\\d\\d):(\\d\\d)(?::(\\d\\d)(?:[.,](\\d{0,9}))?)?"
              + " ?(?:[Zz]|UTC|GMT|([-+]\\d\\d(?::?\\d\\d)?)))?");

  private IsoTime() {}

  /**
   * The milliseconds since 1970, rounded down. It takes ISO 8601, and what databases print: a space
   * for the T or before the offset, an offset of hours alone, and UTC for Z.
   *
   * <p>A date alone is its midnight in UTC. A time of day needs its offset, because a guess at the
   * zone would move an alert by hours.
   */
  public static OptionalLong parse(String text) {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      return OptionalLong.empty();
    }
    String fraction = time.group(7);
    String offset = time.group(8);
    try {
      return OptionalLong.of(
          LocalDateTime.of(
                  part(text, time, 1),
                  part(text, time, 2),
                  part(text, time, 3),
                  part(text, time, 4),
                  part(text, time, 5),
                  part(text, time, 6))
              .toInstant(offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset))
              .plusMillis(fraction == null ? 0 : Integer.parseInt(fraction + "000", 0, 3, 10))
              .toEpochMilli());
    } catch (DateTimeException | ArithmeticException _) {
      return OptionalLong.empty();
    }
  }

  /** Whether the text was probably meant as a time, even if it is not a valid one. */
  public static boolean startsWithDate(String text) {
    return DATE.matcher(text).lookingAt();
  }

  private static int part(String text, Matcher time, int group) {
    return time.start(group) < 0
        ? 0
        : Integer.parseInt(text, time.start(group), time.end(group), 10);
  }
}
