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
 */
public record SiteCloses(long through, List<Integer> endedStreams) {
  public static final SiteCloses UNKNOWN = new SiteCloses(Time.NEVER, List.of());

  /**
   * The fleet's time under a manual clock: how far more than half of the open depots have closed.
   * So no single depot can move it for the others. One that is left alone is held to the time of
   * day, since nobody can contradict it.
   */
  public static long agreedThrough(Fleet fleet, long wallMillis) {
    List<Site> sites =
        fleet.sites().values().stream()
            .filter(site -> site.joinedAt().isPresent() && !site.isWrittenOff())
            .toList();
    long[] open =
        sites.stream()
            .mapToLong(site -> site.status().closes().through())
            .filter(time -> time != Time.FOR_EVER)
            .sorted()
            .toArray();
    if (sites.size() == 1) {
      return Time.FOR_EVER;
    }
    if (open.length <= 1) {
      return open.length == 0 ? Time.NEVER : Math.min(open[0], wallMillis);
    }
    return open[(open.length - 1) / 2];
  }

  /** Closes never go back, so reports may come in any order. */
  public SiteCloses and(SiteCloses other) {
    return new SiteCloses(
        Math.max(through, other.through),
        Stream.concat(endedStreams.stream(), other.endedStreams.stream())
            .distinct()
            .sorted()
            .toList());
  }

  public void write(Out out) {
    out.signed(through).list(endedStreams, (stream, o) -> o.natural(stream));
  }

  public static SiteCloses read(In in) {
    return new SiteCloses(in.signed(), List.copyOf(in.list(In::index)));
  }
}
