package dev.tallymark.cli.remote;

import static java.util.Objects.requireNonNull;

import dev.tallymark.server.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns a file into facts of one stream. Its messages name lines and columns, and never a value.
 */
final class Rows {
  /** {@code line} is in the file, from 1; {@code fact} is one line of JSON. */
  record Row(String file, long line, String depot, String fact) {
    String place() {
      return file + ":" + line;
    }
  }

  @FunctionalInterface
  interface Sink {
    void take(Row row) throws InterruptedException;
  }

  /**
   * Gives the stream's columns as they are now, for a header that has others than the known ones.
   */
  @FunctionalInterface
  interface NewestColumns {
    JsonNode of(List<String> header) throws InterruptedException;
  }

  private final NewestColumns newest;
  private final String file;
  private final Map<String, String> types = new LinkedHashMap<>();
  private final Set<String> withDefaults = new HashSet<>();
  private final String owner;
  private final Sink sink;

  /** {@code columns} are as {@code GET /v1/streams} lists them. */
  Rows(String file, JsonNode columns, NewestColumns newest, Sink sink) {
    this.file = file;
    this.newest = newest;
    this.sink = sink;
    learn(columns);
    owner =
        columns
            .valueStream()
            .filter(column -> column.path("role").asString().equals("owner"))
            .findFirst()
            .orElseThrow()
            .path("name")
            .asString();
  }

  private void learn(JsonNode columns) {
    columns.forEach(
        column -> types.put(column.path("name").asString(), column.path("type").asString()));
    columns
        .valueStream()
        .filter(column -> column.has("default"))
        .forEach(column -> withDefaults.add(column.path("name").asString()));
  }

  /** A file that begins with a brace is NDJSON, and any other is CSV. */
  void read(BufferedReader text, char delimiter) throws IOException, InterruptedException {
    long skipped = 0;
    text.mark(1);
    int first = text.read();
    // Spreadsheets begin with a byte order mark.
    for (; first == '\uFEFF' || Character.isWhitespace(first); first = text.read()) {
      skipped += first == '\n' ? 1 : 0;
      text.mark(1);
    }
    text.reset();
    if (first == '{') {
      ndjson(text, skipped);
    } else if (first >= 0) {
      csv(text, delimiter, skipped);
    }
  }

  private void ndjson(BufferedReader text, long skipped) throws IOException, InterruptedException {
    long number = skipped;
    for (String line = text.readLine(); line != null; line = text.readLine()) {
      number++;
      if (!line.isBlank()) {
        sink.take(new Row(file, number, ownerOf(line, number), line));
      }
    }
  }

  private String ownerOf(String line, long number) {
    try {
      return Json.MAPPER
          .readTree(line)
          .path(owner)
          .stringValueOpt()
          .orElseThrow(
              () -> wrong(number, "has no string `" + owner + "`, which says whose fact it is"));
    } catch (JacksonException _) {
      throw wrong(number, "is not one JSON object");
    }
  }

  private void csv(BufferedReader text, char delimiter, long skipped)
      throws IOException, InterruptedException {
    long line = skipped + 1;
    List<String> header = null;
    // This parser hands a row over without waiting for the next to begin, which a pipe needs.
    try (CSVParser parser = CSVFormat.RFC4180.builder().setDelimiter(delimiter).get().parse(text)) {
      for (CSVRecord row : parser) {
        List<String> cells = row.toList();
        if (header == null) {
          header = checked(cells, line);
          if (!types.keySet().containsAll(header)) {
            learn(newest.of(header));
            header = checked(cells, line);
          }
        } else if (cells.size() > 1 || !String.join("", cells).isBlank()) {
          ObjectNode fact = fact(header, cells, line);
          sink.take(new Row(file, line, fact.get(owner).asString(), fact.toString()));
        }
        line = skipped + parser.getCurrentLineNumber() + 1;
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw wrong(line, "has a quote that is not closed, or text after one");
      }
      throw requireNonNull(e.getCause());
    }
  }

  private List<String> checked(List<String> cells, long line) {
    List<String> header = cells.stream().map(String::strip).toList();
    List<String> wanting =
        types.keySet().stream()
            .filter(name -> header.contains(name) || !withDefaults.contains(name))
            .filter(name -> Collections.frequency(header, name) != 1)
            .toList();
    if (!wanting.isEmpty()) {
      throw wrong(
          line, "must name each column once, and does not so name " + String.join(", ", wanting));
    }
    return header;
  }

  /** Columns that the stream does not have are left out. */
  private ObjectNode fact(List<String> header, List<String> cells, long line) {
    if (cells.size() != header.size()) {
      throw wrong(
          line,
          "has "
              + Table.count(cells.size(), "field")
              + ", and the first line has "
              + header.size());
    }
    ObjectNode fact = Json.object();
    types.forEach(
        (name, type) -> {
          if (!header.contains(name)) {
            return; // it has a default
          }
          String cell = cells.get(header.indexOf(name));
          try {
            switch (type) {
              case "symbol" -> fact.put(name, cell);
              case "float" -> fact.put(name, new BigDecimal(cell.strip()));
              // The depot judges what is a time.
              case String _ when type.equals("time") && cell.contains(":") ->
                  fact.put(name, cell.strip().replace(' ', 'T'));
              default -> fact.put(name, new BigInteger(cell.strip()));
            }
          } catch (NumberFormatException _) {
            throw wrong(
                line,
                "has no "
                    + type
                    + " in `"
                    + name
                    + "`"
                    + (type.equals("time")
                        ? ": write milliseconds, or as in 2027-01-04T09:30:00Z"
                        : ""));
          }
        });
    return fact;
  }

  private Failure wrong(long line, String what) {
    return new Failure(Exit.NO, file + ":" + line + ": this line " + what + ".");
  }
}
