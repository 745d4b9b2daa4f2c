package dev.tallymark.cli.remote;

import dev.tallymark.cli.source.TimeUnitOption;
import dev.tallymark.input.BadInput;
import dev.tallymark.input.TextInput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark static}. */
@Command(
    name = "static",
    description = "Lists the tables of a static relation, or gives it a new one from some time on.",
    footer = {
      "%nEvery program that reads it gets a new version at that time, or nothing changes.",
      "Example: tallymark static region region.facts --from 2027-02-01T00:00:00Z"
    })
public final class StaticCommand extends RemoteCommand {
  @Parameters(index = "0", paramLabel = "RELATION", description = "Its name.")
  private String name;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "FILE",
      description =
          "The whole new table, with tabs between its values, or as CSV or JSON. It takes the admin's token.")
  private @Nullable String file;

  @Option(
      names = "--from",
      paramLabel = "T",
      converter = Times.TimeConverter.class,
      description =
          "It holds for the answers that become final after this time. Default: the earliest time that no subscriber has passed.")
  private @Nullable Long from;

  @Option(
      names = "--no-header",
      description =
          "The first line is a row. A table of symbols alone needs this or a header, unless it has tabs and its name ends in .facts.")
  private boolean noHeader;

  @Option(
      names = "--no-handover",
      description = "No reader catches up, and one that lacks the facts to go on is suspended.")
  private boolean noHandover;

  @Mixin private TimeUnitOption timeUnit = new TimeUnitOption();

  private String query(String file) {
    var query = new StringJoiner("&", "?", "").add("time_unit=" + timeUnit.rule().unit());
    boolean isFactsFile = file.endsWith(".facts") || file.endsWith(".facts.gz");
    if (isFactsFile) {
      query.add("facts_file=true");
    }
    if (noHandover) {
      query.add("handover=false");
    }
    if (from != null) {
      query.add("from=" + from + "ms");
    }
    if (noHeader) {
      query.add("header=absent");
    } else if (!isFactsFile) {
      query.add("header=unknown");
    }
    return query.toString();
  }

  private static String textOf(String file) {
    try (InputStream bytes = file.equals("-") ? System.in : TextInput.open(Path.of(file))) {
      return TextInput.readAll(bytes);
    } catch (BadInput e) {
      throw Failure.usage(e.describe(file) + ".");
    } catch (IOException e) {
      throw Failure.ofFile(file, e);
    }
  }

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    String path = "/v1/statics/" + segment(name);
    if (file == null) {
      JsonNode reply = fleet.asAnalyst().get(path);
      var table = new Table("VERSION", "AUTHOR", "AFTER", "ROWS");
      for (JsonNode version : reply.path("versions")) {
        table.row(
            version.path("version").asString(),
            version.path("author").asString("-"),
            VersionCommands.time(version.path("from")),
            Table.number(version.path("rows").asLong()));
      }
      return show(reply, () -> table.print(out()));
    }
    // The call's unit is the table's, so the fleet cannot judge --from.
    refuseDoubtfulTimeOnAWallClock(fleet.asAdmin());
    JsonNode reply = fleet.asAdmin().call("PUT", path + query(file), textOf(file));
    reply.path("warnings").forEach(warning -> note("warning: " + warning.asString()));
    return show(
        reply,
        () ->
            say(
                "%s has version %d, for %s. It is read by %s, and has %s."
                    .formatted(
                        name,
                        reply.path("version").asInt(),
                        reply.path("from").isNumber()
                            ? "the answers after " + VersionCommands.time(reply.path("from"))
                            : "all answers",
                        Table.count(reply.path("programs").size(), "program"),
                        Table.count(reply.path("rows").asInt(), "row"))));
  }
}
