package dev.tallymark.input;

import dev.tallymark.input.TimeUnitCheck.Reading;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link TimeUnitCheck} to the bare numbers in each time column of one table. Such a column
 * may hold round lengths of time, and 14 days are also a date in seconds.
 */
public final class TableTimeCheck {
  /** The year 2100. */
  private static final long FAR_AHEAD = 4_102_444_800_000L;

  /** About three years. */
  private static final long LONGEST_LENGTH = 100_000_000_000L;

  private static final long SECOND = 1000;
  private static final long HOUR = 3600 * SECOND;

  private static final class Seen {
    @Nullable BadInput firstDate;
    @Nullable BadInput firstRoundDate;

    /** Dates would all have the same one. */
    final Set<Optional<Reading>> readingsOfRound = new HashSet<>();
  }

  private final Map<Field, Seen> columns = new LinkedHashMap<>();

  void see(long time, Field field, long line) {
    if (standsForNoTime(time)) {
      return;
    }
    Seen seen = columns.computeIfAbsent(field, _ -> new Seen());
    Optional<Reading> other = TimeUnitCheck.otherReading(time);
    String wayOut = TimeUnitCheck.SPELL_IT + ", or put `ms` after it if it is right";
    if (time < LONGEST_LENGTH && time % (time < HOUR ? SECOND : HOUR) == 0) {
      seen.readingsOfRound.add(other);
      if (other.isPresent() && seen.firstRoundDate == null) {
        seen.firstRoundDate = other.get().refusal(field, line, wayOut);
      }
    } else if (other.isPresent() && seen.firstDate == null) {
      seen.firstDate = other.get().refusal(field, line, wayOut);
    }
  }

  /** Tables mark "always" and "never" with numbers that say nothing of the others' unit. */
  private static boolean standsForNoTime(long time) {
    return time <= 0
        || (time >= FAR_AHEAD
            && (!TimeUnitCheck.isDateInAnotherUnit(time) || Long.toString(time).matches("10+|9+")));
  }

  void require() throws BadInput {
    for (Seen seen : columns.values()) {
      if (seen.firstRoundDate != null && seen.readingsOfRound.size() == 1) {
        throw seen.firstRoundDate;
      }
      if (seen.firstDate != null) {
        throw seen.firstDate;
      }
    }
  }
}
