package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.arrange.Arrangement;
import dev.tallymark.engine.arrange.FutureRows;
import dev.tallymark.engine.arrange.ReaderIndex;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.Manifest;
import dev.tallymark.storage.table.RowTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One arrangement of a twin, with its readers, and how far it reaches. */
final class SharedArrangement {
  private static final long IN_STEP_MILLIS = 500;
  private static final long NO_ROWS_MILLIS = 3_600_000;

  final long id;
  final Arrangement rows;

  final FutureRows futureRows;
  final List<ArrangementReader> readers = new ArrayList<>();

  final ReaderIndex<ArrangementReader> readerIndex;
  Supply supply;

  /**
   * It has all of its supply from this clock on that its cut covers. Once ordered, it only rises.
   */
  long floor;

  /**
   * A reference's rows serve reads as of this time, and later ones. Once ordered, it only rises.
   */
  long firstRead = Time.NEVER;

  /** A search has found no row of a reference that was ended up to this time. */
  long purgedThrough = Time.NEVER;

  /** A reference's later rows were not closed when the office was lost, and must not be read. */
  long lostAfter = Time.FOR_EVER;

  /** Null until the twin has made cuts since the arrangement was created. */
  @Nullable Cut cut;

  /** The longest window among the readers whose filters it has exactly. */
  long windowMillis;

  /** Whether there has been a cut at which no depot was far behind with it. */
  boolean hasCaughtUp;

  /** The close that the slowest depot has reached, once its backfill has begun. */
  long backfilledThrough = Time.NEVER;

  /** By the steady clock, when it became due or a backfill last took it further. */
  long movedMillis = Long.MIN_VALUE;

  long bytesReceived;

  /** Rows up to this clock may be from a site that is lost. */
  long irreplaceableThrough = Time.NEVER;

  /** No flow that is open has asked for rows before this clock. */
  long lowestOrdered = Time.FOR_EVER;

  /** Once it has been full, all depots keep in step for as long as the slowest is coming closer. */
  long inStepUntil = Long.MIN_VALUE;

  private long slowestClose;
  private long heapWhenFlushed;

  SharedArrangement(long id, Arrangement rows, long floor) {
    this.id = id;
    this.rows = rows;
    heapWhenFlushed = rows.heapBytes();
    this.floor = floor;
    supply = new Supply(rows.spec(), RowSelection.of(rows.spec()));

    futureRows = new FutureRows(rows);
    readerIndex = new ReaderIndex<>(rows, reader -> reader.input);
  }

  ArrangementSpec spec() {
    return rows.spec();
  }

  void keepInStep(long slowest, long nowMillis) {
    slowestClose = slowest;
    inStepUntil = nowMillis + IN_STEP_MILLIS;
  }

  void keepInStepIfMoved(long slowest, long nowMillis) {
    if (slowest > slowestClose) {
      keepInStep(slowest, nowMillis);
    }
  }

  boolean keepsForEver() {
    return windowMillis == RetentionLag.UNBOUNDED;
  }

  /** Where its history begins. The floor may lie far before the depots' first facts. */
  long oldestClock() {
    return Math.max(floor, rows.leastClock());
  }

  /** Whether its floor lies so far before its first row that no depot seems to have older ones. */
  boolean beginsBeforeTheLogs() {
    return supply.filters().isWhole()
        && rows.rows() > 0
        && Saturating.subtract(rows.leastClock(), floor) > NO_ROWS_MILLIS;
  }

  /**
   * Whether it has the rows and columns for a reader. One that wants only some of its rows must not
   * make it keep all of them for longer.
   */
  boolean suits(ArrangedRead read, List<RowSelection.Equality> equalities) {
    long window = read.windowMillis();
    return supply.covers(read.spec(), equalities)
        && (window <= windowMillis
            || (hasExactly(equalities)
                && (hasOneFilter() || WindowClass.of(window) == WindowClass.of(windowMillis))));
  }

  /** Whether it has the rows that meet the equalities for their own sake, and not among others. */
  boolean hasExactly(List<RowSelection.Equality> equalities) {
    return supply.filters().fewestTests(equalities).orElse(-1) == equalities.size();
  }

  boolean hasOneFilter() {
    return supply.filters().size() == 1 || supply.filters().isWhole();
  }

  /** From this clock on it has the rows of a table that it covers. Earlier ones may have blanks. */
  long floorFor(TableRows table) {
    return Math.max(floor, supply.since(table));
  }

  /**
   * Whether it may have rows from that clock on that came from a site which is now written off. No
   * other arrangement can get them, and the other twin may drop its own sooner. So a program that
   * reads such rows stays here, and no other program begins to read them.
   */
  boolean mayHaveLostRowsFrom(long clock) {
    return irreplaceableThrough != Time.NEVER && clock <= irreplaceableThrough;
  }

  void widenFor(ArrangedRead read, List<RowSelection.Equality> equalities) {
    if (hasExactly(equalities)) {
      windowMillis = Math.max(windowMillis, read.windowMillis());
    }
  }

  void append(List<byte[]> pieces, RowTable.Arrival arrival) {
    long before = rows.rows();
    rows.append(pieces, arrival);
    bytesReceived += pieces.stream().mapToLong(piece -> piece.length).sum();

    futureRows.countArrivals(rows.rows() - before);
  }

  /** Moves the far-future rows out of one old segment, and says whether there was one. */
  boolean moveFutureRows(long keptFrom) {
    if (cut == null) {
      return false;
    }
    futureRows.raiseHorizon(Math.max(cut.horizon(), cut.through(spec().stream())));
    return futureRows.moveSome(keptFrom, rows::append);
  }

  /** About how much heap the rows take that are in no file yet. */
  long bufferedBytes() {
    return Math.max(0, rows.heapBytes() - heapWhenFlushed);
  }

  Manifest flush() {
    Manifest manifest = rows.flush();
    heapWhenFlushed = rows.heapBytes();
    return manifest;
  }

  /** Whether it has every row that the other's cut covers. */
  boolean hasCaughtUpWith(SharedArrangement other) {
    return cut != null && other.cut != null && cut.includes(other.cut);
  }
}
