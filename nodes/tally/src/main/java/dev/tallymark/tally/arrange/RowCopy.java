package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.RowScan;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.link.RowMatcher;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.node.link.RowSelection.Filter;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.table.RowTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Fills a new arrangement with what some readers need of the ones that they read. When it has
 * caught up, the new one has as much of each depot's log as the hindmost of those.
 */
final class RowCopy {
  private final class Source {
    final RowScan scan;

    /** The rows that are copied from here, unless one of the earlier sources has them too. */
    final RowMatcher wanted;

    final RowMatcher copiedElsewhere;

    /** By position in the target: where its value is here, and which rows keep it. */
    final int[] positions;

    final RowMatcher[] reading;
    final int clock;
    final int[] starts;
    long lastClock = Time.NEVER;

    Source(
        SharedArrangement from,
        List<Filter> own,
        List<Filter> earlier,
        Schema schema,
        LongPredicate isLeftOut) {
      ArrangementSpec spec = from.spec();
      scan = new RowScan(from.rows, isLeftOut);
      wanted = RowMatcher.ofRows(own, spec);
      copiedElsewhere = RowMatcher.ofRows(earlier, spec);
      positions = target.spec().positionsIn(spec);
      reading = new RowMatcher[positions.length];
      Arrays.setAll(reading, at -> RowMatcher.ofRows(Filter.reading(at, own), spec));
      clock = spec.clockIndex(schema);
      starts = new int[spec.width() + 1];
    }

    byte[] select(byte[] rows) {
      var out = new Out(rows.length);
      var values = new Values.Reader();
      values.open(rows);
      while (values.hasMore()) {
        starts[0] = values.position();
        for (int i = 1; i < starts.length; i++) {
          var _ = values.next();
          starts[i] = values.position();
        }
        lastClock = Values.number(rows, starts[clock], 0);
        if (wanted.passes(rows, starts, lastClock)
            && !copiedElsewhere.passes(rows, starts, lastClock)) {
          for (int at = 0; at < positions.length; at++) {
            int start = starts[positions[at]];
            if (reading[at].passes(rows, starts, lastClock)) {
              out.raw(rows, start, starts[positions[at] + 1] - start);
            } else {
              out.raw(blanks[at]);
            }
          }
        }
      }
      return out.toBytes();
    }
  }

  final SharedArrangement target;
  final List<ArrangementReader> readers;
  private final Map<SharedArrangement, Source> sources = new LinkedHashMap<>();

  /** Encoded, by position. */
  private final byte[][] blanks;

  /**
   * Each reader's arrangement has a place for all the values of the spec. If those arrangements are
   * several, their rows have no blanks there, and keep them all.
   *
   * @param isLeftOut by position, if the readers have one arrangement
   */
  RowCopy(
      ArrangementStore store,
      Schema schema,
      ArrangementSpec spec,
      List<ArrangementReader> readers,
      LongPredicate isLeftOut) {
    this.readers = readers;
    boolean merges = readers.stream().map(reader -> reader.current).distinct().count() > 1;
    var filters = new LinkedHashMap<SharedArrangement, List<Filter>>();
    for (ArrangementReader reader : readers) {
      long since = reader.current.floorFor(reader.table);
      filters
          .computeIfAbsent(reader.current, _ -> new ArrayList<>())
          .add(
              merges
                  ? new Filter(reader.equalities, since)
                  : new Demand(reader.table, since).filterIn(spec));
    }
    var selection = new RowSelection(filters.values().stream().flatMap(List::stream).toList());
    long floor = selection.filters().stream().mapToLong(Filter::since).min().orElseThrow();
    target = store.create(spec, floor);
    var earlier = new ArrayList<Filter>();
    filters.forEach(
        (from, own) -> {
          List<Filter> fewest = FilterSet.of(own).filters();
          sources.put(from, new Source(from, fewest, earlier, schema, isLeftOut));
          target.firstRead = Math.max(target.firstRead, from.firstRead);
          earlier.addAll(fewest);
        });
    blanks =
        selection.blanks(schema, spec).stream()
            .map(blank -> Values.encode(List.of(blank)))
            .toArray(byte[][]::new);
    target.supply = new Supply(spec, selection);
    target.supply.phase = Supply.Phase.COPYING;
    target.supply.isCopy = true;
  }

  Set<SharedArrangement> sources() {
    return sources.keySet();
  }

  /**
   * Takes so many rows of the source that is furthest back, so that the new arrangement is about in
   * order of time. False if it has all the rows of every source.
   */
  boolean copySome(int count) {
    var oldestFirst = new ArrayList<>(sources.values());
    oldestFirst.sort(Comparator.comparingLong(source -> source.lastClock));
    for (Source source : oldestFirst) {
      if (source.scan.hasMore()) {
        byte[] selected = source.select(source.scan.next(count));
        if (selected.length > 0) {
          target.append(List.of(selected), RowTable.Arrival.BULK);
        }
        return true;
      }
    }
    return false;
  }
}
