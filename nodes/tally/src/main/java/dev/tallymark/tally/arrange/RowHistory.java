package dev.tallymark.tally.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.Predicate;

/** Which arrangements lack the past of which depots, and which of that is worth fetching now. */
public final class RowHistory {
  /** A successor that has gained nothing for this long is no longer waited for. */
  private static final long STALL_MILLIS = 15_000;

  /** An arrangement waits for a successor that has up to this many times as far to go. */
  private static final long LONGEST_DETOUR = 8;

  /** About how far the other depots are ahead of the slowest, in event time. */
  private static final long LEAD_MILLIS = 3_600_000;

  private final ArrangementStore store;
  private final RowFrontier frontier;

  RowHistory(ArrangementStore store, RowFrontier frontier) {
    this.store = store;
    this.frontier = frontier;
  }

  /** The arrangements that the depot's live flow has left to a backfill. */
  public ProgramSet stranded(String depot) {
    return frontier.stranded(depot);
  }

  public boolean isAnyStranded() {
    return !frontier.stranded().isEmpty();
  }

  /** Those that are stranded at some depot, but for any whose readers are about to leave. */
  public ProgramSet wanted(long nowMillis) {
    return frontier.stranded().filter(id -> !isBeingOvertaken(get(id), nowMillis));
  }

  /**
   * It is fed again once its successor stands still, since a silent depot can keep its readers from
   * moving (I5).
   */
  private boolean isBeingOvertaken(SharedArrangement one, long nowMillis) {
    return one.supply.isSuperseded
        && !one.hasCaughtUp
        && one.readers.stream()
            .map(reader -> reader.successor)
            .distinct()
            .allMatch(next -> next != null && isOnItsWay(next, one, nowMillis));
  }

  private boolean isOnItsWay(SharedArrangement next, SharedArrangement elder, long nowMillis) {
    if (elder.supply.isAside && next.hasCaughtUpWith(elder)) {
      return true; // Its readers move as soon as they are left to rest.
    }
    return (next.supply.phase == Supply.Phase.GATHERING
            || nowMillis < next.movedMillis + STALL_MILLIS)
        && entriesLeft(next.id) / LONGEST_DETOUR <= entriesLeft(elder.id);
  }

  /** In all the depots' logs. */
  public long entriesLeft(long arrangement) {
    return frontier.entriesLeft(arrangement);
  }

  /** Whether the depot has yet to say how far behind one of these is. */
  public boolean awaitsReply(String depot, ProgramSet arrangements) {
    return frontier.awaitsReply(depot, arrangements);
  }

  /** How far the part of the depot's log that the arrangement has closes its stream. */
  public long closeOf(String depot, long arrangement) {
    return store.get(arrangement) instanceof SharedArrangement one
        ? frontier.coverage(depot).of(arrangement).mark(one.spec().stream()).through()
        : Time.FOR_EVER;
  }

  public List<RowSelection> selections(ProgramSet arrangements) {
    return arrangements.stream().map(id -> get(id).supply.selection()).toList();
  }

  /**
   * Whether it holds far more than a window, and all its readers are still working through that.
   */
  public boolean outrunsReaders(long arrangement) {
    return store.get(arrangement) instanceof SharedArrangement one
        && Saturating.subtract(one.backfilledThrough, one.oldestClock()) / 2 - LEAD_MILLIS
            > one.windowMillis
        && !one.readers.isEmpty()
        && one.readers.stream().noneMatch(reader -> reader.owner.isAtRest());
  }

  /** The programs that read an arrangement whose first backfill has not ended. */
  public int countWaitingPrograms() {
    var programs = new LongOpenHashSet();
    for (SharedArrangement one : store.all()) {
      if (!one.hasCaughtUp) {
        one.readers.forEach(reader -> programs.add(reader.name.program()));
      }
    }
    return programs.size();
  }

  /** Notes how far each backfill has come. */
  void follow(Predicate<String> isHeard) {

    for (SharedArrangement one : store.all()) {
      if (frontier.backfilling().contains(one.id) && one.rows.rows() > 0) {
        frontier.slowestClose(one.id, isHeard).ifPresent(close -> one.backfilledThrough = close);
      }
    }
  }

  private SharedArrangement get(long id) {
    return requireNonNull(store.get(id));
  }
}
