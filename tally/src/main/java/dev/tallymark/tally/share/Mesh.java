package dev.tallymark.tally.share;

import static dev.tallymark.engine.store.Neighbours.TOO_FAR;
import static dev.tallymark.engine.store.Rows.NONE;

import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.engine.store.Index;
import dev.tallymark.engine.store.Neighbours;
import dev.tallymark.engine.store.Store;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The rows of a {@link Sieve}: candidates and witnesses in one index, by key and time.
 *
 * <p>A tuple meets its neighbours there as it arrives, in any order. A witness drops a candidate
 * that is in line, if it is early enough for every member. A later candidate only notes how far off
 * its witness is, since a member with a shorter silence may yet join. Once its time is closed, and
 * when there is leisure, a row is <i>sifted</i>: it goes in line if it is still a candidate, and
 * else it goes.
 *
 * <p>Of a candidate's earliest witness one of two things is always true: the candidate is unsifted
 * and has noted it, or it is unsifted itself and no later than {@code unsettledThrough}. Then it
 * settles the candidate when it is sifted. So a meeting may always be given up.
 */
final class Mesh {
  /** Those whom the candidates are kept for. */
  interface Keepers {
    /** No silence of theirs is shorter. */
    long shortest();

    /** A candidate in line has met its earliest witness, which is too late for some of them. */
    void outlasted(int row, long witness);

    void leave(int row);
  }

  enum Fate {
    SILENT,
    REFUTED,
    /** Its key has too many rows to say before they are sifted. */
    UNKNOWN
  }

  static final int CANDIDATE = 1;
  static final int WITNESS = 2;

  private static final int BATCH = 128;
  private static final int SORTED_A_BATCH = 512;

  /** Sorting so many rows takes as long as sifting one. */
  private static final int SORTED_A_ROW = 8;

  /** Beyond this the engine's sums wrap around, and no witness refutes a candidate. */
  private static final long LAST_ORDINARY = Time.FOR_EVER - Silence.LONGEST;

  final Rack rack;
  final Line line;

  private final Tuning tuning;
  private final Keepers keepers;
  private final long after;
  private final int time;
  private final Store store;
  private final Index byKey;
  private final Neighbours neighbours;
  private final Unsifted unsifted;
  private final IntArrayList arrived = new IntArrayList();
  private final IntArrayList refuted = new IntArrayList();
  private final IntArrayList batch = new IntArrayList();
  private final int[] fetched;
  private final long[] search;
  private long unsettledThrough = Time.NEVER;
  private long latestCandidate = Time.NEVER;

  Mesh(Silence.Pattern pattern, Cabinet cabinet, Tuning tuning, Keepers keepers) {
    this.tuning = tuning;
    this.keepers = keepers;
    after = pattern.after();
    time = pattern.candidateTime();
    rack = cabinet.roomyRack(pattern.candidateTypes());
    store = rack.store;
    int[] key = pattern.columns().stream().mapToInt(c -> c).filter(c -> c >= 0).sorted().toArray();
    byKey = store.index(key, time);
    neighbours = new Neighbours(byKey, tuning.stepsAMeeting());
    line = new Line(store.rows(), time);
    unsifted = new Unsifted(line, cabinet, SORTED_A_BATCH * tuning.arrivalsABatch());
    fetched = new int[2 * tuning.arrivalsABatch()];
    search = new long[rack.words.length];
  }

  /** Takes the rack's words. They wait for a batch, so that the cache's misses overlap. */
  void put(int roles) {
    int row = store.append(rack.words, Time.NEVER, Need.NOTHING);
    line.setRoles(row, roles);
    byKey.expect(rack.words);
    arrived.add(row);
  }

  boolean hasABatch() {
    return arrived.size() == tuning.arrivalsABatch();
  }

  /** Must come between a {@link #put} and any other use. Returns how many had arrived. */
  int admit() {
    int count = arrived.size();
    if (count > 0) {
      byKey.fetchExpected(fetched);
      store.fetchMarks(fetched, count);
      line.fetchAround(fetched, count);
      for (int i = 0; i < count; i++) {
        admit(arrived.getInt(i));
      }
      arrived.clear();
    }
    return count;
  }

  int unsifted() {
    return unsifted.size();
  }

  long earliestUnsifted() {
    return unsifted.earliest();
  }

  /** No candidate that it ever had was later. */
  long latestCandidate() {
    return latestCandidate;
  }

  /**
   * Sifts so many rows at most, of those up to a time that is closed.
   *
   * @return how many of that number are left; none if there may be more to do
   */
  int sift(long closed, int rows) {
    int left = rows;
    while (left > 0 && unsifted.hasAny(closed)) {
      if (!unsifted.hasSorted(closed)) {
        left = Math.max(1, left - unsifted.sortSome(closed) / SORTED_A_ROW);
      }
      batch.clear();
      for (; left > 0 && batch.size() < BATCH && unsifted.hasSorted(closed); left--) {
        batch.add(unsifted.takeSorted());
      }
      fetchBatch();
      for (int i = 0; i < batch.size(); i++) {
        sift(batch.getInt(i));
      }
    }
    return left;
  }

  /** Whether some witness that has come refutes the candidate, for a silence of this length. */
  Fate fateOf(int row, long millis) {
    long at = line.time(row);
    if (at > LAST_ORDINARY || !unsifted.hasAny(at + millis)) {
      return Fate.SILENT;
    }
    store.read(row, search);
    int other = byKey.first(search, at + after);
    for (int left = tuning.stepsAMeeting(); other != NONE && search[time] <= at + millis; left--) {
      if (is(other, WITNESS)) {
        return Fate.REFUTED;
      } else if (left == 0) {
        return Fate.UNKNOWN;
      }
      other = byKey.next(search);
    }
    return Fate.SILENT;
  }

  boolean is(int row, int role) {
    return (line.roles(row) & role) != 0;
  }

  /** Of a row in line. */
  void remove(int row) {
    if (line.isPassed(row)) {
      keepers.leave(row);
    }
    line.remove(row);
    store.remove(row);
  }

  private void admit(int fresh) {
    int row = fresh;
    int roles = line.roles(row);
    store.read(row, search);
    if (store.enter(row, search)) {
      store.publish(row);
      unsifted.add(search[time], row);
    } else {
      row = store.find(search);
      if ((roles & ~line.roles(row)) == 0) {
        return;
      }
      Invariant.check(!line.has(row), "nothing new comes for a time that is closed");
      roles |= line.roles(row);
      line.setRoles(row, roles);
    }
    // In this order, since the second changes the tree.
    if ((roles & CANDIDATE) != 0) {
      latestCandidate = Math.max(latestCandidate, search[time]);
      meetWitness(row, search[time]);
    }
    if ((roles & WITNESS) != 0) {
      meetCandidates(row, search[time]);
    }
  }

  private void meetWitness(int candidate, long at) {
    for (int row = neighbours.after(candidate); row != NONE; row = neighbours.next()) {
      if (row == TOO_FAR) {
        settleLater(byKey.greatest());
        return;
      }
      if (is(row, WITNESS) && at <= lastMetBy(line.time(row))) {
        note(candidate, at, line.time(row));
        return;
      }
    }
  }

  private void meetCandidates(int witness, long at) {
    long last = lastMetBy(at);
    // The candidates up to this time have an earlier witness.
    long met = Long.MIN_VALUE;
    for (int row = neighbours.before(witness); row != NONE; row = neighbours.next()) {
      if (row == TOO_FAR) {
        settleLater(at);
        break;
      }
      long earlier = line.time(row);
      if (earlier <= met) {
        break;
      }
      if (earlier <= last && is(row, CANDIDATE)) {
        meet(row, earlier, at);
      }
      met = is(row, WITNESS) ? Math.max(met, lastMetBy(earlier)) : met;
    }
    while (!refuted.isEmpty()) {
      remove(refuted.popInt());
    }
  }

  private void meet(int candidate, long at, long witness) {
    if (!line.has(candidate)) {
      note(candidate, at, witness);
    } else if (witness <= at + keepers.shortest()) {
      refuted.add(candidate);
    } else {
      settleLater(witness);
    }
  }

  private void note(int candidate, long at, long witness) {
    long noted = line.note(candidate);
    if (witness > at + Silence.LONGEST) {
      settleLater(witness);
    } else if (noted == 0 || witness - at < noted) {
      line.setNote(candidate, witness - at);
    }
  }

  private void settleLater(long witness) {
    unsettledThrough = Math.max(unsettledThrough, witness);
  }

  private void fetchBatch() {
    store.rows().fetch(batch.elements(), batch.size());
    for (int i = 0; i < batch.size(); i++) {
      int row = batch.getInt(i);
      if (!is(row, CANDIDATE) || line.note(row) != 0 || line.time(row) <= unsettledThrough) {
        store.read(row, search);
        byKey.expect(search);
      }
    }
    byKey.fetchExpected();
  }

  private void sift(int row) {
    long at = line.time(row);
    if (at <= unsettledThrough && is(row, WITNESS)) {
      settleCandidatesOf(row, at);
    }
    long noted = line.note(row);
    if (!is(row, CANDIDATE) || (noted != 0 && noted <= keepers.shortest())) {
      store.remove(row);
      return;
    }
    if (noted != 0) {
      settleLater(at + noted);
    }
    line.append(row);
  }

  /** Every earlier row has been sifted, so it is the earliest witness of those that are left. */
  private void settleCandidatesOf(int witness, long at) {
    long last = lastMetBy(at);
    store.read(witness, search);
    for (int row = byKey.first(search, Long.MIN_VALUE);
        row != NONE && search[time] <= last && line.has(row);
        row = byKey.next(search)) {
      if (search[time] + keepers.shortest() < at) {
        keepers.outlasted(row, at);
      }
      remove(row);
    }
  }

  private long lastMetBy(long witness) {
    return Math.min(LAST_ORDINARY, Way.before(witness, after));
  }
}
