package dev.tallymark.tally.share;

import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import java.util.Optional;
import java.util.function.Consumer;

/** One reader's place in a sieve. */
final class Member {
  final Sieve sieve;

  /** The sieve takes its candidates after this time; earlier ones go to its engine. */
  final long from;

  final long millis;
  final int stream;

  /** Its survivors up to this time have been handed over. */
  long handedThrough;

  /** It has worked through the closes up to this time. */
  long closed = Time.NEVER;

  Share share = Share.NONE;

  /** Of the survivors that have gone to its engine since its share was worked out. */
  long movedBytes;

  private final Consumer<Tuple> survivors;

  // The last row of the line that it has passed.
  private int finger;

  Member(Sieve sieve, Silence silence, long from, Schema schema, Consumer<Tuple> survivors) {
    this.sieve = sieve;
    this.from = from;
    this.survivors = survivors;
    millis = silence.millis();
    stream = schema.streamNumber(silence.stream());
    handedThrough = from;
    finger = sieve.line.pass(sieve.line.last());
    sieve.add(this);
  }

  void take(Tuple survivor) {
    movedBytes += survivor.values().length;
    survivors.accept(survivor);
  }

  /** The row is about to go. */
  void leave(int row) {
    finger = finger == row ? sieve.line.before(row) : finger;
  }

  /** The first row of the line that it has not passed. */
  int next() {
    return sieve.line.after(finger);
  }

  /**
   * Hands over what is due under the cut. It looks at so many rows at most, and returns how many of
   * those are left; none if it may owe more.
   */
  int work(Cut cut, int rows) {
    long due = Way.before(cut.through(stream), millis);
    sieve.close(cut.through(stream));
    int left = sieve.mesh.sift(due, rows);
    boolean sifted = left > 0;
    while (left > 0 && next() != Rows.NONE && sieve.line.time(next()) <= due) {
      left = pass(next(), left);
    }
    if (left > 0) {
      handedThrough = Math.max(handedThrough, due);
      closed = Math.max(closed, cut.through(stream));
    } else if (sifted && next() != Rows.NONE) {
      handedThrough =
          Math.max(handedThrough, Math.min(due, Way.before(sieve.line.time(next()), 1)));
    }
    return left;
  }

  /** Passes a row that is due, or else sifts towards knowing its fate. Returns what is left. */
  private int pass(int row, int rows) {
    long at = sieve.line.time(row);
    Mesh.Fate fate = at > handedThrough ? sieve.mesh.fateOf(row, millis) : Mesh.Fate.REFUTED;
    if (fate == Mesh.Fate.UNKNOWN) {
      return sieve.mesh.sift(at + millis, rows);
    }
    finger = sieve.line.pass(row);
    if (fate == Mesh.Fate.SILENT) {
      take(sieve.survivor(row));
    }
    return rows - 1;
  }

  /**
   * As much of the cut as its survivors have been handed over for, and no less of it than before.
   */
  Cut partOf(Cut cut, Optional<Cut> before) {
    long reached = Way.before(handedThrough, -millis);
    return new Cut(
        cut.roster(),
        cut.streams(),
        cut.horizon(),
        (s, d) -> {
          String depot = cut.roster().names().get(d);
          long earlier = before.map(one -> one.through(s, depot)).orElse(Time.NEVER);
          return Math.min(
              cut.through(s, depot), s == stream ? Math.max(earlier, reached) : Time.FOR_EVER);
        });
  }

  /** Any new close may make a candidate due that its engine does not know of. */
  boolean awaits(Cut cut) {
    return cut.through(stream) > closed;
  }

  void addTo(Due due) {
    if (closed != Time.FOR_EVER) {
      due.awaitClose(stream, Depots.ALL, closed + 1);
    }
  }
}
