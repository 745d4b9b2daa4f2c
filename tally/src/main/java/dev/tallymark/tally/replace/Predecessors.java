package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.EarlierTables;
import dev.tallymark.analyzer.lookback.Predecessor;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;

/**
 * The earlier versions from which a run takes over rows. Each run passes on those that it has not
 * finished with, so no number of changes makes one of them forgotten before its rows have come.
 *
 * @param chosen latest first
 */
public record Predecessors(List<Predecessor> chosen) {
  /** Rows that the versions in between do not derive are taken over from the latest so many. */
  private static final int RECENT = 8;

  /** Each row that is taken over is looked up in the tables of so many periods at most. */
  private static final int COMPARED = 8;

  /**
   * @param inOrder all the versions before the run
   * @param passedOn whether an earlier run may still take over from the version with this end
   * @param settledBy for a place in that list, when the last row between it and the next has come
   */
  public static Predecessors of(
      List<Predecessor> inOrder, long start, LongPredicate passedOn, IntToLongFunction settledBy) {
    // A version stands for the earlier ones that are alike.
    var seen = new HashSet<List<Object>>();
    var chosen = new ArrayList<Predecessor>();

    for (int i = inOrder.size() - 1; i >= 0; i--) {
      Predecessor one = inOrder.get(i);
      boolean owed = i == inOrder.size() - 1 || passedOn.test(one.until());
      List<Object> likeness = List.of(one.source(), one.schemaRevision(), one.tables());
      if (!owed && (seen.size() >= RECENT || !seen.add(likeness))) {
        continue;
      }
      seen.add(likeness);
      long last = settledBy.applyAsLong(i);
      if (last <= start || (last == Time.FOR_EVER && !owed) || isCovered(one, last, chosen)) {
        continue;
      }
      chosen.add(one.settledBy(last));
    }
    return new Predecessors(List.copyOf(chosen));
  }

  /**
   * Whether a table whose waits have no known end was replaced before the first fact that a start
   * point sees, or has expired with the facts of its time. It would otherwise stay in every plan.
   */
  public static boolean isOutOfReach(Predecessor table, StartPoint asked, Revisions revisions) {
    return table.settledBy() == Time.FOR_EVER
        && (table.until() < asked.firstFact() || revisions.hasDroppedAny(table.tables().values()));
  }

  /**
   * The tables under which a row that is taken over may have been final before the requested start.
   * To leave one out loses nothing, but such a row may then come again.
   *
   * @param inOrder the periods of the program's first text, up to the requested start
   * @param begins the time after which the run's own tables hold
   */
  public List<EarlierTables> toCompareWith(
      List<EarlierTables> inOrder, long begins, long start, Revisions revisions) {
    List<Predecessor> ended =
        chosen.stream().filter(one -> EarlierTables.outlast(inOrder, one)).toList();
    List<EarlierTables> near =
        inOrder.stream()
            .filter(period -> period.from() < period.until())
            .filter(period -> ended.stream().anyMatch(one -> mayShareARow(one, period, start)))
            .filter(period -> !revisions.hasDroppedAny(period.tables().values()))
            .toList();
    List<EarlierTables> latest = near.subList(Math.max(0, near.size() - COMPARED), near.size());
    return latest.stream().filter(period -> period.from() < begins).count() > 1
        ? List.copyOf(latest)
        : List.of();
  }

  /** A row that is open at the start arose no longer before it than the longest wait. */
  private static boolean mayShareARow(Predecessor one, EarlierTables period, long start) {
    return one.settledBy() == Time.FOR_EVER
        || period.until() > start - (one.settledBy() - one.until());
  }

  private static boolean isCovered(Predecessor one, long last, List<Predecessor> later) {
    return later.stream()
        .anyMatch(
            other ->
                other.source().equals(one.source())
                    && other.schemaRevision() == one.schemaRevision()
                    && other.tables().equals(one.tables())
                    && other.settledBy() >= last);
  }
}
