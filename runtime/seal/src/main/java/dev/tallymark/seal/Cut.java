package dev.tallymark.seal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * How far each depot has closed each stream. Immutable.
 *
 * <p>A name that the roster lacks may be that of a depot which has joined unheard of, or will. It
 * joins above the closes of each depot that carries the news, so it is at least as far as the
 * slowest. Where a join needs several depots, it {@linkplain #withUnlistedThrough is further} (I7).
 *
 * <p>A stream beyond those that it has was added to the schema, and counts as not closed at all.
 *
 * <p>The office is no depot. Each depot stands at the office's close of a {@linkplain
 * Roster#references reference}, and that close brings no tick.
 *
 * <p>Laws: {@link #includes} is a partial order with {@link #meet} as its greatest lower bound, and
 * a meet covers a need only if both cuts do, and exactly then if they list all its names. There is
 * no join, on purpose: two senders that have each worked through one cut have not between them
 * worked through both (I3).
 */
public final class Cut {
  /** The close of a stream at a position in the roster. */
  @FunctionalInterface
  public interface Closes {
    long through(int stream, int depot);
  }

  /** Added to the number of streams in the binary form. */
  private static final int HAS_UNLISTED = 1 << 20;

  private final Roster roster;
  private final long[][] through;
  private final long[] slowest;
  private final long[] furthest;

  /** Between the slowest and the furthest, since a {@code Due} reads only those two. */
  private final long[] unlisted;

  private final long horizon;
  private final long ticksKnown;

  /** 0 until it is first asked for. */
  private int hash;

  /** {@code horizon} is the greatest finite close that any depot has ever made. */
  public Cut(Roster roster, int streams, long horizon, Closes closes) {
    this(roster, horizon, rowsOf(roster, streams, closes));
  }

  /** Takes over a row of closes for each stream. Streams may share a row. */
  public Cut(Roster roster, long horizon, long[][] rows) {
    this.roster = roster;
    this.horizon = horizon;
    through = rows;
    slowest = new long[rows.length];
    furthest = new long[rows.length];
    boolean allClosed = true;
    for (int stream = 0; stream < rows.length; stream++) {
      // Depots mostly close all their streams together, and an idle engine keeps its last cut.
      if (stream > 0 && Arrays.equals(rows[stream], rows[stream - 1])) {
        rows[stream] = rows[stream - 1];
        slowest[stream] = slowest[stream - 1];
        furthest[stream] = furthest[stream - 1];
        allClosed &= slowest[stream] == Time.FOR_EVER || roster.isReference(stream);
        continue;
      }
      long least = Time.FOR_EVER;
      long most = Time.NEVER;
      for (long time : rows[stream]) {
        least = Math.min(least, time);
        most = Math.max(most, time);
      }

      allClosed &= least == Time.FOR_EVER || roster.isReference(stream);
      slowest[stream] = least;
      furthest[stream] = most;
    }
    ticksKnown = allClosed ? Time.FOR_EVER : horizon;
    unlisted = slowest;
  }

  private Cut(Cut closes, long[] unlisted) {
    roster = closes.roster;
    through = closes.through;
    slowest = closes.slowest;
    furthest = closes.furthest;
    horizon = closes.horizon;
    ticksKnown = closes.ticksKnown;
    this.unlisted = unlisted;
  }

  private static long[][] rowsOf(Roster roster, int streams, Closes closes) {
    long[][] rows = new long[streams][roster.size()];
    for (int stream = 0; stream < streams; stream++) {
      for (int depot = 0; depot < roster.size(); depot++) {
        rows[stream][depot] = closes.through(stream, depot);
      }
    }
    return rows;
  }

  /** Every depot has closed every stream through one time. */
  public static Cut level(Roster roster, int streams, long through) {
    return new Cut(
        roster, streams, through == Time.FOR_EVER ? Time.NEVER : through, (_, _) -> through);
  }

  /** This cut after one more close, by a depot of its roster. */
  public Cut after(int stream, String depot, long time) {
    int closer = roster.indexOf(depot);
    Invariant.check(closer >= 0, "only a depot of the roster closes");
    if (time <= through[stream][closer]) {
      return this;
    }
    long reach = time == Time.FOR_EVER ? horizon : Math.max(horizon, time);
    return new Cut(
            roster, streams(), reach, (s, d) -> s == stream && d == closer ? time : through[s][d])
        .withUnlistedAs(this);
  }

  /** This cut after the office has closed a reference, which brings no tick. */
  public Cut afterOffice(int reference, long time) {
    return new Cut(
            roster,
            streams(),
            horizon,
            (s, d) -> s == reference ? Math.max(time, through[s][d]) : through[s][d])
        .withUnlistedAs(this);
  }

  /** The same closes, with ticks only up to an earlier time. */
  public Cut withHorizon(long earlier) {
    return new Cut(roster, earlier, through.clone()).withUnlistedAs(this);
  }

  /** The same closes, given that no depot but those of the roster has a fact up to that time. */
  public Cut withUnlistedThrough(long time) {
    return withUnlisted(_ -> time);
  }

  /** The same closes, with what another cut knows of the depots that this one does not list. */
  public Cut withUnlistedAs(Cut other) {
    return other.knowsOfUnlisted() && roster.and(other.roster).equals(roster)
        ? withUnlisted(other::unlistedThrough)
        : this;
  }

  private Cut withUnlisted(IntToLongFunction known) {
    long[] raised = new long[streams()];
    Arrays.setAll(raised, s -> Math.clamp(known.applyAsLong(s), unlisted[s], furthest[s]));
    return Arrays.equals(raised, unlisted) ? this : new Cut(this, raised);
  }

  private boolean knowsOfUnlisted() {
    return !Arrays.equals(unlisted, slowest);
  }

  /** The part of this cut in which no depot is ahead of the slowest. */
  public Cut levelled() {
    if (isLevel()) {
      return this;
    }
    long[][] rows = new long[streams()][];
    for (int stream = 0; stream < rows.length; stream++) {
      if (stream > 0 && slowest[stream] == slowest[stream - 1]) {
        rows[stream] = rows[stream - 1];
      } else {
        rows[stream] = new long[roster.size()];
        Arrays.fill(rows[stream], slowest[stream]);
      }
    }
    return new Cut(roster, Math.min(horizon, Arrays.stream(slowest).max().orElseThrow()), rows);
  }

  public Roster roster() {
    return roster;
  }

  public int streams() {
    return through.length;
  }

  /** Ticks hold up to here. */
  public long horizon() {
    return horizon;
  }

  /** No tick up to this time is still to come. */
  public long ticksKnownThrough() {
    return ticksKnown;
  }

  /** How far every depot has closed the stream. */
  public long through(int stream) {
    return stream < slowest.length ? slowest[stream] : Time.NEVER;
  }

  /** How far a depot that the roster lacks is known to have no facts. */
  public long unlistedThrough(int stream) {
    return stream < unlisted.length ? unlisted[stream] : Time.NEVER;
  }

  /** How far any depot has closed the stream. */
  public long furthest(int stream) {
    return stream < furthest.length ? furthest[stream] : Time.NEVER;
  }

  /**
   * The furthest close of the stream that is no later than {@code limit}, or the slowest if there
   * is none. Depots that have closed ahead of the clock, or for ever, do not set the pace.
   */
  public long leading(int stream, long limit) {
    if (furthest(stream) <= limit) {
      return furthest(stream);
    }
    return Arrays.stream(through[stream])
        .filter(time -> time <= limit)
        .max()
        .orElse(slowest[stream]);
  }

  public long through(int stream, String depot) {
    int position = roster.indexOf(depot);
    return position < 0 || stream >= through.length
        ? unlistedThrough(stream)
        : through[stream][position];
  }

  public long through(int stream, Depots asked) {
    if (!(spelledOut(stream, asked) instanceof Depots.Named(var names))) {
      return through(stream);
    }
    long least = Time.FOR_EVER;
    for (String name : names) {
      least = Math.min(least, through(stream, name));
    }
    return least;
  }

  /** While the slowest speaks for the depots that may join, to exclude one gains nothing. */
  private Depots spelledOut(int stream, Depots depots) {
    if (!(depots instanceof Depots.AllBut(var excluded))) {
      return depots;
    }
    if (unlistedThrough(stream) == through(stream)) {
      return Depots.ALL;
    }
    var names = new ArrayList<>(List.of(Depots.UNLISTED));
    roster.names().stream().filter(name -> !excluded.contains(name)).forEach(names::add);
    return new Depots.Named(names);
  }

  /**
   * On whom a need that this cut covers rests. Names that the roster lacks give way to every depot
   * if all have closed so far, and else to {@link Depots#UNLISTED}.
   */
  public Depots resolve(int stream, Depots asked, long time) {
    Depots depots =
        asked instanceof Depots.AllBut && through(stream) >= time
            ? Depots.ALL
            : spelledOut(stream, asked);
    if (roster.isReference(stream)) {
      return Depots.OFFICE;
    }
    if (!(depots instanceof Depots.Named(var names)) || names.stream().allMatch(roster::has)) {
      return depots;
    }
    return through(stream) >= time
        ? Depots.ALL
        : Depots.named(
            names.stream().map(name -> roster.has(name) ? name : Depots.UNLISTED).toList());
  }

  /** Whose closes a need waits for here. Any depot's may help a name that the roster lacks. */
  public List<String> awaited(int stream, Depots depots) {
    if (!((roster.isReference(stream) ? Depots.OFFICE : spelledOut(stream, depots))
        instanceof Depots.Named(var names))) {
      return roster.names();
    }
    if (roster.isReference(stream) || names.stream().allMatch(roster::has)) {
      return names;
    }
    var listed = new Depots.Named(names.stream().filter(roster::has).toList());
    long others = unlistedThrough(stream);
    return others > through(stream) && others >= through(stream, listed)
        ? listed.names()
        : roster.names();
  }

  public boolean covers(Need need) {
    for (Need.Part part : need.parts()) {
      if (through(part.stream(), part.depots()) < part.through()) {
        return false;
      }
    }
    return true;
  }

  /** Whether this cut is nowhere behind the other. */
  public boolean includes(Cut other) {
    if (this == other) {
      return true;
    }
    if (streams() != other.streams()) {
      return withStreamsOf(other).includes(other.withStreamsOf(this));
    }
    Roster both = roster.and(other.roster);
    for (int stream = 0; stream < streams(); stream++) {
      if (slowest[stream] < other.slowest[stream] || unlisted[stream] < other.unlisted[stream]) {
        return false;
      }
      // Mostly every depot is past all those of the other cut, or none has closed the stream.
      if (slowest[stream] >= other.furthest[stream]
          || (isAsBefore(stream) && other.isAsBefore(stream))) {
        continue;
      }
      for (int depot = 0; depot < both.size(); depot++) {
        if (at(both, stream, depot) < other.at(both, stream, depot)) {
          return false;
        }
      }
    }
    return ticksKnownThrough() >= other.ticksKnownThrough();
  }

  public Cut meet(Cut other) {
    if (streams() != other.streams()) {
      return withStreamsOf(other).meet(other.withStreamsOf(this));
    }
    if (roster.equals(other.roster) && horizon <= other.horizon && other.includes(this)) {
      return this;
    }
    if (roster.equals(other.roster) && other.horizon <= horizon && includes(other)) {
      return other;
    }
    Roster both = roster.and(other.roster);
    Cut left = on(both);
    Cut right = other.on(both);
    long[][] rows = new long[streams()][];
    for (int stream = 0; stream < rows.length; stream++) {
      if (left.isAsBefore(stream) && right.isAsBefore(stream)) {
        rows[stream] = rows[stream - 1];
        continue;
      }
      rows[stream] = new long[both.size()];
      for (int depot = 0; depot < both.size(); depot++) {
        rows[stream][depot] = Math.min(left.through[stream][depot], right.through[stream][depot]);
      }
    }
    return new Cut(both, Math.min(horizon, other.horizon), rows)
        .withUnlisted(stream -> Math.min(unlisted[stream], other.unlisted[stream]));
  }

  private Cut withStreamsOf(Cut other) {
    return streams() >= other.streams()
        ? this
        : new Cut(
                roster,
                other.streams(),
                horizon,
                (s, d) -> s < streams() ? through[s][d] : Time.NEVER)
            .withUnlistedAs(this);
  }

  private boolean isLevel() {
    return Arrays.equals(slowest, furthest);
  }

  private boolean isAsBefore(int stream) {
    return stream > 0
        && through[stream] == through[stream - 1]
        && unlisted[stream] == unlisted[stream - 1];
  }

  private Cut on(Roster wider) {
    return wider.equals(roster)
        ? this
        : new Cut(wider, streams(), horizon, (s, d) -> at(wider, s, d));
  }

  // A wider roster of the same size is the same roster.
  private long at(Roster wider, int stream, int depot) {
    return wider.size() == roster.size()
        ? through[stream][depot]
        : through(stream, wider.names().get(depot));
  }

  /** The whole cut, roster and all. */
  public void write(Out out) {
    roster.write(out);
    writeCloses(out);
  }

  public static Cut read(In in) {
    return readCloses(Roster.read(in), in);
  }

  /** For a reader that has the roster: each stream as a base time with exceptions (I6). */
  public void writeCloses(Out out) {
    out.signed(horizon).natural(streams() + (knowsOfUnlisted() ? HAS_UNLISTED : 0));
    for (int stream = 0; stream < streams(); stream++) {
      long[] closes = through[stream];
      out.flag(isAsBefore(stream));
      if (isAsBefore(stream)) {
        continue;
      }
      if (slowest[stream] == furthest[stream]) {
        out.signed(slowest[stream]).natural(0);
        continue;
      }
      long base = majority(closes);
      out.signed(base).natural(Arrays.stream(closes).filter(time -> time != base).count());
      for (int depot = 0; depot < closes.length; depot++) {
        if (closes[depot] != base) {
          out.natural(depot).signed(closes[depot] - base);
        }
      }
    }
    if (knowsOfUnlisted()) {
      Arrays.stream(unlisted).forEach(time -> out.signed(time - horizon));
    }
  }

  public static Cut readCloses(Roster roster, In in) {
    long horizon = in.signed();
    var closes = new ArrayList<long[]>();
    int flagged = in.index();
    for (int left = flagged & ~HAS_UNLISTED; left > 0; left--) {
      closes.add(in.flag() && !closes.isEmpty() ? closes.getLast() : readStream(roster, in));
    }
    var cut = new Cut(roster, horizon, closes.toArray(long[][]::new));
    return (flagged & HAS_UNLISTED) == 0 ? cut : cut.withUnlisted(_ -> horizon + in.signed());
  }

  private static long[] readStream(Roster roster, In in) {
    long base = in.signed();
    long[] closes = new long[roster.size()];
    Arrays.fill(closes, base);
    for (int exceptions = in.index(); exceptions > 0; exceptions--) {
      int depot = in.index();
      if (depot >= closes.length) {
        throw new In.Malformed("a depot beyond the roster");
      }
      closes[depot] = base + in.signed();
    }
    return closes;
  }

  // Boyer and Moore's vote. Without a majority any of the times will do.
  private static long majority(long[] times) {
    long leader = times[0];
    int lead = 0;
    for (long time : times) {
      leader = lead == 0 ? time : leader;
      lead += time == leader ? 1 : -1;
    }
    return leader;
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Cut cut
            && horizon == cut.horizon
            && Arrays.equals(slowest, cut.slowest)
            && Arrays.equals(furthest, cut.furthest)
            && Arrays.equals(unlisted, cut.unlisted)
            && roster.equals(cut.roster)
            && (isLevel() || Arrays.deepEquals(through, cut.through)));
  }

  @Override
  public int hashCode() {
    if (hash == 0) {
      // The cuts of programs that backfill differ at a few depots, and mostly not at the slowest.
      int sum = 1;
      for (int stream = 0; stream < streams(); stream++) {
        if (!isAsBefore(stream)) {
          boolean isLevel = slowest[stream] == furthest[stream];
          sum =
              31 * sum
                  + (isLevel ? Long.hashCode(slowest[stream]) : Arrays.hashCode(through[stream]));
        }
      }
      hash = sum;
    }
    return hash;
  }

  @Override
  public String toString() {
    return "Cut"
        + roster.names()
        + Arrays.deepToString(through)
        + " horizon "
        + horizon
        + (knowsOfUnlisted() ? " unlisted " + Arrays.toString(unlisted) : "");
  }
}
