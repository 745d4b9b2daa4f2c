package dev.tallymark.depot.feed;

import java.util.LinkedHashMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What was derived for one twin and the others have not asked for yet. They mostly follow closely,
 * so an entry is evaluated once; one that falls far behind has it evaluated again.
 */
final class Unclaimed {
  private static final long MAX_BYTES = 4 << 20;
  private static final long OVERHEAD = 128;

  private record Place(Object maker, long position) {}

  private static final class Kept {
    final Object made;
    long bytes;
    int claims = 1;

    Kept(Object made) {
      this.made = made;
    }
  }

  private final LinkedHashMap<Place, Kept> kept = new LinkedHashMap<>();
  private final IntSupplier twins;
  private long bytes;

  Unclaimed(IntSupplier twins) {
    this.twins = twins;
  }

  @Nullable Object claim(Object maker, long position) {
    var place = new Place(maker, position);
    Kept found = kept.get(place);
    if (found == null) {
      return null;
    }
    if (++found.claims >= twins.getAsInt()) {
      drop(place);
    }
    return found.made;
  }

  void keep(Object maker, long position, Object made, long size) {
    if (twins.getAsInt() > 1) {
      var place = new Place(maker, position);
      drop(place);
      kept.put(place, new Kept(made));
      reweigh(maker, position, made, size);
    }
  }

  /** For what has grown since it was kept. */
  void reweigh(Object maker, long position, Object made, long size) {
    if (kept.get(new Place(maker, position)) instanceof Kept found && found.made.equals(made)) {
      bytes += size + OVERHEAD - found.bytes;
      found.bytes = size + OVERHEAD;
      while (bytes > MAX_BYTES) {
        drop(kept.firstEntry().getKey());
      }
    }
  }

  private void drop(Place place) {
    bytes -= kept.remove(place) instanceof Kept dropped ? dropped.bytes : 0;
  }
}
