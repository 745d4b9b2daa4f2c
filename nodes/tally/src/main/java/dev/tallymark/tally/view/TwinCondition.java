package dev.tallymark.tally.view;

import dev.tallymark.node.fleet.Generation;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * What a node says of its twin of one shard, so that others can tell whether they would do better.
 *
 * @param life names this run of the node
 * @param good whether it counts as a copy in every lane
 * @param bytes what it takes on the disk, in all lanes
 * @param roomBytes what the disk could give it, with what it takes already
 * @param heapBytes the node's heap, divided by its twins
 */
public record TwinCondition(
    Generation generation,
    int shard,
    long life,
    boolean good,
    Hindrance hindrance,
    long bytes,
    long roomBytes,
    long heapBytes) {

  /** Why a twin on a node that runs may never become a copy, the gravest first. */
  public enum Hindrance {
    DISK("has no room for it on its disk"),
    MEMORY("cannot run all of its programs"),
    RESTARTS("keeps starting again"),
    NONE("");

    private final String text;

    Hindrance(String text) {
      this.text = text;
    }

    /** It follows the node's name. */
    public String text() {
      return text;
    }
  }

  Out write(Out out) {
    return generation
        .write(out)
        .natural(shard)
        .fixed(life)
        .flag(good)
        .natural(hindrance.ordinal())
        .natural(bytes)
        .natural(roomBytes)
        .natural(heapBytes);
  }

  static TwinCondition read(In in) {
    return new TwinCondition(
        Generation.read(in),
        in.index(),
        in.fixed(),
        in.flag(),
        Hindrance.values()[Lookout.below(Hindrance.values().length, in)],
        in.natural(),
        in.natural(),
        in.natural());
  }
}
