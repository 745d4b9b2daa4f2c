package dev.tallymark.cli.remote;

import dev.tallymark.server.Json;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark depot write-off}. */
@Command(
    name = "write-off",
    description = "Gives up a site that is destroyed, so that answers go on without its facts.",
    footer = "%nNever use it for a site that is only cut off. Read docs/runbook.md first.")
final class WriteOffCommand extends RemoteCommand {
  @Parameters(paramLabel = "DEPOT", description = "Its name.")
  private String depot;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "For the audit log.")
  private String reason;

  @Option(names = "--yes", description = "Confirms it.")
  private boolean confirmed;

  @Override
  Duration usualTimeout() {
    return Duration.ofMinutes(2);
  }

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    if (!confirmed) {
      throw Failure.usage(
          "Answers would be decided without the facts of "
              + depot
              + ", and some may be untrue. That cannot be undone. Add --yes to go ahead.");
    }
    String body = Json.object().put("reason", reason).toString();
    JsonNode reply =
        fleet.asAdmin().call("POST", "/v1/depots/" + segment(depot) + "/write-off", body);
    return show(
        reply, () -> say(depot + " is written off. Answers that rest on that are labeled."));
  }
}
