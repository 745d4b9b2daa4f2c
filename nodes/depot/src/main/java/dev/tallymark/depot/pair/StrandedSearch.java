package dev.tallymark.depot.pair;

import dev.tallymark.depot.log.LogRemnants;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * Sets aside, for a salvage, the facts that this node's damaged stores have and its log lacks. A
 * search goes on to its end, whatever becomes of the site, and across restarts.
 */
final class StrandedSearch {
  private static final byte[] KEY = Space.PAIR.key().octet(3).toBytes();

  /** A node that may serve pauses so many times as long as a step took. */
  private static final int PAUSE_FACTOR = 2;

  private final Self self;
  private final Disk disk;
  private final BooleanSupplier isAwaited;
  private OptionalLong unsearched = OptionalLong.empty();

  StrandedSearch(Self self, BooleanSupplier isAwaited) {
    this.self = self;
    this.isAwaited = isAwaited;
    disk = self.host.disk();
    if (disk.get(KEY) instanceof byte[] saved) {
      unsearched = OptionalLong.of(new In(saved).natural());
      self.host.clock().after(1, this::step);
    }
  }

  boolean isUnderWay() {
    return unsearched.isPresent();
  }

  /** Durable with the next sync. */
  void beginAt(long position) {
    if (!disk.damagedStores().isEmpty()) {
      if (!isUnderWay()) {
        self.host.clock().after(1, this::step);
      }
      moveTo(OptionalLong.of(Math.min(position, unsearched.orElse(position))));
    }
  }

  private void step() {
    long began = self.host.clock().steadyMillis();
    var remnants = new LogRemnants(disk.damagedStores(), self.site().log().orElse(self.log.name()));
    moveTo(remnants.strand(Math.max(unsearched.orElseThrow(), self.log.start()), self.log));
    long took = self.host.clock().steadyMillis() - began;
    long pause = 1 + (isAwaited.getAsBoolean() ? 0 : PAUSE_FACTOR * took);
    disk.sync(isUnderWay() ? () -> self.host.clock().after(pause, this::step) : () -> {});
  }

  private void moveTo(OptionalLong next) {
    unsearched = next;
    disk.write(
        next.isPresent()
            ? new Batch().put(KEY, new Out().natural(next.getAsLong()).toBytes())
            : new Batch().delete(KEY));
  }
}
