package dev.tallymark.cli.fleet;

import dev.tallymark.node.fleet.Generation;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark reshard}. The fleet sees it through, whatever becomes of this command. */
@Command(
    name = "reshard",
    description = "Changes the number of shards, while the fleet answers. It is safe to run again.",
    footer =
        "%nIt exits with 1 if only programs are left that cannot move, and says what to do with them.")
public final class ReshardCommand extends FleetCommand {
  private static final String PATH = "/v1/resharding";
  private static final Duration LOOK = Duration.ofSeconds(1);
  private static final int RUNS_NAMED = 10;

  /** The fleet tries a program again that has stopped on the new shards. */
  private static final int LOOKS_AT_BLOCKED = 10;

  /** So long it bears that no tally node replies, as during an election. */
  private static final Duration SILENCE = Duration.ofMinutes(1);

  static final class Goal {
    @Parameters(paramLabel = "SHARDS", description = "How many the fleet is to have.")
    @Nullable Integer shards;

    @Option(names = "--cancel", description = "Goes back to the shards that the fleet had.")
    boolean cancel;
  }

  @ArgGroup(multiplicity = "1")
  private Goal goal = new Goal();

  // Saves waiting until every program has moved. It is off so that success means that the old
  // shards are gone. Turn it on if a program must gather facts for days, and watch `status`. See
  // journal/a-successor-takes-each-run-to-the-new-shards.md.
  @Option(names = "--no-wait", description = "Returns once it has begun.")
  private boolean noWait;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    var admin = new Admin(dir);
    JsonNode state =
        goal.shards instanceof Integer count
            ? begin(admin, count)
            : admin.call("DELETE", PATH, "", "the cancellation");
    int wanted = state.path("shards").asInt();
    if (!isUnderWay(state)) {
      System.out.printf("The fleet has %s, and no resharding is under way.%n", shards(wanted));
      return;
    }
    System.out.printf(
        "Going %sfrom %d to %s.%n",
        state.path("cancelled").asBoolean() ? "back " : "",
        state.path("from").asInt(),
        shards(wanted));
    List<String> told = List.of();
    for (int looksAtBlocked = 0; !noWait && isUnderWay(state); ) {
      List<String> lines = describe(state);
      lines.stream().filter(Predicate.not(told::contains)).forEach(System.out::println);
      told = lines;
      looksAtBlocked = areAllBlocked(state) ? looksAtBlocked + 1 : 0;
      if (looksAtBlocked == LOOKS_AT_BLOCKED) {
        throw new BadConfig(
            "The old shards go on for those programs. The resharding ends by itself once they have moved or gone.");
      }
      state = look(admin);
      if (state.path("shards").asInt() != wanted) {
        throw new BadConfig(
            "Somebody has meanwhile asked for " + shards(state.path("shards").asInt()) + ".");
      }
    }
    if (!isUnderWay(state)) {
      System.out.printf("The fleet has %s.%n", shards(wanted));
    }
  }

  private static JsonNode begin(Admin admin, int count) throws IOException, InterruptedException {
    if (count < 1 || count > Generation.MOST_SHARDS) {
      throw new BadConfig("A fleet has from 1 to %d shards.".formatted(Generation.MOST_SHARDS));
    }
    JsonNode state = admin.call("GET", PATH, "", "the number of shards");
    ObjectNode body = Json.object().put("shards", count);
    if (!isUnderWay(state) && state.path("shards").asInt() != count) {
      body.set("twins", Json.tree(new ShardMover(admin).place(count)));
    }
    return admin.call("PUT", PATH, body.toString(), "the resharding");
  }

  private static JsonNode look(Admin admin) throws IOException, InterruptedException {
    Instant giveUp = Instant.now().plus(SILENCE);
    while (true) {
      Thread.sleep(LOOK);
      try {
        return admin.call("GET", PATH, "", "how far the resharding has come");
      } catch (BadConfig silence) {
        if (Instant.now().isAfter(giveUp)) {
          throw silence;
        }
      }
    }
  }

  private static boolean isUnderWay(JsonNode state) {
    return !state.path("from").isNull();
  }

  private static boolean areAllBlocked(JsonNode state) {
    return !state.path("left").isEmpty()
        && runsAt(state, Set.of("blocked")).size() == state.path("left").size();
  }

  private static List<String> describe(JsonNode state) {
    var lines = new ArrayList<String>();
    int moved = state.path("moved").asInt();
    int left = state.path("left").size();
    lines.add(
        left == 0
            ? "Every program has moved. The old shards stay until each new twin has heard every depot and saved."
            : "%d of %d have moved, and %d are backfilling."
                .formatted(moved, moved + left, runsAt(state, Set.of("backfilling")).size()));
    List<JsonNode> staying = runsAt(state, Set.of("blocked", "gathering", "ending"));
    staying.stream().limit(RUNS_NAMED).map(ReshardCommand::whyItStays).forEach(lines::add);
    if (staying.size() > RUNS_NAMED) {
      lines.add(
          "%d more stay for such reasons. GET %s lists them."
              .formatted(staying.size() - RUNS_NAMED, PATH));
    }
    return lines;
  }

  private static String whyItStays(JsonNode run) {
    String name = run.path("program").asString();
    String until =
        run.has("until")
            ? " until its progress reaches " + Instant.ofEpochMilli(run.path("until").asLong())
            : "";
    return switch (run.path("step").asString()) {
      case "gathering" ->
          "%s looks back further than facts are kept. It stays on the old shards%s, when the new ones have gathered that much."
              .formatted(name, until);
      case "ending" ->
          "A run of %s stays on the old shards%s, and then ends.".formatted(name, until);
      default -> "%s cannot move: %s.".formatted(name, run.path("detail").asString());
    };
  }

  private static List<JsonNode> runsAt(JsonNode state, Set<String> steps) {
    return state
        .path("left")
        .valueStream()
        .filter(run -> steps.contains(run.path("step").asString()))
        .toList();
  }

  private static String shards(int count) {
    return count + (count == 1 ? " shard" : " shards");
  }
}
