package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One arranged table of one stage at work. It turns cuts into two times: how far its rows must have
 * been worked through, and how far they may be forgotten. Nothing of it is saved. It follows from
 * the arrangement and the cut under which the engine has settled.
 */
public abstract sealed class ArrangedInput permits SiftedInput, CountedInput, RecomputedInput {
  /** Takes tuples for the engine's tables. */
  interface Receiver {
    /** Says whether it wants more now. */
    boolean take(String relation, Tuple tuple);
  }

  /** To a {@link Due}, any named depots stand for the one that has closed furthest. */
  static final Depots SOME_DEPOT = Depots.named(List.of(""));

  /** A sleeping program is woken this many times in a window, to let old rows go. */
  private static final int RELEASES_PER_WINDOW = 64;

  /** A shorter window counts as up to this long, while the arrangement keeps such rows anyway. */
  private static final long LONGEST_BORROWED_MILLIS = 3_600_000;

  /** Programs that began together must not all be woken by the same closes. */
  private static final int STEP_LENGTHS = 1_024;

  /** No window counts as longer, since a restart sifts again all that a program slept through. */
  private static final long LONGEST_COUNTED_MILLIS = 24 * 3_600_000;

  /** In place of the number of a stream. */
  private static final int TICKS = -1;

  private final ArrangedRead read;
  private final ArrangedTable table;
  private final long windowMillis;

  /** Its steps are shorter than the longest by up to a half. */
  private final double stepPart;

  private final int[] lagStreams;
  private final long[] lagMillis;

  /** The number of its own stream. */
  final int stream;

  /** That of the stream which its candidates wait for. Without a delay, its own. */
  final int delayStream;

  /** Whether a rule joins its rows with other arranged ones of their keys. */
  final boolean joinsRows;

  /** The cut under which the engine has forgotten its own state, and drops repeats. */
  private @Nullable Cut settled;

  private long ceiling = Time.FOR_EVER;

  private final Schema schema;

  /** The waits that keep a reference from being purged through {@link #purgeTime}. */
  private List<RetentionLag> purgeLags = List.of();

  private long purgeTime;

  ArrangedInput(Schema schema, ArrangedRead read, ArrangedTable table) {

    this.schema = schema;
    this.read = read;
    this.table = table;
    joinsRows =
        read.triggers().stream()
            .flatMap(trigger -> trigger.lookups().stream())
            .anyMatch(lookup -> !lookup.negated());
    stream = read.spec().stream();
    windowMillis = read.windowMillis();
    int hash =
        HashCommon.mix(
            read.triggers().stream()
                .map(one -> one.atom().arguments())
                .toList()
                .toString()
                .hashCode());
    stepPart = 1 - Math.floorMod(hash, STEP_LENGTHS) / (2.0 * STEP_LENGTHS);
    lagStreams = read.retention().stream().mapToInt(this::streamOf).toArray();
    lagMillis = read.retention().stream().mapToLong(RetentionLag::millis).toArray();
    delayStream = read.delay().map(delay -> schema.streamNumber(delay.stream())).orElse(stream);
  }

  public final ArrangedRead read() {
    return read;
  }

  /** This table never had a use for a row with an earlier clock. */
  public final long since() {
    return table.since();
  }

  /** This table will never again use a row with an earlier clock. */
  public abstract long floor();

  /** How far every depot had closed this table's stream in the last cut that the engine settled. */
  public final long settledThrough() {
    return settledClose(stream);
  }

  public abstract boolean hasNewRows();

  /** Null if any new row may concern it. They stay the same for as long as its arrangement does. */
  @Nullable ConstantGuards guardsOfNewRows() {
    return null;
  }

  /** Offers rows that are due to other workers, if those can sift them for it. */
  public void offerNextRows(long mostRows, Consumer<RowsAhead> helpers) {}

  /** Starts from what the settled cut implies. Tuples that were handed over may come once more. */
  abstract void open();

  abstract void close();

  /** From now on, whatever this cut may decide is due. */
  abstract void aimAt(Cut cut);

  abstract void queueNewRows();

  /** A cut in which no depot has closed this far asks for nothing that is left. */
  abstract OptionalLong nextDue();

  /**
   * By how much {@link #nextDue} may be earlier for a cut that also has all the settled closes. A
   * row whose wait those have met is asked for as soon as its own depot has closed it.
   */
  long settledWaitMillis() {
    return 0;
  }

  /** The earliest close that would give it work. Empty if only new rows could. */
  abstract OptionalLong awaitedClose();

  abstract boolean hasRowsDue();

  /** Whether the engine needs some of those before it is given the cut. Others are due early. */
  boolean holdsCutBack() {
    return hasRowsDue();
  }

  /** What only a later close would ask for may be left for now. */
  final void readUpTo(long close) {
    ceiling = close;
  }

  final long ceiling() {
    return ceiling;
  }

  boolean hasRowsDueUnderCeiling() {
    return hasRowsDue() && nextDue().orElseThrow() <= ceiling;
  }

  /** Does a little of what is due, and returns how many rows it looked at. */
  abstract int siftNext(RowBatch batch, Receiver survivors);

  /** At rest: whether the cut would make something due. */
  boolean awaits(Cut cut) {
    return false;
  }

  /** Adds a bound on {@link #awaits}. */
  void addTo(Due due) {}

  /** The engine has no work, and so has derived all its static relations. */
  void readStatics() {}

  /** Shows the earliest candidates that the engine has not been handed yet. */
  Optional<CandidateTrial.Preview> previewCandidates(long mostRows) {
    return Optional.empty();
  }

  /** Who holds back what it keeps from the engine, apart from candidates. */
  List<Engine.Holdup> holdups(Cut cut) {
    return List.of();
  }

  /** The memory that it takes itself. */
  long bytes() {
    return 0;
  }

  /** The part of that which lies in pages. */
  long pagedBytes() {
    return 0;
  }

  /** How many counts it keeps from the engine until their windows are closed. */
  long pendingTotals() {
    return 0;
  }

  /** How often a functor had no value in the steps that it runs itself. */
  long undefinedResults() {
    return 0;
  }

  /** A row that arrives now with an earlier clock is a repeat. */
  final long firstIncomplete() {
    return Math.max(table.since(), after(settledClose(stream)));
  }

  /** The least clock of a row that is not spent, if those from {@code unread} on are needed too. */
  final long retainedFrom(long unread) {
    long floor = unread;
    for (int i = 0; i < lagStreams.length; i++) {
      floor = Math.min(floor, after(before(settledClose(lagStreams[i]), lagMillis[i])));
    }
    return Math.max(floor, table.since());
  }

  /** The least time for which one of these waits is not met under the settled cut. */
  public final long firstUnmet(List<RetentionLag> lags) {
    long first = Time.FOR_EVER;
    for (RetentionLag lag : lags) {
      first = Math.min(first, after(before(settledClose(streamOf(lag)), lag.millis())));
    }
    return first;
  }

  /** From now on it also asks to be woken when one of these waits is met for this time. */
  public final void awaitPurge(List<RetentionLag> lags, long time) {
    purgeLags = lags;
    purgeTime = time;
  }

  /** Tells it the earliest time as of which its arrangement still has a reference's rows. */
  private int streamOf(RetentionLag lag) {
    return lag.stream().map(schema::streamNumber).orElse(TICKS);
  }

  /** The two ends of time stay where they are. */
  static long before(long close, long millis) {
    if (millis == RetentionLag.UNBOUNDED && close != Time.FOR_EVER) {
      return Time.NEVER;
    }
    return close == Time.FOR_EVER || close == Time.NEVER
        ? close
        : Math.min(Time.FOR_EVER - 1, Saturating.subtract(close, millis));
  }

  static long after(long close) {
    return close == Time.NEVER ? close : Saturating.add(close, 1);
  }

  /** No row that its arrangement has now is later than this. */
  public final long greatestClock() {
    return table().arrangement().greatestClock();
  }

  final ArrangedTable table() {
    return table;
  }

  final void settle(@Nullable Cut cut) {
    settled = cut;
  }

  /** Asks to be woken when its floor could rise by a step. */
  final void addStepsTo(Due due) {
    Arrangement rows = table.arrangement();
    long kept =
        rows.tail() < rows.head()
            ? Saturating.subtract(settledThrough(), rows.segmentAt(rows.tail()).latest())
            : 0;
    long window = Math.max(windowMillis, Math.min(kept, LONGEST_BORROWED_MILLIS));
    window = Math.min(window, LONGEST_COUNTED_MILLIS);
    long step = Math.max(1, (long) (window * stepPart) / RELEASES_PER_WINDOW);
    addStep(due, stream, step);
    addStep(due, delayStream, step);
    for (int other : lagStreams) {
      addStep(due, other, step);
    }
    for (RetentionLag lag : purgeLags) {
      long met = Saturating.add(purgeTime, lag.millis());
      if (lag.millis() != RetentionLag.UNBOUNDED && settledClose(streamOf(lag)) < met) {
        awaitClose(due, streamOf(lag), met);
      }
    }
  }

  /** How far every depot has closed the stream with this number, or how far ticks are known. */
  final long settledClose(int number) {
    if (settled == null) {
      return Time.NEVER;
    }
    return number == TICKS ? settled.ticksKnownThrough() : settled.through(number);
  }

  private void addStep(Due due, int number, long stepMillis) {
    long closed = settledClose(number);
    if (closed != Time.FOR_EVER) {
      awaitClose(due, number, Saturating.add(closed, stepMillis));
    }
  }

  private static void awaitClose(Due due, int number, long time) {
    if (number == TICKS) {
      due.awaitTicks(time);
    } else {
      due.awaitClose(number, Depots.ALL, time);
    }
  }

  /**
   * At rest, with a progress finished: shows the rows from before {@code first} that may stand for
   * waits which the engine has not been given. Says whether those were all.
   */
  boolean showHeldRows(long first, long progress, RowBatch batch, Consumer<Tuple> shown) {
    return Saturating.add(first - 1, read().windowMillis()) <= progress;
  }
}
