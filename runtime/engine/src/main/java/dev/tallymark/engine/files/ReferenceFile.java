package dev.tallymark.engine.files;

import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.FactFiles;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the lines of a reference's file as the office would: a key has one row at any time. */
final class ReferenceFile {
  private record Slot(ByteBuffer key, long clock) {}

  private final Reference reference;
  private final AddedColumns added;
  private final Map<Slot, byte[]> seen = new HashMap<>();

  ReferenceFile(Relation relation, ColumnLayout layout) {
    reference = Reference.of(relation);
    added = new AddedColumns(layout);
  }

  /** A line has the declared columns, and perhaps one more that says whether it is a deletion. */
  static ColumnLayout asWritten(Relation relation, ColumnLayout layout) {
    if (!relation.isReference()) {
      return layout;
    }
    int deleted = Reference.of(relation).deleted();
    List<Integer> written =
        layout.written().stream()
            .filter(column -> column == deleted || Reference.isDeclared(relation, column))
            .toList();
    return new ColumnLayout(written, layout.defaults(), layout.original());
  }

  void check(byte[] line, FactReader reader) throws FactFiles.Malformed {
    ReferenceRow row = new ReferenceRow(reference, added.whole(line));
    if (!List.of(0L, 1L).contains(row.number(reference.deleted()))) {
      throw reader.problem("a value after the reference's columns must be 1 for a deletion, or 0");
    }
    if (seen.putIfAbsent(new Slot(ByteBuffer.wrap(row.key()), row.clock()), line)
            instanceof byte[] other
        && !new ReferenceRow(reference, added.whole(other)).saysTheSameAs(row)) {
      throw reader.problem("an earlier line has another row for this key and time");
    }
  }
}
