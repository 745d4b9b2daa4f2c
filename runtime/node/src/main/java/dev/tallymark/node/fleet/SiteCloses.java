package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * What a depot has told the catalog of its closes. It tells only when something depends on them.
 *
 * @param through it has closed every stream at least so far, which is for ever once it has left
 * @param endedStreams those that it has closed for ever, in ascending order
 * @param reported false if the depot itself has said nothing yet
 */
public record SiteCloses(long through, List<Integer> endedStreams, boolean reported) {
  public static final SiteCloses UNKNOWN = new SiteCloses(Time.NEVER, List.of(), false);

  /** The {@code through} of a depot that has facts to lose, but has not closed yet. */
  public static final long ONLY_FACTS = Time.NEVER + 1;

  /** How far ahead of the time of day the first depot to close is believed. */
  private static final long FIRST_AHEAD_MILLIS = TimeUnit.DAYS.toMillis(1);

  /**
   * The fleet's time under a manual clock: how far more than half of the open depots have closed.
   * So no single depot can move it for the others. Those that are known to have neither closes nor
   * facts have no say. One that is left alone is held to the time of day, since nobody can
   * contradict it.
   */
  public static long agreedThrough(Fleet fleet, long wallMillis) {
    List<SiteStatus> all = of(fleet);
    long[] open =
        all.stream()
            .filter(one -> one.closes().hasSay())
            .mapToLong(one -> one.timeAt(one.closes().through, wallMillis))
            .sorted()
            .toArray();
    if (all.size() == 1) {
      return Time.FOR_EVER;
    }
    if (open.length == 1) {
      boolean someHaveLeft = all.stream().anyMatch(one -> one.closes().through == Time.FOR_EVER);
      return Math.min(open[0], wallMillis + (someHaveLeft ? 0 : FIRST_AHEAD_MILLIS));
    }
    return open.length == 0 ? Time.NEVER : open[(open.length - 1) / 2];
  }

  /** Whether one of several depots decides {@link #agreedThrough} with nobody to check it. */
  public static boolean isDecidedByOne(Fleet fleet) {
    List<SiteStatus> all = of(fleet);
    return all.size() > 1 && all.stream().filter(one -> one.closes().hasSay()).count() == 1;
  }

  private static List<SiteStatus> of(Fleet fleet) {
    return fleet.sites().values().stream()
        .filter(site -> site.joinedAt().isPresent() && !site.isWrittenOff())
        .map(Site::status)
        .toList();
  }

  private boolean hasSay() {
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
        reported || other.reported);
  }

  public void write(Out out) {
    out.signed(through).list(endedStreams, (stream, o) -> o.natural(stream)).flag(reported);
  }

  public static SiteCloses read(In in) {
    return new SiteCloses(in.signed(), List.copyOf(in.list(In::index)), in.flag());
  }
}
