package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.view.View;
import java.util.List;

/**
 * {@code POST /v1/depots/{name}/write-off}. The operator decides that a site is destroyed. This
 * node only refuses where it can see that the site is not.
 */
record WriteOffCall(Supervisor<Tally> supervisor, Bodies bodies, HealthProbe probe) {
  private static final int MAX_BYTES = 4 << 10;

  /** A depot that serves greets every twin every two seconds. */
  private static final long SILENCE_MILLIS = 3_500;

  private static final long LOOK_MILLIS = 250;
  private static final int LOOKS_FOR_SILENCE = 20;
  private static final int LOOKS_FOR_THE_TWINS = 80;

  void post(Exchange exchange) {
    bodies.object(
        exchange,
        MAX_BYTES,
        body -> {
          String reason = body.path("reason").stringValueOpt().orElse("").strip();
          if (reason.isEmpty()) {
            throw new Problem(400, "A write-off needs a `reason`, for the audit log.");
          }
          exchange.remarks().put("reason", reason);
          var change =
              new Change.WriteOffSite(exchange.path("name"), reason, exchange.bearer().name());
          var session = new Session<>(exchange, supervisor);
          session.<Boolean>await(
              (machines, done) -> machines.catalog().refresh(done),
              fresh -> begin(session, change, fresh));
        });
  }

  private void begin(Session<Tally> session, Change.WriteOffSite change, boolean fresh) {
    if (!fresh) {
      throw Problem.noQuorum();
    }
    Site site = site(session, change.depot());
    if (site.isOffice()) {
      throw new Problem(
          409,
          "The office cannot be written off, since no reference could ever change again. Restore it from a backup. If that is too old, run `tallymark accept-loss` for one of its members, and send each reference a snapshot.");
    }
    if (site.isWrittenOff()) {
      awaitTwins(session, change.depot(), LOOKS_FOR_THE_TWINS);
      return;
    }
    probe
        .anyServes(site.nodes())
        .onSuccess(
            serves ->
                session
                    .exchange()
                    .later(
                        () -> {
                          if (serves) {
                            throw stillServes(change.depot());
                          }
                          awaitSilence(session, change, LOOKS_FOR_SILENCE);
                        }));
  }

  private void awaitSilence(Session<Tally> session, Change.WriteOffSite change, int looks) {
    session.<View>await(
        (machines, done) -> machines.role().look(done),
        view -> {
          requireEveryTwin(view);
          if (isSilent(view, change.depot())) {
            requireEveryNode(session, change);
          } else if (looks == 0) {
            throw stillServes(change.depot());
          } else {
            session.exchange().after(LOOK_MILLIS, () -> awaitSilence(session, change, looks - 1));
          }
        });
  }

  /** Answers wait for every tally node once a write-off has ended, streamed ones too. */
  private void requireEveryNode(Session<Tally> session, Change.WriteOffSite change) {
    session.<List<String>>await(
        (machines, done) -> machines.role().replacements().findSilentNodes(done),
        silent -> {
          if (!silent.isEmpty()) {
            throw new Problem(
                503,
                "Nothing was done. No word came from %s, which may have delivered answers that no other tally node has. Start or remove each, and ask again."
                    .formatted(String.join(" or ", silent)));
          }
          propose(session, change);
        });
  }

  private void propose(Session<Tally> session, Change.WriteOffSite change) {
    session.<Catalog.Outcome>await(
        (machines, done) ->
            machines
                .role()
                .replacements()
                .findUnknownPast(change, whole -> machines.catalog().propose(whole, done)),
        outcome -> {
          switch (outcome) {
            case CHANGED, ALREADY_SO -> awaitTwins(session, change.depot(), LOOKS_FOR_THE_TWINS);
            case REFUSED ->
                throw new Problem(
                    409, change.depot() + " has not been admitted yet, so nothing waits for it.");
            case UNKNOWN -> throw Problem.noQuorum();
          }
        });
  }

  private void awaitTwins(Session<Tally> session, String depot, int looks) {
    Site site = site(session, depot);
    if (site.status().writeOff().filter(WriteOff::holds).isPresent()) {
      session.exchange().reply(200, RosterCalls.json(site));
    } else if (looks == 0) {
      throw new Problem(
          503,
          "The write-off has begun, and ends by itself when both twins of every shard have saved. Ask again to hear that.");
    } else {
      session.exchange().after(LOOK_MILLIS, () -> awaitTwins(session, depot, looks - 1));
    }
  }

  /** Shards do not feed each other during a write-off, so none is begun that would have to wait. */
  private static void requireEveryTwin(View view) {
    for (int shard = 0; shard < view.shards().size(); shard++) {
      PlacedShard placed = view.fleet().everyShard().get(shard);
      for (String node : placed.keepers()) {
        if (!view.shards().get(shard).containsKey(node)) {
          throw new Problem(
              503,
              "Nothing was done. The twin of shard %d on %s is silent, and may have more of the site's log than the other. Start it, or wait until it is replaced, and ask again."
                  .formatted(placed.number(), node));
        }
      }
    }
  }

  private static boolean isSilent(View view, String depot) {
    return view.shards().stream()
        .flatMap(twins -> twins.values().stream())
        .flatMap(twin -> twin.depots().stream())
        .noneMatch(heard -> heard.name().equals(depot) && heard.silentMillis() < SILENCE_MILLIS);
  }

  private static Site site(Session<Tally> session, String depot) {
    if (session.ask(machines -> machines.catalog().current()).sites().get(depot)
        instanceof Site site) {
      return site;
    }
    throw new Problem(404, "The fleet has no depot `" + depot + "`.");
  }

  private static Problem stillServes(String depot) {
    return new Problem(
        409,
        depot
            + " still serves. A write-off is only for a site that is destroyed. One that is to leave closes for ever.");
  }
}
