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

/**
 * The reports in a directory as a Markdown table for each scenario. A cell has every run, oldest
 * first.
 */
record Table(Path directory) {
  private record Row(String title, String format, ToDoubleFunction<JsonNode> figure) {}

  private static final String MISSING = "/programs/missing/waits/";
  private static final String REGIONAL = "/programs/scans_per_region/waits/";
  private static final String EVALUATION = "/tally_nodes/cores/total";
  private static final String INGEST = "/depot_nodes/cores/total";
  private static final String CLIENTS = "/fleet/client_cores";

  private static final List<Row> WITH_A_FULL_WINDOW =
      List.of(
          whole("facts in the window", "/fleet/census/in_window"),
          whole("facts/s", "/ingest/facts_per_second"),
          millis("alert p50", MISSING + "all/p50_ms"),
          millis("alert p99", MISSING + "all/p99_ms"),
          millis("analysts' progress p99", "/fleet/progress/narrow analysts/p99_ms"),
          cores("tally nodes or Flink", EVALUATION),
          cores("depots or Kafka", INGEST),
          cores("clients", CLIENTS),
          cores("all", EVALUATION, INGEST, CLIENTS),
          new Row("one checkpoint, CPU-s", "%.1f", sum("/checkpoint_cpu_seconds")),
          whole("evaluating live heap MiB", "/fleet/footprint/tally/heap_mib"),
          whole("evaluating PSS MiB", "/tally_nodes/pss_mib/total"),
          whole("evaluating disk MiB", "/fleet/footprint/tally/disk_mib"),
          whole("ingest PSS MiB", "/depot_nodes/pss_mib/total"),
          whole("ingest disk MiB", "/fleet/footprint/depots/disk_mib"));

  private static final List<Row> WITH_A_FAULT =
      List.of(
          millis("alert p99", MISSING + "all/p99_ms"),
          millis("alert past its floor p99", MISSING + "past_floor/p99_ms"),
          millis("longest alert", MISSING + "all/max_ms"),
          millis("unpaused region p99", REGIONAL + "unpaused/p99_ms"));

  Path newFile(Scenario scenario, Side side) {
    return directory.resolve(prefix(scenario, side) + System.currentTimeMillis() + ".json");
  }

  String text() throws IOException {
    var lines = new ArrayList<String>();
    for (Scenario scenario : Scenario.values()) {
      if (reports(name -> name.startsWith(scenario + "-")).isEmpty()) {
        continue;
      }
      List<Side> sides = scenario.sides();
      lines.add(line(words(scenario), sides.stream().map(Table::words).toList()));
      lines.add(line("-", sides.stream().map(_ -> "-").toList()));
      for (Row row : scenario.hasFullWindow() ? WITH_A_FULL_WINDOW : WITH_A_FAULT) {
        var cells = new ArrayList<String>();
        for (Side side : sides) {
          cells.add(cell(row, scenario, side));
        }
        lines.add(line(row.title, cells));
      }
      lines.add("");
    }
    lines.add(
        "Answers checked: Tallymark %s; Flink %s."
            .formatted(verdict("-TALLYMARK"), verdict("-FLINK")));
    return String.join("\n", lines);
  }

  private String cell(Row row, Scenario scenario, Side side) throws IOException {
    return reports(name -> name.startsWith(prefix(scenario, side))).stream()
        .map(report -> String.format(Locale.ROOT, row.format, row.figure.applyAsDouble(report)))
        .collect(Collectors.joining(", "));
  }

  private String verdict(String side) throws IOException {
    List<JsonNode> reports = reports(name -> name.contains(side));
    long answers =
        reports.stream()
            .flatMap(
                report ->
                    Stream.concat(
                        report.get("programs").findValues("expected").stream(),
                        Stream.of(report.at("/fleet/analysts/verdict/expected"))))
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

  private static String line(String title, List<String> cells) {
    return "| " + title + " | " + String.join(" | ", cells) + " |";
  }

  private static String words(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** A figure that a report lacks counts as 0. */
  private static ToDoubleFunction<JsonNode> sum(String... pointers) {
    return report ->
        Stream.of(pointers).mapToDouble(pointer -> report.at(pointer).asDouble(0)).sum();
  }

  private static Row whole(String title, String pointer) {
    return new Row(title, "%.0f", sum(pointer));
  }

  private static Row millis(String title, String pointer) {
    return whole(title + " ms", pointer);
  }

  private static Row cores(String title, String... pointers) {
    return new Row("cores: " + title, "%.2f", sum(pointers));
  }
}
