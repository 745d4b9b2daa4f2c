package dev.tallymark.engine.run;

import dev.tallymark.engine.AddedColumns;
import dev.tallymark.engine.store.Codec;
import dev.tallymark.language.core.Column;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where tuples in the form of {@link Values} enter a table. */
final class Port {
  private final LiveTable table;
  private final Codec codec;
  private final boolean[] symbolic;
  private final boolean[] used;
  private final int symbolsEnd;
  private final int owner;
  private final int clock;

  /** No {@code since} hides a reference's rows, since one of any age may still hold. */
  private final boolean isReference;

  private final long[] tuple;

  /** Null unless it takes the facts of a stream that has gained columns. */
  private @Nullable AddedColumns added;

  Port(LiveTable table, Codec codec, boolean[] used) {
    this.table = table;
    this.codec = codec;
    this.used = used;
    symbolic = Codec.symbolic(table.store().types());
    owner = table.table().relation().indexOf(Column.Role.OWNER);
    clock = table.table().relation().indexOf(Column.Role.CLOCK);
    isReference = table.table().relation().isReference();
    tuple = new long[used.length];
    symbolsEnd =
        IntStream.range(0, used.length).filter(c -> used[c] && symbolic[c]).max().orElse(-1) + 1;
  }

  Port(LiveTable table, Codec codec) {
    this(table, codec, Codec.all(table.store().types().size()));
  }

  void fillFrom(AddedColumns columns) {
    added = columns.isEmpty() ? null : columns;
  }

  /** A fact with exactly the columns that the table was planned with. */
  byte[] asPlanned(byte[] fact) {
    return added == null ? fact : added.withColumns(fact, tuple.length);
  }

  void expect(byte[] values) {
    codec.expect(values, used, symbolsEnd);
  }

  /** A fact that a finished cut has closed over can only be a repeat, and is turned away. */
  void fact(int stream, byte[] values, long since, @Nullable Cut finished) {
    codec.decode(values, symbolic, used, tuple);
    if ((tuple[clock] >= since || isReference)
        && (finished == null || !isClosed(stream, finished))) {
      table.add(tuple, tuple[clock], Need.NOTHING);
    }
  }

  private boolean isClosed(int stream, Cut cut) {
    if (tuple[clock] > cut.furthest(stream)) {
      return false;
    }
    long closed = cut.through(stream, codec.symbols().text(tuple[owner]));
    return tuple[clock] <= closed && closed != Time.NEVER;
  }

  void tuple(byte[] values, long stamp, Need need) {
    codec.decode(values, symbolic, used, tuple);
    table.add(tuple, stamp, need);
  }
}
