package dev.tallymark.bench.run;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the first programs cost the fleet, from the first deploy until all were live or the run's
 * patience ended. CPU is that of whole processes, so it includes the deploys and the live work.
 *
 * @param notLive how many programs of each shape were still not live
 * @param lastLive for the shapes that were last, the second at which all their programs were live
 * @param live in seconds, of the programs that became live
 */
public record BurstReport(
    double seconds,
    Map<String, Long> notLive,
    Map<String, Long> lastLive,
    Optional<Finishes> live,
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
    return new BurstReport(
        (double) (ended - begun) / Timetable.SECOND,
        countByShape(programs.stream().filter(one -> one.live().isEmpty())),
        Ranking.greatest(liveSeconds(programs, begun, BurstReport::shapeOf), SHAPES_SHOWN),
        Optional.of(liveSeconds(programs, begun, one -> one.program().name()))
            .filter(times -> !times.isEmpty())
            .map(Finishes::of),
        after.growthSince(before, "cpu_ms", Cluster.Node::isAtDepot),
        after.growthSince(before, "cpu_ms", atHub),
        after.growthSince(before, "cpu_ms", Cluster.Node::isTally),
        after.growthSince(before, "bytes_off_site", atHub));
  }

  private static Map<String, Long> liveSeconds(
      List<Analyst> programs, long begun, Function<Analyst, String> group) {
    return programs.stream()
        .filter(one -> one.live().isPresent())
        .collect(
            toMap(group, one -> (one.live().getAsLong() - begun) / Timetable.SECOND, Math::max));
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
        "%s %.1f s after the first deploy; %slast were %s%nCPU-s until then: depots %d, of which the hub %d; tally nodes %d",
        notLive.isEmpty() ? "all live" : "NOT LIVE: " + notLive + ",",
        seconds,
        live.map(at -> "half after " + at.half() + ", 90% after " + at.nineTenths() + "; ")
            .orElse(""),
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
