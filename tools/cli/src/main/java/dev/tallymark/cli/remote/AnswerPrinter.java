package dev.tallymark.cli.remote;

import dev.tallymark.client.Event;
import dev.tallymark.server.Json;
import java.io.PrintWriter;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Prints answers as they come: for people, as JSON, or as the CSV of one output. */
final class AnswerPrinter {
  enum Format {
    TEXT,
    JSON,
    CSV
  }

  /** A spreadsheet would run such a symbol as a formula, and anyone can label a parcel. */
  private static final Pattern FORMULA = Pattern.compile("^\\s*[=+\\-@]|^[\\t\\r]");

  private final PrintWriter out;
  private final Format format;
  private final JsonNode outputs;

  /** {@code outputs} has the columns of each relation that is to be printed. */
  AnswerPrinter(PrintWriter out, Format format, JsonNode outputs) {
    this.out = out;
    this.format = format;
    this.outputs = outputs;
    if (format == Format.CSV) {
      if (outputs.size() != 1) {
        throw Failure.usage(
            "A CSV file holds one output. Choose with --relation: "
                + String.join(", ", outputs.propertyNames()));
      }
      Stream<String> names =
          outputs.values().iterator().next().valueStream().map(it -> it.path("name").asString());
      printCsv(Stream.concat(names, Stream.of("written_off")).toList());
    }
  }

  /** What to say of answers that are complete only without these sites. */
  static String withoutSites(List<String> writtenOff) {
    return "This leaves out what was lost at " + String.join(", ", writtenOff) + " (WRITTEN OFF).";
  }

  /** The sites that a reply names as written off. */
  static List<String> writtenOff(JsonNode reply) {
    return reply.path("written_off").valueStream().map(JsonNode::asString).toList();
  }

  /** Only the one relation, if it is named. */
  static JsonNode chosen(JsonNode outputs, @Nullable String relation) {
    if (relation == null) {
      return outputs;
    }
    if (!outputs.has(relation)) {
      throw Failure.usage("The outputs are " + String.join(", ", outputs.propertyNames()) + ".");
    }
    return Json.object().set(relation, outputs.get(relation));
  }

  void print(Event.Answer answer) {
    JsonNode columns = outputs.path(answer.relation());
    if (columns.isMissingNode()) {
      return;
    }
    switch (format) {
      case JSON -> out.println(answer.json());
      case CSV ->
          printCsv(
              Stream.concat(
                      columns.valueStream().map(column -> field(column, answer.row())),
                      Stream.of(String.join(" ", answer.writtenOff())))
                  .toList());
      case TEXT -> {
        List<String> times =
            columns
                .valueStream()
                .filter(column -> column.path("type").asString().equals("time"))
                .map(column -> column.path("name").asString())
                .toList();
        String label =
            (answer.catchUp() ? "  (catch-up)" : "")
                + (answer.writtenOff().isEmpty()
                    ? ""
                    : "  (WRITTEN OFF: " + String.join(", ", answer.writtenOff()) + ")");
        out.println(Table.printable(answer.relation() + "  " + text(answer.row(), times) + label));
      }
    }
  }

  /** As in {@code parcel=P1 at=1970-01-01T00:00:01Z}. */
  static String text(JsonNode row, List<String> times) {
    return String.join(
        "  ",
        row.propertyStream()
            .map(
                column ->
                    column.getKey()
                        + "="
                        + (times.contains(column.getKey())
                            ? Times.show(column.getValue().asLong())
                            : Table.unambiguous(column.getValue().asString())))
            .toList());
  }

  private static String field(JsonNode column, JsonNode row) {
    JsonNode value = row.path(column.path("name").asString());
    return switch (column.path("type").asString()) {
      case "time" -> Times.show(value.asLong());
      case "symbol" -> (FORMULA.matcher(value.asString()).find() ? "'" : "") + value.asString();
      default -> value.asString();
    };
  }

  private void printCsv(List<String> fields) {
    out.print(CSVFormat.RFC4180.format(fields.toArray()) + "\r\n");
  }
}
