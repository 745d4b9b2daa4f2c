package dev.tallymark.connect;

import java.math.BigInteger;
import java.net.http.HttpHeaders;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Optional;

/** How long a reply's {@code Retry-After} asks its caller to wait, in seconds or until a date. */
final class RetryAfter {
  /** A receiver's wrong year must not hold every later answer up. */
  private static final int MAX_SECONDS = 3_600;

  /** HTTP's form of a date, and the two older ones that a recipient must read too. */
  private static final DateTimeFormatter HTTP_DATE =
      new DateTimeFormatterBuilder()
          .appendOptional(DateTimeFormatter.RFC_1123_DATE_TIME)
          .appendPattern("[EEEE, dd-MMM-yy HH:mm:ss 'GMT'][EEE MMM ppd HH:mm:ss yyyy]")
          .toFormatter(Locale.US)
          .withZone(ZoneOffset.UTC);

  private RetryAfter() {}

  /** Zero if the header is absent or malformed. A date is taken by the receiver's own clock. */
  static Duration of(HttpHeaders headers, Instant now) {
    String asked = headers.firstValue("Retry-After").orElse("");
    if (asked.matches("\\d+")) {
      return Duration.ofSeconds(
          new BigInteger(asked).min(BigInteger.valueOf(MAX_SECONDS)).longValue());
    }
    Instant from = headers.firstValue("Date").flatMap(RetryAfter::date).orElse(now);
    long millis = Duration.between(from, date(asked).orElse(from)).toMillis();
    return Duration.ofMillis(Math.clamp(millis, 0, 1_000 * MAX_SECONDS));
  }

  private static Optional<Instant> date(String text) {
    try {
      return Optional.of(HTTP_DATE.parse(text, Instant::from));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }
}
