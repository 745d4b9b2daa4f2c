package dev.tallymark.bench.contrast;

import dev.tallymark.fakes.World;
import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import java.util.HashMap;
import java.util.Map;

/** Each depot node's line out of its site: so many bytes a second, first come first served. */
final class Uplinks {
  private final World world;
  private final double bytesPerMilli;
  private final Map<String, Double> busyUntil = new HashMap<>();
  private long bytes;

  Uplinks(World world, long bitsPerSecond) {
    this.world = world;
    bytesPerMilli = bitsPerSecond / 8_000.0;
  }

  /** Runs {@code then} when the bytes have left. */
  void carry(String node, int size, Runnable then) {
    double done = Math.max(world.now(), busyUntil.getOrDefault(node, 0.0)) + size / bytesPerMilli;
    busyUntil.put(node, done);
    bytes += size;
    world.after((long) done - world.now(), then);
  }

  long bytes() {
    return bytes;
  }

  /** The same host, but what it sends to the tally nodes takes its line. */
  Host behindLine(Host host) {
    var network =
        new Network() {
          @Override
          public void send(String to, Topic topic, byte[] body) {
            if (topic == Topic.PAIR) {
              host.network().send(to, topic, body);
            } else {
              carry(host.name(), body.length, () -> host.network().send(to, topic, body));
            }
          }

          @Override
          public void listen(Topic topic, Listener listener) {
            host.network().listen(topic, listener);
          }
        };
    return new Host(host.name(), host.clock(), host.random(), network, host.disk(), host.threads());
  }
}
