package dev.tallymark.tally;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Kennel;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.In;
import dev.tallymark.tally.twin.Twin;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The place on this node for one shard's twin, which has a thread to itself. So while it saves or
 * is busy, the node goes on handing its subscribers what the other twin finds.
 */
final class ShardThread {
  private static final Logger LOG = LoggerFactory.getLogger(ShardThread.class);

  /**
   * A change of programs opens a new flow from every depot, so changes that come fast are joined.
   */
  private static final long FOLLOW_MILLIS = 200;

  private final Host host;
  private final int shard;
  private final Genesis genesis;
  private final Function<Deployment, Planned> plans;
  private final Kennel kennel;
  private final Alarm following;

  // Touched on that thread only.
  private @Nullable Twin twin;
  private @Nullable Fleet newest;
  private long followDue = Long.MIN_VALUE;

  ShardThread(
      Host node, int shard, Genesis genesis, Function<Deployment, Planned> plans, Kennel kennel) {
    host = node.threads().start("shard-" + shard);
    this.shard = shard;
    this.genesis = genesis;
    this.plans = plans;
    this.kennel = kennel;
    following = new Alarm(host.clock(), this::followNewest);
  }

  /** Starts the twin, or stops it, as the catalog places the shard. */
  void follow(Fleet fleet) {
    host.clock()
        .after(
            0,
            () -> {
              newest = fleet;
              if (twin == null || host.clock().steadyMillis() >= followDue) {
                followNewest();
              } else {
                following.by(followDue);
              }
            });
  }

  private void followNewest() {
    if (newest == null) {
      return;
    }

    if (!newest.shards().get(shard).contains(host.name())) {
      Optional.ofNullable(twin).ifPresent(Twin::stop);
      twin = null;
      Twin.erase(host.disk(), shard);
    } else if (twin == null) {
      twin = new Twin(host, shard, genesis, newest, plans, kennel);
    } else {
      twin.follow(newest);
    }
    newest = null;
    followDue = host.clock().steadyMillis() + FOLLOW_MILLIS;
  }

  /** Hands the twin a message, if there is a twin. The flows' windows bound what can queue up. */
  void hand(Consumer<Twin> message) {
    host.clock()
        .after(
            0,
            () -> {
              try {
                Optional.ofNullable(twin).ifPresent(message);
              } catch (In.Malformed e) {
                LOG.warn("shard {} dropped a malformed message", shard, e);
              }
            });
  }
}
