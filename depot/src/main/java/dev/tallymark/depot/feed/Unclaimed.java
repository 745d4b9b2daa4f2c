package dev.tallymark.depot.feed;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * What was derived for one twin and the others have not asked for yet. They mostly follow closely,
 * so an entry is evaluated once; one that falls far behind has it evaluated again.
 */
final class Unclaimed {
  private static final long MAX_BYTES = 4 << 20;
  private static final long OVERHEAD = 128;

  private record Place(long program, long position) {}

  private static final class Kept {
    final Derivation derivation;
    final long bytes;
    int claims = 1;

    Kept(Derivation derivation, long bytes) {
      this.derivation = derivation;
      this.bytes = bytes;
    }
  }

  private final LinkedHashMap<Place, Kept> kept = new LinkedHashMap<>();
  private final IntSupplier twins;
  private long bytes;

  Unclaimed(IntSupplier twins) {
    this.twins = twins;
  }

  Optional<Derivation> claim(long program, long position) {
    var place = new Place(program, position);
    Kept found = kept.get(place);
    if (found == null) {
      return Optional.empty();
    }
    if (++found.claims >= twins.getAsInt()) {
      drop(place, found);
    }
    return Optional.of(found.derivation);
  }

  /** For a place that is not here. */
  void keep(long program, long position, Derivation derivation, long size) {
    if (twins.getAsInt() > 1 && size + OVERHEAD <= MAX_BYTES) {
      kept.put(new Place(program, position), new Kept(derivation, size + OVERHEAD));
      bytes += size + OVERHEAD;
      while (bytes > MAX_BYTES) {
        drop(kept.firstEntry().getKey(), kept.firstEntry().getValue());
      }
    }
  }

  private void drop(Place place, Kept dropped) {
    kept.remove(place);
    bytes -= dropped.bytes;
  }
}
