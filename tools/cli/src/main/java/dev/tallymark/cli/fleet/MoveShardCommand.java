package dev.tallymark.cli.fleet;

import dev.tallymark.server.Json;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/**
 * {@code tallymark move-shard}. The fleet sees the move through, whatever becomes of this command.
 */
@Command(
    name = "move-shard",
    description =
        "Has two tally nodes run a shard. Those that ran it go on until both have good copies.")
public final class MoveShardCommand extends FleetCommand {
  private static final Duration LOOK = Duration.ofMillis(500);

  @Parameters(index = "0", paramLabel = "SHARD", description = "Its number, from 0.")
  private int shard;

  @Parameters(
      index = "1..2",
      arity = "2",
      paramLabel = "NODE",
      description = "To move one twin, name the one that stays and the new one.")
  private List<String> twins;

  // Saves waiting until the new twin has caught up. It is off so that success means that the move
  // is complete. Turn it on if you watch the move in another way. The gain was not measured. The
  // move is in journal/a-move-is-a-third-twin.md, which does not cover this switch.
  @Option(names = "--no-wait", description = "Returns once the move has begun.")
  private boolean noWait;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    var admin = new Admin(dir);
    Newcomers.requireApart(dir.config(), twins);
    String body = Json.object().set("twins", Json.tree(twins)).toString();
    JsonNode now = placement(admin.call("PUT", "/v1/shards/" + shard, body, "the move"));
    if (!now.path("leaving").isEmpty()) {
      System.out.printf(
          "Shard %d is moving to %s. Until then %s runs it too.%n",
          shard, twins, now.path("leaving"));
    }
    while (!noWait && !now.path("leaving").isEmpty()) {
      Thread.sleep(LOOK);
      now = placement(admin.call("GET", "/v1/tallies", "", "the move"));
    }
    if (!now.path("twins").equals(Json.tree(twins))) {
      throw new BadConfig(
          "Shard "
              + shard
              + " has been placed otherwise meanwhile, as it is if a new twin is silent or has no room: "
              + now);
    }
    if (now.path("leaving").isEmpty()) {
      System.out.printf("Shard %d runs on %s.%n", shard, twins);
    }
  }

  private JsonNode placement(JsonNode reply) {
    return reply.path("shards").path(shard);
  }
}
