package dev.tallymark.node.link;

import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Committed points of depots' logs, by depot.
 *
 * @param asks whether the sender wants those that the receiver knows
 * @param round names a question, and the reply to it
 * @param tallies in a reply to a site, the tally nodes that the sender knows of
 * @param watchedFrom in such a reply, a length that the site reported to be committed. The sender
 *     has watched without a break since, so it was told what others saw later.
 * @param horizon in such a reply, the greatest close of the site that a twin has heard
 * @param present in a reply to the office, how far half of the depots have been heard to close
 * @param sealed in such a reply, the office's furthest seal
 */
public record SeenPoints(
    boolean asks,
    long round,
    SortedMap<String, LogPoint> points,
    List<String> tallies,
    Optional<Long> watchedFrom,
    long horizon,
    long present,
    Reach sealed) {
  /** The round of what nobody has asked for. */
  public static final long UNASKED = 0;

  private static final int WATCHED_TAG = 0;
  private static final int HORIZON_TAG = 1;
  private static final int PRESENT_TAG = 2;
  private static final int SEALED_TAG = 3;

  public SeenPoints(boolean asks, long round, SortedMap<String, LogPoint> points) {
    this(asks, round, points, List.of(), Optional.empty(), Time.NEVER, Time.NEVER, Reach.START);
  }

  public SeenPoints toSite(
      List<String> nodes, Optional<Long> watched, long closed, long now, Reach seal) {
    return new SeenPoints(asks, round, points, nodes, watched, closed, now, seal);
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
    Out bytes =
        new Out()
            .flag(asks)
            .fixed(round)
            .list(points.entrySet(), (one, out) -> one.getValue().write(out.text(one.getKey())))
            .list(tallies, (node, out) -> out.text(node));
    new TaggedFields()
        .putIfPresent(WATCHED_TAG, watchedFrom, (length, out) -> out.natural(length))
        .put(HORIZON_TAG, horizon, (time, out) -> out.signed(time))
        .put(PRESENT_TAG, present, (time, out) -> out.signed(time))
        .put(SEALED_TAG, sealed, Reach::write)
        .write(bytes);
    return bytes.toBytes();
  }

  public static SeenPoints decode(byte[] bytes) {
    var in = new In(bytes);
    var seen = new SeenPoints(in.flag(), in.fixed(), new TreeMap<>());
    for (int left = in.index(); left > 0; left--) {
      seen.points.put(in.text(), LogPoint.read(in));
    }
    List<String> tallies = in.list(In::text);
    TaggedFields fields = TaggedFields.read(in);
    return seen.toSite(
        tallies,
        fields.get(WATCHED_TAG, In::natural),
        fields.get(HORIZON_TAG, In::signed).orElse(Time.NEVER),
        fields.get(PRESENT_TAG, In::signed).orElse(Time.NEVER),
        fields.get(SEALED_TAG, Reach::read).orElse(Reach.START));
  }
}
