package dev.tallymark.engine.run;

import dev.tallymark.engine.store.Codec;
import dev.tallymark.language.core.Column;
import dev.tallymark.seal.Need;
import java.util.stream.IntStream;

/** Where tuples in the form of {@link Values} enter a table. */
final class Port {
  private final LiveTable table;
  private final Codec codec;
  private final boolean[] symbolic;
  private final boolean[] used;
  private final int symbolsEnd;
  private final int owner;
  private final int clock;
  private final long[] tuple;

  Port(LiveTable table, Codec codec, boolean[] used) {
    this.table = table;
    this.codec = codec;
    this.used = used;
    symbolic = Codec.symbolic(table.store().types());
    owner = table.table().relation().indexOf(Column.Role.OWNER);
    clock = table.table().relation().indexOf(Column.Role.CLOCK);
    tuple = new long[used.length];
    symbolsEnd =
        IntStream.range(0, used.length).filter(c -> used[c] && symbolic[c]).max().orElse(-1) + 1;
  }

  Port(LiveTable table, Codec codec) {
    this(table, codec, Codec.all(table.store().types().size()));
  }

  void expect(byte[] values) {
    codec.expect(values, used, symbolsEnd);
  }

  void fact(byte[] values, long since, Closed closed) {
    codec.decode(values, symbolic, used, tuple);
    if (tuple[clock] >= since && !closed.covers(tuple[owner], tuple[clock])) {
      table.add(tuple, tuple[clock], Need.NOTHING);
    }
  }

  void tuple(byte[] values, long stamp, Need need) {
    codec.decode(values, symbolic, used, tuple);
    table.add(tuple, stamp, need);
  }
}
