package dev.tallymark.cli.fleet;

import dev.tallymark.server.Json;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Has a running fleet make rounds of {@link ShardMoves}, each after the last has ended. */
final class ShardMover {
  private static final Duration LOOK = Duration.ofMillis(500);

  /** A node that has just taken a twin says for a while that it is catching up. */
  private static final int LOOKS_FOR_TAKERS = 60;

  private static final int LOOKS_A_NOTE = 60;
  private static final int LOOKS_A_RELEASE = 20;

  private final Admin admin;

  /** The last round's moves. */
  private Map<Integer, List<String>> asked = Map.of();

  /** The nodes from which the fleet has taken a twin away again, as for lack of room. */
  private final Set<String> unfit = new TreeSet<>();

  ShardMover(Admin admin) {
    this.admin = admin;
  }

  /** Moves apart the twins that share a host, and names those that no node can take. */
  void separate() throws IOException, InterruptedException {
    while (!shardsOnOneHost().isEmpty()) {
      if (!begin(choosing(settled()).separating())) {
        System.out.printf(
            "Both twins of the shards %s are on one host. Add a tally node on another, and run `tallymark rebalance`.%n",
            shardsOnOneHost());
        return;
      }
    }
  }

  private List<Integer> shardsOnOneHost() throws IOException, InterruptedException {
    return new ShardMoves(twinsOf(shards()), hosts(), Set.of()).shardsOnOneHost();
  }

  private Map<String, String> hosts() throws IOException {
    FleetConfig config = admin.dir().config();
    return config.tallies().stream()
        .collect(Collectors.toMap(node -> node, node -> config.process(node).host()));
  }

  void balance() throws IOException, InterruptedException {
    separate();
    while (begin(choosing(settled()).balancing())) {
      // Each round starts from where the fleet then is.
    }
  }

  /**
   * To remove a node that does not reply is the operator's word that it is lost. One that falls
   * silent only later may come back, so it is kept while it may have the last copy of a shard (I8).
   */
  void evacuate(String node) throws IOException, InterruptedException {
    boolean isGivenUp = !replies(node);
    for (int looks = 1; ; looks++) {
      JsonNode shards = shards();
      if (shards.valueStream().noneMatch(shard -> runs(node, shard))) {
        if (!isGivenUp) {
          awaitOtherCopies(node);
        }
        return;
      }
      if (!moving(shards).isEmpty()) {
        if (looks % LOOKS_A_RELEASE == 0
            && moving(shards).stream().anyMatch(shard -> runs(node, shard))
            && !replies(node)) {
          Set<Integer> lacking = isGivenUp ? Set.of() : shardsWithNoCopyBut(node);
          if (lacking.isEmpty()) {
            removeLost(node);
          } else {
            sayWhyKept(node, lacking);
          }
        }
        awaitNextLook(shards, looks);
      } else if (!begin(choosing(twinsOf(shards)).evacuating(node))) {
        throw new BadConfig(
            "No other tally node can take a shard of "
                + node
                + ": it must serve, have room, and be on another host than that shard's other twin.");
      }
    }
  }

  /** No move ends while a site is silent, so the fleet lets a node go that has been silent too. */
  private void removeLost(String node) throws IOException, InterruptedException {
    try {
      admin.call("DELETE", "/v1/tallies/" + node, "", "the removal");
    } catch (BadConfig notYet) {
      System.out.println(node + " does not reply, and cannot be let go yet.");
    }
  }

  /** A stand-in may have taken the node's place while it was silent, and have no copy yet. */
  private void awaitOtherCopies(String node) throws IOException, InterruptedException {
    Set<Integer> lacking = shardsWithNoCopyBut(node);
    for (int looks = 1; !lacking.isEmpty(); looks++) {
      if (looks % LOOKS_A_RELEASE == 0) {
        sayWhyKept(node, lacking);
      }
      Thread.sleep(LOOK);
      lacking.retainAll(shardsWithNoCopyBut(node));
    }
  }

  private static void sayWhyKept(String node, Set<Integer> lacking) {
    System.out.printf(
        "No other node is known to have a copy of the shards %s, so %s is kept. If it is lost for good, run this again while it does not reply.%n",
        lacking, node);
  }

  /**
   * A twin that has nothing is current too, while the depots are silent or refuse it. So the other
   * twin's node must be whole.
   */
  private Set<Integer> shardsWithNoCopyBut(String node) throws IOException, InterruptedException {
    JsonNode twins = admin.call("GET", "/v1/fleet", "", "the state of the twins").path("twins");
    var shards = new TreeSet<Integer>();
    twins
        .valueStream()
        .filter(twin -> !twin.has("leaving"))
        .forEach(twin -> shards.add(twin.path("shard").asInt()));
    for (JsonNode twin : twins) {
      String other = twin.path("node").asString();
      int shard = twin.path("shard").asInt();
      if (shards.contains(shard)
          && !twin.has("leaving")
          && !other.equals(node)
          && twin.path("state").asString().equals("current")
          && isWhole(other)) {
        shards.remove(shard);
      }
    }
    return shards;
  }

  private boolean isWhole(String node) throws IOException, InterruptedException {
    return admin
        .health(admin.dir().config().process(node))
        .filter(health -> health.path("whole").asBoolean(false))
        .isPresent();
  }

  private boolean replies(String node) throws IOException, InterruptedException {
    return admin.health(admin.dir().config().process(node)).isPresent();
  }

  private boolean begin(SortedMap<Integer, List<String>> moves)
      throws IOException, InterruptedException {
    asked = moves;
    for (var move : moves.entrySet()) {
      System.out.printf("Shard %d is moving to %s.%n", move.getKey(), move.getValue());
      admin.call(
          "PUT",
          "/v1/shards/" + move.getKey(),
          Json.object().set("twins", Json.tree(move.getValue())).toString(),
          "the move");
    }
    return !moves.isEmpty();
  }

  /** Each shard's twins, once no move is under way. */
  private List<List<String>> settled() throws IOException, InterruptedException {
    for (int looks = 1; ; looks++) {
      JsonNode shards = shards();
      if (moving(shards).isEmpty()) {
        return twinsOf(shards);
      }
      awaitNextLook(shards, looks);
    }
  }

  private static void awaitNextLook(JsonNode shards, int looks) throws InterruptedException {
    if (looks % LOOKS_A_NOTE == 0) {
      System.out.println("Still moving: " + moving(shards));
    }
    Thread.sleep(LOOK);
  }

  private JsonNode shards() throws IOException, InterruptedException {
    return admin.call("GET", "/v1/tallies", "", "the moves").path("shards");
  }

  private static List<JsonNode> moving(JsonNode shards) {
    return shards.valueStream().filter(shard -> !shard.path("leaving").isEmpty()).toList();
  }

  private static List<List<String>> twinsOf(JsonNode shards) {
    return shards
        .valueStream()
        .map(shard -> shard.path("twins").valueStream().map(JsonNode::asString).toList())
        .toList();
  }

  private static boolean runs(String node, JsonNode shard) {
    return Stream.of("twins", "leaving")
        .flatMap(role -> shard.path(role).valueStream())
        .anyMatch(name -> name.asString().equals(node));
  }

  /** Twins for that many new shards, on the nodes that serve. */
  List<List<String>> place(int count) throws IOException, InterruptedException {
    return choosing(List.of()).placing(count);
  }

  private ShardMoves choosing(List<List<String>> shards) throws IOException, InterruptedException {
    FleetConfig config = admin.dir().config();
    for (int shard = 0; shard < shards.size(); shard++) {
      asked.getOrDefault(shard, List.of()).stream()
          .filter(Predicate.not(shards.get(shard)::contains))
          .forEach(unfit::add);
    }
    var takers = new TreeSet<String>();
    for (String node : config.tallies()) {
      if (unfit.contains(node)) {
        System.err.println(
            node + " could not take a twin, so it is given no other. Its log says why.");
      } else if (serves(config.process(node))) {
        takers.add(node);
      } else {
        System.err.println(node + " does not serve, so it is given no twin.");
      }
    }
    return new ShardMoves(shards, hosts(), takers);
  }

  private boolean serves(Endpoint node) throws IOException, InterruptedException {
    for (int looks = 0; looks < LOOKS_FOR_TAKERS; looks++) {
      Optional<JsonNode> health = admin.health(node);
      if (health.isEmpty() || health.get().path("status").asString("").equals("serving")) {
        return health.isPresent();
      }
      Thread.sleep(LOOK);
    }
    return false;
  }
}
