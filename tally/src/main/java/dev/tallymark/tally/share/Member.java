package dev.tallymark.tally.share;

import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** One reader's place in a sieve. */
final class Member {
  /** A report of who holds an answer back does not look further for a candidate that is pending. */
  private static final int ROWS_A_HOLDUP = 10_000;

  final Sieve sieve;
  final long millis;

  /**
   * The sieve has all the reader's witnesses after this time, and takes its candidates after it.
   * Earlier ones go straight to its engine.
   */
  final long from;

  /** Its survivors up to this time have been handed over. */
  long handedThrough;

  Share share = Share.NONE;

  private final Silence silence;
  private final Schema schema;
  private final int stream;
  private final Consumer<Tuple> survivors;
  private long closed = Time.NEVER;
  private long arrived = Time.NEVER;

  Member(Sieve sieve, Silence silence, long from, Schema schema, Consumer<Tuple> survivors) {
    this.sieve = sieve;
    this.silence = silence;
    this.from = from;
    this.schema = schema;
    this.survivors = survivors;
    millis = silence.millis();
    stream = schema.streamNumber(silence.stream());
    handedThrough = from;
    sieve.members.add(this);
  }

  void take(Tuple survivor) {
    survivors.accept(survivor);
  }

  /** Hands over what is due under the cut, as {@link Sieve#hand} does. */
  int work(Cut cut, int rows) {
    int left = sieve.hand(this, Way.before(cut.through(stream), millis), rows);
    if (left > 0) {
      closed = Math.max(closed, cut.through(stream));
      arrived = Math.max(arrived, Way.through(silence.arrival(), cut, schema));
    }
    return left;
  }

  /** It has no use for a witness or a new candidate up to this time. */
  long passed() {
    return Math.max(from, Math.min(closed, arrived));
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

  List<Engine.Holdup> holdups(Cut cut) {
    var holdups = new ArrayList<Engine.Holdup>();
    var byClose = new HashMap<Long, OptionalLong>();
    for (String depot : cut.roster().names()) {
      byClose
          .computeIfAbsent(
              Math.max(handedThrough, Way.before(cut.through(stream, depot), millis)),
              due -> sieve.pendingAfter(this, due, ROWS_A_HOLDUP))
          .ifPresent(time -> holdups.add(new Engine.Holdup(depot, stream, time + millis)));
    }
    return holdups;
  }
}
