package dev.tallymark.input;

import java.time.Instant;
import java.time.Month;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Dates that can be read in only one way: those that begin with the year, or name the month. */
final class WrittenDates {
  private static final String WEEKDAY = "(?:(?<weekday>mon|tue|wed|thu|fri|sat|sun)[a-z]{0,6},? )?";
  private static final String DAY = "(?<day>\\d\\d?)(?:st|nd|rd|th)?";
  private static final String MONTH = "(?<month>[a-z]{3,9})";
  private static final String YEAR = "(?<year>\\d{4})";
  private static final String GAP = "(?:[-/]|[.,]? )";
  private static final String TIME = "(?:,?(?<time>[T ].+))?";

  private static final List<Pattern> FORMS =
      List.of(
          form(YEAR + "([-/.])(?<month>\\d\\d?)\\2" + DAY),
          form(WEEKDAY + DAY + GAP + "?" + MONTH + GAP + "?" + YEAR),
          form(WEEKDAY + MONTH + GAP + DAY + GAP + YEAR));

  private WrittenDates() {}

  private static Pattern form(String date) {
    return Pattern.compile(date + TIME, Pattern.CASE_INSENSITIVE);
  }

  /** As {@link IsoTime#parse}, but the date may also be 2027/01/04, 4 Jan 2027 or Jan 4, 2027. */
  static OptionalLong parse(String text) {
    OptionalLong iso = IsoTime.parse(text);
    return iso.isPresent()
        ? iso
        : match(text)
            .filter(date -> !hasWrongWeekday(date))
            .map(date -> IsoTime.parse(dayOf(date) + Objects.toString(date.group("time"), "")))
            .orElse(OptionalLong.empty());
  }

  static boolean hasWrongWeekday(String text) {
    return match(text).filter(WrittenDates::hasWrongWeekday).isPresent();
  }

  private static boolean hasWrongWeekday(Matcher date) {
    String named = date.namedGroups().containsKey("weekday") ? date.group("weekday") : null;
    return named != null
        && IsoTime.parse(dayOf(date)).stream()
            .mapToObj(
                midnight -> Instant.ofEpochMilli(midnight).atZone(ZoneOffset.UTC).getDayOfWeek())
            .anyMatch(day -> !day.name().startsWith(named.toUpperCase(Locale.ROOT)));
  }

  private static Optional<Matcher> match(String text) {
    return FORMS.stream().map(form -> form.matcher(text)).filter(Matcher::matches).findFirst();
  }

  private static String dayOf(Matcher date) {
    return String.format(
        Locale.ROOT,
        "%s-%02d-%02d",
        date.group("year"),
        month(date.group("month")),
        Integer.parseInt(date.group("day")));
  }

  /** Its number, or 0 if this is not how an English month begins. */
  private static int month(String text) {
    return Character.isDigit(text.charAt(0))
        ? Integer.parseInt(text)
        : Arrays.stream(Month.values())
            .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
            .mapToInt(Month::getValue)
            .findFirst()
            .orElse(0);
  }
}
