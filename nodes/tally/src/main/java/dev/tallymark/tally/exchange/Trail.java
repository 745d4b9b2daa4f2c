package dev.tallymark.tally.exchange;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * How far a receiver has read the outboxes of one shard: a position for each life that it has
 * heard. A twin that was copied from another shares its earlier lives, so a place in one can serve
 * for both.
 */
public final class Trail {
  // The life that was heard last is last.
  private final LinkedHashMap<Long, Long> positions = new LinkedHashMap<>();

  /** Says whether that is news. */
  boolean add(Place place) {
    Long known = positions.get(place.life());
    positions.putLast(place.life(), Math.max(place.position(), known == null ? 0 : known));
    if (positions.size() > Lives.REMEMBERED) {
      positions.pollFirstEntry();
    }
    return known == null || known < place.position();
  }

  boolean has(Place place) {
    return positions.getOrDefault(place.life(), 0L) >= place.position();
  }

  List<Place> places() {
    return positions.entrySet().stream().map(at -> new Place(at.getKey(), at.getValue())).toList();
  }

  Out write(Out out) {
    return out.list(places(), Place::write);
  }

  public static Trail read(In in) {
    var trail = new Trail();
    in.list(Place::read).forEach(trail::add);
    return trail;
  }
}
