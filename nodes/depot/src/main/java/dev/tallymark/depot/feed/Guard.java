package dev.tallymark.depot.feed;

import dev.tallymark.engine.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A condition that every fact meets which a stage could use at this depot. It compares hashes of
 * values, so it may let a useless fact pass, and never stops a useful one.
 */
record Guard(List<Alternative> alternatives) {
  private static final int BYTES_A_HASH = 32;

  /** The column's hash is one of these, which are sorted. */
  @SuppressWarnings("ArrayRecordComponent")
  record Among(int column, long[] hashes) {
    boolean holds(byte[] fact) {
      return Arrays.binarySearch(hashes, Values.hash(fact, column)) >= 0;
    }
  }

  /** What one atom of a stream asks of a fact. */
  record Alternative(
      int stream, List<Among> conditions, List<Inequality> inequalities, Optional<PartTest> part) {
    Alternative(int stream, List<Among> conditions, List<Inequality> inequalities) {
      this(stream, conditions, inequalities, Optional.empty());
    }

    boolean passes(LocatedFact fact) {
      for (int i = 0; i < conditions.size(); i++) {
        Among among = conditions.get(i);
        if (Arrays.binarySearch(among.hashes, fact.hash(among.column)) < 0) {
          return false;
        }
      }
      return passesOtherTests(fact);
    }

    boolean passesOtherTests(LocatedFact fact) {
      for (int i = 0; i < inequalities.size(); i++) {
        if (!inequalities.get(i).mayHold(fact)) {
          return false;
        }
      }
      return part.isEmpty() || part.get().mayHold(fact);
    }
  }

  /** The hashes of a column that must have this one value. */
  static long[] hashOf(Object value) {
    return new long[] {Values.hash(Values.encode(List.of(value)), 0)};
  }

  /** As for a program about another depot. */
  boolean passesNothing() {
    return alternatives.isEmpty();
  }

  /** About what it takes on the heap, with its places in the indexes. */
  long bytes() {
    return BYTES_A_HASH
        * alternatives.stream()
            .flatMap(one -> one.conditions.stream())
            .mapToLong(among -> among.hashes.length)
            .sum();
  }

  boolean reads(int stream) {
    return alternatives.stream().anyMatch(one -> one.stream == stream);
  }

  boolean passes(int stream, LocatedFact fact) {
    for (int i = 0; i < alternatives.size(); i++) {
      if (alternatives.get(i).stream == stream && alternatives.get(i).passes(fact)) {
        return true;
      }
    }
    return false;
  }
}
