package dev.tallymark.depot.feed;

/** Counts the results that had no value, once for an entry however often it is read. */
final class Undefined {
  /** The live twins read on from here, while a backfill reads up to here. */
  private final long divide;

  private long nextOld;
  private long nextNew;
  private long count;

  Undefined(long divide) {
    this.divide = divide;
  }

  void add(long position, long results) {
    if (position >= divide && position >= nextNew) {
      nextNew = position + 1;
      count += results;
    } else if (position < divide && position >= nextOld) {
      nextOld = position + 1;
      count += results;
    }
  }

  long count() {
    return count;
  }
}
