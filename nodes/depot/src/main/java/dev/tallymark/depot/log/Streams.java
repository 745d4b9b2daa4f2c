package dev.tallymark.depot.log;

import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Where a schema's streams keep their clocks, which are the companions for late facts, and how
 * their rows are stored. It follows the schema as that grows, and is for the node's own thread.
 */
public final class Streams {
  private final KnownSchema known;
  private Schema schema = Schema.EMPTY;
  private int[] clockColumns = {};
  private List<AddedColumns> added = List.of();

  public Streams(Schema schema) {
    this(new KnownSchema(schema));
  }

  public Streams(KnownSchema known) {
    this.known = known;
  }

  public static boolean isCompanion(int stream) {
    return stream % 2 == 1;
  }

  public static int companionOf(int stream) {
    return stream + 1;
  }

  public KnownSchema known() {
    return known;
  }

  public int count() {
    return known.newest().streams().size();
  }

  /** How many the fleet was founded with. */
  int founding() {
    return known.founding().streams().size();
  }

  /** Empty unless the stream is declared {@code late}. */
  public OptionalLong lateness(int stream) {
    return known.newest().latenessOf(stream);
  }

  public boolean isReference(int stream) {
    return known.newest().isReference(stream);
  }

  /** Reads the rows of a reference's stream. */
  public Function<byte[], ReferenceRow> referenceRows(int stream) {
    Relation relation = known.newest().streams().get(stream);
    Reference reference = Reference.of(relation);
    AddedColumns defaults = added(stream);
    return row -> new ReferenceRow(reference, defaults.whole(row));
  }

  public List<Integer> all() {
    return IntStream.range(0, count()).boxed().toList();
  }

  int clockColumn(int stream) {
    follow();
    return clockColumns[stream];
  }

  public long clock(int stream, byte[] row) {
    return Values.number(row, clockColumn(stream));
  }

  /** A stored row ends before the added columns that have their defaults. */
  public static boolean hasColumn(byte[] row, int column) {
    int at = 0;
    for (int passed = 0; passed < column && at < row.length; passed++) {
      at = Values.next(row, at);
    }
    return at < row.length;
  }

  /**
   * How many leading columns the index fingerprints, or 0 for all. They are those that the stream
   * began with. So no growth of the schema changes a fingerprint, and the facts which differ only
   * in added columns are found together.
   */
  int printedColumns(int stream) {
    follow();
    return added.get(stream).isEmpty() ? 0 : added.get(stream).first();
  }

  AddedColumns added(int stream) {
    follow();
    return added.get(stream);
  }

  /** The rows as they are stored and compared, which is without the defaults at their ends. */
  public List<byte[]> stored(int stream, List<byte[]> rows) {
    follow();
    if (added.get(stream).isEmpty()) {
      return rows;
    }
    FactBatch given = FactBatch.of(rows);
    byte[] buffer = given.buffer();
    var stored = new FactBatch.Builder();
    for (int row = 0; row < given.size(); row++) {
      int from = given.from(row);
      stored.add(buffer, from, added.get(stream).storedEnd(buffer, from, given.to(row)));
    }
    return stored.build();
  }

  public boolean hasPrivateColumn(int stream) {
    return known.newest().streams().get(stream).indexOf(Column.Role.PRIVATE) >= 0;
  }

  byte[] withoutPrivate(int stream, byte[] row) {
    List<Column> columns = known.newest().streams().get(stream).columns();
    var out = new Out();
    for (int column = 0, at = 0; at < row.length; column++) {
      int next = Values.next(row, at);
      if (columns.get(column).role() != Column.Role.PRIVATE) {
        out.raw(row, at, next - at);
      }
      at = next;
    }
    return out.toBytes();
  }

  /** The companion's row for a late fact. Added columns come after the time of recording. */
  public byte[] stamped(int companion, byte[] row, long recorded) {
    int at = Values.offset(row, clockColumn(companion));
    var out = new Out().raw(row, 0, at);
    Values.writeNumber(out, recorded);
    return out.raw(row, at, row.length - at).toBytes();
  }

  /** The late fact in a companion's row. */
  public byte[] unstamped(int companion, byte[] row) {
    int rest = Values.offset(row, clockColumn(companion) + 1);
    return new Out()
        .raw(row, 0, Values.offset(row, clockColumn(companion)))
        .raw(row, rest, row.length - rest)
        .toBytes();
  }

  @SuppressWarnings("ReferenceEquality") // each revision is made once
  private void follow() {
    if (schema != known.newest()) {
      schema = known.newest();
      added = AddedColumns.ofStreams(schema);
      clockColumns =
          IntStream.range(0, added.size())
              .map(
                  stream ->
                      isCompanion(stream)
                          ? added.get(stream).first() - 1
                          : schema.streams().get(stream).indexOf(Column.Role.CLOCK))
              .toArray();
    }
  }
}
