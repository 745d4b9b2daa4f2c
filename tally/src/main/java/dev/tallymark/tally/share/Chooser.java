package dev.tallymark.tally.share;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.seal.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Decides how each reader is fed, by how many tuples the extracts have brought lately. */
final class Chooser {
  /** To give a way up is to be handed its whole shelf. Keeping it is never wrong. */
  private static final int MOST_ROWS_TO_EMPTY = 1 << 20;

  /** A program waits while its engine is swept for keys, so a large one stays as it is. */
  private static final long MOST_BYTES_TO_SWEEP = 32 << 20;

  private final Stock stock;
  private final Tuning tuning;
  private final Map<Sieve.Kind, Integer> asking = new HashMap<>();
  private long tuples;
  private long epochEnd;
  private long epoch;

  Chooser(Stock stock, Tuning tuning) {
    this.stock = stock;
    this.tuning = tuning;
    epochEnd = tuning.evidence();
  }

  /** Epochs start short, and grow. */
  void count(int more) {
    tuples += more;
    if (tuples >= epochEnd) {
      epochEnd = tuples + Math.min(tuples, tuning.epoch());
      epoch++;
      if (epoch > 1) {
        stock.feeds.values().forEach(feed -> feed.rate /= 2);
      }
    }
  }

  long epoch() {
    return epoch;
  }

  void add(Reader reader) {
    kindOf(reader).ifPresent(kind -> asking.merge(kind, 1, Integer::sum));
  }

  void remove(Reader reader) {
    kindOf(reader)
        .ifPresent(kind -> asking.computeIfPresent(kind, (_, n) -> n == 1 ? null : n - 1));
  }

  /**
   * There is no way back, so it takes evidence: as many candidates in all as there are witnesses.
   */
  void considerSieve(Reader reader, boolean isNew) {
    if (reader.isSieved() || !(kindOf(reader).orElse(null) instanceof Sieve.Kind kind)) {
      return;
    }
    Silence silence = reader.stage.silence().orElseThrow();
    long readers = asking.getOrDefault(kind, 0);
    long candidates = reader.door(silence.candidates()).rate();
    if (stock.sieves.containsKey(kind)
        || (readers >= tuning.fewestReaders()
            && candidates >= tuning.evidence() / 4
            && readers * candidates >= reader.door(silence.witnesses()).rate())) {
      Sieve sieve = stock.sieve(kind);
      long seen = Math.max(sieve.retiredThrough, isNew ? Time.NEVER : reader.latestWitness());
      reader.join(sieve, silence, Math.max(seen, Way.before(reader.since, 1)));
    }
  }

  void considerFilter(Reader reader) {
    if (reader.stage.filterable().isEmpty()
        || reader.stateBytes() > MOST_BYTES_TO_SWEEP
        || reader.semiJoin.ways().stream()
            .anyMatch(way -> way.shelf.rack.size() > MOST_ROWS_TO_EMPTY)) {
      return;
    }
    boolean known = tuples >= tuning.evidence();
    List<String> allowed =
        reader.stage.filterable().keySet().stream()
            .filter(table -> !known || readersOf(reader.door(table)) >= tuning.fewestReaders())
            .toList();
    var rates = new TreeMap<String, Long>();
    reader.doors.forEach((table, door) -> rates.put(table, door.rate()));
    Choice current = reader.semiJoin.choice();
    Choice best =
        current.reconsidered(reader.stage, allowed, rates, known ? tuning.costOfAKey() : 0);
    if (!best.equals(current)) {
      reader.filter(best);
    }
  }

  static Optional<Sieve.Kind> kindOf(Reader reader) {
    Map<String, Long> ids = reader.stage.extracted();
    return reader
        .stage
        .silence()
        .map(
            silence ->
                new Sieve.Kind(
                    requireNonNull(ids.get(silence.candidates())),
                    requireNonNull(ids.get(silence.witnesses())),
                    silence.pattern()));
  }

  private static int readersOf(Door door) {
    return door.inlets.getFirst().feed.inlets.size();
  }
}
