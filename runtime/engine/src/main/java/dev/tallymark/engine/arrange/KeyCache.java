package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.KeyedSteps;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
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

  // The row that waits for its key to be loaded, the next earlier row, and the least clock wanted.
  private long newRow = Arrangement.NONE;
  private long earlierRow = Arrangement.NONE;
  private long floor;
  private boolean loadingHotKey;
  private boolean running;

  private ArrangedInput.@Nullable Receiver receiver;
  private boolean wantsMore;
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
    return running || newRow != Arrangement.NONE;
  }

  /** Only when it is not busy. Earlier rows of the key count from the clock {@code from} on. */
  void add(long key, long row, long from) {
    if (rowsTaken >= mostRows && debt <= 0) {
      clear();
    }
    if (engine == null) {
      engine = Engines.create(setup, this::send);
    }
    newRow = row;
    floor = from;
    earlierRow = keys.add(key) ? table.arrangement().previous(row) : Arrangement.NONE;
    loadingHotKey = table.arrangement().isHot(key);
    debt = Math.max(0, debt - 1);
  }

  /** Works a little on the row that was added last. Says whether the turn may go on. */
  boolean work(RowBatch batch, ArrangedInput.Receiver to) {
    Engine steps = requireNonNull(engine);
    if (!running) {
      if (!loadEarlierRows(batch)) {
        // The arrangement keeps a row until the engine has settled past it.
        give(newRow);
        newRow = Arrangement.NONE;
      }
    }

    boolean loading = newRow != Arrangement.NONE;
    receiver = loading ? null : to;
    wantsMore = true;
    long workBefore = steps.work();
    long undefinedBefore = steps.undefinedResults();
    running = !steps.run(FUEL_PER_TURN);
    batch.work += (steps.work() - workBefore) * RowBatch.VALUES_PER_FUEL;
    undefinedResults += loading ? 0 : steps.undefinedResults() - undefinedBefore;
    return wantsMore && !running;
  }

  void clear() {
    engine = null;
    keys.clear();
    rowsTaken = 0;
    debt = 0;
    newRow = Arrangement.NONE;
    running = false;
  }

  long bytes() {
    return engine == null ? 0 : engine.stateBytes() + 2L * Long.BYTES * keys.size();
  }

  long undefinedResults() {
    return undefinedResults;
  }

  /** Says whether there were any. */
  private boolean loadEarlierRows(RowBatch batch) {
    Arrangement rows = table.arrangement();
    int walked = 0;
    for (; walked < batch.limits.batchRows() && earlierRow >= rows.tail(); walked++) {
      if (rows.get(earlierRow, rows.clockColumn()) >= floor) {
        give(earlierRow);
      }
      earlierRow = rows.previous(earlierRow);
    }
    batch.work += (long) walked * RowBatch.VALUES_PER_FUEL;
    debt += loadingHotKey ? walked : 0;
    return walked > 0;
  }

  private void give(long row) {
    Arrangement rows = table.arrangement();
    if (row >= rows.tail()) {
      rowsTaken++;
      byte[] values = table.row(row);
      if (row == newRow) {
        onNewRow.accept(values);
      }
      requireNonNull(engine)
          .receive(source, new Tuple(values, rows.get(row, rows.clockColumn()), Need.NOTHING));
    }
  }

  private void send(int send, Tuple tuple) {
    if (receiver != null) {
      wantsMore &= receiver.take(setup.stage().sends().get(send).relation(), tuple);
    }
  }
}
