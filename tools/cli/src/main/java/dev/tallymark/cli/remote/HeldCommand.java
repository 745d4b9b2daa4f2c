package dev.tallymark.cli.remote;

import java.io.IOException;
import java.util.ArrayList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark held}. */
@Command(
    name = "held",
    description =
        "Shows what would be answers, but for depots that are behind. None of it is final.",
    footer = "%nA scan at one of those depots may yet cancel any row.")
public final class HeldCommand extends RemoteCommand {
  @Parameters(paramLabel = "PROGRAM", description = "Its name.")
  private String name;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    JsonNode reply = fleet.asAnalyst().get(program(name) + "/held");
    if (reply.path("incomplete").asBoolean(false)) {
      note("There may be more than could be worked out.");
    }
    reply
        .path("suspended")
        .stringValueOpt()
        .ifPresent(why -> note(name + " is suspended, so none can be worked out: " + why));
    return show(reply, () -> print(reply.path("held")));
  }

  private void print(JsonNode rows) {
    if (rows.isEmpty()) {
      say("No row of " + name + " is known to be held back by a depot that is behind.");
      return;
    }
    var table = new Table("STATE", "AWAITS", "RELATION", "ROW");
    for (JsonNode held : rows) {
      var values = new ArrayList<String>();
      held.path("row")
          .forEachEntry(
              (column, value) -> values.add(column + "=" + Table.unambiguous(value.asString())));
      table.row(
          "NOT FINAL",
          WaitingCommand.some(held.path("awaits").valueStream().map(JsonNode::asString).toList()),
          held.path("relation").asString(),
          String.join("  ", values));
    }
    table.print(out());
  }
}
