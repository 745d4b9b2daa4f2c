package dev.tallymark.cli.remote;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark schema}. */
@Command(
    name = "schema",
    description =
        "Shows the fleet's schema, or adds streams, static relations, columns and `late` to it.",
    footer = {
      "%nFILE is the whole schema. It may only add, and a new column needs a default, as in `weight: number = 0`. Any other difference is refused, and changes nothing.",
      "Example: tallymark schema schema.dl"
    })
public final class SchemaCommand extends RemoteCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "The new schema. It takes the admin's token.")
  private @Nullable Path file;

  // The server's `SchemaCalls` says why it is off.
  @Option(
      names = "--no-handover",
      description =
          "A program that can have no new version goes on, and counts rows once if they differ"
              + " only in an added column.")
  private boolean noHandover;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    JsonNode schema =
        file == null
            ? fleet.asAnalyst().get("/v1/schema")
            : fleet
                .asAdmin()
                .call("PUT", "/v1/schema" + (noHandover ? "?handover=false" : ""), read(file));
    schema.path("warnings").forEach(warning -> note("warning: " + warning.asString()));
    return show(
        schema,
        () -> {
          say("// Revision " + schema.path("revision").asInt(0));
          schema
              .path("streams")
              .valueStream()
              .filter(stream -> !stream.path("late").asBoolean())
              .forEach(
                  stream ->
                      say(
                          ".stream "
                              + declaration(stream)
                              + limit(stream, "offsite")
                              + limit(stream, "late")));
          schema.path("references").forEach(relation -> say(".reference " + declaration(relation)));
          schema.path("statics").forEach(relation -> say(".static " + declaration(relation)));
        });
  }

  private static String read(Path source) {
    try {
      return Files.readString(source);
    } catch (IOException e) {
      throw Failure.ofFile(source.toString(), e);
    }
  }

  private static String declaration(JsonNode relation) {
    return relation
        .path("columns")
        .valueStream()
        .map(SchemaCommand::column)
        .collect(Collectors.joining(", ", relation.path("name").asString() + "(", ")"));
  }

  private static String limit(JsonNode stream, String word) {
    long millis = stream.path(word + "_ms").asLong(-1);
    return millis < 0 ? "" : " " + word + " " + (millis == 0 ? "0s" : Times.exactly(millis));
  }

  private static String column(JsonNode column) {
    String role = column.path("role").asString();
    return column.path("name").asString()
        + ": "
        + column.path("type").asString()
        + (role.equals("plain") ? "" : " " + role)
        + (column.path("key").asBoolean(false) ? " key" : "")
        + (column.has("default") ? " = " + column.get("default") : "");
  }
}
