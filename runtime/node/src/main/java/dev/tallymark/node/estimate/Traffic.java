package dev.tallymark.node.estimate;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The facts of a fleet that does not run yet.
 *
 * @param depots their names. The first is the busiest, and the others are alike.
 * @param perSecond by stream, over all depots and on the average of a day
 * @param hubShare the part of the facts that the busiest has
 */
public record Traffic(
    List<String> depots, Map<String, Double> perSecond, double hubShare, long retentionMillis) {
  private static final int SAMPLED = 1_000;

  /** Of a column such as a status, unless a table says how many it has. */
  private static final int FEW_VALUES = 10;

  /** A depot's heap is 2 GiB by default, and programs have 40% of it. */
  private static final long DEPOT_ROOM_BYTES = (2L << 30) * 2 / 5;

  /** So large that no program is refused, and that no sum of them overflows. */
  private static final long ANY_ROOM_BYTES = 1L << 56;

  public double storedFacts() {
    return perSecond.values().stream().mapToDouble(rate -> rate).sum() * retentionMillis / 1000;
  }

  double shareOf(int depot) {
    double hub = Math.max(hubShare, 1.0 / depots.size());
    return depots.size() == 1 ? 1 : depot == 0 ? hub : (1 - hub) / (depots.size() - 1);
  }

  /** What the depots would report once they have kept facts for the whole retention. */
  FleetProfile profile(Schema schema) {
    var reports = new TreeMap<String, DepotProfile>();
    for (int depot = 0; depot < depots.size(); depot++) {
      double share = shareOf(depot);
      List<StreamProfile> streams =
          schema.streams().stream()
              .filter(stream -> perSecond.containsKey(stream.name()))
              .map(
                  stream ->
                      report(schema, stream, share * perSecond.getOrDefault(stream.name(), 0.0)))
              .toList();
      reports.put(depots.get(depot), new DepotProfile(DEPOT_ROOM_BYTES, streams));
    }
    return new FleetProfile(reports, 1, ANY_ROOM_BYTES, ANY_ROOM_BYTES);
  }

  private StreamProfile report(Schema schema, Relation stream, double rate) {
    return new StreamProfile(
        schema.streamNumber(stream.name()),
        Math.round(rate * retentionMillis / 1000),
        Math.round(rate * InputStatistics.DAY_MILLIS / 1000),
        24,
        retentionMillis,
        SAMPLED,
        stream.columns().stream()
            .map(column -> isIdentity(stream, column) ? SAMPLED : FEW_VALUES)
            .toList());
  }

  /**
   * Such as a parcel's number, which few facts share. With nothing blinded, the first column is.
   */
  private static boolean isIdentity(Relation stream, Column column) {
    return column.role() == Column.Role.BLINDED
        || column.type() == Type.TIME
        || column.equals(stream.columns().getFirst());
  }
}
