package dev.tallymark.engine.query;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A negation over a {@link SlidingWindow}. A busy key may have many rows that are no witnesses, and
 * each of its candidates would read them all. So after a long search it remembers what it learnt of
 * that key: a stretch of time with no witness, and the time of one witness.
 */
final class SlidingAbsence extends Level {
  private static final int STEPS_OF_A_LONG_SEARCH = 256;
  private static final int MOST_KEYS = 64;
  private static final int KEY_BYTES = 160;

  /** The stretch is empty if it ends before it begins. */
  private static final class Known {
    long from = Long.MAX_VALUE;
    long through = Long.MIN_VALUE;
    long witness = Long.MIN_VALUE;
  }

  private final Machine machine;
  private final Query whole;
  private final Query part;
  private final WindowPlace place;
  private final LongSupplier version;
  private final LinkedHashMap<ByteBuffer, Known> busyKeys = new LinkedHashMap<>(0, 0.75f, true);
  private long knownVersion;

  private @Nullable Known known;
  private Query running;
  private long steps;
  private boolean isRefuted;

  /** The window's times from here on are still to be searched, once the running search ends. */
  private long restFrom;

  /**
   * @param part reads the times that {@code place} allows, and gives that of a witness
   * @param version changes whenever a search could come to another end than it did before
   */
  SlidingAbsence(
      Machine machine, Query whole, Query part, WindowPlace place, LongSupplier version) {
    this.machine = machine;
    this.whole = whole;
    this.part = part;
    this.place = place;
    this.version = version;
    running = whole;
  }

  @Override
  @Nullable Level expect(long[] registers, @Nullable Match match) {
    return whole.expect(match);
  }

  @Override
  void open(long[] registers) {
    steps = 0;
    isRefuted = false;
    restFrom = Long.MAX_VALUE;
    known = busyKeys.isEmpty() ? null : recall(registers);
    running = known == null ? whole : part;
    if (known == null) {
      whole.start();
    } else if (place.from() <= known.witness && known.witness <= place.through()) {
      isRefuted = true;
    } else if (known.from <= place.through() && place.from() <= known.through) {
      restFrom = known.through + 1;
      search(registers, place.from(), known.from - 1);
    } else {
      search(registers, place.from(), place.through());
    }
  }

  private @Nullable Known recall(long[] registers) {
    if (version.getAsLong() != knownVersion) {
      knownVersion = version.getAsLong();
      busyKeys.replaceAll((_, _) -> new Known());
    }
    return busyKeys.get(place.keyIn(registers)) instanceof Known found
            && place.find(registers)
            && !place.hasNoBeginning()
        ? found
        : null;
  }

  /** Even an empty interval is searched, since the rows' keeper must hear of the key. */
  private void search(long[] registers, long from, long through) {
    place.restrict(registers, from, through);
    part.start();
  }

  @Override
  Outcome next(long[] registers) {
    long fuel = machine.fuel();
    Outcome outcome = isRefuted ? Outcome.FOUND : running.next();
    if (outcome == Outcome.DONE && known != null && restFrom <= place.through()) {
      search(registers, restFrom, place.through());
      restFrom = Long.MAX_VALUE;
      outcome = part.next();
    }
    steps += fuel - machine.fuel();
    if (outcome == Outcome.PAUSED) {
      return outcome;
    }
    finished = true;
    if (known != null && !isRefuted) {
      learn(known, outcome == Outcome.FOUND);
    } else if (steps > STEPS_OF_A_LONG_SEARCH) {
      noteBusyKey(place.keyIn(registers));
    }
    return outcome == Outcome.FOUND ? Outcome.DONE : Outcome.FOUND;
  }

  /** If the rows changed while it searched, the next candidate sees that and forgets all. */
  private void learn(Known key, boolean hasWitness) {
    if (hasWitness) {
      key.witness = part.results()[0];
    } else if (key.from <= place.through() && place.from() <= key.through) {
      key.from = Math.min(key.from, place.from());
      key.through = Math.max(key.through, place.through());
    } else {
      key.from = place.from();
      key.through = place.through();
    }
  }

  private void noteBusyKey(ByteBuffer name) {
    if (busyKeys.putIfAbsent(name, new Known()) == null) {
      machine.countCache(KEY_BYTES + name.capacity());
      if (busyKeys.size() > MOST_KEYS) {
        machine.countCache(
            -KEY_BYTES - requireNonNull(busyKeys.pollFirstEntry()).getKey().capacity());
      }
    }
  }
}
