package dev.tallymark.language.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CalendarPeriodsTest {
  private static final long YEAR = 365 * 86_400_000L;

  private static PinnedZone pinned(String name) {
    return PinnedZone.read(PinnedZone.pin(name).orElseThrow());
  }

  /** Instants on both sides of each change of the clocks from 1970 to 2040, and some others. */
  private static List<Long> tellingTimes(String zone) {
    var times = new ArrayList<>(List.of(0L, 57 * YEAR, 500 * YEAR + YEAR / 2));
    ZoneRules rules = ZoneId.of(zone).getRules();
    for (var change = rules.nextTransition(Instant.EPOCH);
        change != null && change.getInstant().toEpochMilli() < 70 * YEAR;
        change = rules.nextTransition(change.getInstant())) {
      long at = change.getInstant().toEpochMilli();
      times.addAll(List.of(at - 1, at, at + 1_800_000));
    }
    return times;
  }

  @Test
  void aPinnedZoneHasTheOffsetsOfTheRealOne() {
    for (String name : ZoneId.getAvailableZoneIds()) {
      ZoneRules real = ZoneId.of(name).getRules();
      ZoneRules copy = pinned(name).rules();
      assertThat(tellingTimes(name).stream().map(Instant::ofEpochMilli))
          .as(name)
          .allMatch(instant -> copy.getOffset(instant).equals(real.getOffset(instant)));
    }
  }

  @Test
  void theLawsHoldInEveryZoneAndAtTheEndsOfTime() {
    for (String name : ZoneId.getAvailableZoneIds()) {
      var times = new ArrayList<>(tellingTimes(name));
      times.addAll(
          List.of(Long.MIN_VALUE, Long.MAX_VALUE, 1L << 54, (1L << 54) + 1, -(1L << 54), -1L));
      for (String unit : name.hashCode() % 8 == 0 ? CalendarPeriods.UNITS : List.of("day")) {
        PinnedZone zone = pinned(name);
        long longest = new CalendarPeriods(unit, zone).longest();
        assertThat(times)
            .as("%s in %s", unit, name)
            .allMatch(
                time -> {
                  // A new object for each question, so that none is answered from the last period
                  // found.
                  long start = new CalendarPeriods(unit, zone).start(time);
                  long end = new CalendarPeriods(unit, zone).end(time);
                  return start <= time
                      && time <= end
                      && end - start < longest
                      && new CalendarPeriods(unit, zone).end(start) == end
                      && new CalendarPeriods(unit, zone).start(end) == start
                      && (end == Long.MAX_VALUE
                          || new CalendarPeriods(unit, zone).start(end + 1) == end + 1);
                });
      }
    }
  }

  @Test
  void theDayOnWhichClocksGoBackHasTwentyFiveHours() {
    var days = new CalendarPeriods("day", pinned("Europe/London"));
    long noon = Instant.parse("2026-10-25T12:00:00Z").toEpochMilli();
    assertThat(Instant.ofEpochMilli(days.start(noon))).isEqualTo("2026-10-24T23:00:00Z");
    assertThat(Instant.ofEpochMilli(days.end(noon))).isEqualTo("2026-10-25T23:59:59.999Z");
  }

  @Test
  void theDatabasesNamesThatJavaLeavesOutAreKnown() {
    long noon = Instant.parse("2027-07-01T12:00:00Z").toEpochMilli();
    Map.of("EST", 7, "MST", 5, "HST", 2, "ROC", 20)
        .forEach(
            (name, hour) ->
                assertThat(TimeFields.local(noon, pinned(name)).getHour()).isEqualTo(hour));
  }

  @Test
  void aPinnedZoneIsNotLookedUpAgain() {
    String renamed =
        PinnedZone.pin("Asia/Tokyo").orElseThrow().replace("Asia/Tokyo", "Europe/London");
    assertThat(TimeFields.local(0, PinnedZone.read(renamed)).getHour()).isEqualTo(9);
  }
}
