package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.node.fleet.SiteStreams;
import dev.tallymark.node.link.Coverage;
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
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * Sends one twin the live rows of the arrangements that it has ordered. Each arrangement has a
 * position of its own in the log, and those at one position share a pass over it. One that is far
 * behind is left where it is, until a {@link BackfillReader} has brought it near.
 */
final class RowFeed {
  /** What a turn has changed, in ascending order of how soon the flow should be sealed for it. */
  enum Progress {
    NONE,
    FACTS,
    OLD_CLOSE,
    /** It has passed a live close. */
    URGENT
  }

  private static final long FUEL_PER_ENTRY = 10;

  /** An arrangement that has been fed before is not far behind unless it lacks more facts. */
  private static final long MOST_LATE_FACTS = 16_384;

  private static final class Cursor {
    final long id;
    final RowChunks.Target target;
    long stop = Time.FOR_EVER;

    /** Whether the twin has some of its rows. */
    boolean isBegun;

    Cursor(RowChunks.Target target, boolean isBegun) {
      id = target.id;
      this.target = target;
      this.isBegun = isBegun;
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
  private final SiteStreams siteStreams;
  private final RowChunks chunks;

  private final TreeMap<Place, List<Cursor>> groups = new TreeMap<>();

  /** The position of each arrangement that is far behind, by its id. */
  private final TreeMap<Long, Long> stranded = new TreeMap<>();

  /** By position. Every seal names them, and their entries are on the disk. */
  private final Map<Long, Reach> strandedReaches = new HashMap<>();

  private final Map<Long, RowOrder.Wanted> ordered = new HashMap<>();
  private boolean hasStops;

  /** No arrangement of the order may be {@link #expired}. */
  RowFeed(Works works, int shard, RowOrder order) {
    log = works.log();
    siteStreams = works.siteStreams();
    chunks = new RowChunks(works, shard);

    amend(order, ProgramSet.NONE);
  }

  /** Gives the arrangements of an amendment all their filters. */
  RowOrder complete(RowOrder joining) {
    return new RowOrder(
        joining.arrangements().stream()
            .map(
                one ->
                    ordered.get(one.id()) instanceof RowOrder.Wanted known
                        ? one.differenceFrom(known)
                        : one)
            .toList(),
        joining.have());
  }

  /** An arrangement that it has already goes on from the further of its two places. */
  void amend(RowOrder joining, ProgramSet leaving) {
    leaving.forEach(this::remove);
    leaving.forEach(ordered::remove);
    // A search reads entries, and many arrangements are ordered from one time.
    var firstFor = new HashMap<Long, Long>();
    for (RowOrder.Wanted wanted : joining.arrangements()) {
      long first =
          firstFor(
              wanted, joining.have(), log, since -> firstFor.computeIfAbsent(since, log::firstFor));
      first =
          siteStreams.include(wanted.spec().stream()) ? first : Math.max(first, log.wholeFrom());
      ordered.put(wanted.id(), wanted);
      long has = joining.have().of(wanted.id()).position();
      if (stranded.getOrDefault(wanted.id(), -1L) < first) {
        var from = new Place(first, 0);
        Place place = remove(wanted.id()).filter(own -> own.compareTo(from) > 0).orElse(from);
        join(place, List.of(new Cursor(chunks.add(wanted), has > 0)));
      }
    }
  }

  /** The first entry that may have rows which the twin lacks. */
  static long firstFor(
      RowOrder.Wanted wanted, Coverage have, CommittedLog log, LongUnaryOperator search) {
    long position = have.of(wanted.id()).position();
    return position > log.start()
        ? position
        : Math.max(log.start(), search.applyAsLong(wanted.since()));
  }

  /** Returns where the arrangement was, if it was here. */
  private Optional<Place> remove(long id) {
    stranded.remove(id);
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
  static List<Long> expired(CommittedLog log, SiteStreams siteStreams, RowOrder order) {
    return order.arrangements().stream()
        .filter(wanted -> siteStreams.include(wanted.spec().stream()))
        .filter(wanted -> order.have().of(wanted.id()).position() < log.wholeFrom())
        .filter(
            wanted ->
                !log.hasAllSince(wanted.neededFrom())
                    || Admission.wasOvertakenByPurge(order.have().of(wanted.id()), log))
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

        cursor.stop = pace.stops().getOrDefault(cursor.id, Time.FOR_EVER);
      }
    }
    hasStops = !pace.stops().isEmpty();
  }

  boolean isBefore(long position) {
    return !stranded.isEmpty() || (!groups.isEmpty() && groups.firstKey().position < position);
  }

  /**
   * Sends rows of the entries before {@code end}, for as long as fuel and credit last.
   *
   * @param recent the entries before this one are old
   */
  Progress fill(Outflow flow, FlowWriter writer, Fuel fuel, long end, long recent) {
    Progress progress = leaveBehind(recent, end) ? Progress.URGENT : Progress.NONE;
    Place justReached = null;
    Place place = groups.lowerKey(new Place(end, 0));
    while (place != null && fuel.isLeft()) {
      boolean old = place.position < recent;
      if (old ? !flow.hasRoomToSpare() : !flow.hasRoom()) {
        break;
      }
      List<Cursor> moving = takeMoving(place);
      if (moving.isEmpty()) {
        progress = place.equals(justReached) ? Progress.URGENT : progress;
        place = groups.lowerKey(place);
        continue;
      }
      moving.forEach(cursor -> cursor.isBegun = true);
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
    return progress;
  }

  /**
   * Strands the arrangements that are far behind. One that no fact of this depot can be for goes
   * straight to the end. Says whether there was any such.
   */
  private boolean leaveBehind(long recent, long end) {
    if (groups.isEmpty() || groups.firstKey().position >= Math.min(recent, end)) {
      return false;
    }
    var empty = new ArrayList<Cursor>(0);
    SortedMap<Place, List<Cursor>> old = groups.headMap(new Place(Math.min(recent, end), 0));
    old.forEach(
        (place, group) -> {
          boolean isFar = closedFacts(end) - closedFacts(place.position) > MOST_LATE_FACTS;
          for (Cursor cursor : place.fact == 0 ? List.copyOf(group) : List.<Cursor>of()) {
            if (cursor.target.projection.guard().passesNothing()) {
              group.remove(cursor);
              empty.add(cursor);
            } else if (isFar || !cursor.isBegun) {
              group.remove(cursor);
              chunks.remove(cursor.target);
              stranded.put(cursor.id, place.position);
            }
          }
        });
    old.values().removeIf(List::isEmpty);
    if (!empty.isEmpty()) {
      join(new Place(end, 0), empty);
    }
    return !empty.isEmpty();
  }

  private long closedFacts(long position) {
    return log.prefix(position).marks().stream().mapToLong(Mark::count).sum();
  }

  /** {@code usual} is the position that the seal states for whatever it does not list. */
  RowClaim claim(long usual) {
    SortedMap<Long, Reach> elsewhere = new TreeMap<>();
    groups.forEach(
        (place, group) -> {
          if (place.position != usual) {
            Reach reach = Sealer.reach(log, place.position);
            group.forEach(cursor -> elsewhere.put(cursor.id, reach));
          }
        });
    stranded.forEach(
        (id, position) ->
            elsewhere.put(
                id, strandedReaches.computeIfAbsent(position, at -> Sealer.reach(log, at))));
    strandedReaches.keySet().retainAll(stranded.values());
    return new RowClaim(elsewhere, backfilling());
  }

  List<Long> backfilling() {
    return List.copyOf(stranded.keySet());
  }

  /** Removes from a group the cursors that their stops let go on. */
  private List<Cursor> takeMoving(Place place) {
    List<Cursor> group = requireNonNull(groups.remove(place));
    if (!hasStops) {
      return group;
    }
    List<Mark> closes = log.prefix(place.position).marks();
    Predicate<Cursor> isStopped = cursor -> cursor.hasReachedStop(closes);
    List<Cursor> stopped = group.stream().filter(isStopped).toList();
    if (!stopped.isEmpty()) {
      group.removeIf(isStopped);
      join(place, stopped);
    }
    return group;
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
