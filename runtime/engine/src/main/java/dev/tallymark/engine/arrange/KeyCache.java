package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.KeyedSteps;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An ordinary engine that runs some {@link KeyedSteps} on the keys that have had rows lately.
 *
 * <p>It is given no cuts, and is thrown away when it has taken enough rows. A key that it lacks is
 * loaded from the arrangement, and what follows from those earlier rows is not sent again. Hot keys
 * put that off until as many rows have come as they took to load, so none is quadratic.
 */
final class KeyCache {
  private static final int FUEL_PER_TURN = 1_024;

  private final Engine.Setup setup;
  private final String source;
  private final ArrangedTable table;
  private final int mostRows;

  /** Hears of each row once, and not when it is loaded again. */
  private final Consumer<byte[]> onNewRow;

  private final LongOpenHashSet keys = new LongOpenHashSet();
  private @Nullable Engine engine;
  private long rowsTaken;

  /** How many more rows must come, to pay for the loading of hot keys. */
  private long debt;

  /** The rows that wait for their keys to be loaded. */
  private final LongArrayList newRows = new LongArrayList(0);

  /** Of each of those keys that has more to load, the next row. */
  private final LongArrayList earlierRows = new LongArrayList(0);

  private int linksWalked;
  private long floor;
  private boolean running;

  private ArrangedInput.@Nullable Receiver receiver;

  private long undefinedResults;

  KeyCache(
      Schema schema,
      KeyedSteps steps,
      ArrangedTable table,
      int mostRows,
      Consumer<byte[]> onNewRow) {
    setup = new Engine.Setup(schema, steps.own(), Map.of(), Time.NEVER);
    source =
        steps.own().tables().stream()
            .filter(Table::received)
            .findFirst()
            .orElseThrow()
            .relation()
            .name();
    this.table = table;
    this.mostRows = mostRows;
    this.onNewRow = onNewRow;
  }

  /** If so, every further row of the key must be added. */
  boolean has(long key) {
    return keys.contains(key);
  }

  boolean isBusy() {
    return running || !newRows.isEmpty();
  }

  /**
   * Adds the batch's rows, only when it is not busy. Earlier rows of their keys count from the
   * clock {@code from} on.
   */
  void add(RowBatch batch, long from) {
    if (rowsTaken >= mostRows && debt <= 0) {
      clear();
    }
    if (engine == null) {
      engine = Engines.create(setup, this::send);
    }
    Arrangement rows = table.arrangement();
    for (int i = 0; i < batch.rows.size; i++) {
      long row = batch.positions[batch.rows.slots[i]];
      newRows.add(row);
      if (keys.add(rows.get(row, rows.keyColumn()))) {
        earlierRows.add(rows.previous(row));
      }
    }
    floor = from;
    linksWalked = 0;
    debt = Math.max(0, debt - newRows.size());
  }

  /** Works a little on the rows that were added last. */
  void work(RowBatch batch, ArrangedInput.Receiver to) {
    Engine steps = requireNonNull(engine);
    if (!running && !loadEarlierRows(batch)) {
      // The arrangement keeps a row until the engine has settled past it.
      newRows.removeIf(row -> row < table.arrangement().tail());
      give(newRows, batch).forEach(row -> onNewRow.accept(row.values()));
      newRows.clear();
    }

    boolean loading = !newRows.isEmpty();
    receiver = loading ? null : to;

    long workBefore = steps.work();
    long undefinedBefore = steps.undefinedResults();
    running = !steps.run(FUEL_PER_TURN);
    batch.work += (steps.work() - workBefore) * RowBatch.VALUES_PER_FUEL;
    undefinedResults += loading ? 0 : steps.undefinedResults() - undefinedBefore;
  }

  void clear() {
    engine = null;
    keys.clear();
    rowsTaken = 0;
    debt = 0;
    newRows.clear();
    earlierRows.clear();
    running = false;
  }

  long bytes() {
    return engine == null ? 0 : engine.stateBytes() + 2L * Long.BYTES * keys.size();
  }

  long undefinedResults() {
    return undefinedResults;
  }

  /** Walks the links of all the keys together. Says whether there were any. */
  private boolean loadEarlierRows(RowBatch batch) {
    Arrangement rows = table.arrangement();
    int hot = batch.limits.hotKeyRows();
    var wanted = new LongArrayList();
    int walked = 0;
    earlierRows.removeIf(row -> row < rows.tail());
    while (!earlierRows.isEmpty() && walked + earlierRows.size() <= batch.limits.batchRows()) {
      for (int i = 0; i < earlierRows.size(); i++) {
        batch.prefetched += rows.touch(earlierRows.getLong(i));
      }
      for (int i = 0; i < earlierRows.size(); i++) {
        long row = earlierRows.set(i, rows.previous(earlierRows.getLong(i)));
        if (rows.get(row, rows.clockColumn()) >= floor) {
          wanted.add(row);
        }
      }
      walked += earlierRows.size();
      linksWalked++;
      debt += linksWalked < hot ? 0 : (long) earlierRows.size() * (linksWalked == hot ? hot : 1);
      earlierRows.removeIf(row -> row < rows.tail());
    }
    var _ = give(wanted, batch);
    batch.work += (long) walked * RowBatch.VALUES_PER_FUEL;
    return walked > 0;
  }

  private List<Tuple> give(LongArrayList positions, RowBatch batch) {
    List<Tuple> given = table.tuples(positions, batch);
    rowsTaken += given.size();
    given.forEach(row -> requireNonNull(engine).receive(source, row));
    return given;
  }

  private void send(int send, Tuple tuple) {
    if (receiver != null) {
      var _ = receiver.take(setup.stage().sends().get(send).relation(), tuple);
    }
  }
}
