package dev.tallymark.node.estimate;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** The room that a program is sure to take on the shards, for one twin of every shard together. */
public record Footprint(List<Claim> claims) {
  public static final Footprint NONE = new Footprint(List.of());

  /**
   * @param arrangement is equal for rows that the programs of a lane hold only once
   * @param home the one shard that has all the rows, if they are not spread
   * @param advice what its author could change
   */
  record Claim(
      Optional<String> arrangement,
      OptionalInt home,
      Size caughtUp,
      Size dayLater,
      String advice) {}

  /**
   * @param memoryBytes on the heap, or spilled to the disk
   * @param storedBytes in the files of arrangements
   */
  record Size(double memoryBytes, double storedBytes) {
    static final Size ZERO = new Size(0, 0);

    double bytes() {
      return memoryBytes + storedBytes;
    }

    Size plus(Size other, double share) {
      return new Size(
          memoryBytes + share * other.memoryBytes, storedBytes + share * other.storedBytes);
    }
  }
}
