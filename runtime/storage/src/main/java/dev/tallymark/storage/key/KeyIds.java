package dev.tallymark.storage.key;

/**
 * A key's <i>id</i> is 32 bits of its hash, and then a small number that tells it from the other
 * keys with those bits. So an index finds a key by its id or by its text alike. A key keeps its id
 * for as long as it has rows.
 *
 * <p>A key's <i>state</i> is the position of its last row, and then a count of its rows that stops
 * when the key is hot.
 */
public final class KeyIds {
  /** Stands for no id, and for no position. It is below every real one. */
  public static final long NONE = -1;

  /** The state of a key that has no rows. */
  public static final long NO_ROWS = NONE << Byte.SIZE;

  /** Among a billion keys, the chance that 17 have one hash is below one in a quadrillion. */
  static final int ORDINAL_BITS = 4;

  static final int LAST_ORDINAL = (1 << ORDINAL_BITS) - 1;
  static final int BITS = Integer.SIZE + ORDINAL_BITS;

  /** Keys are divided by their first bits, so that each of several threads can index its own. */
  static final int PARTITION_BITS = 5;

  static final int PARTITION_SHIFT = BITS - PARTITION_BITS;
  public static final int PARTITIONS = 1 << PARTITION_BITS;

  private KeyIds() {}

  /** The least id that this key can have, in any table with the same seed. */
  public static long firstOf(long id) {
    return id & ~(long) LAST_ORDINAL;
  }

  public static int partitionOf(long id) {
    return (int) (id >>> PARTITION_SHIFT);
  }

  /** The first id of one of the {@link #PARTITIONS}, or the end of the last. */
  public static long startOfPartition(int partition) {
    return (long) partition << PARTITION_SHIFT;
  }

  static long state(long lastRow, int count) {
    return lastRow << Byte.SIZE | count;
  }

  public static long lastRow(long state) {
    return state >> Byte.SIZE;
  }

  public static int count(long state) {
    return (int) state & 0xFF;
  }
}
