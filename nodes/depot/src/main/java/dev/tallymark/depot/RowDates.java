package dev.tallymark.depot;

import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.language.core.Reference;

/**
 * Where a stored change has its clock from, as its column {@link Reference#REQUEST} says. The
 * office needs that to put a source's next change of the key in its place.
 */
final class RowDates {
  /** The clock is the line's own. */
  static final long OWN = 0;

  /** The office gave it. Any odd number says so. */
  static final long STAMPED = 1;

  /** The row only ends one that could not be withdrawn, and says again what held before that. */
  static final long CONTINUED = 3;

  /** The office gave it to a source's line, which each later line of a source follows. */
  static final long STAMPED_FOR_SOURCE = -2;

  /** The same, but it is the time at which the source's record was written. */
  static final long WRITTEN = -4;

  private RowDates() {}

  /** The line had this clock, which was closed. */
  static long late(long clock) {
    return 2 * (clock - Reference.BEGINNING + 1);
  }

  /** Whether the row's line had this clock. */
  static boolean hasOwn(ReferenceRow row, long clock) {
    return row.request() == OWN ? row.clock() == clock : row.request() == late(clock);
  }

  static boolean isStamped(ReferenceRow row) {
    return row.request() % 2 != 0 || row.request() == STAMPED_FOR_SOURCE;
  }

  /** Whether the row is newer than a source's later line with this clock. */
  static boolean isNewerThan(ReferenceRow row, long clock) {
    long date = row.request();
    return (date == OWN || date % 2 != 0 ? row.clock() : date / 2 + Reference.BEGINNING - 1)
        > clock;
  }

  static ReferenceRow dated(ReferenceRow row, long clock, long date) {
    ReferenceRow timed = row.clock() == clock ? row : row.with(row.reference().clock(), clock);
    return timed.request() == date ? timed : timed.with(row.reference().request(), date);
  }
}
