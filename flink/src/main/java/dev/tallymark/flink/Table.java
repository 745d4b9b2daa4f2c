package dev.tallymark.flink;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The reports in a directory as one Markdown table. A cell has every run, oldest first. */
record Table(Path directory) {
  private record Row(
      Scenario scenario,
      String title,
      String format,
      Side flink,
      ToDoubleFunction<JsonNode> figure) {}

  private static final String MISSING = "/programs/missing/waits/";
  private static final String REGIONAL = "/programs/scans_per_region/waits/";

  private static final List<Row> ROWS =
      List.of(
          millis(Scenario.STEADY, "alert p50 ms", MISSING + "all/p50_ms"),
          millis(Scenario.STEADY, "alert p99 ms", MISSING + "all/p99_ms"),
          new Row(
              Scenario.STEADY,
              "alert p50 ms, Kafka syncing",
              "%.1f",
              Side.FLINK_SYNCING,
              at(MISSING + "all/p50_ms")),
          new Row(
              Scenario.STEADY,
              "alert p99 ms, Kafka syncing",
              "%.1f",
              Side.FLINK_SYNCING,
              at(MISSING + "all/p99_ms")),
          millis(Scenario.STEADY, "regional p50 ms", REGIONAL + "all/p50_ms"),
          millis(Scenario.STEADY, "regional p99 ms", REGIONAL + "all/p99_ms"),
          millis(Scenario.STEADY, "close acked p99 ms", "/ingest/close/p99_ms"),
          cores("evaluating cores", "/tally_nodes/cores/total"),
          cores("ingest cores", "/depot_nodes/cores/total"),
          millis(Scenario.DEPOT_PAUSES, "alert p99 ms", MISSING + "all/p99_ms"),
          millis(Scenario.DEPOT_PAUSES, "alert past floor p99 ms", MISSING + "past_floor/p99_ms"),
          millis(Scenario.DEPOT_PAUSES, "unpaused region p99 ms", REGIONAL + "unpaused/p99_ms"),
          new Row(
              Scenario.DEPOT_PAUSES,
              "same, Flink by hand",
              "%.1f",
              Side.FLINK_BY_HAND,
              at(REGIONAL + "unpaused/p99_ms")),
          millis(Scenario.PAUSE, "longest alert ms", MISSING + "all/max_ms"),
          millis(Scenario.KILL, "longest alert ms", MISSING + "all/max_ms"),
          new Row(Scenario.PEAK, "facts/s", "%.0f", Side.FLINK, at("/ingest/facts_per_second")),
          millis(Scenario.PEAK, "alert p99 ms", MISSING + "all/p99_ms"),
          perMillion("evaluating CPU-s/M", "/tally_nodes/cores/total"),
          perMillion("busiest process CPU-s/M", "/tally_nodes/cores/max"),
          perMillion("ingest CPU-s/M", "/depot_nodes/cores/total"));

  Path newFile(Scenario scenario, Side side) {
    return directory.resolve(prefix(scenario, side) + System.currentTimeMillis() + ".json");
  }

  String text() throws IOException {
    var lines = new ArrayList<>(List.of("| | Tallymark | Flink |", "|-|-|-|"));
    for (Row row : ROWS) {
      String ours = cell(row, Side.TALLYMARK);
      String theirs = cell(row, row.flink);
      if (!(ours + theirs).isEmpty()) {
        lines.add("| %s: %s | %s | %s |".formatted(words(row.scenario), row.title, ours, theirs));
      }
    }
    lines.add("| answers checked | %s | %s |".formatted(verdict("-TALLYMARK"), verdict("-FLINK")));
    return String.join("\n", lines);
  }

  private String cell(Row row, Side side) throws IOException {
    return reports(name -> name.startsWith(prefix(row.scenario, side))).stream()
        .map(report -> String.format(Locale.ROOT, row.format, row.figure.applyAsDouble(report)))
        .collect(Collectors.joining(", "));
  }

  private String verdict(String side) throws IOException {
    List<JsonNode> reports = reports(name -> name.contains(side));
    long answers =
        reports.stream()
            .flatMap(report -> report.findValues("expected").stream())
            .mapToLong(JsonNode::asLong)
            .sum();
    long failed = reports.stream().filter(report -> !report.get("right").asBoolean()).count();
    return answers + (failed == 0 ? ", all right" : ", FAILED in " + failed + " runs");
  }

  private List<JsonNode> reports(Predicate<String> named) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> named.test(file.getFileName().toString()))
          .sorted()
          .map(JsonMapper.shared()::readTree)
          .toList();
    }
  }

  private static String prefix(Scenario scenario, Side side) {
    return scenario + "-" + side + "-";
  }

  private static String words(Scenario scenario) {
    return scenario.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static ToDoubleFunction<JsonNode> at(String pointer) {
    return report -> report.requiredAt(pointer).asDouble();
  }

  private static Row millis(Scenario scenario, String title, String pointer) {
    return new Row(scenario, title, "%.1f", Side.FLINK, at(pointer));
  }

  private static Row cores(String title, String pointer) {
    return new Row(Scenario.STEADY, title, "%.2f", Side.FLINK, at(pointer));
  }

  private static Row perMillion(String title, String cores) {
    return new Row(
        Scenario.PEAK,
        title,
        "%.2f",
        Side.FLINK,
        report ->
            1e6
                * at(cores).applyAsDouble(report)
                / at("/ingest/facts_per_second").applyAsDouble(report));
  }
}
