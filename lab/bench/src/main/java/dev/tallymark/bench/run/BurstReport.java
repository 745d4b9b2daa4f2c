package dev.tallymark.bench.run;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the first programs cost the fleet, from the first deploy until all were live or the run's
 * patience ended. CPU is that of whole processes, so it includes the deploys and the live work.
 *
 * @param notLive how many programs of each shape were still not live
 * @param lastLive for the shapes that were last, the second at which all their programs were live
 */
public record BurstReport(
    double seconds,
    Map<String, Long> notLive,
    Map<String, Long> lastLive,
    long depotCpuMs,
    long hubCpuMs,
    long tallyCpuMs,
    long bytesOffHub) {
  private static final int SHAPES_SHOWN = 6;

  static BurstReport of(
      long begun,
      long ended,
      List<Analyst> programs,
      Meter before,
      Meter after,
      Predicate<Cluster.Node> atHub) {
    Map<String, Long> liveAt =
        programs.stream()
            .filter(one -> one.live().isPresent())
            .collect(
                toMap(
                    BurstReport::shapeOf,
                    one -> (one.live().getAsLong() - begun) / Timetable.SECOND,
                    Math::max));
    return new BurstReport(
        (double) (ended - begun) / Timetable.SECOND,
        countByShape(programs.stream().filter(one -> one.live().isEmpty())),
        liveAt.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .limit(SHAPES_SHOWN)
            .collect(toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max, LinkedHashMap::new)),
        after.growthSince(before, "cpu_ms", Cluster.Node::isAtDepot),
        after.growthSince(before, "cpu_ms", atHub),
        after.growthSince(before, "cpu_ms", Cluster.Node::isTally),
        after.growthSince(before, "bytes_off_site", atHub));
  }

  static Map<String, Long> countByShape(Stream<Analyst> programs) {
    return programs.collect(groupingBy(BurstReport::shapeOf, TreeMap::new, counting()));
  }

  private static String shapeOf(Analyst analyst) {
    return analyst.program().shape().name();
  }

  String text() {
    return String.format(
        Locale.ROOT,
        "%s %.1f s after the first deploy; last were %s%nCPU-s until then: depots %d, of which the hub %d; tally nodes %d",
        notLive.isEmpty() ? "all live" : "NOT LIVE: " + notLive + ",",
        seconds,
        lastLive,
        depotCpuMs / 1000,
        hubCpuMs / 1000,
        tallyCpuMs / 1000);
  }

  String textPerFact(Census census, int twins) {
    return String.format(
        Locale.ROOT,
        "that is, for each stored fact: %.2f us at a twin's node, %.2f us at the hub, and %.0f bytes off the hub",
        1e3 * tallyCpuMs / twins / census.facts(),
        1e3 * hubCpuMs / census.atHub(),
        (double) bytesOffHub / census.atHub());
  }
}
