package dev.tallymark.tally.share;

import static dev.tallymark.engine.store.Rows.NONE;

import dev.tallymark.engine.store.Rows;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;

/**
 * Rows in the order of their times: a doubly linked list. It has one word of each row, in which it
 * also keeps the row's roles, and a note for a row that is not yet in line.
 */
final class Line {
  private static final int LINK_BITS = 30;
  private static final long LINK = (1L << LINK_BITS) - 1;
  private static final long IN_LINE = 1L << 2 * LINK_BITS;
  private static final long LINKS_OR_NOTE = IN_LINE - 1;
  private static final int ROLES = 2 * LINK_BITS + 1;

  private final Rows rows;
  private final int timeWord;
  private final int word;
  private int first = NONE;
  private int last = NONE;
  private long passed = Time.NEVER;

  Line(Rows rows, int timeWord) {
    this.rows = rows;
    this.timeWord = timeWord;
    word = rows.widen();
  }

  /** For a row that is not in line. It loses its note. */
  void setRoles(int row, int roles) {
    rows.set(row, word, (long) roles << ROLES);
  }

  int roles(int row) {
    return (int) (rows.get(row, word) >>> ROLES);
  }

  /** Zero if it has none. */
  long note(int row) {
    return rows.get(row, word) & LINKS_OR_NOTE;
  }

  void setNote(int row, long note) {
    put(row, LINKS_OR_NOTE, note);
  }

  boolean has(int row) {
    return (rows.get(row, word) & IN_LINE) != 0;
  }

  int first() {
    return first;
  }

  int last() {
    return last;
  }

  /** From none, the first. */
  int after(int row) {
    return row == NONE ? first : (int) (rows.get(row, word) & LINK);
  }

  int before(int row) {
    return (int) (rows.get(row, word) >>> LINK_BITS & LINK);
  }

  long time(int row) {
    return rows.get(row, timeWord);
  }

  /** Notes that somebody keeps a finger on the row. */
  int pass(int row) {
    passed = row == NONE ? passed : Math.max(passed, time(row));
    return row;
  }

  /** If not, nobody has a finger on it. */
  boolean isPassed(int row) {
    return time(row) <= passed;
  }

  void append(int row) {
    Invariant.check(last == NONE || time(last) <= time(row), "a sieve sifts in order of time");
    put(row, LINKS_OR_NOTE, IN_LINE | (long) last << LINK_BITS);
    setAfter(last, row);
    last = row;
  }

  void remove(int row) {
    int earlier = before(row);
    int later = after(row);
    setAfter(earlier, later);
    if (later == NONE) {
      last = earlier;
    } else {
      put(later, LINK << LINK_BITS, (long) earlier << LINK_BITS);
    }
  }

  /** Brings into the cache what it takes to remove these rows. The array has twice their room. */
  void fetchAround(int[] some, int count) {
    for (int i = count - 1; i >= 0; i--) {
      long own = some[i] == NONE ? 0 : rows.get(some[i], word);
      long links = (own & IN_LINE) == 0 ? 0 : own;
      some[2 * i] = (int) (links & LINK);
      some[2 * i + 1] = (int) (links >>> LINK_BITS & LINK);
    }
    rows.fetch(some, 2 * count, word);
  }

  private void setAfter(int earlier, int later) {
    if (earlier == NONE) {
      first = later;
    } else {
      put(earlier, LINK, later);
    }
  }

  private void put(int row, long field, long value) {
    rows.set(row, word, rows.get(row, word) & ~field | value);
  }
}
