package dev.tallymark.depot.log;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Where a schema's streams keep their clocks, and which are the companions for late facts. */
public final class Streams {
  private final int[] clockColumns;

  public Streams(Schema schema) {
    clockColumns = new int[schema.streams().size()];
    for (int stream = 0; stream < clockColumns.length; stream++) {
      Relation relation = schema.streams().get(stream);
      clockColumns[stream] =
          isCompanion(stream) ? relation.columns().size() - 1 : relation.indexOf(Column.Role.CLOCK);
    }
  }

  public static boolean isCompanion(int stream) {
    return stream % 2 == 1;
  }

  public static int companionOf(int stream) {
    return stream + 1;
  }

  public int count() {
    return clockColumns.length;
  }

  public List<Integer> all() {
    return IntStream.range(0, count()).boxed().toList();
  }

  int clockColumn(int stream) {
    return clockColumns[stream];
  }

  public long clock(int stream, byte[] row) {
    return Values.number(row, clockColumns[stream]);
  }

  /** The companion's row for a late fact. */
  public static byte[] stamped(byte[] row, long recorded) {
    var out = new Out().raw(row);
    Values.writeNumber(out, recorded);
    return out.toBytes();
  }

  /** The late fact in a companion's row. */
  byte[] unstamped(int companion, byte[] row) {
    return Arrays.copyOf(row, Values.offset(row, clockColumns[companion]));
  }
}
