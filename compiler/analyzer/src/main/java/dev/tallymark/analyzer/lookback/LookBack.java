package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNullElse;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The facts that a program reads for its start point. {@link Time#NEVER} stands for all of them.
 *
 * @param readsFrom for each stream that it reads, the least clock of a fact that it uses
 * @param firstRead it reads no reference as of an earlier time. {@link Time#FOR_EVER} if it reads
 *     none.
 * @param lateReadMillis present if its rules leave open how late they read a reference: the
 *     retention that the plan was made for, or {@link Time#FOR_EVER} if there was none
 */
public record LookBack(
    StartPoint startPoint,
    SortedMap<String, Long> readsFrom,
    long firstRead,
    OptionalLong lateReadMillis) {
  /** These are stored among the streams, under names that none can have. */
  private static final String FIRST_READ = "@";

  private static final String LATE_READ = "@late";

  public LookBack(StartPoint startPoint, SortedMap<String, Long> readsFrom) {
    this(startPoint, readsFrom, Time.FOR_EVER);
  }

  public LookBack(StartPoint startPoint, SortedMap<String, Long> readsFrom, long firstRead) {
    this(startPoint, readsFrom, firstRead, OptionalLong.empty());
  }

  public LookBack readingLateBy(long millis) {
    return new LookBack(startPoint, readsFrom, firstRead, OptionalLong.of(millis));
  }

  public LookBack from(StartPoint other) {
    return new LookBack(other, readsFrom, firstRead, lateReadMillis);
  }

  /** For a run that is never evaluated, and so reads no reference. */
  public LookBack stranded() {
    return new LookBack(
        startPoint, readsFrom, earliest() < LAST_CLOCK ? Time.FOR_EVER : NEVER_READ);
  }

  /** Whether a run that is given no fact at all lacks something. */
  public boolean needsAnything() {
    return earliest() < LAST_CLOCK || firstRead == NEVER_READ;
  }

  /** No fact has a later clock. */
  public static final long LAST_CLOCK = 1L << 53;

  /** The first read of a stranded run that has no stream by which to tell that it is. */
  private static final long NEVER_READ = LAST_CLOCK + 1;

  /** The least clock that it reads in any stream. Depots need not look at an earlier fact. */
  public long earliest() {
    return readsFrom.isEmpty() ? LAST_CLOCK : Collections.min(readsFrom.values());
  }

  public void write(Out out) {
    startPoint.write(out);
    var stored = new TreeMap<>(readsFrom);
    if (firstRead != Time.FOR_EVER) {
      stored.put(FIRST_READ, firstRead);
    }
    lateReadMillis.ifPresent(millis -> stored.put(LATE_READ, millis));
    out.list(stored.entrySet(), (from, o) -> o.text(from.getKey()).signed(from.getValue()));
  }

  public static LookBack read(In in) {
    StartPoint startPoint = StartPoint.read(in);
    var readsFrom = new TreeMap<String, Long>();
    for (int left = in.index(); left > 0; left--) {
      readsFrom.put(in.text(), in.signed());
    }
    long firstRead = requireNonNullElse(readsFrom.remove(FIRST_READ), Time.FOR_EVER);
    OptionalLong late =
        readsFrom.remove(LATE_READ) instanceof Long millis
            ? OptionalLong.of(millis)
            : OptionalLong.empty();
    return new LookBack(startPoint, Collections.unmodifiableSortedMap(readsFrom), firstRead, late);
  }
}
