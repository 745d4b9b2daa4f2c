package dev.tallymark.depot.feed;

import dev.tallymark.seal.Time;

/**
 * Something that picks from single facts, and can do so for old ones on a history worker: an
 * extract, the rows of an arrangement, or the input of an engine. It is compared by identity.
 */
interface Selector {
  /** Takes facts for one piece of a job, on a worker's thread. */
  interface Collector {
    /** The scanner's fact has passed the guard. Returns about how many bytes that has added. */
    long take(HistoryScanner scanner);

    /** The job has ended its entry, or leaves the thread to another for a while. */
    default void pause(long position) {}

    void finish(HistoryPiece.Writer piece);
  }

  /** For any thread. */
  Guard guard();

  /** On a worker's thread, where it may touch only those parts of itself that never change. */
  Collector collector(Subscription subscription, HistoryScanner scanner);

  /** What to evaluate in place of one reader's subscription, so that it serves others too. */
  default Subscription widen(Subscription wanted) {
    return new Subscription(this, wanted.earliestSince(), Time.FOR_EVER);
  }

  /** Whether it gives so much that reading the log again is cheaper than keeping that for long. */
  default boolean isBulky() {
    return false;
  }

  /** Whether its readers can evaluate an entry themselves, if it gives too much to be shared. */
  default boolean mayBeLeftToReaders() {
    return false;
  }
}
