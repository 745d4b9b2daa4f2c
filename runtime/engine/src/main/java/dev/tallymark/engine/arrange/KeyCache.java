package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.KeyedSteps;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An ordinary engine that runs some {@link KeyedSteps} on the keys that have had rows lately.
 *
 * <p>It is given no cuts, and is thrown away when it has taken enough rows. The earlier rows that
 * it lacks of a key are loaded from the arrangement, and what follows from those is not sent again.
 * Hot keys put that off until as many rows have come as they took to load, so none is quadratic.
 */
final class KeyCache {
  private static final int FUEL_PER_TURN = 1_024;

  /** A wide row fills the cache as several do. */
  private static final int BYTES_PER_ROW = 512;

  /** The rows of a key from one back to another, which is not among them. */
  private static final class Gap {
    final long loaded;
    long next;

    Gap(long next, long loaded) {
      this.next = next;
      this.loaded = loaded;
    }
  }

  private final Engine.Setup setup;
  private final String source;
  private final ArrangedTable table;
  private final int mostRows;
  private final PageLoan pages;

  /** Hears of each row once, and not when it is loaded again. */
  private final Consumer<byte[]> onNewRow;

  /** By key, the last row that was added. The engine has the earlier ones too, or will soon. */
  private final Long2LongOpenHashMap keys = new Long2LongOpenHashMap(0);

  private @Nullable Engine engine;
  private long rowsTaken;

  /** How many more rows must come, to pay for the loading of hot keys. */
  private long debt;

  /** The rows that wait for their keys to be loaded. */
  private final LongArrayList newRows = new LongArrayList(0);

  /** The stretches of their keys' links that have yet to be loaded. */
  private final List<Gap> gaps = new ArrayList<>(0);

  /** Earlier rows that have been found there, and wait to be loaded. */
  private final LongArrayList wanted = new LongArrayList(0);

  private int linksWalked;
  private long floor;
  private boolean running;
  private boolean loading;

  private ArrangedInput.@Nullable Receiver receiver;

  private long undefinedResults;

  KeyCache(
      Schema schema,
      KeyedSteps steps,
      ArrangedTable table,
      int mostRows,
      Pages pages,
      Consumer<byte[]> onNewRow) {
    this.pages = new PageLoan(pages);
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
      engine = Engines.create(setup, this::send, pages);
    }
    Arrangement rows = table.arrangement();
    for (int i = 0; i < batch.rows.size; i++) {
      long row = batch.positions[batch.rows.slots[i]];
      newRows.add(row);
      long key = rows.get(row, rows.keyColumn());
      gaps.add(new Gap(rows.previous(row), keys.getOrDefault(key, Arrangement.NONE)));
      keys.put(key, row);
    }
    floor = from;
    linksWalked = 0;
    debt = Math.max(0, debt - newRows.size());
  }

  /** Works a little on the rows that were added last. */
  void work(RowBatch batch, ArrangedInput.Receiver to) {
    Engine steps = requireNonNull(engine);
    if (!running) {
      loading = loadEarlierRows(batch);
      if (!loading) {
        give(newRows, batch).forEach(row -> onNewRow.accept(row.values()));
      }
    }
    receiver = loading ? null : to;

    long workBefore = steps.work();
    long undefinedBefore = steps.undefinedResults();
    running = !steps.run(FUEL_PER_TURN);
    batch.work += (steps.work() - workBefore) * RowBatch.VALUES_PER_FUEL;
    undefinedResults += loading ? 0 : steps.undefinedResults() - undefinedBefore;
  }

  void clear() {
    engine = null;
    pages.giveAllBack();
    keys.clear();
    rowsTaken = 0;
    debt = 0;
    newRows.clear();
    gaps.clear();
    wanted.clear();
    running = false;
  }

  long bytes() {
    return engine == null ? 0 : engine.stateBytes() + 2L * Long.BYTES * keys.size();
  }

  long pagedBytes() {
    return engine == null ? 0 : engine.stateBytes() - engine.unpagedBytes();
  }

  long undefinedResults() {
    return undefinedResults;
  }

  /** Walks the links of all the keys together. Says whether there were any. */
  private boolean loadEarlierRows(RowBatch batch) {
    Arrangement rows = table.arrangement();
    int hot = batch.limits.hotKeyRows();

    int walked = 0;
    Predicate<Gap> isFilled = gap -> gap.next <= gap.loaded || gap.next < rows.tail();
    gaps.removeIf(isFilled);
    boolean hasSomeLeft = !wanted.isEmpty();
    while (!hasSomeLeft && !gaps.isEmpty() && walked + gaps.size() <= batch.limits.batchRows()) {
      for (Gap gap : gaps) {
        batch.prefetched += rows.touch(gap.next);
      }
      for (Gap gap : gaps) {
        if (rows.get(gap.next, rows.clockColumn()) >= floor) {
          wanted.add(gap.next);
        }
        gap.next = rows.previous(gap.next);
      }
      walked += gaps.size();
      linksWalked++;
      debt += linksWalked < hot ? 0 : (long) gaps.size() * (linksWalked == hot ? hot : 1);
      gaps.removeIf(isFilled);
    }
    var _ = give(wanted, batch);
    batch.work += (long) walked * RowBatch.VALUES_PER_FUEL;
    return hasSomeLeft || walked > 0;
  }

  /** Takes the first of some rows out of their list, and gives them to the engine. */
  private List<Tuple> give(LongArrayList positions, RowBatch batch) {
    // The arrangement keeps a row until the engine has settled past it.
    positions.removeIf(row -> row < table.arrangement().tail());
    int count = table.rowsThatFit(positions::getLong, positions.size(), batch);
    List<Tuple> given = table.tuples(LongArrayList.wrap(positions.elements(), count), batch);
    positions.removeElements(0, count);
    given.forEach(row -> rowsTaken += 1 + row.values().length / BYTES_PER_ROW);
    given.forEach(row -> requireNonNull(engine).receive(source, row));
    return given;
  }

  private void send(int send, Tuple tuple) {
    if (receiver != null) {
      var _ = receiver.take(setup.stage().sends().get(send).relation(), tuple);
    }
  }
}
