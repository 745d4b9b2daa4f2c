package dev.tallymark.depot;

import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Type;
import java.util.Collection;
import java.util.List;

/** A schema of one stream and its companion, and facts for it. */
final class Scans {
  static final int SCAN = 0;
  static final int SCAN_LATE = 1;
  static final List<Integer> ALL = List.of(SCAN, SCAN_LATE);
  static final Schema SCHEMA = schema();
  static final Streams STREAMS = new Streams(SCHEMA);

  private Scans() {}

  static byte[] scan(String parcel, long at) {
    return Values.encode(List.of(parcel, "d000", at));
  }

  /** Rows in a form that can be compared. */
  static List<List<Object>> decoded(Collection<byte[]> rows) {
    return rows.stream().map(Values::decode).toList();
  }

  private static Schema schema() {
    String text = ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)";
    var parcel = new Column("parcel", Type.SYMBOL, Column.Role.PLAIN);
    var depot = new Column("depot", Type.SYMBOL, Column.Role.OWNER);
    var span = new Span(new Source("schema.dl", text), 0, text.length());
    List<Column> scan = List.of(parcel, depot, new Column("at", Type.TIME, Column.Role.CLOCK));
    List<Column> late =
        List.of(
            parcel,
            depot,
            new Column("at", Type.TIME, Column.Role.PLAIN),
            new Column("recorded", Type.TIME, Column.Role.CLOCK));
    return new Schema(
        List.of(
            new Relation("scan", scan, new Relation.Stream(), span),
            new Relation("scan_late", late, new Relation.Stream(), span)),
        List.of());
  }
}
