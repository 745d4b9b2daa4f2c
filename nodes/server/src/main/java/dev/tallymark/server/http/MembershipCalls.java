package dev.tallymark.server.http;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.view.View;
import java.util.List;
import java.util.function.Function;

/** Removes tally nodes, adds and removes spares, and revokes certificates. */
record MembershipCalls(Genesis genesis, Supervisor<Tally> supervisor, Bodies bodies) {
  private static final int MAX_BYTES = 1 << 10;

  /** A later time would revoke the node's next certificates too, and that cannot be taken back. */
  private static final long MAX_SKEW_MILLIS = 60_000;

  void removeTally(Exchange exchange) {
    String node = exchange.path("name");
    if (Catalogs.voters(genesis.fleet()).contains(node)) {
      throw new Problem(
          409,
          node
              + " votes in the catalog, so it cannot be removed. `tallymark move-node` gives it another machine.");
    }
    var session = new Session<>(exchange, supervisor);
    session.<View>await(
        (machines, done) -> machines.role().look(done),
        view -> {
          requireOtherCopies(view, node);
          boolean replied = view.shards().stream().anyMatch(twins -> twins.containsKey(node));
          List<Change> releases =
              replied ? List.of() : session.ask(machines -> machines.role().releasesOf(node));
          release(session, releases, () -> remove(session, node, !releases.isEmpty()));
        });
  }

  /** A release that is refused shows in the refusal of the removal. */
  private static void release(Session<Tally> session, List<Change> releases, Runnable then) {
    if (releases.isEmpty()) {
      then.run();
      return;
    }
    session.<Catalog.Outcome>await(
        (machines, done) -> machines.catalog().propose(releases.getFirst(), done),
        outcome -> {
          if (outcome == Catalog.Outcome.UNKNOWN) {
            throw Problem.noQuorum();
          }
          release(session, releases.subList(1, releases.size()), then);
        });
  }

  /** A 409 would say that nothing was done, which is not so once a shard has let the node go. */
  private static void remove(Session<Tally> session, String node, boolean wasReleased) {
    Problem stillRuns =
        wasReleased
            ? Problem.unavailable(node + " is lost, and not all of its shards have let it go yet")
            : new Problem(
                409,
                node + " still runs a shard. Move that first, as `tallymark remove-node` does.");
    propose(
        session,
        new Change.RemoveTally(node),
        fleet ->
            fleet.generations().leavingShards().stream().anyMatch(twins -> twins.contains(node))
                ? new Problem(
                    409,
                    node
                        + " runs one of the shards that a resharding is leaving. Remove it once that has ended.")
                : fleet.tallies().contains(node)
                    ? stillRuns
                    : new Problem(
                        404, "There is no tally node of this name. GET /v1/tallies lists them."));
  }

  /** Every tally node holds the answers, and two others must go on doing so (I8). */
  private static void requireOtherCopies(View view, String node) {
    List<String> others =
        view.fleet().tallies().stream().filter(other -> !other.equals(node)).toList();
    long serving =
        others.stream().filter(other -> view.nodes().get(other) instanceof Health.Serving).count();
    if (view.fleet().tallies().contains(node) && serving < Math.min(2, others.size())) {
      throw Problem.unavailable(
          "too few of the other tally nodes serve, so "
              + node
              + " may have the only copy of some answers");
    }
  }

  void addSpare(Exchange exchange) {
    String node = exchange.path("node");
    if (!Endpoint.NAME.matcher(node).matches()) {
      throw new Problem(400, "A node's name is up to 62 letters, digits, `_` and `-`.");
    }
    String rules =
        "A spare needs a depot that is not written off and has fewer than %d, and a name that no node has had."
            .formatted(Site.MAX_SPARES);
    propose(
        new Session<>(exchange, supervisor),
        new Change.AddSpare(exchange.path("name"), node),
        _ -> new Problem(409, rules));
  }

  void removeSpare(Exchange exchange) {
    String depot = exchange.path("name");
    String node = exchange.path("node");
    propose(
        new Session<>(exchange, supervisor),
        new Change.RemoveSpare(depot, node),
        fleet ->
            fleet.sites().get(depot) instanceof Site site && site.nodes().contains(node)
                ? new Problem(
                    409,
                    node
                        + " is a member of the pair. Stop it, and remove it once a spare has taken its place.")
                : new Problem(404, "That depot has no such node. GET /v1/depots lists them."));
  }

  void revoke(Exchange exchange) {
    bodies.object(
        exchange,
        MAX_BYTES,
        body -> {
          long before =
              Times.of(body.path("issued_before"), "issued_before", exchange.timeRule()).stream()
                  .filter(time -> time <= System.currentTimeMillis() + MAX_SKEW_MILLIS)
                  .findFirst()
                  .orElseThrow(
                      () ->
                          new Problem(
                              400, "`issued_before` must be a time that is not in the future."));
          exchange.remarks().put("issued_before", before);
          propose(
              new Session<>(exchange, supervisor),
              new Change.RevokeCertificates(exchange.path("node"), before),
              _ -> new Problem(404, "The fleet has never had a node of this name."));
        });
  }

  private static void propose(
      Session<Tally> session, Change change, Function<Fleet, Problem> ifRefused) {
    session.<Catalog.Outcome>await(
        (machines, done) -> machines.catalog().propose(change, done),
        outcome -> {
          switch (outcome) {
            case CHANGED, ALREADY_SO -> {
              session.exchange().response().setStatusCode(204);
              session.exchange().end();
            }
            case REFUSED ->
                throw ifRefused.apply(session.ask(machines -> machines.catalog().current()));
            case UNKNOWN -> throw Problem.noQuorum();
          }
        });
  }
}
