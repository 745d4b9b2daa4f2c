package dev.tallymark.node.link;

import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Committed points of depots' logs, by depot.
 *
 * @param asks whether the sender wants those that the receiver knows
 * @param round names a question, and the reply to it
 * @param tallies in a reply to a site, the tally nodes that the sender knows of
 */
public record SeenPoints(
    boolean asks, long round, SortedMap<String, LogPoint> points, List<String> tallies) {
  /** The round of what nobody has asked for. */
  public static final long UNASKED = 0;

  public SeenPoints(boolean asks, long round, SortedMap<String, LogPoint> points) {
    this(asks, round, points, List.of());
  }

  public SeenPoints among(List<String> nodes) {
    return new SeenPoints(asks, round, points, nodes);
  }

  public static SeenPoints question(long round) {
    return new SeenPoints(true, round, new TreeMap<>());
  }

  public static SeenPoints telling(long round, Map<String, LogPoint> points) {
    return new SeenPoints(false, round, new TreeMap<>(points));
  }

  public LogPoint of(String depot) {
    return points.getOrDefault(depot, LogPoint.START);
  }

  public byte[] encode() {
    return new Out()
        .flag(asks)
        .fixed(round)
        .list(points.entrySet(), (one, out) -> one.getValue().write(out.text(one.getKey())))
        .list(tallies, (node, out) -> out.text(node))
        .toBytes();
  }

  public static SeenPoints decode(byte[] bytes) {
    var in = new In(bytes);
    var seen = new SeenPoints(in.flag(), in.fixed(), new TreeMap<>());
    for (int left = in.index(); left > 0; left--) {
      seen.points.put(in.text(), LogPoint.read(in));
    }
    return seen.among(in.list(In::text));
  }
}
