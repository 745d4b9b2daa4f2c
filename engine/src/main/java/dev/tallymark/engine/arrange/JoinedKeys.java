package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead.KeySource;
import dev.tallymark.engine.Engine;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the new rows to sift, for the triggers that join a table with tables of the engine.
 *
 * <p>A new tuple of those searches the arrangement for its key, and finds the rows that are there.
 * So a later row matters only if its key has been searched. When too many have been, the keys are
 * read anew from the engine's tables. While those are too large for that, every row is sifted.
 */
final class JoinedKeys {
  /** Every appended row is tried against every watch, so those with few keys must be small. */
  private static final int FEWEST_KEYS = 32;

  /** A watch notes at most one row for this many keys of the limit. */
  private static final int KEYS_PER_NOTED_ROW = 32;

  /** A watch starts with at most this fraction of its room taken, so that few are made. */
  private static final int ROOM_PER_KEY = 3;

  private final ArrangedTable table;
  private final Arrangement arrangement;
  private final List<KeySource> sources;
  private final Engine engine;
  private final int mostKeys;
  private final Consumer<byte[]> onSearch = this::add;
  private final TriggerCursor cursor;
  private @Nullable KeyWatch watch;

  /** Of the rows that are there already, those with a clock before {@code from} count as done. */
  JoinedKeys(
      ArrangedTable table,
      List<KeySource> sources,
      TriggerCursor cursor,
      Engine engine,
      int mostKeys,
      long from) {
    this.cursor = cursor;
    this.table = table;
    this.sources = sources;
    this.engine = engine;
    this.mostKeys = mostKeys;
    arrangement = table.arrangement();
    table.searchListeners().add(onSearch);
    watchHeldKeys();
    if (watch != null && watch.isEmpty()) {
      cursor.skipNewRows();
    } else {
      cursor.queueNewRows(from);
    }
  }

  boolean hasNewRows() {
    return watch != null && !watch.hasLostRows() ? watch.hasRows() : cursor.hasNewRows();
  }

  /** Rows with a clock before {@code from} are repeats. */
  void queueNewRows(long from) {
    if (watch == null) {
      cursor.queueNewRows(from);
    } else if (watch.hasLostRows()) {
      watch.forgetRows();
      cursor.queueNewRows(from);
    } else {
      watch.takeRows(position -> cursor.queueRow(position, from));
      cursor.skipNewRows();
    }
    if (watch == null || watch.isOverfull()) {
      watchHeldKeys();
    }
  }

  long bytes() {
    return watch == null ? 0 : watch.bytes();
  }

  void close() {
    table.searchListeners().remove(onSearch);
    stopWatching();
  }

  private void add(byte[] key) {
    if (watch != null) {
      watch.add(arrangement.hashOf(key));
    }
  }

  private void watchHeldKeys() {
    stopWatching();
    long held = sources.stream().mapToLong(source -> engine.size(source.relation())).sum();
    if (held <= mostKeys) {
      int room = ROOM_PER_KEY * (int) Math.max(held, Math.min(FEWEST_KEYS, mostKeys));
      watch = new KeyWatch(room, 1 + mostKeys / KEYS_PER_NOTED_ROW);
      arrangement.watches().add(watch);
      sources.forEach(source -> engine.forEachValue(source.relation(), source.column(), onSearch));
    }
  }

  private void stopWatching() {
    if (watch != null) {
      arrangement.watches().remove(watch);
      watch = null;
    }
  }
}
