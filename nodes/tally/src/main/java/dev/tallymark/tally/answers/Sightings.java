package dev.tallymark.tally.answers;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Tells most new answers of one log from those that it has, without a read. It errs only towards
 * "perhaps".
 *
 * <p>It is a row of Bloom filters, of which the oldest are forgotten when memory is short, and all
 * with a restart. That costs little, because most rows have a time in them, their <i>date</i>: a
 * row that is later than all that were forgotten is none of them.
 */
final class Sightings {
  /** The memory that the filters of a node share. */
  static final class Allowance {
    private long words;

    Allowance(long bytes) {
      words = bytes / Long.BYTES;
    }

    long freeBytes() {
      return words * Long.BYTES;
    }
  }

  /** The date of a row that has no time in it. */
  static final long NO_DATE = Time.NEVER + 1;

  private static final int FIRST_WORDS = 32;
  private static final int MOST_WORDS = 1 << 20;
  private static final int MOST_FILTERS = 16;
  private static final int ROWS_A_WORD = 4;

  private static final class Filter {
    final long[] words;
    int rows;
    long earliest = Time.FOR_EVER;
    long latest = Time.NEVER;

    Filter(int size) {
      words = new long[size];
    }

    /** Whether it holds rows from before that time, and none that stay for ever. */
    boolean beganBy(long time) {
      return earliest != NO_DATE && earliest <= time;
    }

    int place(long hash) {
      return (int) (hash >>> 36) & (words.length - 1);
    }
  }

  private final Allowance allowance;
  private final ArrayDeque<Filter> filters = new ArrayDeque<>();
  private long forgottenThrough;
  private long expiredThrough = Time.NEVER;

  /** No row of the log so far is later than {@code latest}. */
  Sightings(Allowance allowance, long latest) {
    this.allowance = allowance;
    forgottenThrough = latest;
  }

  /** Any function of the row alone would be safe. It is never {@link Time#NEVER}. */
  static long dateOf(Relation relation, byte[] values) {
    long date = NO_DATE;
    List<Column> columns = relation.columns();
    for (int column = 0; column < columns.size(); column++) {
      if (columns.get(column).type() == Type.TIME) {
        date = Math.max(date, Values.number(values, column));
      }
    }
    return date;
  }

  static long hash(byte[] identity) {
    long hash = identity.length;
    for (byte octet : identity) {
      hash = (hash ^ (octet & 0xFF)) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 32;
    }
    hash *= 0xD6E8FEB86659FD93L;
    return hash ^ hash >>> 32;
  }

  boolean mayHave(long hash, long date) {
    return date <= forgottenThrough || recalls(hash, date);
  }

  /** Whether a filter has the row. Each takes about one stranger in 250 for one of its own. */
  private boolean recalls(long hash, long date) {
    long bits = bitsOf(hash);
    for (Filter filter : filters) {
      if (date <= filter.latest && (filter.words[filter.place(hash)] & bits) == bits) {
        return true;
      }
    }
    return false;
  }

  void add(long hash, long date) {
    if (date <= forgottenThrough) {
      return;
    }
    if (filters.isEmpty()
        || filters.getLast().rows == ROWS_A_WORD * filters.getLast().words.length) {
      extend();
    }
    Filter filter = filters.getLast();
    filter.words[filter.place(hash)] |= bitsOf(hash);
    filter.rows++;
    filter.earliest = Math.min(filter.earliest, date);
    filter.latest = Math.max(filter.latest, date);
  }

  /** The log has been given rows up to this date that have not passed through here. */
  void passOver(long date) {
    forgottenThrough = Math.max(forgottenThrough, date);
  }

  /** No row of the log is later. */
  long latest() {
    return filters.stream().mapToLong(filter -> filter.latest).reduce(forgottenThrough, Math::max);
  }

  /** Answers up to this time have expired, so hardly any row with such a date will come again. */
  void expireThrough(long time) {
    expiredThrough = time;
    while (filters.size() > 1
        && filters.getFirst().beganBy(time)
        && filters.getFirst().latest <= time) {
      forgetOldest();
    }
  }

  /** From now on it says "perhaps" to everything. */
  void giveUp() {
    while (!filters.isEmpty()) {
      forgetOldest();
    }
    forgottenThrough = Time.FOR_EVER;
  }

  private void extend() {
    int last = filters.isEmpty() ? 0 : filters.getLast().words.length;
    // One that took longer to fill than answers are kept is large enough.
    boolean enough =
        allowance.words < 4L * last || (last > 0 && filters.getLast().beganBy(expiredThrough));
    int size = Math.clamp(enough ? last : 4L * last, FIRST_WORDS, MOST_WORDS);
    while (!filters.isEmpty() && (allowance.words < size || filters.size() == MOST_FILTERS)) {
      forgetOldest();
    }
    allowance.words -= size;
    filters.add(new Filter(size));
  }

  private void forgetOldest() {
    Filter oldest = filters.remove();
    forgottenThrough = Math.max(forgottenThrough, oldest.latest);
    allowance.words += oldest.words.length;
  }

  private static long bitsOf(long hash) {
    long bits = 0;
    for (int shift = 0; shift < 30; shift += 6) {
      bits |= 1L << (hash >>> shift);
    }
    return bits;
  }
}
