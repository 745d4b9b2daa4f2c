package dev.tallymark.tally.share;

import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.seal.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Decides how each reader is fed, by how many tuples the extracts have brought lately. */
final class Chooser {
  /** To give a way up is to be handed its whole shelf. Keeping it is never wrong. */
  private static final int MOST_ROWS_TO_EMPTY = 1 << 20;

  /** A program waits while its engine is swept for keys, so a large one stays as it is. */
  private static final long MOST_BYTES_TO_SWEEP = 32 << 20;

  /** A sieve pays if its members have a candidate in all for so many witnesses. */
  private static final long WITNESSES_A_CANDIDATE = 3;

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
    reader.sieveKind.ifPresent(kind -> asking.merge(kind, 1, Integer::sum));
  }

  void remove(Reader reader) {
    reader.sieveKind.ifPresent(
        kind -> asking.computeIfPresent(kind, (_, n) -> n == 1 ? null : n - 1));
  }

  /**
   * A reader joins a sieve once that has closed past all that the reader might have and the sieve
   * not. From then on the reader's cuts speak for the sieve too.
   *
   * @param isNew whether it has not been offered anything yet
   */
  void considerSieve(Reader reader, boolean isNew) {
    if (reader.isSieved() || !(reader.sieveKind.orElse(null) instanceof Sieve.Kind kind)) {
      return;
    }
    Silence silence = reader.stage.silence().orElseThrow();
    long beforeSince = Way.before(reader.since, 1);
    long latest = isNew ? Time.NEVER : reader.latestWitness();
    Sieve sieve = stock.sieves.get(kind);
    if (sieve == null) {
      if (!isBroad(reader, silence, kind)) {
        return;
      }
      sieve = stock.sieve(kind);
      sieve.closedThrough = Math.max(beforeSince, latest);
    } else if (sieve.closedThrough < beforeSince
        || (!isNew
            && sieve.closedThrough < Math.max(sieve.madeAfter, reader.latestPrivateWitness()))) {
      return;
    }
    reader.join(sieve, silence, sieve.closedThrough);
  }

  /**
   * A sieve reads every witness, and there is no way back from it. So it takes evidence, or the
   * planner's word that the candidates are most of the witnesses.
   */
  private boolean isBroad(Reader reader, Silence silence, Sieve.Kind kind) {
    long candidates = reader.door(silence.candidates()).rate();
    long witnesses = reader.door(silence.witnesses()).rate();
    return tuning.sieves()
        && (!silence.pattern().alsoWitness().isEmpty()
            || (candidates >= tuning.evidence() / 4
                && WITNESSES_A_CANDIDATE * asking.getOrDefault(kind, 0) * candidates >= witnesses));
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

  boolean hasSieve(Reader reader) {
    return !reader.isSieved() && reader.sieveKind.filter(stock.sieves::containsKey).isPresent();
  }

  private static int readersOf(Door door) {
    return door.inlets.getFirst().feed.inlets.size();
  }
}
