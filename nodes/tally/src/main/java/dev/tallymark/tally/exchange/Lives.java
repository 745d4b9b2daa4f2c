package dev.tallymark.tally.exchange;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where each life of a twin began to write its outbox. A restarted twin goes back to its checkpoint
 * and derives the rest again in another order, so a position from an earlier life counts only up to
 * the point where a later one took over.
 */
record Lives(List<Place> starts) {
  static final int REMEMBERED = 256;

  Lives then(Place start) {
    return new Lives(
        Stream.concat(
                starts.stream().skip(Math.max(0, starts.size() + 1 - REMEMBERED)), Stream.of(start))
            .toList());
  }

  long current() {
    return starts.getLast().life();
  }

  /** How much of today's outbox a receiver has. Of a life that is unknown here, nothing. */
  long resume(Place have) {
    long position = have.position();
    for (Place start : starts.reversed()) {
      if (start.life() == have.life()) {
        return position;
      }
      position = Math.min(position, start.position());
    }
    return 0;
  }

  long resume(Trail have) {
    return have.places().stream().mapToLong(this::resume).max().orElse(0);
  }

  byte[] encode() {
    return new Out().list(starts, Place::write).toBytes();
  }

  static Lives decode(byte @Nullable [] bytes) {
    return new Lives(bytes == null ? List.of() : new In(bytes).list(Place::read));
  }
}
