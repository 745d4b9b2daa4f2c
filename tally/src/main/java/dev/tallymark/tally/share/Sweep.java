package dev.tallymark.tally.share;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * Has each way want again the keys that its engine holds, and then forget all others. The engine
 * must not run meanwhile, or a key could move to where the sweep has been.
 */
final class Sweep {
  /** Rows, and the ways that want the key in one of their columns. */
  record Source(Iterator<byte[]> rows, int column, List<Way> ways) {}

  private final Deque<Source> sources;
  private final List<Way> ways;
  private long rowsSeen;

  Sweep(List<Source> sources, List<Way> ways) {
    this.sources = new ArrayDeque<>(sources);
    this.ways = ways;
    ways.forEach(Way::startSweep);
  }

  /**
   * Looks at so many rows at most, and returns how many of those are left; none unless it is over.
   */
  int work(int rows) {
    int left = rows;
    while (left > 0 && sources.peek() instanceof Source source) {
      if (source.rows.hasNext()) {
        int key = Interest.key(source.rows.next(), source.column);
        source.ways.forEach(way -> way.want(key));
        rowsSeen++;
        left--;
      } else {
        sources.remove();
      }
    }
    if (left > 0) {
      ways.forEach(Way::endSweep);
    }
    return left;
  }

  long rowsSeen() {
    return rowsSeen;
  }
}
