package dev.tallymark.input;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Applies {@link TimeUnitCheck} to the bare numbers in each time column of one table. A column may
 * hold lengths of time, and 14 days in milliseconds are also a date in seconds. So a column passes
 * if all its numbers are round lengths.
 */
public final class TableTimeCheck {
  private static final long SECOND = 1000;
  private static final long HOUR = 3600 * SECOND;

  /** The year 2100. */
  private static final long FAR_AHEAD = 4_102_444_800_000L;

  private final TimeUnitCheck.Calendar calendar;
  private final LocalDate today;
  private final Map<Field, TimeUnitCheck> columns = new LinkedHashMap<>();
  private final Set<TimeUnitCheck> notAllRound = new LinkedHashSet<>();

  TableTimeCheck(TimeUnitCheck.Calendar calendar, LocalDate today) {
    this.calendar = calendar;
    this.today = today;
  }

  /** For a table that a fleet is to keep. */
  public static TableTimeCheck ofFleet(boolean wallClock) {
    return new TableTimeCheck(
        wallClock ? TimeUnitCheck.Calendar.REAL : TimeUnitCheck.Calendar.UNKNOWN,
        LocalDate.now(ZoneOffset.UTC));
  }

  void see(long time, Field field, long line) {
    if (standsForNoTime(time)) {
      return;
    }
    TimeUnitCheck column = columns.computeIfAbsent(field, _ -> TimeUnitCheck.ofTableColumn(today));
    column.see(time, field, line, true);
    if (time % (time < HOUR ? SECOND : HOUR) != 0 || time >= TimeUnitCheck.SMALL_BELOW) {
      notAllRound.add(column);
    }
  }

  /** Tables mark "always" and "never" with numbers that say nothing of the others' unit. */
  private static boolean standsForNoTime(long time) {
    return time <= 0
        || (time >= FAR_AHEAD
            && (!TimeUnitCheck.isDateInAnotherUnit(time) || Long.toString(time).matches("10+|9+")));
  }

  void require() throws BadInput {
    for (TimeUnitCheck column : notAllRound) {
      column.require(calendar);
    }
  }
}
