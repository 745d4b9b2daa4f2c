package dev.tallymark.depot.pair;

import dev.tallymark.node.Host;
import dev.tallymark.node.Pace;
import dev.tallymark.node.fleet.Catalog;

/** Whether this node, though it runs and its site hears it, had better give way to a spare. */
final class Fitness {
  /** A call may have to wait for two syncs, and is given up after 4 s. */
  private static final long SLOW_SYNC_MILLIS = 1500;

  /** A tally node answers each of an owner's reports. */
  private static final long UPLINK_SILENCE_MILLIS = 8000;

  private static final long LONG_CUT_MILLIS = 30_000;

  private final Host host;
  private final Catalog catalog;
  private final Pace syncs = new Pace();
  private final Silence uplink;
  private boolean asking;
  private boolean cutOff;

  Fitness(Host host, Catalog catalog) {
    this.host = host;
    this.catalog = catalog;
    uplink = new Silence(host.clock());
  }

  void sync(Runnable done) {
    long began = host.clock().steadyMillis();
    host.disk()
        .sync(
            () -> {
              syncs.note(began, host.clock().steadyMillis());
              done.run();
            });
  }

  void heardTally() {
    uplink.broken();
    cutOff = false;
  }

  /** Only an owner needs its line to the tally nodes. */
  void tick(long passedMillis, boolean owns) {
    uplink.tick(passedMillis);
    if (!owns) {
      heardTally();
    } else if (uplink.lasted(UPLINK_SILENCE_MILLIS) && !asking) {
      asking = true;
      catalog.refresh(
          answered -> {
            asking = false;
            if (answered) {
              uplink.broken();
            }
            cutOff = uplink.lasted(UPLINK_SILENCE_MILLIS);
          });
    }
  }

  boolean isCutOff() {
    return cutOff;
  }

  boolean isLongCutOff() {
    return cutOff && uplink.lasted(LONG_CUT_MILLIS);
  }

  boolean hasSlowDisk() {
    return syncs.usualMillis() >= SLOW_SYNC_MILLIS;
  }

  boolean isUnfit() {
    return cutOff || hasSlowDisk();
  }
}
