package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.engine.arrange.ArrangedInput;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Ties one arranged table of one program to the arrangement that it reads. */
final class ArrangementReader {
  /** Names the table in a checkpoint. */
  record Name(long program, int stage, String relation) {
    void write(Out out) {
      out.natural(program).natural(stage).text(relation);
    }

    static Name read(In in) {
      return new Name(in.natural(), in.index(), in.text());
    }
  }

  final Name name;
  final String author;
  final ArrangedEngine engine;
  final ArrangedInput input;
  final InputOwner owner;
  final TableRows table;
  final List<RowSelection.Equality> equalities;
  final long windowMillis;
  final int windowClass;
  final boolean streams;
  SharedArrangement current;

  /** Its floor when the checkpoint began that is under way. A restart may go back to that. */
  long savedFloor = Time.FOR_EVER;

  /** The same of {@link #firstRead}. */
  long savedFirstRead = Time.FOR_EVER;

  /** Present if it reads a reference. */
  private final Optional<ReadTimes> readTimes;

  /** A broader or newer arrangement, to which the table moves as soon as that has all it needs. */
  @Nullable SharedArrangement successor;

  /** The bytes that its arrangements have received while it read them, less the current one's. */
  private long bytesBefore;

  ArrangementReader(
      Name name,
      String author,
      ArrangedEngine engine,
      ArrangedInput input,
      TableRows table,
      Optional<ReadTimes> readTimes,
      InputOwner owner,
      SharedArrangement current) {
    this.readTimes = readTimes;
    this.name = name;
    this.author = author;
    this.engine = engine;
    this.input = input;
    this.owner = owner;
    streams = owner.streams();
    this.current = current;
    this.table = table;
    equalities = table.equalities();
    windowMillis = input.read().windowMillis();
    windowClass = WindowClass.of(windowMillis);
    bytesBefore = -current.bytesReceived;
    current.readers.add(this);
  }

  /** A reader whose floor never rises can never move to one that begins later. */
  boolean mayReach(SharedArrangement other) {
    return windowMillis != RetentionLag.UNBOUNDED
        || other.equals(current)
        || (beginsInTime(other) && !current.mayHaveLostRowsFrom(floorForMoving()));
  }

  long floorForMoving() {
    return Math.min(savedFloor, input.floor());
  }

  /** It will not read a reference as of an earlier time, even after a restart. */
  long firstRead() {
    return Math.min(savedFirstRead, readTimes.map(times -> times.next(input)).orElse(Time.NEVER));
  }

  boolean readsOnlyClosedRows() {
    return readTimes.filter(ReadTimes::areClosed).isPresent();
  }

  /** A reader that sleeps through the closes would hold the purge through this time back. */
  void makeWayForPurge(long time) {
    if (readTimes.isPresent() && firstRead() <= time) {
      input.awaitPurge(readTimes.get().lags(), time);
      owner.wake();
    }
  }

  /**
   * Whether the other arrangement will have the oldest rows and values that this table still needs.
   */
  boolean beginsInTime(SharedArrangement other) {
    return other.floorFor(table) <= floorForMoving() && other.firstRead <= firstRead();
  }

  /** Whether it will move as soon as its successor has caught up. */
  boolean mayMove() {
    return successor instanceof SharedArrangement next
        && beginsInTime(next)
        && (current.lostAfter == Time.FOR_EVER || readsOnlyClosedRows())
        && !current.mayHaveLostRowsFrom(floorForMoving())
        && !next.mayHaveLostRowsFrom(floorForMoving());
  }

  long bytesReceived() {
    return bytesBefore + current.bytesReceived;
  }

  /**
   * The successor must be no further back than the present arrangement. Otherwise the engine would
   * hold a cut under which it searches rows that have yet to come.
   */
  boolean moveIfReady(RowIntake intake) {
    if (successor instanceof SharedArrangement next
        && next.hasCaughtUpWith(current)
        && mayMove()
        && owner.isAtRest()
        // A checkpoint tells the depots what the arrangements had when it began (I8).
        && (savedFloor == Time.FOR_EVER || intake.isAsFarInEveryLog(next, current))) {
      bytesBefore = bytesReceived() - next.bytesReceived;
      current.readers.remove(this);
      current.readerIndex.clear();
      current = next;
      successor = null;
      next.readers.add(this);
      engine.move(input, next.rows);
      owner.wake();
      return true;
    }
    return false;
  }
}
