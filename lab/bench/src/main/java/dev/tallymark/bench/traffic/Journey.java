package dev.tallymark.bench.traffic;

import dev.tallymark.bench.traffic.Geography.Route;

/**
 * One trailer's way along a route, with the same bags of parcels from pickup to delivery.
 *
 * @param number distinct for each journey of a run
 * @param sealed whether only its containers are scanned at the stops in between
 * @param times when each step starts, rising
 */
@SuppressWarnings("ArrayRecordComponent")
record Journey(
    long number, Dice dice, Route route, int bags, boolean sealed, long due, long[] times) {
  static final long MINUTE = 60_000;
  static final long HOUR = 60 * MINUTE;
  static final long DAY = 24 * HOUR;

  /** No journey lasts this long. */
  static final long LONGEST = 8 * DAY;

  /** The work of one step is over within this, and the next step starts later. */
  static final long STEP = 20 * MINUTE;

  private static final double SEALED = 0.15;
  private static final double JAMMED = 0.12;
  private static final double SILENT = 0.03;

  enum Work {
    PICKUP,
    PACK,
    DEPART,
    ARRIVE,
    OUT,
    DELIVER
  }

  /** {@code born} is on an even scale, which the waves squeeze and stretch into event time. */
  static Journey plan(long number, Dice dice, Route route, int bags, long born, boolean waves) {
    int legs = route.stops().size() - 1;
    long[] times = new long[2 * legs + 4];
    int troubled = 3 + 2 * dice.at("troubled leg").below(legs);
    long lost =
        dice.at("silent").chance(SILENT)
            ? dice.at("silence").between(25 * HOUR, 44 * HOUR)
            : dice.at("jammed").chance(JAMMED) ? dice.at("jam").between(HOUR, 9 * HOUR) : 0;
    long now = born;
    for (int step = 0; step < times.length; step++) {
      now += wait(work(step, times.length), dice.at(step)) + (step == troubled ? lost : 0);
      times[step] = waves ? nightWave(now) : now;
    }
    long due = times[times.length - 1] - lost + 2 * HOUR;
    if (waves) {
      long overnight = untilMorning(times[times.length - 2]);
      times[times.length - 2] += overnight;
      times[times.length - 1] += overnight;
      due += overnight;
    }
    return new Journey(number, dice, route, bags, dice.at("sealed").chance(SEALED), due, times);
  }

  int steps() {
    return times.length;
  }

  Work work(int step) {
    return work(step, times.length);
  }

  /** The position on the route where a step is done. */
  int stop(int step) {
    return Math.clamp((step - 1) / 2, 0, route.stops().size() - 1);
  }

  String depot(int step) {
    return route.stops().get(stop(step));
  }

  private static Work work(int step, int steps) {
    if (step < 2) {
      return step == 0 ? Work.PICKUP : Work.PACK;
    }
    if (step >= steps - 2) {
      return step == steps - 2 ? Work.OUT : Work.DELIVER;
    }
    return step % 2 == 0 ? Work.DEPART : Work.ARRIVE;
  }

  private static long wait(Work work, Dice dice) {
    return switch (work) {
      case PICKUP -> 0;
      case PACK -> dice.between(HOUR, 4 * HOUR);
      case DEPART, OUT -> dice.between(HOUR, 7 * HOUR);
      case ARRIVE -> dice.between(4 * HOUR, 11 * HOUR);
      case DELIVER -> dice.between(HOUR, 5 * HOUR);
    };
  }

  // Rises with a slope from 1/2 at midnight to 3/2 at noon, so work is densest at midnight.
  private static long nightWave(long time) {
    double angle = 2 * Math.PI * Math.floorMod(time, DAY) / DAY;
    return time - (long) (StrictMath.sin(angle) * DAY / (4 * Math.PI));
  }

  // Vans leave from 07:00 to 15:00. The other sixteen hours' vans are spread over those eight.
  private static long untilMorning(long time) {
    long sinceEvening = Math.floorMod(time - 15 * HOUR, DAY);
    return sinceEvening >= 16 * HOUR ? 0 : 16 * HOUR - sinceEvening / 2;
  }
}
