package dev.tallymark.cli.remote;

import dev.tallymark.client.Calls;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark waiting}. */
@Command(
    name = "waiting",
    description = "Says why an answer is not here yet: which depots hold it back.")
public final class WaitingCommand extends RemoteCommand {
  private static final int ROWS = 20;
  private static final int NAMED = 3;
  private static final long NEVER_CLOSED = -1;

  @Parameters(paramLabel = "PROGRAM", description = "Its name.")
  private String name;

  @Option(
      names = "--all",
      description = "Lists them all, and not only the " + ROWS + " furthest behind.")
  private boolean all;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    Calls tally = fleet.asAnalyst();
    JsonNode reply = tally.get(program(name) + "/waiting");
    String state = ProgramsCommand.state(ProgramsCommand.asFarAsKnown(tally, name));
    if (!state.equals("running")) {
      note(name + " is " + state + ".");
    }
    return show(
        reply,
        () -> {
          print(reply);
          reply.path("troubles").forEach(trouble -> say("\n" + describe(trouble)));
        });
  }

  private void print(JsonNode reply) {
    JsonNode rows = reply.path("depots");
    if (rows.isEmpty()) {
      say("No answer of " + name + " waits for a depot.");
      return;
    }
    var table = new Table("DEPOT", "STREAM", "CLOSED THROUGH", "NEEDED", "SHORT BY");
    rows.valueStream()
        .limit(all ? Long.MAX_VALUE : ROWS)
        .forEach(
            row -> {
              long through = row.path("through").asLong();
              long needed = row.path("needed").asLong();
              table.row(
                  row.path("depot").asString(),
                  row.path("stream").asString(),
                  through == NEVER_CLOSED ? "nothing yet" : Times.show(through),
                  Times.show(needed),
                  through == NEVER_CLOSED || needed == Time.FOR_EVER
                      ? ""
                      : Times.roughly(needed - through));
            });
    table.print(out());
    if (!all && rows.size() > ROWS) {
      say("and " + (rows.size() - ROWS) + " more, which --all lists.");
    }
  }

  static String describe(JsonNode trouble) {
    return trouble.path("depot").asString() + ": " + trouble.path("detail").asString();
  }

  static List<String> depots(JsonNode reply) {
    return reply
        .path("depots")
        .valueStream()
        .map(row -> row.path("depot").asString())
        .distinct()
        .toList();
  }

  static String some(List<String> names) {
    return names.size() <= NAMED
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, NAMED)) + " and " + (names.size() - NAMED) + " more";
  }
}
