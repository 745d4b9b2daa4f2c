package dev.tallymark.bench.run;

import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
   * @param every each node's time for each close
   * @param slowest the slowest node's time for each close
   */
  public record Row(String step, Report.Spread every, Report.Spread slowest) {}

  private record Times(Latency every, Map<Long, Long> slowest) {}

  private static final int CLOCK_READINGS = 5;

  private final Timetable timetable;
  private final Map<String, Times> steps = new LinkedHashMap<>();

  private CloseSteps(Timetable timetable) {
    this.timetable = timetable;
  }

  /** A node that does not answer is left out. */
  static List<Row> read(Http http, Run run) {
    var steps = new CloseSteps(run.timetable());
    for (Cluster.Node node : run.cluster().nodes()) {
      if (node.isAtDepot()) {
        steps.add(notesOf(http, node), 0);
      }
    }
    for (Cluster.Node node : run.cluster().tallies()) {
      long shift = clockBehind(http, node) - run.timetable().offsets().behind("all");
      steps.add(notesOf(http, node), shift);
    }
    return steps.rows();
  }

  static List<String> lines(List<Row> rows) {
    String heading =
        "%-24s%9s %9s %9s %9s   %9s %9s %9s %9s"
            .formatted(
                "ms after a close was due",
                "nodes",
                "p50",
                "p99",
                "max",
                "slowest",
                "p50",
                "p99",
                "max");
    Stream<String> body =
        rows.stream()
            .map(row -> "%-24s%s   %s".formatted(row.step, row.every.text(), row.slowest.text()));
    return rows.isEmpty() ? List.of() : Stream.concat(Stream.of(heading), body).toList();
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

  private void add(JsonNode notes, long shift) {
    for (JsonNode step : notes.path("steps")) {
      String name = (step.get("step").asString() + " " + step.path("lane").asString("")).strip();
      Times times = steps.computeIfAbsent(name, _ -> new Times(new Latency(), new HashMap<>()));
      for (int i = 0; i < step.get("through").size(); i++) {
        long due = (step.get("through").get(i).asLong() + Settings.ALLOWANCE_MILLIS) * 1000;
        if (timetable.measures(due)) {
          long took = step.get("at_us").get(i).asLong() + shift - due;
          times.every.add(took);
          times.slowest.merge(due, took, Math::max);
        }
      }
    }
  }

  private List<Row> rows() {
    var rows = new ArrayList<Row>();
    steps.forEach(
        (name, times) -> {
          var slowest = new Latency();
          times.slowest.values().forEach(slowest::add);
          rows.add(new Row(name, times.every.spread(), slowest.spread()));
        });
    return rows;
  }
}
