package dev.tallymark.catalog;

import dev.tallymark.node.Disk;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Resharding;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.RetentionTime;
import dev.tallymark.seal.In;
import java.util.List;
import java.util.Optional;

/** Starts a node's part of the catalog. See {@code docs/protocols.md}. */
public final class Catalogs {
  /** Versions leap by this when the voters have lost their log and go on from a copy. */
  public static final long VERSION_LEAP = Ledger.LEAP;

  private static final int MAX_VOTERS = 3;
  private static final int DELTAS_KEPT = 1024;
  private static final long OFFERED_BYTES = 48 << 20;

  private Catalogs() {}

  /** For a tally node. It spreads what it knows, and votes if it is among the first three. */
  public static Catalog member(Host host, Genesis genesis) {
    var copy = new Copy(host.disk(), genesis.fleet(), DELTAS_KEPT, Optional.of(host.name()));
    var offers = new Offers(host, copy, OFFERED_BYTES);
    var transport = new CatalogTransport(host, copy::isTally);
    var fetch = new PageFetch(host, transport, copy);
    var follower = new Follower(host, transport, copy, offers);
    RestoredBackup.mergeIfAny(host, copy, follower);
    var forks = new ForkRepair(host, follower);
    var announcer = new CatalogAnnouncer(host, transport, copy, offers);
    var survey = new Survey(host, copy, announcer, fetch);
    Voter voter =
        voters(genesis.fleet()).contains(host.name())
            ? new Voter(host, transport, copy, survey, announcer, follower)
            : null;
    if (voter != null) {
      follower.reportTroubleOfVoter(voter::trouble);
    }
    transport.listen(
        Topic.CATALOG,
        (from, body) -> {
          Message message = fetch.assemble(from, Message.decode(body), survey::awaits);
          switch (message) {
            case Message.PullPage pull -> offers.send(transport, from, pull);
            case Message.Have have -> {
              follower.heard(from, have);
              announcer.heard(from, have);
              survey.heard(from, have);
              if (announcer.audience().contains(from)) {
                forks.heard(from, have);
              }
            }
            case Message.Notice(long version) when !copy.isTally(from) ->
                announcer.hurry(from, version);
            case Message.Request request
                when !isPlausible(request, host, genesis, copy.fleet()) -> {}
            case Message.Request request when voter != null -> voter.serve(from, request);
            case Message.News news when survey.awaits(from) ->
                survey.complete(from, news).ifPresent(whole -> follower.receive(from, whole));
            default -> follower.receiveFromTally(from, message);
          }
        });
    return follower;
  }

  /**
   * The retention's floor never falls, and no program can read below it. So a depot whose closes
   * are far ahead of the time of day, by a wrong unit or a wrong clock, must not raise it. Its
   * request goes unanswered, and its facts expire as the other depots raise the floor. A depot may
   * also not have heard of a resharding yet.
   */
  private static boolean isPlausible(
      Message.Request request, Host host, Genesis genesis, Fleet fleet) {
    if (!(request.proposal().map(Proposal::change).orElse(null) instanceof Change.Expire expire)) {
      return true;
    }
    long now = host.clock().wallMillis();
    boolean byWall = ClosingClock.allowanceOf(fleet, genesis).isPresent();
    if (expire.through() >= RetentionTime.of(fleet, byWall, now)
        || Resharding.isHinderedBy(expire, fleet)) {
      return false;
    }
    return genesis.closeAllowanceMillis().isPresent() || byWall
        ? expire.through() <= now - expire.factsMillis() / 2
        : !Retention.isFarAhead(expire.through(), now);
  }

  /** For a depot node. It loads nothing of Raft. */
  public static Catalog follower(Host host, Genesis genesis) {
    var copy = new Copy(host.disk(), genesis.fleet(), 0);
    var offers = new Offers(host, copy, 0);
    var transport = new CatalogTransport(host, copy::isTally);
    var fetch = new PageFetch(host, transport, copy);
    var follower = new Follower(host, transport, copy, offers);
    var loan = new SiteLoan(host, copy, offers);
    transport.listen(
        Topic.CATALOG,
        (from, body) -> {
          Message message =
              fetch.assemble(
                  from, Message.decode(body), node -> copy.isTally(node) || loan.borrowsFrom(node));
          if (message instanceof Message.PullPage pull) {
            offers.send(transport, from, pull);
          } else if (fetch.isUnderWay()) {
            offers.withdrawAll(); // they are out of date, and their room is needed
          }
          follower.receiveFromTally(from, message);
          loan.receive(from, message);
        });
    return follower;
  }

  /** The version of the catalog that a node would start from on this disk. */
  public static Fleet savedOn(Disk disk, Genesis genesis) {
    return new Copy(disk, genesis.fleet(), 0).fleet();
  }

  /** Whether a message shows that its sender has caught up since it started, and votes. */
  public static boolean showsVoter(Envelope message) {
    return message.topic() == Topic.RAFT
        && Wire.Header.read(new In(message.body())).kind() == Wire.Kind.RAFT;
  }

  /** The tally nodes that vote. They never change. */
  public static List<String> voters(Fleet fleet) {
    return fleet.tallies().subList(0, Math.min(MAX_VOTERS, fleet.tallies().size()));
  }
}
