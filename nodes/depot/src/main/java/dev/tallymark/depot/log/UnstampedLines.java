package dev.tallymark.depot.log;

import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.language.core.ColumnLayout;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Marks the lines of one request that have no clock, so that the office can tell a repeat.
 *
 * @param firstLine how many lines went under this id before, if a body is sent in parts
 * @param isFromSource whether they are records of a log, whose order decides among a key's rows
 */
public record UnstampedLines(String requestId, long firstLine, boolean isFromSource) {
  /** A line's mark is a hash of the request's id, the line's place and the line. */
  public List<byte[]> marked(Schema schema, int stream, List<byte[]> lines) {
    Relation relation = schema.streams().get(stream);
    Reference reference = Reference.of(relation);
    ColumnLayout layout = schema.layout(relation);
    var added = new AddedColumns(layout);
    var hasher = new Hasher();
    long seed = hasher.hash(0, requestId.getBytes(StandardCharsets.UTF_8)).first();
    var rows = new ArrayList<byte[]>();
    for (byte[] given : lines) {
      var line = new ReferenceRow(reference, added.whole(given));
      if (line.clock() == ReferenceRow.UNSTAMPED) {
        // A repeat may come to a node that knows of more columns, and fills in their defaults.
        byte[] text = Arrays.copyOf(given, added.storedEnd(given, 0, given.length));
        line =
            line.with(
                reference.request(), hasher.hash(seed, firstLine + rows.size(), text).first() | 1);
        line = isFromSource ? line.with(reference.clock(), ReferenceRow.UNSTAMPED_AFTER_ALL) : line;
      }
      rows.add(line.encode());
    }
    return rows;
  }
}
