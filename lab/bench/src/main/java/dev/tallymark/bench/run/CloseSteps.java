package dev.tallymark.bench.run;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Where the wait for a close goes: how long after it was due it passed each step, by the nodes' own
 * notes. Those cover the last four minutes.
 *
 * <p>A depot counts by its own clock. A tally node counts from when the close was due by the
 * slowest depot's clock, as the wait for an answer does.
 */
public final class CloseSteps {
  /**
   * Each spread is over the closes.
   *
   * @param half when half of the nodes had passed the step
   * @param oftenLast the nodes that were last most often, and how often
   */
  public record Row(
      String step,
      Report.Spread half,
      Report.Spread nineTenths,
      Report.Spread slowest,
      Map<String, Long> oftenLast) {}

  private static final int NODES_SHOWN = 3;
  private static final int CLOCK_READINGS = 5;

  private final Timetable timetable;
  private final Peak peak;

  /** By step, close and node. */
  private final Map<String, Map<Long, Map<String, Long>>> steps = new LinkedHashMap<>();

  private CloseSteps(Timetable timetable, Peak peak) {
    this.timetable = timetable;
    this.peak = peak;
  }

  /** A node that does not answer is left out. */
  static List<Row> read(Http http, Run run) {
    var steps = new CloseSteps(run.timetable(), run.settings().peak());
    for (Cluster.Node node : run.cluster().nodes()) {
      if (node.isAtDepot()) {
        steps.add(node, notesOf(http, node), 0);
      }
    }
    for (Cluster.Node node : run.cluster().tallies()) {
      long shift = clockBehind(http, node) - run.timetable().offsets().behind("all");
      steps.add(node, notesOf(http, node), shift);
    }
    return steps.rows();
  }

  static List<String> lines(List<Row> rows) {
    String form = "%-36s%18s %18s %18s   %s";
    String heading =
        form.formatted(
            "ms after a close was due: p50, p99", "half of the nodes", "90%", "all", "often last");
    Stream<String> body =
        rows.stream()
            .map(
                row ->
                    form.formatted(
                        row.step,
                        text(row.half),
                        text(row.nineTenths),
                        text(row.slowest),
                        row.oftenLast));
    return rows.isEmpty() ? List.of() : Stream.concat(Stream.of(heading), body).toList();
  }

  private static String text(Report.Spread spread) {
    return spread.p50Ms() + ", " + spread.p99Ms();
  }

  private static JsonNode notesOf(Http http, Cluster.Node node) {
    Http.Reply reply = http.ask(HttpMethod.GET, node.url() + "/v1/stats/closes", "").join();
    return reply.status() == 200 ? reply.json() : MissingNode.getInstance();
  }

  /** As in {@link ClockOffsets}, the quickest call is trusted, and read in its middle. */
  private static long clockBehind(Http http, Cluster.Node node) {
    long quickest = Long.MAX_VALUE;
    long behind = 0;
    for (int i = 0; i < CLOCK_READINGS; i++) {
      long sent = Timetable.now();
      Http.Reply reply = http.ask(HttpMethod.GET, node.url() + "/v1/stats/closes", "").join();
      long took = Timetable.now() - sent;
      if (reply.status() == 200 && took < quickest) {
        quickest = took;
        behind = sent + took / 2 - reply.json().get("now_us").asLong();
      }
    }
    return behind;
  }

  private void add(Cluster.Node node, JsonNode notes, long shift) {
    for (JsonNode step : notes.path("steps")) {
      String name = (step.get("step").asString() + " " + step.path("lane").asString("")).strip();
      for (int i = 0; i < step.get("through").size(); i++) {
        long due = (step.get("through").get(i).asLong() + Settings.ALLOWANCE_MILLIS) * 1000;
        if (timetable.measures(due)) {
          steps
              .computeIfAbsent(
                  peak.isTimedApartAt(due, timetable) ? name + ", peak" : name,
                  _ -> new HashMap<>())
              .computeIfAbsent(due, _ -> new HashMap<>())
              .merge(node.name(), step.get("at_us").get(i).asLong() + shift - due, Math::min);
        }
      }
    }
  }

  private List<Row> rows() {
    var rows = new ArrayList<Row>();
    steps.forEach(
        (name, closes) -> {
          List<Finishes> all = closes.values().stream().map(Finishes::of).toList();
          rows.add(
              new Row(
                  name,
                  spread(all, Finishes::half),
                  spread(all, Finishes::nineTenths),
                  spread(all, Finishes::last),
                  Ranking.greatest(
                      all.stream().collect(groupingBy(Finishes::lastName, counting())),
                      NODES_SHOWN)));
        });
    return rows;
  }

  private static Report.Spread spread(List<Finishes> closes, ToLongFunction<Finishes> which) {
    var times = new Latency();
    closes.stream().mapToLong(which).forEach(times::add);
    return times.spread();
  }
}
