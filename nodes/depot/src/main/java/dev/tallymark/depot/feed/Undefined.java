package dev.tallymark.depot.feed;

/** Counts the results that had no value, once for an entry however often it is read. */
final class Undefined {
  /** Rises whenever the count of some program in a lane may have, so that its next seal says so. */
  static final class Changes {
    private long number;

    void note() {
      number++;
    }

    long number() {
      return number;
    }
  }

  private final Changes changes;

  /** The live twins read on from here, while a backfill reads up to here. */
  private final long divide;

  private long firstOld = Long.MAX_VALUE;
  private long nextOld;
  private long nextNew;
  private long count;

  Undefined(Works works) {
    changes = works.undefinedChanges();
    divide = works.log().length();
  }

  void add(long position, long results) {
    if (results == 0) {
      return;
    }
    changes.note();
    if (position >= divide && position >= nextNew) {
      nextNew = position + 1;
      count += results;
    } else if (position < divide && (position >= nextOld || position < firstOld)) {
      // A later backfill may begin further back.
      firstOld = Math.min(firstOld, position);
      nextOld = Math.max(nextOld, position + 1);
      count += results;
    }
  }

  long count() {
    return count;
  }
}
