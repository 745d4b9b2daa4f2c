package dev.tallymark.depot.log;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Objects;

/**
 * Tells a fact from the others of its depot, and says nothing of its values. Both members agree on
 * it, and it never changes. Nearly every fact's follows from where it lies, and the log stores only
 * the others.
 *
 * @param place where the fact first lay in the log
 * @param repeatedColumns an earlier fact agrees with it in so many leading columns, or 0 unless
 *     those are all the columns that its stream began with
 */
public record FactIdentity(long place, int repeatedColumns) {
  /** One call brings at most 24 MiB of facts, each of three bytes or more. */
  private static final int ROW_BITS = 23;

  static FactIdentity at(long position, int row) {
    return new FactIdentity(position << ROW_BITS | Objects.checkIndex(row, 1 << ROW_BITS), 0);
  }

  /**
   * For a program whose schema has so many columns of the stream. Negative if it must take the fact
   * for a repeat.
   */
  public long placeWithin(long columns) {
    return repeatedColumns >= columns ? -1 : place;
  }

  void write(Out out) {
    out.natural(place).natural(repeatedColumns);
  }

  static FactIdentity read(In in) {
    return new FactIdentity(in.natural(), in.index());
  }
}
