package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Packer;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.RowClaim;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.RowPace;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Outflow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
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

  /** An entry is sent in chunks of about this many public bytes. Every flow cuts it alike. */
  private static final int CHUNK_BYTES = 32 << 10;

  private static final long FUEL_PER_ENTRY = 10;
  private static final int PROJECTIONS_PER_FUEL = 8;

  private static final class Cursor {
    final long id;
    final RowProjection projection;
    final Out rows = new Out();
    int count;
    long limit;
    long stop = Time.FOR_EVER;

    /** The number of the last chunk that it took part in. */
    long chunk;

    Cursor(long id, RowProjection projection, long limit) {
      this.id = id;
      this.projection = projection;
      this.limit = limit;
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
  private boolean hasStops;
  private final int[][] privateColumns;
  private final TreeMap<Place, List<Cursor>> groups = new TreeMap<>();
  private final RowProjection.LocatedFact fact = new RowProjection.LocatedFact();

  /** The cursors that want only facts with certain values, so that others cost them nothing. */
  private final GuardIndex<Cursor> guarded;

  private long chunks;

  /** No arrangement of the order may be {@link #expired}. */
  RowFeed(CommittedLog log, Genesis genesis, int shard, RowOrder order) {
    this.log = log;
    privateColumns =
        genesis.schema().streams().stream()
            .map(stream -> stream.columnsWith(Column.Role.PRIVATE))
            .toArray(int[][]::new);
    int shards = genesis.fleet().shards().size();
    guarded = new GuardIndex<>(privateColumns.length);
    // A search reads entries, and many arrangements are ordered from one time.
    var firstFor = new HashMap<Long, Long>();
    for (RowOrder.Wanted wanted : order.arrangements()) {
      var projection =
          new RowProjection(genesis.schema(), wanted.spec(), wanted.since(), shard, shards);
      long position = order.have().of(wanted.id()).position();
      if (position <= log.start()) {
        position = Math.max(log.start(), firstFor.computeIfAbsent(wanted.since(), log::firstFor));
      }
      var cursor = new Cursor(wanted.id(), projection, wanted.limit());
      if (projection.isGuarded()) {
        guarded.add(Guard.of(wanted.spec()), cursor);
      }
      join(new Place(position, 0), List.of(cursor));
    }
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
  Progress fill(Outflow flow, Packer packer, Fuel fuel, long end, long recent) {
    Progress progress = Progress.NONE;
    Place justReached = null;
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
      fuel.spend(old && place.fact == 0 ? Fuel.A_READ : FUEL_PER_ENTRY);
      Entry entry = log.read(place.position);
      Place next =
          entry instanceof Entry.Facts facts
              ? sendChunk(place, facts, moving, packer, fuel)
              : new Place(place.position + 1, 0);
      join(next, moving);
      justReached = next;
      Progress step =
          entry instanceof Entry.Facts
              ? Progress.FACTS
              : old ? Progress.OLD_CLOSE : Progress.URGENT;
      progress = step.compareTo(progress) > 0 ? step : progress;
      place = next.position < end ? next : groups.lowerKey(new Place(end, 0));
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
    long closed = log.prefix(place.position).horizon();
    Predicate<Cursor> isStopped =
        cursor -> closed >= cursor.stop || (old && closed >= cursor.limit);
    List<Cursor> stopped = group.stream().filter(isStopped).toList();
    if (!stopped.isEmpty()) {
      group.removeIf(isStopped);
      join(place, stopped);
    }
    return group;
  }

  private Place sendChunk(
      Place place, Entry.Facts entry, List<Cursor> group, Packer packer, Fuel fuel) {
    List<Cursor> readers =
        group.stream().filter(cursor -> cursor.projection.stream() == entry.stream()).toList();
    List<Cursor> unguarded =
        readers.stream().filter(cursor -> !cursor.projection.isGuarded()).toList();
    long chunk = ++chunks;
    readers.forEach(cursor -> cursor.chunk = chunk);
    var matched = new ArrayList<Cursor>();
    Consumer<Cursor> match = matched::add;
    List<byte[]> facts = entry.rows();
    int next = readers.isEmpty() ? facts.size() : place.fact;
    for (int bytes = 0; next < facts.size() && bytes < CHUNK_BYTES; next++) {
      byte[] values = facts.get(next);
      bytes += Values.sizeWithout(values, privateColumns[entry.stream()]);
      fact.open(values);
      project(unguarded, chunk);
      if (unguarded.size() < readers.size()) {
        matched.clear();
        guarded.find(entry.stream(), values, match);
        project(matched, chunk);
      }
      fuel.spend(1 + (unguarded.size() + matched.size()) / PROJECTIONS_PER_FUEL);
    }
    fuel.spend(group.size() / PROJECTIONS_PER_FUEL);
    for (Cursor cursor : readers) {
      if (cursor.rows.size() > 0) {
        packer.add(
            new Item.Rows(
                cursor.id, place.position, place.fact, cursor.count, cursor.rows.toBytes()));
        cursor.rows.clear();
        cursor.count = 0;
      }
    }
    return next < facts.size() ? new Place(place.position, next) : new Place(place.position + 1, 0);
  }

  /** Shows the current fact to those of the cursors that take part in the chunk. */
  private void project(List<Cursor> cursors, long chunk) {
    for (int i = 0; i < cursors.size(); i++) {
      Cursor cursor = cursors.get(i);
      if (cursor.chunk == chunk && cursor.projection.project(fact, cursor.rows)) {
        cursor.count++;
      }
    }
  }

  private void join(Place place, List<Cursor> cursors) {
    groups.computeIfAbsent(place, _ -> new ArrayList<>()).addAll(cursors);
  }
}
