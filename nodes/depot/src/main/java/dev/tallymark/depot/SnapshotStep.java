package dev.tallymark.depot;

import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/** One call of a reference's snapshot. Each may be made again. */
public sealed interface SnapshotStep {
  /** It takes the place of any other snapshot of the reference that is still being sent. */
  record Begin() implements SnapshotStep {}

  /** {@code first} is how many rows the snapshot has before these. Parts may come in any order. */
  record Part(long first, List<byte[]> rows) implements SnapshotStep {}

  /** The snapshot has so many rows, and is to be stored. */
  record End(long rows) implements SnapshotStep {}

  default void write(Out out) {
    switch (this) {
      case Begin() -> out.octet(0);
      case Part(long first, List<byte[]> rows) ->
          FactBatch.of(rows).write(out.octet(1).natural(first));
      case End(long rows) -> out.octet(2).natural(rows);
    }
  }

  static SnapshotStep read(In in) {
    return switch (in.octet()) {
      case 0 -> new Begin();
      case 1 -> new Part(in.natural(), FactBatch.read(in));
      case 2 -> new End(in.natural());
      default -> throw new In.Malformed("no step of a snapshot");
    };
  }
}
