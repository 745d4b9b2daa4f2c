package dev.tallymark.input;

import java.util.LinkedHashMap;
import java.util.Map;

/** Applies {@link TimeUnitCheck} to the bare numbers in each time column of one table. */
public final class TableTimeCheck {
  /** The year 2100. */
  private static final long FAR_AHEAD = 4_102_444_800_000L;

  private final Map<Field, TimeUnitCheck> columns = new LinkedHashMap<>();

  void see(long time, Field field, long line) {
    if (!standsForNoTime(time)) {
      columns
          .computeIfAbsent(field, _ -> TimeUnitCheck.ofTableColumn())
          .see(time, field, line, true);
    }
  }

  /** Tables mark "always" and "never" with numbers that say nothing of the others' unit. */
  static boolean standsForNoTime(long time) {
    return time <= 0
        || (time >= FAR_AHEAD
            && (!TimeUnitCheck.isDateInAnotherUnit(time) || Long.toString(time).matches("10+|9+")));
  }

  void require() throws BadInput {
    for (TimeUnitCheck column : columns.values()) {
      column.require();
    }
  }
}
