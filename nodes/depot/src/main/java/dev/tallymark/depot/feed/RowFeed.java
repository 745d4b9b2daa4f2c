package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.RowClaim;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.RowPace;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Outflow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Sends one twin the rows of the arrangements that it has ordered. Each arrangement has a position
 * of its own in the log, and those at one position share a pass over it. The foremost go first, so
 * that a backfill does not hold up live rows.
 */
final class RowFeed {
  /** What a turn has changed, in ascending order of how soon the flow should be sealed for it. */
  enum Progress {
    NONE,
    FACTS,
    OLD_CLOSE,
    /** It has passed a live close, or reached a limit that only its seal can raise. */
    URGENT
  }

  private static final long FUEL_PER_ENTRY = 10;

  private static final class Cursor {
    final long id;
    final RowChunks.Target target;
    long limit;
    long stop = Time.FOR_EVER;

    Cursor(RowChunks.Target target, long limit) {
      id = target.id;
      this.target = target;
      this.limit = limit;
    }

    boolean hasReachedStop(List<Mark> closes) {
      return stop != Time.FOR_EVER && Mark.of(closes, target.projection.stream()).through() >= stop;
    }
  }

  /** The next fact to send: its entry's position in the log, and its own in that entry. */
  private record Place(long position, int fact) implements Comparable<Place> {
    @Override
    public int compareTo(Place other) {
      return position != other.position
          ? Long.compare(position, other.position)
          : Integer.compare(fact, other.fact);
    }
  }

  private final CommittedLog log;
  private final RowChunks chunks;
  private final RowPrefetch prefetch;
  private final Convoy.Member convoy;
  private final TreeMap<Place, List<Cursor>> groups = new TreeMap<>();
  private boolean hasStops;

  /** No arrangement of the order may be {@link #expired}. */
  RowFeed(Works works, int shard, RowOrder order) {
    log = works.log();
    chunks = new RowChunks(works, shard);
    prefetch = new RowPrefetch(works);
    convoy = works.rowConvoy().join();
    amend(order, ProgramSet.NONE);
  }

  /** An arrangement that it has already goes on from the further of its two places. */
  void amend(RowOrder joining, ProgramSet leaving) {
    leaving.forEach(this::remove);
    // A search reads entries, and many arrangements are ordered from one time.
    var firstFor = new HashMap<Long, Long>();
    for (RowOrder.Wanted wanted : joining.arrangements()) {
      long position = joining.have().of(wanted.id()).position();
      if (position <= log.start()) {
        position = Math.max(log.start(), firstFor.computeIfAbsent(wanted.since(), log::firstFor));
      }
      var ordered = new Place(position, 0);
      Place place = remove(wanted.id()).filter(own -> own.compareTo(ordered) > 0).orElse(ordered);
      join(place, List.of(new Cursor(chunks.add(wanted), wanted.limit())));
    }
  }

  /** Returns where the arrangement was, if it was here. */
  private Optional<Place> remove(long id) {
    for (Map.Entry<Place, List<Cursor>> group : groups.entrySet()) {
      for (Cursor cursor : group.getValue()) {
        if (cursor.id == id) {
          Place place = group.getKey();
          chunks.remove(cursor.target);
          group.getValue().remove(cursor);
          groups.remove(place, List.of());
          return Optional.of(place);
        }
      }
    }
    return Optional.empty();
  }

  /** The arrangements that lack facts which this log no longer has (I8). */
  static List<Long> expired(CommittedLog log, RowOrder order) {
    return order.arrangements().stream()
        .filter(wanted -> order.have().of(wanted.id()).position() < log.start())
        .filter(wanted -> !log.hasAllSince(wanted.since()))
        .map(RowOrder.Wanted::id)
        .toList();
  }

  /** The earliest time from which the log has every fact. */
  static long keptFrom(CommittedLog log) {
    long low = Time.NEVER;
    for (long high = Time.FOR_EVER; low < high; ) {
      long middle = low + ((high - low) >>> 1);
      if (log.hasAllSince(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  void follow(RowPace pace) {
    for (List<Cursor> group : groups.values()) {
      for (Cursor cursor : group) {
        cursor.limit = Math.max(cursor.limit, pace.limits().getOrDefault(cursor.id, cursor.limit));
        cursor.stop = pace.stops().getOrDefault(cursor.id, Time.FOR_EVER);
      }
    }
    hasStops = !pace.stops().isEmpty();
  }

  boolean isBefore(long position) {
    return !groups.isEmpty() && groups.firstKey().position < position;
  }

  /**
   * Sends rows of the entries before {@code end}, for as long as fuel and credit last.
   *
   * @param recent an arrangement before this position is a backfill
   */
  Progress fill(Outflow flow, FlowWriter writer, Fuel fuel, long end, long recent) {
    Progress progress = Progress.NONE;
    Place justReached = null;
    boolean backfills = false;
    Place place = groups.lowerKey(new Place(end, 0));
    while (place != null && fuel.isLeft()) {
      boolean old = place.position < recent;
      if (old ? !flow.hasRoomToSpare() : !flow.hasRoom()) {
        break;
      }
      List<Cursor> moving = takeMoving(place, old);
      if (moving.isEmpty()) {
        progress = place.equals(justReached) ? Progress.URGENT : progress;
        place = groups.lowerKey(place);
        continue;
      }
      if (old && !backfills) {
        backfills = true;
        if (convoy.yields(place.position, end)) {
          join(place, moving);
          fuel.exhaust();
          break;
        }
      }
      if (old && awaitsWorkers(place, moving, recent)) {
        join(place, moving);
        place = groups.lowerKey(place);
        continue;
      }
      fuel.spend(old && place.fact == 0 ? Fuel.A_READ : FUEL_PER_ENTRY);
      Entry entry = log.peek(place.position);
      Place next =
          entry instanceof Entry.Facts facts
              ? sendChunk(place, facts.stream(), moving, writer, fuel)
              : new Place(place.position + 1, 0);
      join(next, moving);
      justReached = next;
      Progress step =
          !entry.isUrgent() ? Progress.FACTS : old ? Progress.OLD_CLOSE : Progress.URGENT;
      progress = step.compareTo(progress) > 0 ? step : progress;
      place = next.position < end ? next : groups.lowerKey(new Place(end, 0));
    }
    if (backfills && place != null && !fuel.isLeft()) {
      convoy.wantsMore(place.position);
    } else {
      convoy.rests();
    }
    return progress;
  }

  /** {@code usual} is the position that the seal states for whatever it does not list. */
  RowClaim claim(long usual, long recent) {
    SortedMap<Long, Reach> elsewhere = new TreeMap<>();
    groups.forEach(
        (place, group) -> {
          if (place.position != usual) {
            Reach reach = Sealer.reach(log, place.position);
            group.forEach(cursor -> elsewhere.put(cursor.id, reach));
          }
        });
    return new RowClaim(elsewhere, backfilling(recent));
  }

  List<Long> backfilling(long recent) {
    return groups.headMap(new Place(recent, 0)).values().stream()
        .flatMap(List::stream)
        .map(cursor -> cursor.id)
        .sorted()
        .toList();
  }

  /** Removes from a group the cursors that their limits let go on. */
  private List<Cursor> takeMoving(Place place, boolean old) {
    List<Cursor> group = requireNonNull(groups.remove(place));
    if (!old && !hasStops) {
      return group;
    }
    CommittedLog.Prefix before = log.prefix(place.position);
    long closed = before.horizon();
    Predicate<Cursor> isStopped =
        cursor -> cursor.hasReachedStop(before.marks()) || (old && closed >= cursor.limit);
    List<Cursor> stopped = group.stream().filter(isStopped).toList();
    if (!stopped.isEmpty()) {
      group.removeIf(isStopped);
      join(place, stopped);
    }
    return group;
  }

  /** Whether the group's next rows are being projected on another thread. */
  private boolean awaitsWorkers(Place place, List<Cursor> group, long recent) {
    if (!prefetch.isInUse()) {
      return false;
    }
    List<RowProjection> all = group.stream().map(cursor -> cursor.target.projection).toList();
    prefetch.approach(place.position, recent, all);
    if (!(log.peek(place.position) instanceof Entry.Facts facts)) {
      return false;
    }
    List<RowChunks.Target> targets = targetsOf(group, facts.stream());
    return !targets.isEmpty()
        && !chunks.isProjected(place.position, place.fact, targets)
        && prefetch.awaits(place.position, recent, all);
  }

  private static List<RowChunks.Target> targetsOf(List<Cursor> group, int stream) {
    var targets = new ArrayList<RowChunks.Target>();
    for (Cursor cursor : group) {
      if (cursor.target.projection.stream() == stream) {
        targets.add(cursor.target);
      }
    }
    return targets;
  }

  private Place sendChunk(
      Place place, int stream, List<Cursor> group, FlowWriter writer, Fuel fuel) {
    List<RowChunks.Target> targets = targetsOf(group, stream);
    int next =
        targets.isEmpty()
            ? RowChunks.END_OF_ENTRY
            : chunks.send(place.position, place.fact, targets, writer, fuel);
    return next == RowChunks.END_OF_ENTRY
        ? new Place(place.position + 1, 0)
        : new Place(place.position, next);
  }

  private void join(Place place, List<Cursor> cursors) {
    groups.computeIfAbsent(place, _ -> new ArrayList<>()).addAll(cursors);
  }
}
