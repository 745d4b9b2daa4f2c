package dev.tallymark.bench.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * The memory and disk of all nodes of each role, in MiB, so many days after the first fact. Tally
 * nodes on this machine collect their garbage first, so their heap is what is live.
 */
public record Footprint(double day, Role depots, Role tally) {
  public record Role(long pssMib, long heapMib, long diskMib) {
    static Role of(Meter meter, Predicate<Cluster.Node> nodes) {
      return new Role(
          meter.total("pss_bytes", nodes) >> 20,
          meter.total("heap_used_bytes", nodes) >> 20,
          meter.total("disk_bytes", nodes) >> 20);
    }

    private String text() {
      return "%12d %9d %9d".formatted(pssMib, heapMib, diskMib);
    }
  }

  static final Footprint NONE = new Footprint(0, new Role(0, 0, 0), new Role(0, 0, 0));

  static final String HEADING =
      "%-10s%12s %9s %9s%12s %9s %9s"
          .formatted("day, MiB", "depots' PSS", "heap", "disk", "tally PSS", "heap", "disk");

  private static final double DAY = 86_400_000;

  static Footprint of(long time, Role depots, Role tally) {
    return new Footprint(time / DAY, depots, tally);
  }

  static Footprint read(long time, Http http, Cluster cluster) throws InterruptedException {
    cluster.tallies().forEach(node -> Jcmd.run(node, "GC.run"));
    Meter meter = Meter.read(http, cluster);
    return of(time, Role.of(meter, Cluster.Node::isAtDepot), Role.of(meter, Cluster.Node::isTally));
  }

  /** Takes readings all through a run, if its settings ask for them. */
  static List<Footprint> watch(Http http, Run run) throws InterruptedException {
    var readings = new ArrayList<Footprint>();
    Timetable timetable = run.timetable();
    int gap = run.settings().watchSeconds();
    for (long second = gap;
        gap > 0 && timetable.second(second) <= timetable.measuredUntil();
        second += gap) {
      // Clear of the close, which a reading would delay.
      Timetable.sleepUntil(timetable.second(second) + Timetable.SECOND / 4);
      readings.add(
          read(
              timetable.eventTime(timetable.second(second)) - run.settings().history().from(),
              http,
              run.cluster()));
      System.err.println((readings.size() == 1 ? HEADING + "\n" : "") + readings.getLast().text());
    }
    return readings;
  }

  String text() {
    return String.format(Locale.ROOT, "%-10.1f%s%s", day, depots.text(), tally.text());
  }
}
