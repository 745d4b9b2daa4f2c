package dev.tallymark.cli.trial;

import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Reference;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The changes that a test gives its references, taken as the office would take them. */
final class ReferenceChanges {
  private record Key(String reference, ByteBuffer values) {}

  private final Map<Key, NavigableMap<Long, ReferenceRow>> held = new LinkedHashMap<>();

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

  void take(Atom change, long closed, int line) {
    Reference reference = Reference.of(change.relation());
    var row = new ReferenceRow(reference, change.encode());
    NavigableMap<Long, ReferenceRow> ofKey =
        held.computeIfAbsent(
            new Key(change.relation().name(), ByteBuffer.wrap(row.key())), _ -> new TreeMap<>());
    if (row.clock() == ReferenceRow.UNSTAMPED && closed != Time.FOR_EVER) {
      row = row.with(reference.clock(), ReferenceRow.firstOpen(closed));
      ofKey.tailMap(row.clock()).clear();
    }
    if (ofKey.get(row.clock()) instanceof ReferenceRow other) {
      if (!other.saysTheSameAs(row)) {
        throw new Mistake(
            line, "the office would refuse this row, since its key has another at that time");
      }
      return;
    }
    if (row.clock() <= closed) {
      throw new Mistake(
          line,
          "the office would refuse this row, since it has closed %s %s"
              .formatted(
                  change.relation().name(),
                  closed == Time.FOR_EVER ? "for ever" : "through " + Atom.time(closed)));
    }
    ofKey.put(row.clock(), row);
  }

  /** The rows that the engine gets when a close goes from one time to another. */
  List<byte[]> closedBetween(String reference, long after, long through) {
    return held.entrySet().stream()
        .filter(key -> key.getKey().reference.equals(reference))
        .flatMap(
            key ->
                key
                    .getValue()
                    .subMap(after, false, Math.max(after, through), true)
                    .values()
                    .stream())
        .map(ReferenceRow::encode)
        .toList();
  }
}
