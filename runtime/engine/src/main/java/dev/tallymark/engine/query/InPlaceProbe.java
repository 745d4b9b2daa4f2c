package dev.tallymark.engine.query;

import dev.tallymark.engine.RowSource;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.store.Codec;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that match an atom whose table is kept outside the engine. */
final class InPlaceProbe extends RangedLevel {
  /** In place of the register that has the key. */
  static final int EVERY_KEY = -1;

  /** Fetching and decoding a row costs about as much as this many steps. */
  private static final int FUEL_PER_ROW = 3;

  private static final int BYTES_PER_FUEL = 64;

  private final Machine machine;
  private final RowSource source;
  private final RowSource.Search search;
  private final Match match;
  private final int keyRegister;
  private final Limit[] limits;
  private final Codec codec;
  private final boolean[] symbolic;

  /** The key is known, and a symbol that nothing reads would only crowd the dictionary. */
  private final boolean[] decoded;

  private final long[] tuple;
  private final long[] interval = new long[2];
  private final Out key = new Out();
  private final List<byte[]> expected = new ArrayList<>(0);
  private int row = Rows.NONE;

  /** The store of {@code match} belongs to this probe, and holds the row that was found last. */
  InPlaceProbe(Machine machine, RowSource source, Match match, int keyRegister, Limit[] limits) {
    this.machine = machine;
    this.source = source;
    this.match = match;
    this.keyRegister = keyRegister;
    this.limits = limits;
    search = source.newSearch();
    codec = new Codec(machine.symbols());
    symbolic = Codec.symbolic(match.store().types());
    decoded = new boolean[symbolic.length];
    for (int column = 0; column < decoded.length; column++) {
      decoded[column] =
          column == source.clockColumn()
              || (match.reads(column)
                  && (column != source.keyColumn() || keyRegister == EVERY_KEY));
    }
    tuple = new long[symbolic.length];
  }

  @Override
  void open(long[] registers) {
    interval[0] = Long.MIN_VALUE;
    interval[1] = Long.MAX_VALUE;
    for (Limit limit : limits) {
      if (Check.all(limit.compute(), registers)) {
        limit.narrow(registers, source.leastClock(), source.greatestClock(), interval);
      } else {
        finished = true;
      }
    }
    reopen(registers, interval[0], interval[1]);
  }

  @Override
  long least() {
    return Math.max(interval[0], source.leastClock());
  }

  @Override
  long greatest() {
    return Math.min(interval[1], source.greatestClock());
  }

  @Override
  void reopen(long[] registers, long from, long through) {
    if (keyRegister == EVERY_KEY) {
      search.startOnAll(from, through);
      return;
    }
    byte[] wanted = keyIn(registers);
    machine.spend(wanted.length / BYTES_PER_FUEL);
    search.start(wanted, from, through);
  }

  private byte[] keyIn(long[] registers) {
    key.clear();
    if (symbolic[source.keyColumn()]) {
      machine.symbols().write(registers[keyRegister], key);
    } else {
      Values.writeNumber(key, registers[keyRegister]);
    }
    return key.toBytes();
  }

  @Override
  @Nullable Level expect(long[] registers, @Nullable Match known) {
    if (known == null
        || keyRegister == EVERY_KEY
        || source.isEmpty()
        || !known.binds(keyRegister)) {
      return null;
    }
    // Hints cost no fuel, so they must not copy long keys.
    if (expected.isEmpty() || expected.getLast().length <= BYTES_PER_FUEL) {
      expected.add(keyIn(registers));
    }
    return this;
  }

  @Override
  void fetchExpected() {
    if (expected.size() > 1) {
      source.prefetch(expected);
    }
    expected.clear();
  }

  @Override
  Outcome next(long[] registers) {
    Store found = match.store();
    while (!machine.exhausted()) {
      long before = search.steps();
      byte[] values = search.next();
      machine.spend(search.steps() - before);
      if (values == null) {
        return Outcome.DONE;
      } else if (values.length == 0) {
        continue;
      }
      machine.spend(FUEL_PER_ROW + values.length / BYTES_PER_FUEL);
      codec.decode(values, symbolic, decoded, tuple);
      if (keyRegister != EVERY_KEY) {
        tuple[source.keyColumn()] = registers[keyRegister];
      }
      if (row != Rows.NONE) {
        found.remove(row);
      }
      row = found.add(tuple, tuple[source.clockColumn()], Need.NOTHING);
      if (match.take(row, registers)) {
        return Outcome.FOUND;
      }
    }
    return Outcome.PAUSED;
  }
}
