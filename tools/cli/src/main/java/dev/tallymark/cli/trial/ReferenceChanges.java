package dev.tallymark.cli.trial;

import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Reference;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The changes that a test gives its references, taken as the office would take them. */
final class ReferenceChanges {
  private record Slot(String reference, ByteBuffer key, long clock) {}

  private final Map<Slot, ReferenceRow> held = new HashMap<>();

  /** A row must name its key. One with no clock is stamped when it is played. */
  static Atom completed(Atom written, int line) {
    Reference reference = Reference.of(written.relation());
    for (int column : reference.key()) {
      if (written.values().get(column).isEmpty()) {
        throw new Mistake(
            line, "this row needs its `" + written.relation().columnNames().get(column) + "`");
      }
    }
    var values = new ArrayList<>(written.values());
    values.set(written.relation().indexOf(Column.Role.OWNER), Optional.of(Reference.OFFICE));
    values.set(
        reference.clock(),
        values.get(reference.clock()).or(() -> Optional.of(ReferenceRow.UNSTAMPED)));
    return new Atom(written.relation(), values).filled();
  }

  /** The row to give the engine, or nothing for a repeat. */
  Optional<byte[]> take(Atom change, long closed, int line) {
    Reference reference = Reference.of(change.relation());
    var row = new ReferenceRow(reference, change.encode());
    if (row.clock() == ReferenceRow.UNSTAMPED && closed != Time.FOR_EVER) {
      row = row.with(reference.clock(), ReferenceRow.firstOpen(closed));
      while (held.containsKey(slotOf(row))) {
        row = row.with(reference.clock(), row.clock() + 1);
      }
    }
    if (held.get(slotOf(row)) instanceof ReferenceRow other) {
      if (!other.saysTheSameAs(row)) {
        throw new Mistake(
            line, "the office would refuse this row, since its key has another at that time");
      }
      return Optional.empty();
    }
    if (row.clock() <= closed) {
      throw new Mistake(
          line,
          "the office would refuse this row, since it has closed %s %s"
              .formatted(
                  change.relation().name(),
                  closed == Time.FOR_EVER ? "for ever" : "through " + Atom.time(closed)));
    }
    held.put(slotOf(row), row);
    return Optional.of(row.encode());
  }

  private static Slot slotOf(ReferenceRow row) {
    return new Slot(row.reference().relation().name(), ByteBuffer.wrap(row.key()), row.clock());
  }
}
