package dev.tallymark.tally.share;

import dev.tallymark.engine.store.Rows;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;

/** Rows in the order of their times, which is the order that they came in: a doubly linked list. */
final class Line {
  private final Rows rows;
  private final int timeWord;
  private final int links;
  private int first = Rows.NONE;
  private int last = Rows.NONE;
  private long passed = Time.NEVER;

  Line(Rows rows, int timeWord) {
    this.rows = rows;
    this.timeWord = timeWord;
    links = rows.widen();
  }

  int first() {
    return first;
  }

  int last() {
    return last;
  }

  /** From none, the first. */
  int after(int row) {
    return row == Rows.NONE ? first : (int) rows.get(row, links);
  }

  int before(int row) {
    return (int) (rows.get(row, links) >>> Integer.SIZE);
  }

  long time(int row) {
    return rows.get(row, timeWord);
  }

  /** Notes that somebody keeps a finger on the row. */
  int pass(int row) {
    passed = row == Rows.NONE ? passed : Math.max(passed, time(row));
    return row;
  }

  /** If not, nobody has a finger on it. */
  boolean isPassed(int row) {
    return time(row) <= passed;
  }

  void append(int row) {
    Invariant.check(last == Rows.NONE || time(last) <= time(row), "a sieve sifts in order of time");
    link(row, last, Rows.NONE);
    join(last, row);
    last = row;
  }

  void remove(int row) {
    join(before(row), after(row));
  }

  private void join(int earlier, int later) {
    if (earlier == Rows.NONE) {
      first = later;
    } else {
      link(earlier, before(earlier), later);
    }
    if (later == Rows.NONE) {
      last = earlier;
    } else {
      link(later, earlier, after(later));
    }
  }

  private void link(int row, int before, int after) {
    rows.set(row, links, (long) before << Integer.SIZE | after);
  }
}
