package dev.tallymark.tally.twin;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.link.RowPace;
import dev.tallymark.tally.arrange.RowIntake;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Keeps the terms for a twin's arrangements up to date, for as long as there are any. */
final class RowPacer {
  /** How soon the depots that wait with an arrangement hear that they may go on. */
  private static final long ROW_PACE_MILLIS = 10;

  /**
   * Pacing visits each depot for each arrangement that is behind or short of room, so it waits
   * longer for so many.
   */
  private static final int PLACES_A_MILLI = 50;

  private static final int USUAL_BACKFILLS = 8;

  private final Clock clock;
  private final RowIntake rows;
  private final Terms terms;
  private final Supplier<List<String>> depots;
  private final Predicate<String> isHeard;
  private final Alarm alarm;
  private long places;

  /** {@code depots} are those that have not been written off. */
  RowPacer(
      Clock clock,
      RowIntake rows,
      Terms terms,
      Supplier<List<String>> depots,
      Predicate<String> isHeard) {
    this.clock = clock;
    this.rows = rows;
    this.terms = terms;
    this.depots = depots;
    this.isHeard = isHeard;
    alarm = new Alarm(clock, this::pace);
  }

  void pace() {
    List<String> all = depots.get();
    RowPace pace = rows.pace(all, isHeard, clock.steadyMillis());
    terms.setRowPace(pace);
    places = (long) all.size() * (USUAL_BACKFILLS + pace.stops().size());
    if (!pace.equals(RowPace.FREE) || rows.isAnyBehind()) {
      soon();
    }
  }

  void soon() {
    alarm.within(ROW_PACE_MILLIS + places / PLACES_A_MILLI);
  }

  void stop() {
    alarm.stop();
  }
}
