package dev.tallymark.node;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The memory that all the programs of a node share. When they outgrow it together, one is stopped.
 * The threads of a node's twins all use the same one.
 */
public final class Kennel {
  private record Weight(long bytes, long unexplained) {}

  private static final int CROWDED_PERCENT = 60;

  private final Quotas quotas;
  private final long maxBytes;
  private final Map<Leash, Weight> weights = new LinkedHashMap<>();
  private long bytes;

  public Kennel(Quotas quotas) {
    this(quotas, Runtime.getRuntime().maxMemory());
  }

  public Kennel(Quotas quotas, long heapBytes) {
    this.quotas = quotas;
    maxBytes = heapBytes / 100 * quotas.heapPercent();
  }

  /** {@code wake} is called, on any thread, when the program has to make room for the others. */
  public Leash leash(Deployment program, Clock clock, Runnable wake) {
    return new Leash(this, quotas, program.quotas(), clock, wake);
  }

  /** Whether it is time to slow the programs down, so that none need be stopped. */
  public synchronized boolean isCrowded() {
    return bytes > maxBytes / 100 * CROWDED_PERCENT;
  }

  /** Whether it is crowded, and this program is not one of the small ones. */
  synchronized boolean isCrowdedBy(Leash leash) {
    return isCrowded()
        && weights.get(leash) instanceof Weight weight
        && 2 * weight.bytes * weights.size() >= bytes;
  }

  /** {@code unexplained} is the part that the amount of its input does not account for. */
  synchronized void weigh(Leash leash, long held, long unexplained) {
    if (leash.stopped().isPresent()) {
      return;
    }
    Weight before = weights.put(leash, new Weight(held, unexplained));
    bytes += held - (before == null ? 0 : before.bytes);
    while (bytes > maxBytes) {
      Leash largest = largest();
      long freed = release(largest);
      largest.stop(
          ("the programs of a node may keep %d MiB together, and this one kept %d MiB; explain"
                  + " shows what it keeps, and for how long")
              .formatted(maxBytes >> 20, freed >> 20));
    }
  }

  synchronized long release(Leash leash) {
    long freed = weights.remove(leash) instanceof Weight weight ? weight.bytes : 0;
    bytes -= freed;
    return freed;
  }

  /** Ten runaways may each be smaller than one honest program, so they go first. */
  private Leash largest() {
    var swollen =
        Collections.max(
            weights.entrySet(), Comparator.comparingLong(e -> e.getValue().unexplained));
    return swollen.getValue().unexplained > maxBytes / 100
        ? swollen.getKey()
        : Collections.max(weights.entrySet(), Comparator.comparingLong(e -> e.getValue().bytes))
            .getKey();
  }
}
