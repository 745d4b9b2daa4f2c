package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.node.Clock;
import dev.tallymark.seal.Mark;
import java.util.LinkedHashMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What was derived for one twin and the others have not asked for yet. So one pass over the log
 * serves all the twins that are near each other, and none ever waits for another. One that falls
 * further behind than this memory reaches has the entries evaluated again.
 */
final class Unclaimed {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 12;
  private static final long MIN_BYTES = Math.min(MAX_BYTES, 24 << 20);

  /** Twins drift apart by a share of the log, so a large depot keeps more. */
  private static final long BYTES_A_STORED_FACT = 4;

  /** What a twin has not come for by then, it may never need. */
  private static final long MAX_AGE_MILLIS = 120_000;

  private static final long OVERHEAD = 128;

  private record Place(Object maker, long position) {}

  private static final class Kept {
    final Object made;
    final long keptAt;
    long bytes;
    int claims = 1;

    Kept(Object made, long keptAt) {
      this.made = made;
      this.keptAt = keptAt;
    }
  }

  private final LinkedHashMap<Place, Kept> kept = new LinkedHashMap<>();
  private final Clock clock;
  private final CommittedLog log;
  private final IntSupplier twins;
  private long bytes;

  Unclaimed(Clock clock, CommittedLog log, IntSupplier twins) {
    this.log = log;
    this.clock = clock;
    this.twins = twins;
  }

  /** Of all shards together. */
  int twins() {
    return twins.getAsInt();
  }

  /**
   * For a maker that knows best when every twin has had it, and then {@linkplain #drop drops} it.
   */
  @Nullable Object find(Object maker, long position) {
    return kept.get(new Place(maker, position)) instanceof Kept found ? found.made : null;
  }

  /** Forgets it once there has been a claim for each twin. */
  @Nullable Object claim(Object maker, long position) {
    var place = new Place(maker, position);
    Kept found = kept.get(place);
    if (found == null) {
      return null;
    }
    if (++found.claims >= twins()) {
      drop(place);
    }
    return found.made;
  }

  void keep(Object maker, long position, Object made, long size) {
    if (twins() > 1) {
      var place = new Place(maker, position);
      long now = clock.steadyMillis();
      drop(place);
      kept.put(place, new Kept(made, now));
      while (now - kept.firstEntry().getValue().keptAt > MAX_AGE_MILLIS) {
        drop(kept.firstEntry().getKey());
      }
      reweigh(maker, position, made, size);
    }
  }

  /** For what has grown or shrunk since it was kept. */
  void reweigh(Object maker, long position, Object made, long size) {
    if (kept.get(new Place(maker, position)) instanceof Kept found && found.made.equals(made)) {
      bytes += size + OVERHEAD - found.bytes;
      found.bytes = size + OVERHEAD;
      while (bytes > MIN_BYTES && bytes > limit()) {
        drop(kept.firstEntry().getKey());
      }
    }
  }

  void drop(Object maker, long position, Object made) {
    if (made.equals(find(maker, position))) {
      drop(new Place(maker, position));
    }
  }

  void clear() {
    kept.clear();
    bytes = 0;
  }

  private long limit() {
    long facts = log.prefix(log.length()).marks().stream().mapToLong(Mark::count).sum();
    return Math.min(BYTES_A_STORED_FACT * facts, MAX_BYTES);
  }

  private void drop(Place place) {
    bytes -= kept.remove(place) instanceof Kept dropped ? dropped.bytes : 0;
  }
}
