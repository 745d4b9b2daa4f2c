package dev.tallymark.cli.remote;

import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Reference;
import dev.tallymark.seal.Time;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Times and spans, as people type and read them. */
public final class Times {
  private static final Pattern SPAN = Pattern.compile("(\\d{1,15})(ms|s|m|h|d)");
  private static final List<String> UNITS = List.of("d", "h", "m", "s", "ms");
  private static final List<Long> MILLIS = List.of(86_400_000L, 3_600_000L, 60_000L, 1_000L, 1L);

  private Times() {}

  /** {@code 90s}, {@code 24h}, {@code 7d}. */
  static final class SpanConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return Duration.ofMillis(
          span(text)
              .orElseThrow(
                  () ->
                      new TypeConversionException(
                          "'" + text + "' is not a span such as 30s, 5m or 90d")));
    }
  }

  /** A bare span counts from 1970, as in the language, which suits a manual clock. */
  static final class TimeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      OptionalLong time;
      if (text.startsWith("now")) {
        OptionalLong ago =
            text.equals("now") ? OptionalLong.of(0) : span(text.replaceFirst("^now-", ""));
        time = ago.isEmpty() ? ago : OptionalLong.of(System.currentTimeMillis() - ago.getAsLong());
      } else {
        time = SPAN.matcher(text).matches() ? span(text) : written(text);
      }
      return time.orElseThrow(
          () ->
              new TypeConversionException(
                  "'"
                      + text
                      + "' is not a time such as 2027-01-04T09:30:00Z, now, now-2h, 25h or 90000000"));
    }
  }

  /** Whether a wall clock would refuse this, as a number with no unit. */
  static boolean isDoubtful(String typed) {
    try {
      var _ = TimeRule.UNKNOWN.read(typed, false);
      return false;
    } catch (TimeRule.Doubtful _) {
      return true;
    }
  }

  /** As a call takes it. Only a doubtful number stays bare, for the fleet to judge. */
  static String asSent(String typed) {
    return new TimeConverter().convert(typed) + (isDoubtful(typed) ? "" : "ms");
  }

  private static OptionalLong written(String text) {
    try {
      return TimeRule.MILLISECONDS.read(text, false);
    } catch (TimeRule.Doubtful _) {
      return OptionalLong.empty();
    }
  }

  private static OptionalLong span(String text) {
    Matcher span = SPAN.matcher(text);
    return span.matches()
        ? OptionalLong.of(
            Math.multiplyExact(
                Long.parseLong(span.group(1)), MILLIS.get(UNITS.indexOf(span.group(2)))))
        : OptionalLong.empty();
  }

  static String show(long time) {
    return time == Time.FOR_EVER
        ? "for ever"
        : time == Reference.BEGINNING ? "the beginning" : Instant.ofEpochMilli(time).toString();
  }

  /** To two units: {@code 1d 2h}. */
  static String roughly(long millis) {
    int unit = 0;
    while (unit < UNITS.size() - 1 && millis < MILLIS.get(unit)) {
      unit++;
    }
    String most = millis / MILLIS.get(unit) + UNITS.get(unit);
    long rest = unit > 2 ? 0 : millis % MILLIS.get(unit) / MILLIS.get(unit + 1);
    return rest == 0 ? most : most + " " + rest + UNITS.get(unit + 1);
  }

  /** As the language spells it: {@code 26h}. */
  public static String exactly(long millis) {
    int unit = 0;
    while (millis % MILLIS.get(unit) != 0) {
      unit++;
    }
    return millis == 0 ? "0" : millis / MILLIS.get(unit) + UNITS.get(unit);
  }
}
