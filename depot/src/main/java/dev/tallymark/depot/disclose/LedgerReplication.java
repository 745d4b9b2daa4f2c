package dev.tallymark.depot.disclose;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Site;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a site's ledger on both members of its pair. A node pushes its own entries to its partner.
 * After a start it first pulls the partner's copy, since its own disk may be old or empty (I4).
 */
final class LedgerReplication {
  interface Listener {
    /** It has the partner's copy now. */
    void pulled();

    /** The partner is about to read this node's copy. */
    void settle();
  }

  private static final long FIRST_RETRY_MILLIS = 50;
  private static final long LAST_RETRY_MILLIS = 1_000;

  /** A request to the partner, which is repeated until it is answered or replaced. */
  private final class Exchange {
    private final Alarm alarm = new Alarm(host.clock(), this::send);
    private @Nullable LedgerMessage request;
    private Consumer<LedgerMessage> done = _ -> {};
    private long retryMillis;

    void begin(LedgerMessage.Kind kind, List<LedgerEntry> entries, Consumer<LedgerMessage> then) {
      request = new LedgerMessage(kind, ++lastId, site.epoch(), entries);
      done = then;
      retryMillis = FIRST_RETRY_MILLIS;
      send();
    }

    void send() {
      if (request != null) {
        host.network().send(partner(), Topic.LEDGER, request.encode());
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
  private final Exchange pull;
  private Site site;
  private long lastId;
  private boolean caughtUp;

  LedgerReplication(Host host, LedgerStore store, Site site, Listener listener) {
    this.host = host;
    this.store = store;
    this.site = site;
    this.listener = listener;
    lastId = host.random().nextLong();
    push = new Exchange();
    pull = new Exchange();
  }

  void follow(Site newer) {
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

  /** Begins afresh, so that it brings all that the partner has counted before this call. */
  void pull() {
    pullAfter(List.of());
  }

  /** One at a time. Calls back when the entries are durable on both members. */
  void push(List<LedgerEntry> entries, Runnable saved) {
    int[] disksLeft = {2};
    Runnable onOneDisk =
        () -> {
          if (--disksLeft[0] == 0) {
            saved.run();
          }
        };
    push.begin(LedgerMessage.Kind.PUSH, entries, _ -> onOneDisk.run());
    store.merge(entries);
    host.disk().sync(onOneDisk);
  }

  void receive(String from, LedgerMessage message) {
    switch (message.kind()) {
      case SAVED -> push.take(message);
      case PAGE -> pull.take(message);
      case PUSH -> {
        if (from.equals(partner())) {
          store.merge(message.entries());
          host.disk().sync(() -> reply(from, message, LedgerMessage.Kind.SAVED, List.of()));
        }
      }
      case PULL -> {
        // Until it knows of the new pair, it might still save entries for its old partner.
        if (site.nodes().contains(from) && message.epoch() <= site.epoch()) {
          Optional<LedgerEntry> last = message.entries().stream().findFirst();
          if (last.isEmpty()) {
            listener.settle();
          }
          reply(from, message, LedgerMessage.Kind.PAGE, store.pageAfter(last));
        }
      }
    }
  }

  private void pullAfter(List<LedgerEntry> last) {
    pull.begin(
        LedgerMessage.Kind.PULL,
        last,
        page -> {
          store.merge(page.entries());
          if (page.entries().isEmpty()) {
            // The partner's disk may be the next to fail.
            host.disk().sync(this::pulled);
          } else {
            pullAfter(List.of(page.entries().getLast()));
          }
        });
  }

  private void pulled() {
    caughtUp = true;
    listener.pulled();
  }

  private void reply(
      String to, LedgerMessage request, LedgerMessage.Kind kind, List<LedgerEntry> entries) {
    var reply = new LedgerMessage(kind, request.id(), site.epoch(), entries);
    host.network().send(to, Topic.LEDGER, reply.encode());
  }

  private String partner() {
    return site.owner().equals(host.name()) ? site.replica() : site.owner();
  }
}
