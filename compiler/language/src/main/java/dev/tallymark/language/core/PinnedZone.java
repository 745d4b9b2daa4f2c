package dev.tallymark.language.core;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A time zone together with its rules, as one symbol in a plan.
 *
 * <p>Governments change their clocks, so two nodes may have different tables of zones. If each used
 * its own, they could put one fact in different days, and the answers would be those of no single
 * evaluation. So the compiler copies the rules into the plan, and nodes never look a zone up.
 */
public record PinnedZone(String name, ZoneRules rules) {
  /** The offset of 1970 stands for all earlier times, for which the tables promise nothing. */
  private static final Instant FIRST = Instant.EPOCH;

  private static final int RADIX = 36;

  /** Names that the time zone database has, but Java leaves out. */
  static final Map<String, String> LINKS =
      Map.of(
          "EST", "America/Panama",
          "MST", "America/Phoenix",
          "HST", "Pacific/Honolulu",
          "ROC", "Asia/Taipei");

  /** The symbol for the zone, with the rules that this process knows. Empty if there is none. */
  public static Optional<String> pin(String name) {
    try {
      return Optional.of(name + "\n" + write(ZoneId.of(name, LINKS).getRules()));
    } catch (DateTimeException unknown) {
      return Optional.empty();
    }
  }

  public static String nameOf(String pinned) {
    return pinned.lines().findFirst().orElse("");
  }

  /** Reads what {@link #pin} wrote. */
  public static PinnedZone read(String pinned) {
    String[] lines = pinned.split("\n", -1);
    long[] changes = numbers(lines[1]);
    ZoneOffset first = offset(changes[0]);
    var transitions = new ArrayList<ZoneOffsetTransition>();
    long second = 0;
    for (int i = 1; i < changes.length; i += 2) {
      second += changes[i];
      ZoneOffset before = offset(changes[i - 1]);
      transitions.add(
          ZoneOffsetTransition.of(
              LocalDateTime.ofEpochSecond(second, 0, before), before, offset(changes[i + 1])));
    }
    List<ZoneOffsetTransitionRule> yearly =
        Stream.of(lines).skip(2).map(PinnedZone::yearlyRule).toList();
    return new PinnedZone(lines[0], ZoneRules.of(first, first, List.of(), transitions, yearly));
  }

  /** How far apart its greatest and least offsets are, in milliseconds. */
  long offsetSpread() {
    var seconds =
        Stream.of(
                Stream.of(rules.getOffset(FIRST)),
                rules.getTransitions().stream().map(ZoneOffsetTransition::getOffsetAfter),
                rules.getTransitionRules().stream().map(ZoneOffsetTransitionRule::getOffsetAfter))
            .flatMap(offsets -> offsets)
            .mapToLong(ZoneOffset::getTotalSeconds)
            .summaryStatistics();
    return 1000 * (seconds.getMax() - seconds.getMin());
  }

  private static String write(ZoneRules rules) {
    var changes = LongStream.builder().add(rules.getOffset(FIRST).getTotalSeconds());
    long previous = 0;
    for (ZoneOffsetTransition change : rules.getTransitions()) {
      if (change.getInstant().isAfter(FIRST)) {
        changes
            .add(change.toEpochSecond() - previous)
            .add(change.getOffsetAfter().getTotalSeconds());
        previous = change.toEpochSecond();
      }
    }
    return Stream.concat(
            Stream.of(changes.build()), rules.getTransitionRules().stream().map(PinnedZone::fields))
        .map(line -> line.mapToObj(n -> Long.toString(n, RADIX)).collect(Collectors.joining(" ")))
        .collect(Collectors.joining("\n"));
  }

  private static LongStream fields(ZoneOffsetTransitionRule rule) {
    return LongStream.of(
        rule.getMonth().getValue(),
        rule.getDayOfMonthIndicator(),
        rule.getDayOfWeek() == null ? 0 : rule.getDayOfWeek().getValue(),
        rule.getLocalTime().toSecondOfDay(),
        rule.isMidnightEndOfDay() ? 1 : 0,
        rule.getTimeDefinition().ordinal(),
        rule.getStandardOffset().getTotalSeconds(),
        rule.getOffsetBefore().getTotalSeconds(),
        rule.getOffsetAfter().getTotalSeconds());
  }

  private static ZoneOffsetTransitionRule yearlyRule(String line) {
    long[] fields = numbers(line);
    return ZoneOffsetTransitionRule.of(
        Month.of((int) fields[0]),
        (int) fields[1],
        fields[2] == 0 ? null : DayOfWeek.of((int) fields[2]),
        LocalTime.ofSecondOfDay(fields[3]),
        fields[4] == 1,
        ZoneOffsetTransitionRule.TimeDefinition.values()[(int) fields[5]],
        offset(fields[6]),
        offset(fields[7]),
        offset(fields[8]));
  }

  private static long[] numbers(String line) {
    return Stream.of(line.split(" ")).mapToLong(word -> Long.parseLong(word, RADIX)).toArray();
  }

  private static ZoneOffset offset(long seconds) {
    return ZoneOffset.ofTotalSeconds((int) seconds);
  }

  /** The zone of a call that {@linkplain Functor#readsCalendar reads the calendar}. */
  public static PinnedZone of(Term.Call call) {
    return read(((Term.Symbol) call.arguments().getLast()).value());
  }
}
