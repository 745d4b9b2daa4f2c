package dev.tallymark.depot;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/** How a snapshot stands after a {@link SnapshotStep}. */
public sealed interface SnapshotOutcome {
  /** The step was taken. After an end, ask again. */
  record UnderWay() implements SnapshotOutcome {}

  /** It is durable on both members. The first four count keys, and the last counts rows. */
  record Stored(long added, long changed, long deleted, long unchanged, long superseded)
      implements SnapshotOutcome {}

  /** A later snapshot has begun. */
  record TakenOver() implements SnapshotOutcome {}

  /** The owner lacks rows, as a new one does. Send all parts again, and the end. */
  record Lacking() implements SnapshotOutcome {}

  /** Nothing was stored, because of the row with this number. */
  record BadRow(long number, String reason) implements SnapshotOutcome {}

  default void write(Out out) {
    switch (this) {
      case UnderWay() -> out.octet(0);
      case Stored(long added, long changed, long deleted, long unchanged, long superseded) ->
          out.octet(1)
              .natural(added)
              .natural(changed)
              .natural(deleted)
              .natural(unchanged)
              .natural(superseded);
      case TakenOver() -> out.octet(2);
      case Lacking() -> out.octet(3);
      case BadRow(long number, String reason) -> out.octet(4).natural(number).text(reason);
    }
  }

  static SnapshotOutcome read(In in) {
    return switch (in.octet()) {
      case 0 -> new UnderWay();
      case 1 -> new Stored(in.natural(), in.natural(), in.natural(), in.natural(), in.natural());
      case 2 -> new TakenOver();
      case 3 -> new Lacking();
      case 4 -> new BadRow(in.natural(), in.text());
      default -> throw new In.Malformed("no outcome of a snapshot");
    };
  }
}
