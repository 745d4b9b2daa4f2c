package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Spans;

/** Some keys of one range of ids, each at a <i>place</i> with its state and its text. */
sealed interface KeyTable permits KeyBuffer, KeyBlock {
  int ABSENT = -1;

  /** The {@link Spans span} of the places that may have an id's hash. */
  long bucket(long id);

  /** The first place of a range that has an id from one through another, both of one hash. */
  int find(int from, int to, long low, long high);

  /** The last bits of the id at a place. */
  int ordinal(int place);

  long state(int place);

  int textLength(int place);

  void readText(int place, int length, byte[] into, int at);

  /** Adds, in the order of their ids, at least the keys from one id up to another. */
  void copyRange(long from, long to, KeyEntries into);

  // These load what the steps of a search will read, so that the misses of many searches overlap.
  long touchBucket(long id);

  long touchIds(long bucket);

  long touchState(int place);

  long touchText(int place);
}
