package dev.tallymark.tally.view;

import dev.tallymark.node.RunawayGuard;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What one twin would tell a person who asked how it is doing. No answer depends on it.
 *
 * @param caughtUp whether it has worked through the depots' logs since its programs last changed
 * @param backlog tuples that it has yet to work through
 */
public record TwinView(boolean caughtUp, long backlog, List<Depot> depots, List<Cost> costs) {
  /**
   * @param silentMillis since the twin last heard from it
   * @param entries of its log that the twin has for every program
   * @param entriesKnown the same, for the program that is furthest ahead
   * @param backfilling how many programs it is far behind with
   * @param closes by stream number
   */
  public record Depot(
      String name,
      long silentMillis,
      long entries,
      long entriesKnown,
      int backfilling,
      List<Close> closes) {
    /** The twin may not have heard of the stream yet. */
    public Close close(int stream) {
      return stream < closes.size() ? closes.get(stream) : new Close(Mark.NONE, 0);
    }
  }

  /** {@code stillMillis} is how long the close has not moved, or else how long the twin has run. */
  public record Close(Mark mark, long stillMillis) {}

  public record Cost(long program, RunawayGuard.Bill bill) {}

  /** Joins it with the view of another lane of the same shard, on the same node. */
  public TwinView plus(TwinView other) {
    var byName = new TreeMap<String, Depot>();
    Stream.concat(depots.stream(), other.depots.stream())
        .forEach(depot -> byName.merge(depot.name, depot, TwinView::join));
    return new TwinView(
        caughtUp && other.caughtUp,
        backlog + other.backlog,
        List.copyOf(byName.values()),
        Stream.concat(costs.stream(), other.costs.stream()).toList());
  }

  private static Depot join(Depot one, Depot other) {
    Depot ahead = other.entriesKnown > one.entriesKnown ? other : one;
    return new Depot(
        ahead.name,
        Math.min(one.silentMillis, other.silentMillis),
        Math.min(one.entries, other.entries),
        ahead.entriesKnown,
        one.backfilling + other.backfilling,
        ahead.closes);
  }

  /** Whether it runs no program. Its places in the depots' logs are then out of date. */
  public boolean isIdle() {
    return costs.isEmpty();
  }

  void write(Out out) {
    out.flag(caughtUp).natural(backlog).list(depots, TwinView::write).list(costs, TwinView::write);
  }

  static TwinView read(In in) {
    return new TwinView(in.flag(), in.natural(), in.list(TwinView::depot), in.list(TwinView::cost));
  }

  private static void write(Depot depot, Out out) {
    out.text(depot.name)
        .natural(depot.silentMillis)
        .natural(depot.entries)
        .natural(depot.entriesKnown)
        .natural(depot.backfilling)
        .list(depot.closes, (close, _) -> close.mark.write(out.natural(close.stillMillis)));
  }

  private static Depot depot(In in) {
    return new Depot(
        in.text(), in.natural(), in.natural(), in.natural(), in.index(), in.list(TwinView::close));
  }

  private static Close close(In in) {
    long stillMillis = in.natural();
    return new Close(Mark.read(in), stillMillis);
  }

  private static void write(Cost cost, Out out) {
    out.natural(cost.program)
        .natural(cost.bill.work())
        .natural(cost.bill.stateBytes())
        .natural(cost.bill.workOwed())
        .natural(cost.bill.outputOwed());
  }

  private static Cost cost(In in) {
    return new Cost(
        in.natural(),
        new RunawayGuard.Bill(in.natural(), in.natural(), in.natural(), in.natural()));
  }
}
