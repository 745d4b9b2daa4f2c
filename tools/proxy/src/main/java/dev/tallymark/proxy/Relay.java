package dev.tallymark.proxy;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.line.LineMessage;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.proxy.Stats.Counter;
import dev.tallymark.server.Budget;
import dev.tallymark.server.wire.Connection;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Passes envelopes between the nodes, each of which keeps one connection to the proxy. A message is
 * judged on its sender's loop and waits on its receiver's, so the loops share no lock but those of
 * the sites' lines.
 */
final class Relay {
  private static final double HELD_SHARE_OF_HEAP = 0.4;

  // What a waiting message costs besides its bytes.
  private static final int TIMER_BYTES = 256;

  private final Sites sites;
  private final Map<String, Connection> nodes = new ConcurrentHashMap<>();
  private final Budget held = Budget.ofHeap(HELD_SHARE_OF_HEAP);
  private final Stats stats = new Stats();
  private final Tap tap = new Tap();
  private final Map<String, SiteLine> uplinks = new ConcurrentHashMap<>();
  private final Map<String, SiteLine> downlinks = new ConcurrentHashMap<>();
  private final ScheduledExecutorService lineTimer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private volatile Faults faults = Faults.NONE;

  Relay(Sites sites) {
    this.sites = sites;
  }

  Stats stats() {
    return stats;
  }

  void set(Faults next) throws IOException {
    tap.redirect(next.tap());
    faults = next;
  }

  /** One for each loop. */
  Connection.Listener listener() {
    return new Connection.Listener() {
      private final Map<String, Mischief> bySender = new HashMap<>();

      @Override
      public void opened(Connection connection) {
        sites.learn(connection.peer());
        Connection old = nodes.put(connection.peer(), connection);
        if (old != null) {
          old.loop().execute(old::close);
        }
      }

      @Override
      public void received(Connection connection, byte[] frame) {
        Faults now = faults;
        Mischief mischief = bySender.get(connection.peer());
        if (mischief == null || mischief.faults() != now) {
          mischief = new Mischief(now, connection.peer(), stats);
          bySender.put(connection.peer(), mischief);
        }
        Optional<Envelope> envelope = Envelope.decode(frame);
        if (envelope.isPresent() && envelope.get().from().equals(connection.peer())) {
          observe(envelope.get(), frame.length, now);
          pass(envelope.get().from(), envelope.get().to(), frame, mischief);
        }
      }

      @Override
      public void closed(Connection connection) {
        nodes.remove(connection.peer(), connection);
      }
    };
  }

  private void observe(Envelope envelope, int bytes, Faults now) {
    stats.count(Counter.MESSAGES);
    stats.add(Counter.BYTES, bytes);
    for (Envelope one : LineMessage.Bundle.open(envelope)) {
      if (LinkText.isSeal(one.topic(), one.body())) {
        stats.count(Counter.SEALS);
      }
    }
    if (sites.of(envelope.from()).equals(sites.of(envelope.to()))) {
      return;
    }
    if (sites.isAtDepot(envelope.from())) {
      stats.count(Counter.MESSAGES_LEAVING_DEPOTS);
      stats.add(Counter.BYTES_LEAVING_DEPOTS, bytes);
    }
    if (now.tap().isPresent()) {
      tap.record(envelope);
    }
  }

  private void pass(String from, String to, byte[] frame, Mischief mischief) {
    if (isCut(from, to)) {
      return;
    }
    List<Mischief.Delivery> deliveries =
        faults.spares(from, to, sites::of)
            ? List.of(new Mischief.Delivery(frame, 0))
            : mischief.deliveries(frame);
    for (Mischief.Delivery delivery : deliveries) {
      Connection receiver = nodes.get(to);
      int cost = frame.length + TIMER_BYTES;
      if (receiver == null || !held.hasRoomFor(cost)) {
        stats.count(Counter.UNDELIVERED);
        continue;
      }
      held.take(cost);
      Runnable arrive =
          () -> {
            held.release(cost);
            // A cut also stops what was under way when it came.
            if (!isCut(from, to) && !receiver.send(delivery.frame())) {
              stats.count(Counter.UNDELIVERED);
            }
          };
      Runnable travel = () -> receiver.loop().execute(arrive);
      if (!sites.of(from).equals(sites.of(to))) {
        travel = over(uplinks, from, frame.length, over(downlinks, to, frame.length, travel));
      }
      if (delivery.delayMillis() == 0) {
        travel.run();
      } else {
        receiver.loop().after(delivery.delayMillis(), travel);
      }
    }
  }

  /** Goes on once the message has crossed the line of the node's site, if that has one. */
  private Runnable over(Map<String, SiteLine> lines, String node, int bytes, Runnable next) {
    String site = sites.of(node);
    return faults.siteLines().get(site) instanceof SiteLine.Shape shape
        ? () -> lines.computeIfAbsent(site, _ -> new SiteLine(lineTimer)).carry(shape, bytes, next)
        : next;
  }

  private boolean isCut(String from, String to) {
    boolean cut = faults.separates(from, to, sites::of);
    if (cut) {
      stats.count(Counter.DROPPED);
    }
    return cut;
  }
}
