package dev.tallymark.depot.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.depot.Depot;
import dev.tallymark.engine.ReferenceRow;
import java.util.BitSet;
import java.util.List;

/**
 * Tells the retry of a line that formats 10 or earlier stored. Those kept no receipt, but marked
 * the row of each undated line with a hash of its request's key, its place and its text.
 */
public final class Format10Marks {
  private Format10Marks() {}

  /** {@code stored} are the rows as the log would have them. */
  public static BitSet repeats(
      ReferenceIndex index,
      int stream,
      Depot.Origin origin,
      List<ReferenceRow> rows,
      List<byte[]> stored) {
    var repeats = new BitSet();
    if (origin.key().isEmpty() || !index.hasMarks(stream)) {
      return repeats;
    }
    var hasher = new Hasher();
    long seed = hasher.hash(0, origin.key().get().getBytes(UTF_8)).first();
    for (int line = 0; line < rows.size(); line++) {
      ReferenceRow row = rows.get(line);
      long mark =
          hasher.hash(seed, origin.firstLine().orElse(0) + line, stored.get(line)).first() | 1;
      repeats.set(
          line, row.clock() == ReferenceRow.UNSTAMPED && index.hasMark(stream, row.key(), mark));
    }
    return repeats;
  }
}
