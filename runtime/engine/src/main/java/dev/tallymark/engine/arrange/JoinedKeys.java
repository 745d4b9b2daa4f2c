package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead.KeySource;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Pages;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Chooses the new rows to sift, for the triggers that join a table with tables of the engine.
 *
 * <p>A new tuple of those searches the arrangement for its key, and finds the rows that are there.
 * So a later row matters only if its key has been searched. When too many have been, the keys are
 * read anew from the engine's tables. Reading very many would hold the thread up, so then a further
 * watch takes the new keys. Only beyond some of those is every row sifted.
 */
final class JoinedKeys {
  /** Many programs watch only a few keys, so their filters start small. */
  private static final int FEWEST_KEYS = 32;

  /** A watch notes at most one row for this many keys of the limit. */
  private static final int KEYS_PER_NOTED_ROW = 32;

  /** A watch starts with at most this fraction of its room taken, so that few are made. */
  private static final int ROOM_PER_KEY = 3;

  /** A program that is restored or moved may read this many times the limit, as it does so once. */
  private static final int FIRST_READING = 8;

  /** A further watch has twice the room of the one before, and at most that of a first reading. */
  private static final int MOST_WATCHES = 5;

  private final ArrangedTable table;
  private final Arrangement arrangement;
  private final List<KeySource> sources;
  private final Engine engine;
  private final Pages pages;
  private final int mostKeys;
  private final Consumer<byte[]> onSearch = this::add;
  private final TriggerCursor cursor;

  /** The last one takes new keys. With none, every row is sifted. */
  private final List<KeyWatch> watches = new ArrayList<>(1);

  /** Of the rows that are there already, those with a clock before {@code from} count as done. */
  JoinedKeys(
      ArrangedTable table,
      List<KeySource> sources,
      TriggerCursor cursor,
      Engine engine,
      Pages pages,
      int mostKeys,
      long from) {
    this.pages = pages;
    this.cursor = cursor;
    this.table = table;
    this.sources = sources;
    this.engine = engine;
    this.mostKeys = mostKeys;
    arrangement = table.arrangement();
    table.searchListeners().add(onSearch);
    cursor.filter().restrictKeys(this::mayMatter);
    watchHeldKeys((long) FIRST_READING * mostKeys);
    if (!watches.isEmpty() && watches.getFirst().isEmpty()) {
      cursor.skipNewRows();
    } else {
      cursor.queueNewRows(from);
    }
  }

  boolean hasNewRows() {
    if (!hasHeardAll()) {
      return cursor.hasNewRows();
    }
    for (KeyWatch watch : watches) {
      if (watch.hasRows()) {
        return true;
      }
    }
    return false;
  }

  /** Rows with a clock before {@code from} are repeats. */
  void queueNewRows(long from) {
    if (hasHeardAll()) {
      var heard = new LongArrayList();
      watches.forEach(watch -> watch.takeRows(heard::add));
      heard.unstableSort(null);
      cursor.queueRows(heard, from);
      cursor.skipNewRows();
    } else {
      watches.forEach(KeyWatch::forgetRows);
      cursor.queueNewRows(from);
    }
    if (watches.isEmpty() || watches.getLast().isOverfull()) {
      makeRoom();
    }
  }

  long bytes() {
    long bytes = 0;
    for (KeyWatch watch : watches) {
      bytes += watch.bytes();
    }
    return bytes;
  }

  long pagedBytes() {
    return watches.stream().mapToLong(KeyWatch::pagedBytes).sum();
  }

  void close() {
    table.searchListeners().remove(onSearch);
    stopWatching();
  }

  private boolean hasHeardAll() {
    for (KeyWatch watch : watches) {
      if (watch.hasLostRows()) {
        return false;
      }
    }
    return !watches.isEmpty();
  }

  /** For rows that were there before the watches, or came faster than those could note them. */
  private boolean mayMatter(long hash) {
    for (KeyWatch watch : watches) {
      if (watch.has(hash)) {
        return true;
      }
    }
    return watches.isEmpty();
  }

  private void add(byte[] key) {
    if (watches.isEmpty()) {
      return;
    }
    long hash = arrangement.hashOf(key);
    for (int i = 0; i < watches.size() - 1; i++) {
      if (watches.get(i).has(hash)) {
        return;
      }
    }
    watches.getLast().add(hash);
  }

  private void makeRoom() {
    if (!watches.isEmpty() && watches.size() < MOST_WATCHES && heldKeys() > mostKeys) {
      watchUpTo(Math.min(2 * watches.getLast().capacity(), FIRST_READING * mostKeys));
    } else {
      watchHeldKeys(mostKeys);
    }
  }

  private void watchHeldKeys(long limit) {
    stopWatching();
    long held = heldKeys();
    if (held <= limit) {
      long least = Math.min(FEWEST_KEYS, mostKeys);
      watchUpTo((int) Math.max(held, ROOM_PER_KEY * Math.clamp(held, least, mostKeys)));
      sources.forEach(source -> engine.forEachValue(source.relation(), source.column(), onSearch));
    }
  }

  private long heldKeys() {
    return sources.stream().mapToLong(source -> engine.size(source.relation())).sum();
  }

  private void watchUpTo(int keys) {
    watches.add(arrangement.watches().open(keys, 1 + mostKeys / KEYS_PER_NOTED_ROW, pages));
  }

  private void stopWatching() {
    watches.forEach(arrangement.watches()::close);
    watches.clear();
  }
}
