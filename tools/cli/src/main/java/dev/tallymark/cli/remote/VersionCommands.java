package dev.tallymark.cli.remote;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark programs versions} and {@code tallymark programs restore}. */
final class VersionCommands {
  private VersionCommands() {}

  @Command(name = "versions", description = "Lists a program's versions, oldest first.")
  static final class Versions extends RemoteCommand {
    @Parameters(paramLabel = "PROGRAM", description = "Its name.")
    private String name;

    @Option(names = "--diff", description = "Also shows how each differs from the one before.")
    private boolean diff;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      JsonNode reply = fleet.asAnalyst().get(program(name) + "/versions");
      var table = new Table("VERSION", "AUTHOR", "CAUSE", "AFTER", "THROUGH", "STATE");
      for (JsonNode version : reply.path("versions")) {
        table.row(
            version.path("version").asString(),
            version.path("author").asString(),
            version.path("cause").asString().replace('_', ' '),
            time(version.path("from")),
            time(version.path("through")),
            version.path("running").asBoolean() ? "running" : "ended");
      }
      return show(
          reply,
          () -> {
            table.print(out());
            reply
                .path("versions")
                .valueStream()
                .map(version -> version.path("diff").asString())
                .filter(text -> diff && !text.isEmpty())
                .forEach(text -> say("\n" + text));
          });
    }
  }

  @Command(name = "restore", description = "Makes a new version from the source of an earlier one.")
  static final class Restore extends RemoteCommand {
    @Parameters(index = "0", paramLabel = "PROGRAM", description = "Its name.")
    private String name;

    @Parameters(index = "1", paramLabel = "VERSION", description = "The number to go back to.")
    private int version;

    @Option(
        names = "--start",
        paramLabel = "T",
        converter = Times.TimeConverter.class,
        description = "Default: the earliest time that no subscriber has passed.")
    private @Nullable Long start;

    @Override
    Exit run(Fleet fleet) throws IOException, InterruptedException {
      String path = program(name) + "/versions/" + version + "/restore";
      JsonNode reply =
          ProgramsCommand.asOwnerOf(name, fleet)
              .call("POST", start == null ? path : path + "?start=" + sent(start), "");
      return show(reply, () -> say(DeployCommand.replaced(reply)));
    }
  }

  static String time(JsonNode time) {
    return time.isNumber() ? Times.show(time.asLong()) : "-";
  }
}
