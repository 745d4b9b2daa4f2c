package dev.tallymark.catalog;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Pace;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How long a vote takes: a round trip, and a sync at each end. It is measured only while elections
 * are in doubt. A voter that does not answer is dead and not slow, so it lengthens no timeout.
 */
final class VoteTime {
  /** Pings go out each second, so their answers come that often, however late. */
  private static final long HEARD_MILLIS = 5000;

  private static final class Peer {
    final Pace trips = new Pace();
    long syncMillis;
    long heardAt = Long.MIN_VALUE;
  }

  private final Clock clock;
  private final Wire wire;
  private final Pace syncs;
  private final Map<String, Peer> peers = new TreeMap<>();

  VoteTime(Clock clock, Wire wire, Pace syncs, List<String> others) {
    this.clock = clock;
    this.wire = wire;
    this.syncs = syncs;
    others.forEach(name -> peers.put(name, new Peer()));
  }

  void ping() {
    byte[] now = new Out().signed(clock.steadyMillis()).toBytes();
    peers.keySet().forEach(name -> wire.send(name, Wire.Kind.PING, now));
  }

  void pinged(String from, In in) {
    wire.send(
        from, Wire.Kind.PONG, new Out().signed(in.signed()).natural(syncs.usualMillis()).toBytes());
  }

  void answered(String from, In in) {
    if (peers.get(from) instanceof Peer peer) {
      peer.heardAt = clock.steadyMillis();
      peer.trips.note(in.signed(), peer.heardAt);
      peer.syncMillis = in.natural();
    }
  }

  /** With the quickest voter that answers, which makes a majority. It is 0 if none does. */
  long millis() {
    return peers.values().stream()
        .filter(peer -> peer.heardAt > clock.steadyMillis() - HEARD_MILLIS)
        .mapToLong(peer -> syncs.usualMillis() + peer.trips.usualMillis() + peer.syncMillis)
        .min()
        .orElse(0);
  }
}
