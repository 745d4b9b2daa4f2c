package dev.tallymark.cli.remote;

import static java.util.Objects.requireNonNull;

import dev.tallymark.input.BadInput;
import dev.tallymark.input.Field;
import dev.tallymark.input.Fields;
import dev.tallymark.input.Row;
import dev.tallymark.input.RowReader;
import dev.tallymark.input.TextInput;
import dev.tallymark.input.TimeRule;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Reads the files of one stream for {@code ingest}, and refuses what a depot would refuse. */
final class StreamFiles {
  private static final long MAX_CLOCK = 1L << 53;

  /**
   * How files are read.
   *
   * @param ignored each is a column's name, or a stream's and a column's with a point between
   */
  record Options(Optional<Character> delimiter, List<String> ignored, TimeRule times) {}

  @FunctionalInterface
  interface Sink {
    void take(Row row) throws InterruptedException;
  }

  private final Options options;
  private final Set<String> depots;
  private final Fields fields;
  private final int owner;
  private final int clock;
  private final long latestClock;

  /**
   * {@code columns} are as {@code GET /v1/schema} lists them. Rows may name only {@code depots}.
   */
  StreamFiles(
      String stream,
      JsonNode columns,
      Fields.Newest newest,
      Options options,
      Set<String> depots,
      long latestClock) {
    this.latestClock = latestClock;
    this.options = options;
    this.depots = depots;
    List<Field> known = Field.listOf(columns);
    List<String> ignored =
        options.ignored.stream()
            .map(name -> name.startsWith(stream + ".") ? name.substring(stream.length() + 1) : name)
            .toList();
    for (Field field : known) {
      if (!field.hasDefault() && ignored.stream().anyMatch(field.name()::equalsIgnoreCase)) {
        throw Failure.usage(
            "`%s` of `%s` has no default, so --ignore-column cannot leave it out."
                .formatted(field.name(), stream));
      }
    }
    fields = new Fields(known, ignored, newest).alsoTaking(Field.SALVAGED_FROM);
    List<String> roles = columns.valueStream().map(one -> one.path("role").asString("")).toList();
    owner = roles.indexOf("owner");
    clock = roles.indexOf("clock");
  }

  /** Unlike a pipe. */
  static boolean canBeReadTwice(String file) {
    return !file.equals("-") && Files.isRegularFile(Path.of(file));
  }

  /** Gives each row to the sink, or throws a {@link Failure}. */
  void read(String file, Sink sink) throws InterruptedException {
    try (InputStream bytes = file.equals("-") ? System.in : TextInput.open(Path.of(file))) {
      RowReader rows = RowReader.ofFacts(bytes, fields, options.delimiter, options.times);
      for (Row row = rows.next(); row != null; row = rows.next()) {
        check(row);
        sink.take(row);
      }
    } catch (BadInput e) {
      throw new Failure(Exit.NO, e.describe(nameOf(file)) + ".");
    } catch (IOException e) {
      throw Failure.ofFile(file, e);
    }
  }

  /** For a file behind which its depots close. One with a header and no rows is a quiet day's. */
  void requireContent(String file) {
    try (InputStream bytes = TextInput.open(Path.of(file))) {
      if (RowReader.isBlank(bytes)) {
        throw new Failure(
            Exit.NO,
            file
                + " is empty, as after an export that failed, and the load would close over its time. Export it again. If it has no rows, delete it or give it a header.");
      }
    } catch (BadInput e) {
      throw new Failure(Exit.NO, e.describe(file) + ".");
    } catch (IOException e) {
      throw Failure.ofFile(file, e);
    }
  }

  FactRow fact(String file, Row row) {
    return new FactRow(nameOf(file), row.line(), depotOf(row), fields.json(row));
  }

  long clockOf(Row row) {
    return (Long) requireNonNull(row.value(clock));
  }

  private String depotOf(Row row) {
    return (String) requireNonNull(row.value(owner));
  }

  private void check(Row row) throws BadInput {
    if (!depots.contains(depotOf(row))) {
      throw new BadInput(row.line(), "names a depot that is not in cluster.json, or not at --url");
    }
    if (clockOf(row) < -MAX_CLOCK || clockOf(row) > MAX_CLOCK) {
      throw new BadInput(row.line(), "has its clock more than 2^53 ms from 1970");
    }
    if (clockOf(row) > latestClock) {
      throw new BadInput(row.line(), "has its clock over a day ahead of the depots' time");
    }
  }

  private static String nameOf(String file) {
    return file.equals("-") ? "stdin" : file;
  }
}
