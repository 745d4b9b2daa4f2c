package dev.tallymark.depot.log;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Space;
import dev.tallymark.seal.Out;

/** The kinds of key in the index of facts. A kind's number is the second byte of its keys. */
enum IndexKeys {
  KEPT_LATE(1),
  REFERENCE_ROWS(16),
  REFERENCE_REQUESTS(17),
  REFERENCE_COUNTS(18),
  REFERENCE_CHANGES(19),
  REFERENCE_OPEN(20),
  REFERENCE_FROZEN(21),
  REFERENCE_RECEIPTS(22),
  REFERENCE_RECEIPT_TIMES(23),
  REFERENCE_STAGED(24),
  CHECKPOINT(5),
  PAGE(6),
  GUESSES(8),
  RECEIPTS(9);

  /** The kinds that only version 1 of the stored format has, when each fact had its own key. */
  private static final int[] RETIRED = {0, 2, 3, 4};

  /** Versions up to 6 of the stored format may have filters of this kind, which nothing reads. */
  private static final int FILTERS = 7;

  private final int number;

  IndexKeys(int number) {
    this.number = number;
  }

  Out key() {
    return Space.FACTS.key().octet(number);
  }

  Out key(int stream) {
    return key().octet(stream >>> Byte.SIZE).octet(stream);
  }

  static void deleteFilters(Batch batch) {
    batch.deletePrefix(Space.FACTS.key().octet(FILTERS).toBytes());
  }

  static void deleteRetired(Batch batch) {
    for (int kind : RETIRED) {
      batch.deletePrefix(Space.FACTS.key().octet(kind).toBytes());
    }
  }
}
