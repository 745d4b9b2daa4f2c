package dev.tallymark.node.fleet;

import java.util.Optional;
import java.util.function.Consumer;

/** The catalog, as any node sees it. Nothing on the data path waits for it. */
public interface Catalog {
  enum Outcome {
    CHANGED,
    ALREADY_SO,
    REFUSED,
    /** No quorum answered in time. The change may still happen. */
    UNKNOWN
  }

  /** The newest version that this node has. It is committed, but may be old. */
  Fleet current();

  /** Called with each newer version that the node learns, perhaps skipping some. */
  void watch(Consumer<Fleet> watcher);

  /** Calls back once. Unless the outcome is unknown, {@link #current} reflects it by then. */
  void propose(Change change, Consumer<Outcome> done);

  /**
   * Calls back once, and soon: with true if {@link #current} now has every change made before this
   * call, or with false if no quorum could say so.
   */
  void refresh(Consumer<Boolean> done);

  /** Another node has named this version, so news of it should not be put off. */
  default void expect(long version) {}

  /**
   * False for a tally node that may know programs' ids otherwise, because it was added in a history
   * that the voters have lost. It needs no quorum, only a word from that node.
   */
  default boolean sharesHistoryWith(String node) {
    return true;
  }

  /** Why this node's copy cannot follow the catalog, in words for an operator. */
  default Optional<String> trouble() {
    return Optional.empty();
  }
}
