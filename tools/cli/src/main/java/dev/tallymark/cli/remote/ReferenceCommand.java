package dev.tallymark.cli.remote;

import dev.tallymark.cli.source.TimeUnitOption;
import dev.tallymark.client.DepotClient;
import dev.tallymark.client.ReferenceClient;
import dev.tallymark.input.BadInput;
import dev.tallymark.input.Field;
import dev.tallymark.input.Fields;
import dev.tallymark.input.Row;
import dev.tallymark.input.RowReader;
import dev.tallymark.input.TextInput;
import dev.tallymark.language.core.Reference;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark reference}. */
@Command(
    name = "reference",
    description =
        "Gives a reference a whole snapshot, of which only what differs is stored, or prints its rows.",
    footer = {
      "%nThe first snapshot holds from the beginning of time, and a later one from the office's close.",
      "Example: tallymark reference account accounts.csv"
    })
public final class ReferenceCommand extends RemoteCommand {
  @Parameters(index = "0", paramLabel = "REFERENCE", description = "Its name.")
  private String name;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "FILE",
      description = "All its rows, as CSV with a header or as JSON, with no column for the clock.")
  private @Nullable Path file;

  @Option(
      names = "--ignore-column",
      paramLabel = "NAME",
      split = ",",
      description = "A column of the file that is to be left out.")
  private List<String> ignored = new ArrayList<>();

  @Mixin private TimeUnitOption timeUnit = new TimeUnitOption();

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    if (fleet.urls().isEmpty() && !fleet.depots().contains(Reference.OFFICE)) {
      throw Failure.usage(
          "The fleet has no office. Add one with `tallymark depot add office --office`.");
    }
    DepotClient office = fleet.writerAt(Reference.OFFICE).inMilliseconds();
    JsonNode columns = columnsIn(office.source().confirmedSchema());
    ReferenceClient reference = office.reference(name);
    if (file == null) {
      reference.current(out()::println);
      return Exit.DONE;
    }
    Path path = file;
    if ((Files.exists(path) && !Files.isRegularFile(path)) || path.toString().equals("-")) {
      throw Failure.usage(
          "A snapshot may have to be read again, so it must be a file, and no pipe.");
    }
    ReferenceClient.Difference sent;
    try {
      sent = reference.snapshot(sink -> read(path, columns, (_, row) -> sink.take(row)));
    } catch (ReferenceClient.BadRow e) {
      throw new Failure(
          Exit.NO,
          new BadInput(lineOf(e.number(), path, columns), String.valueOf(e.getMessage()))
                  .describe(path.toString())
              + ".");
    } catch (BadInput e) {
      throw new Failure(Exit.NO, e.describe(path.toString()) + ".");
    }
    return show(
        Json.object()
            .put("reference", name)
            .put("added", sent.added())
            .put("changed", sent.changed())
            .put("deleted", sent.deleted())
            .put("unchanged", sent.unchanged())
            .put("superseded", sent.superseded()),
        () ->
            say(
                "%s: %s added, %s changed, %s deleted, %s unchanged.%s"
                    .formatted(
                        name,
                        Table.number(sent.added()),
                        Table.number(sent.changed()),
                        Table.number(sent.deleted()),
                        Table.number(sent.unchanged()),
                        sent.superseded() == 0
                            ? ""
                            : " Rows that were not closed yet, and that it superseded: "
                                + Table.number(sent.superseded())
                                + ".")));
  }

  private JsonNode columnsIn(JsonNode schema) {
    if (!schema.path("depot").asString("").equals(Reference.OFFICE)) {
      throw Failure.usage("References are at the office, so --url must name its nodes.");
    }
    List<JsonNode> all = schema.path("references").valueStream().toList();
    return all.stream()
        .filter(one -> one.path("name").asString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                Failure.usage(
                    "There is no reference `%s`. The schema has %s."
                        .formatted(
                            name,
                            all.isEmpty()
                                ? "none"
                                : all.stream()
                                    .map(one -> one.path("name").asString())
                                    .collect(Collectors.joining(", ")))))
        .path("columns");
  }

  /** The office knows a row by its number alone. */
  private long lineOf(long number, Path path, JsonNode columns)
      throws IOException, InterruptedException {
    var rows = new AtomicLong();
    var found = new AtomicLong();
    try {
      read(
          path,
          columns,
          (line, _) -> found.set(rows.getAndIncrement() <= number ? line : found.get()));
    } catch (BadInput _) {
      // That fault lies further down.
    }
    return found.get();
  }

  private interface RowSink {
    void take(long line, String row) throws IOException, InterruptedException;
  }

  private void read(Path path, JsonNode columns, RowSink sink)
      throws IOException, InterruptedException {
    List<Field> all = Field.listOf(columns);
    int clock =
        columns.valueStream().map(one -> one.path("role").asString()).toList().indexOf("clock");
    var declared = new ArrayList<>(all);
    declared.set(clock, new Field(all.get(clock).name(), Field.Type.TIME, true));
    var fields = new Fields(declared, ignored, List::of);
    try (InputStream bytes = open(path)) {
      RowReader rows = RowReader.ofSnapshot(bytes, fields, timeUnit.rule());
      for (Row row = rows.next(); row != null; row = rows.next()) {

        if (row.value(clock) != null) {
          throw new BadInput(
              row.line(),
              "has the clock `%1$s`, and a snapshot has one time for all its rows. Leave it out with --ignore-column %1$s"
                  .formatted(all.get(clock).name()));
        }
        sink.take(row.line(), fields.json(row));
      }
    }
  }

  private static InputStream open(Path path) {
    try {
      return TextInput.open(path);
    } catch (IOException e) {
      throw Failure.ofFile(path.toString(), e);
    }
  }
}
