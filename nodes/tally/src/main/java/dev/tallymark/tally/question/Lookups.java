package dev.tallymark.tally.question;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.node.lookup.LookupReply;
import dev.tallymark.node.lookup.LookupRequest;
import dev.tallymark.node.lookup.LookupRound;
import dev.tallymark.seal.Depots;
import dev.tallymark.tally.disclose.DisclosureAccount;
import dev.tallymark.tally.disclose.DisclosureResult;
import dev.tallymark.tally.disclose.Disclosures;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends lookups to the depots. All that are asked within a few milliseconds share one message to
 * each depot and one reply, so the messages do not grow with the callers.
 */
final class Lookups implements DepotPoll.Protocol<LookupRequest, LookupReply> {
  /** So a node sends at most about 3,000 messages a second, up to the longest spacing. */
  private static final int DEPOTS_PER_MILLI = 3;

  private static final long BYTES_SENT_PER_MILLI = 50_000;
  private static final long LEAST_SPACING_MILLIS = 2;
  private static final long MOST_SPACING_MILLIS = 100;

  private static final long SECOND_MILLIS = 1_000;
  private static final long QUIET_BEFORE_CLOSE_MILLIS = 20;
  private static final long QUIET_MILLIS = 60;

  // What the depots may derive for one lookup.
  private static final int BYTES_IN_ALL = 512 << 10;
  private static final int LEAST_BYTES_A_DEPOT = 8 << 10;

  private final Clock clock;
  private final Genesis genesis;
  private final Catalog catalog;
  private final Disclosures disclosures;
  private final DepotPoll<LookupRequest, LookupReply> depots;

  Lookups(Host host, Genesis genesis, Catalog catalog, Disclosures disclosures) {
    clock = host.clock();
    this.genesis = genesis;
    this.catalog = catalog;
    this.disclosures = disclosures;
    depots = new DepotPoll<>(host, genesis, catalog, Topic.LOOKUP, this);
  }

  /** Calls back once, within a few seconds after the pause. */
  void send(LookupRequest request, Depots asked, long pauseMillis, Consumer<DepotReplies> done) {
    clock.after(
        pauseMillis,
        () -> depots.ask(request, asked, polled -> done.accept(new DepotReplies(polled))));
  }

  /** Calls back once, within a few seconds. The ledgers charge the person, as for any question. */
  void disclose(String author, List<byte[]> rows, Consumer<DisclosureResult> done) {
    disclosures.discloseRows(DisclosureAccount.ofLookup(catalog.current(), author), rows, done);
  }

  @Override
  public long spacingMillis(int depotCount) {
    return Math.clamp(depotCount / DEPOTS_PER_MILLI, LEAST_SPACING_MILLIS, MOST_SPACING_MILLIS);
  }

  @Override
  public int roundSize(List<LookupRequest> waiting, int depotCount) {
    long room = BYTES_SENT_PER_MILLI * spacingMillis(depotCount) / Math.max(1, depotCount);
    int taken = 0;
    do {
      room -= waiting.get(taken++).bytes();
    } while (taken < waiting.size() && room > 0);
    return taken;
  }

  /** Depots close on the second, and alerts wait for that. So no round begins just then. */
  @Override
  public long delayAt(long wallMillis) {
    long quietFor = Math.floorMod(wallMillis + QUIET_BEFORE_CLOSE_MILLIS, SECOND_MILLIS);
    return Math.max(0, QUIET_MILLIS - quietFor);
  }

  @Override
  public byte[] encode(long round, Fleet fleet, List<LookupRequest> requests) {
    int maxBytes = Math.max(LEAST_BYTES_A_DEPOT, BYTES_IN_ALL / Math.max(1, fleet.sites().size()));
    return new LookupRound(
            round, genesis.schemas().digests(), fleet.blinding().fingerprint(), maxBytes, requests)
        .encode();
  }

  @Override
  public LookupReply decode(byte[] body) {
    return LookupReply.decode(body);
  }

  @Override
  public LogEnd endOf(LookupReply reply) {
    return reply.end();
  }
}
