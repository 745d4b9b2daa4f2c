package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Generations;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.Resharding;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.RunToMove;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The number of shards. The tally nodes see a change through by themselves. */
record ReshardCalls(Supervisor<Tally> supervisor, Bodies bodies) {
  private static final int MAX_BYTES = 64 << 10;
  private static final int NAMED = 20;

  void get(Exchange exchange) {
    var session = new Session<>(exchange, supervisor);
    ProgramCalls.current(session, () -> reply(session, 200));
  }

  void put(Exchange exchange) {
    bodies.object(
        exchange,
        MAX_BYTES,
        body -> {
          JsonNode count = body.path("shards");
          if (!count.isInt() || count.intValue() < 1 || count.intValue() > Generation.MOST_SHARDS) {
            throw new Problem(
                400, "`shards` is a number from 1 to " + Generation.MOST_SHARDS + ".");
          }
          var session = new Session<>(exchange, supervisor);
          ProgramCalls.confirmed(
              session, () -> reshard(session, count.intValue(), body.path("twins")));
        });
  }

  void cancel(Exchange exchange) {
    var session = new Session<>(exchange, supervisor);
    ProgramCalls.confirmed(
        session,
        () -> {
          Generations held = fleet(session).generations();
          if (held.leaving().isEmpty() || held.isCancelled()) {
            reply(session, 200);
          } else {
            leaveTheShards(session, new Change.TurnResharding(held.leaving().get()));
          }
        });
  }

  private static void reshard(Session<Tally> session, int count, JsonNode twins) {
    Fleet fleet = fleet(session);
    if (count == fleet.generations().leavingShards().size()) {
      leaveTheShards(
          session, new Change.TurnResharding(fleet.generations().leaving().orElseThrow()));
      return;
    }
    if (count != fleet.shards().size()
        && count > Generation.MOST_SHARDS_A_TALLY * fleet.tallies().size()) {
      throw new Problem(
          409,
          "A fleet may have %d shards for each tally node. Add nodes first."
              .formatted(Generation.MOST_SHARDS_A_TALLY));
    }
    List<List<String>> shards =
        twins.isMissingNode()
            ? inTurn(count, fleet.tallies())
            : twins
                .valueStream()
                .map(pair -> pair.valueStream().map(node -> node.asString("")).toList())
                .toList();
    if (shards.size() != count || !Resharding.isPlacement(shards, fleet)) {
      throw new Problem(
          400,
          "`twins` has a list for each shard, with two different tally nodes of this fleet (see GET /v1/tallies).");
    }
    if (count == fleet.shards().size() || fleet.generations().leaving().isPresent()) {
      propose(session, new Change.Reshard(shards));
    } else {
      leaveTheShards(session, new Change.Reshard(shards));
    }
  }

  private static void leaveTheShards(Session<Tally> session, Change change) {
    session.<List<String>>await(
        (machines, done) -> machines.role().findImmovable(done),
        names -> {
          if (!names.isEmpty()) {
            throw new Problem(
                    409,
                    "These programs could never move to other shards, since they look back without a bound to facts that are gone: %s%s. Delete them first, and deploy them again afterwards with a `since`. Nothing was done."
                        .formatted(
                            String.join(", ", names.stream().limit(NAMED).toList()),
                            names.size() > NAMED
                                ? " and %d more".formatted(names.size() - NAMED)
                                : ""))
                .with("programs", Json.tree(names));
          }
          propose(session, change);
        });
  }

  private static List<List<String>> inTurn(int count, List<String> nodes) {
    return IntStream.range(0, count)
        .mapToObj(
            shard ->
                IntStream.range(0, 2)
                    .mapToObj(twin -> nodes.get((2 * shard + twin) % nodes.size()))
                    .distinct()
                    .toList())
        .toList();
  }

  private static void propose(Session<Tally> session, Change change) {
    session.<Catalog.Outcome>await(
        (machines, done) -> machines.catalog().propose(change, done),
        outcome -> {
          switch (outcome) {
            case CHANGED -> reply(session, 202);
            case ALREADY_SO -> reply(session, 200);
            case REFUSED -> throw new Problem(409, whyRefused(fleet(session)));
            case UNKNOWN -> throw Problem.noQuorum();
          }
        });
  }

  private static String whyRefused(Fleet fleet) {
    if (fleet.generations().leaving().isPresent()) {
      return "The fleet is on its way from %d to %d shards. Wait until that has ended, or cancel it."
          .formatted(fleet.generations().leavingShards().size(), fleet.shards().size());
    }
    return WrittenOffSites.of(fleet).isUnderWay()
        ? "A site is being written off. Ask again once that has ended."
        : "The fleet has just changed, and has %d shards. Nothing was done."
            .formatted(fleet.shards().size());
  }

  private static Fleet fleet(Session<Tally> session) {
    return session.ask(machines -> machines.catalog().current());
  }

  private static void reply(Session<Tally> session, int status) {
    Fleet fleet = fleet(session);
    ObjectNode body = Json.object().put("shards", fleet.shards().size());
    boolean isUnderWay = fleet.generations().leaving().isPresent();
    body.put("from", isUnderWay ? (Integer) fleet.generations().leavingShards().size() : null);
    body.put("cancelled", fleet.generations().isCancelled());
    body.put(
        "moved",
        fleet.restartable().filter(run -> run.generation().equals(fleet.generation())).count());
    ArrayNode left = body.putArray("left");
    for (RunToMove one : session.ask(machines -> machines.role().runsToMove())) {
      String name = one.run().name();
      ObjectNode run =
          left.addObject().put("program", QuestionName.isQuestion(name) ? "(a question)" : name);
      run.put("version", one.run().tenure().version())
          .put("step", one.step().name().toLowerCase(Locale.ROOT));
      one.until().ifPresent(time -> run.put("until", time));
      if (!one.detail().isEmpty()) {
        run.put("detail", one.detail());
      }
    }
    session.exchange().reply(status, body);
  }
}
