package dev.tallymark.depot.pair;

import static dev.tallymark.depot.pair.SiteTimes.TIMES;

import dev.tallymark.node.Host;
import dev.tallymark.node.Pace;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import java.util.HashMap;
import java.util.Map;

/** Whether this node, though it runs and its site hears it, had better give way to a spare. */
final class Fitness {

  private static final long LONG_CUT_MILLIS = 30_000;

  private final Host host;
  private final Catalog catalog;
  private final SpeedMeter meter;
  private final Pace syncs = new Pace();
  private final Silence uplink;
  private final Silence ofSomeShard;

  /** The steady time of each tally node's last answer. */
  private final Map<String, Long> heardAt = new HashMap<>();

  private boolean asking;
  private boolean cutOff;

  Fitness(Host host, Catalog catalog, SpeedMeter meter) {
    this.meter = meter;
    this.host = host;
    this.catalog = catalog;
    uplink = new Silence(host.clock());
    ofSomeShard = new Silence(host.clock());
  }

  void sync(Runnable done) {
    long began = host.clock().steadyMillis();
    meter.syncBegan();
    host.disk()
        .sync(
            () -> {
              meter.syncEnded();
              syncs.note(began, host.clock().steadyMillis());
              done.run();
            });
  }

  void heardTally(String node) {
    heardAt.put(node, host.clock().steadyMillis());
    hasUplink();
  }

  /** Each tally node answers an empty report. */
  void testLines() {
    catalog.current().tallies().forEach(node -> host.network().send(node, Topic.SITE, new byte[0]));
  }

  /** Whether some tally node has answered of late, but no twin of some shard. */
  boolean missesTwins() {
    Fleet fleet = catalog.current();
    return fleet.tallies().stream().anyMatch(this::hasAnswered)
        && fleet.everyShard().stream()
            .anyMatch(shard -> shard.twins().stream().noneMatch(this::hasAnswered));
  }

  private boolean hasAnswered(String node) {
    return heardAt.getOrDefault(node, Long.MIN_VALUE)
        > host.clock().steadyMillis() - TIMES.uplinkSilenceMillis();
  }

  boolean lacksAShard() {
    return ofSomeShard.lasted(TIMES.uplinkSilenceMillis() / 2);
  }

  private void hasUplink() {
    uplink.broken();
    cutOff = false;
  }

  /** Only an owner needs its line to the tally nodes. */
  void tick(long passedMillis, boolean owns) {
    uplink.tick(passedMillis);
    ofSomeShard.tick(passedMillis);
    if (owns && missesTwins()) {
      testLines();
    } else {
      ofSomeShard.broken();
    }
    if (!owns) {
      hasUplink();
    } else if (uplink.lasted(TIMES.uplinkSilenceMillis()) && !asking) {
      asking = true;
      catalog.refresh(
          answered -> {
            asking = false;
            if (answered) {
              uplink.broken();
            }
            cutOff = uplink.lasted(TIMES.uplinkSilenceMillis());
          });
    }
  }

  boolean isCutOff() {
    return cutOff;
  }

  boolean isLongCutOff() {
    return (cutOff && uplink.lasted(LONG_CUT_MILLIS)) || ofSomeShard.lasted(LONG_CUT_MILLIS);
  }

  boolean hasSlowDisk() {
    return syncs.usualMillis() >= TIMES.slowSyncMillis();
  }

  boolean isUnfit() {
    return cutOff || lacksAShard() || hasSlowDisk();
  }
}
