package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a depot has told the catalog of its closes. It tells only when something depends on them.
 *
 * @param through it has closed every stream at least so far, which is for ever once it has left
 * @param endedStreams those that it has closed for ever, in ascending order
 * @param reported false if the depot itself has said nothing yet
 * @param plain how far it has closed every stream by calls that did not say `ahead`
 * @param latestFact the latest clock of a fact that it has had
 * @param played a plain close that it had made while all its facts were dated in the future
 */
public record SiteCloses(
    long through,
    List<Integer> endedStreams,
    boolean reported,
    long plain,
    long latestFact,
    long played) {
  public static final SiteCloses UNKNOWN = unreported(List.of());

  /** The {@code through} of a depot that has facts to lose, but has not closed yet. */
  public static final long ONLY_FACTS = Time.NEVER + 1;

  private static final int REPORTED = 1;

  /** Formats up to 8 lack the last three times. */
  private static final int HAS_TIMES = 2;

  static SiteCloses unreported(List<Integer> endedStreams) {
    return new SiteCloses(Time.NEVER, endedStreams, false, Time.NEVER, Time.NEVER, Time.NEVER);
  }

  /** Closes pass the time of day only if they are known to be plain, as in played traffic. */
  public long reached(long timeOfDay) {
    return Math.min(through, Math.max(plain, timeOfDay));
  }

  boolean hasSay() {
    return through != Time.FOR_EVER && (through != Time.NEVER || !reported);
  }

  /** Closes never go back, so reports may come in any order. */
  public SiteCloses and(SiteCloses other) {
    return new SiteCloses(
        Math.max(through, other.through),
        Stream.concat(endedStreams.stream(), other.endedStreams.stream())
            .distinct()
            .sorted()
            .toList(),
        reported || other.reported,
        Math.max(plain, other.plain),
        Math.max(latestFact, other.latestFact),
        Math.max(played, other.played));
  }

  public void write(Out out) {
    out.signed(through).list(endedStreams, (stream, o) -> o.natural(stream));
    out.octet(HAS_TIMES | (reported ? REPORTED : 0))
        .signed(plain)
        .signed(latestFact)
        .signed(played);
  }

  public static SiteCloses read(In in) {
    long through = in.signed();
    List<Integer> ended = List.copyOf(in.list(In::index));
    int flags = in.octet();
    boolean reported = (flags & REPORTED) != 0;
    return (flags & HAS_TIMES) == 0
        ? new SiteCloses(through, ended, reported, Time.NEVER, Time.NEVER, Time.NEVER)
        : new SiteCloses(through, ended, reported, in.signed(), in.signed(), in.signed());
  }
}
