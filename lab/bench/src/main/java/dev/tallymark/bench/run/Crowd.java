package dev.tallymark.bench.run;

import dev.tallymark.bench.programs.Programs;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The analysts of a run: how many programs they have, and what they do meanwhile.
 *
 * @param shapes the only ones that they use, or empty for all
 * @param depotsNamed the size of the fleet whose depots, regions and routes they name, if that is
 *     larger than the one that runs
 */
public record Crowd(
    int programs,
    List<String> shapes,
    int replacedAMinute,
    Optional<Intruder> intruder,
    int depotsNamed) {
  public Crowd(
      int programs, List<String> shapes, int replacedAMinute, Optional<Intruder> intruder) {
    this(programs, shapes, replacedAMinute, intruder, 0);
  }

  /**
   * A program that is a burden, added at one of the measured seconds. Written like {@code
   * runaway@30}.
   */
  public record Intruder(String kind, int second) {
    private static final Pattern FORM = Pattern.compile("(\\w+)@(\\d{1,6})");

    public static Intruder parse(String text, int seconds) {
      Matcher parts = FORM.matcher(text);
      if (!parts.matches()
          || Programs.intruder(parts.group(1)).isEmpty()
          || Integer.parseInt(parts.group(2)) >= seconds) {
        throw new IllegalArgumentException(
            "an intruder is runaway, product, regex or backfill, and a measured second, as in runaway@30");
      }
      return new Intruder(parts.group(1), Integer.parseInt(parts.group(2)));
    }

    /** When it is added. */
    long moment(Timetable timetable) {
      return timetable.measuredFrom() + second * Timetable.SECOND + Timetable.SECOND / 2;
    }

    /** Otherwise it is a runaway, which can only be suspended. */
    boolean isBackfill() {
      return kind.equals("backfill");
    }
  }
}
