package dev.tallymark.depot.disclose;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.ledger.LedgerEntry;
import dev.tallymark.node.ledger.LedgerMessage;
import dev.tallymark.node.ledger.LedgerSheet;
import dev.tallymark.node.ledger.LedgerStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a site's ledger on both members of its pair. A node pushes its own entries to its partner.
 * After a start it first pulls the partner's copy, since its own disk may be old or empty (I4).
 *
 * <p>Nothing waits for a spare. But a spare is sent each push once, and its copy is pulled too,
 * because a member that has just left the pair may have the only one.
 *
 * <p>Both disks may go back together, so a reservation must also be saved by a tally node. After a
 * start it pulls the copies of all those. One of them may be down for long, so until then it counts
 * under a name that no earlier life had, and what it learns later adds up with that.
 */
final class LedgerReplication {
  interface Listener {
    /** It has another node's copy now. */
    void pulled();

    /** Another node is about to read this node's copy. */
    void settle();
  }

  /** Besides the tally node that asked last, so many are sent each reservation. */
  private static final int FURTHER_TALLIES = 2;

  private static final long FIRST_RETRY_MILLIS = 50;
  private static final long LAST_RETRY_MILLIS = 1_000;

  /** A request, which is repeated until one of its receivers answers or it is replaced. */
  private final class Exchange {
    private final Alarm alarm = new Alarm(host.clock(), this::send);
    private final Supplier<List<String>> peers;
    private @Nullable LedgerMessage request;
    private Consumer<LedgerMessage> done = _ -> {};
    private long retryMillis;

    Exchange(Supplier<List<String>> peers) {
      this.peers = peers;
    }

    void begin(LedgerMessage.Kind kind, List<LedgerEntry> entries, Consumer<LedgerMessage> then) {
      begin(new LedgerMessage(kind, ++lastId, site.epoch(), entries), then);
    }

    void begin(LedgerMessage message, Consumer<LedgerMessage> then) {
      request = message;
      done = then;
      retryMillis = FIRST_RETRY_MILLIS;
      send();
    }

    void send() {
      if (request != null) {
        byte[] body = request.encode();
        peers.get().forEach(peer -> host.network().send(peer, Topic.LEDGER, body));
        alarm.moveTo(host.clock().steadyMillis() + retryMillis);
        retryMillis = Math.min(2 * retryMillis, LAST_RETRY_MILLIS);
      }
    }

    void take(LedgerMessage reply) {
      if (request != null && request.id() == reply.id()) {
        request = null;
        alarm.cancel();
        done.accept(reply);
      }
    }
  }

  private final Host host;
  private final LedgerStore store;
  private final Listener listener;
  private final Exchange push;
  private final Exchange pushOffSite;
  private final Exchange pushSheet;
  private final String thisLife;
  private final Map<String, Exchange> pulls = new HashMap<>();

  /** The nodes whose copies it has asked for and does not have yet. */
  private final Set<String> unpulled = new HashSet<>();

  /** The tally nodes whose copies it has had since it started. */
  private final Set<String> pulledTallies = new HashSet<>();

  private Site site;
  private List<String> tallies;
  private Optional<String> lastAsker = Optional.empty();
  private long lastId;
  private boolean caughtUp;

  LedgerReplication(
      Host host, LedgerStore store, Site site, List<String> tallies, Listener listener) {
    this.tallies = tallies;
    this.host = host;
    this.store = store;
    this.site = site;
    this.listener = listener;
    lastId = host.random().nextLong();
    thisLife = host.name() + "/" + Long.toHexString(lastId);
    push = new Exchange(() -> List.of(partner()));
    pushOffSite = new Exchange(this::keepers);
    pushSheet = new Exchange(() -> List.of(partner()));
  }

  /** This tally node is within reach. */
  void askedBy(String tally) {
    lastAsker = Optional.of(tally);
  }

  /** The name under which this node may count now. */
  String ownName() {
    return pulledTallies.containsAll(tallies) ? host.name() : thisLife;
  }

  /** Whether it has a copy from outside its site, if there is any. */
  boolean hasCopyFromOffSite() {
    return tallies.isEmpty() || !pulledTallies.isEmpty();
  }

  void follow(Site newer, List<String> newerTallies) {
    tallies = newerTallies;
    tallies.stream()
        .filter(tally -> !pulls.containsKey(tally))
        .forEach(tally -> pullAfter(tally, List.of()));
    boolean newPair = newer.epoch() != site.epoch();
    site = newer;
    if (newPair) {
      pull();
      push.send();
    }
  }

  /** Whether its copy has all that this node counted in its earlier lives. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  boolean isInPair() {
    return site.owner().equals(host.name()) || site.replica().equals(host.name());
  }

  /** Begins afresh, so that it brings all that the others have counted before this call. */
  void pull() {
    for (String node : others()) {
      unpulled.add(node);
      pullAfter(node, List.of());
    }
    tallies.stream()
        .filter(tally -> !pulledTallies.contains(tally))
        .forEach(tally -> pullAfter(tally, List.of()));
  }

  /** A far tally node is no sign of trouble at the site. */
  boolean awaitsOnlyOffSite() {
    return push.request == null && pushOffSite.request != null;
  }

  boolean hasPulledAll() {
    return unpulled.isEmpty() && pulledTallies.containsAll(tallies);
  }

  /**
   * One at a time. Calls back when the entries are durable on both members, and those with a new
   * reservation at a tally node too.
   */
  void push(List<LedgerEntry> entries, List<LedgerEntry> reserving, Runnable saved) {
    int[] disksLeft = {2};
    Runnable onOneDisk =
        () -> {
          if (--disksLeft[0] == 0) {
            saved.run();
          }
        };
    if (!reserving.isEmpty() && !tallies.isEmpty()) {
      disksLeft[0]++;
      pushOffSite.begin(LedgerMessage.Kind.PUSH, reserving, _ -> onOneDisk.run());
    }
    push.begin(LedgerMessage.Kind.PUSH, entries, _ -> onOneDisk.run());
    sendToSpares(new LedgerMessage(LedgerMessage.Kind.PUSH, ++lastId, site.epoch(), entries));
    store.merge(entries);
    host.disk().sync(onOneDisk);
  }

  /** Nothing waits for it, and it takes the place of one that is still under way. */
  void push(LedgerSheet sheet) {
    pushSheet.begin(pushOf(sheet), _ -> {});
    sendToSpares(pushOf(sheet)); // under another id, since a spare answers too
    store.keep(host.name(), sheet);
    host.disk().sync(() -> {});
  }

  private LedgerMessage pushOf(LedgerSheet sheet) {
    return new LedgerMessage(
        LedgerMessage.Kind.PUSH, ++lastId, site.epoch(), List.of(), Optional.of(sheet));
  }

  boolean hasPushedSheet() {
    return pushSheet.request == null;
  }

  private void sendToSpares(LedgerMessage copy) {
    others().stream()
        .filter(node -> !node.equals(partner()))
        .forEach(node -> host.network().send(node, Topic.LEDGER, copy.encode()));
  }

  void receive(String from, LedgerMessage message) {
    if (!site.nodes().contains(from) && !tallies.contains(from)) {
      return;
    }
    switch (message.kind()) {
      case SAVED -> {
        (tallies.contains(from) ? pushOffSite : push).take(message);
        pushSheet.take(message);
      }
      case PAGE -> pullFrom(from).take(message);
      case PUSH -> {
        store.merge(message.entries());
        message.sheet().ifPresent(sheet -> store.keep(from, sheet));
        if (from.equals(partner())) {
          host.disk().sync(() -> reply(from, message, LedgerMessage.Kind.SAVED, List.of()));
        }
      }
      case PULL -> {
        // Until it knows of the new pair, it might still save entries for its old partner.
        if (message.epoch() <= site.epoch()) {
          Optional<LedgerEntry> last = message.entries().stream().findFirst();
          if (last.isEmpty()) {
            listener.settle();
          }
          reply(from, message, LedgerMessage.Kind.PAGE, store.pageAfter(last));
        }
      }
    }
  }

  private Exchange pullFrom(String node) {
    return pulls.computeIfAbsent(
        node,
        _ ->
            new Exchange(
                () ->
                    site.nodes().contains(node) || tallies.contains(node)
                        ? List.of(node)
                        : List.of()));
  }

  private void pullAfter(String node, List<LedgerEntry> last) {
    pullFrom(node)
        .begin(
            LedgerMessage.Kind.PULL,
            last,
            page -> {
              store.mergePage(last.stream().findFirst(), page.entries());
              if (page.entries().isEmpty()) {
                // The partner's disk may be the next to fail.
                host.disk().sync(() -> pulled(node));
              } else {
                pullAfter(node, List.of(page.entries().getLast()));
              }
            });
  }

  private void pulled(String node) {
    unpulled.remove(node);
    if (tallies.contains(node)) {
      pulledTallies.add(node);
    }
    caughtUp |= node.equals(partner());
    listener.pulled();
  }

  private void reply(
      String to, LedgerMessage request, LedgerMessage.Kind kind, List<LedgerEntry> entries) {
    var reply = new LedgerMessage(kind, request.id(), site.epoch(), entries);
    host.network().send(to, Topic.LEDGER, reply.encode());
  }

  private List<String> keepers() {
    int first = Math.floorMod(site.depot().hashCode(), tallies.size());
    Stream<String> further =
        IntStream.range(first, first + FURTHER_TALLIES)
            .mapToObj(at -> tallies.get(at % tallies.size()));
    return Stream.concat(lastAsker.filter(tallies::contains).stream(), further).distinct().toList();
  }

  private List<String> others() {
    return site.nodes().stream().filter(node -> !node.equals(host.name())).toList();
  }

  private String partner() {
    return site.owner().equals(host.name()) ? site.replica() : site.owner();
  }
}
