package dev.tallymark.tally.share;

import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Index;
import dev.tallymark.engine.store.RowHeap;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The pending candidates of programs that ask for the same {@link Silence} and differ in its
 * length. Each is kept once, and a program is handed it only when it is due and has no witness.
 *
 * <p>It has no cut of its own. It is offered all that any member is, so under a member's cut it has
 * every witness that matters to that member. A witness is retired, with the candidates before it,
 * when all members have passed its time: it has refuted them, or came after they were due.
 */
final class Sieve {
  record Kind(long candidates, long witnesses, Silence.Pattern pattern) {}

  /** Beyond this the engine's sums wrap around, and no witness refutes a candidate. */
  private static final long LAST_ORDINARY = Time.FOR_EVER - Silence.LONGEST;

  final Kind kind;
  final List<Member> members = new ArrayList<>();
  final Rack candidates;
  final Rack witnesses;

  /** Tuples up to this time are repeats to every member, or not its business. */
  long retiredThrough = Time.NEVER;

  final Cabinet cabinet;
  private final Silence.Pattern pattern;
  private final int[] columns;
  private final Index candidatesByKey;
  private final Index candidatesByTime;
  private final Index witnessesByKey;
  private final RowHeap witnessesByTime;
  private final long[] candidate;
  private final long[] witness;
  private long handedThrough = Time.NEVER;

  Sieve(Kind kind, Cabinet cabinet) {
    this.cabinet = cabinet;
    this.kind = kind;
    pattern = kind.pattern;
    columns = pattern.columns().stream().mapToInt(column -> column).toArray();
    candidates = cabinet.rack(pattern.candidateTypes(), 0);
    witnesses = cabinet.rack(pattern.witnessTypes(), 0);
    witnessesByTime = cabinet.heap(witnesses);
    candidate = new long[candidates.words.length];
    witness = new long[witnesses.words.length];
    int[] key = Arrays.stream(columns).filter(column -> column >= 0).sorted().toArray();
    candidatesByKey = candidates.store.index(key, pattern.candidateTime());
    candidatesByTime = candidates.store.index(new int[0], pattern.candidateTime());
    witnessesByKey =
        witnesses.store.index(
            IntStream.range(0, columns.length).filter(column -> columns[column] >= 0).toArray(),
            pattern.witnessTime());
  }

  void offer(long extract, Tuple tuple) {
    if (tuple.stamp() <= retiredThrough) {
      return;
    }
    if (extract == kind.witnesses) {
      putWitness(tuple);
    }
    if (extract == kind.candidates) {
      int row = putCandidate(tuple);
      for (int column = 0; column < pattern.alsoWitness().size(); column++) {
        witnesses.words[column] = candidates.words[pattern.alsoWitness().get(column)];
      }
      if (!pattern.alsoWitness().isEmpty()) {
        addWitness(tuple.stamp());
      }
      // The candidates' stream may be closed later than the witnesses'.
      for (int i = 0; row != Rows.NONE && i < members.size(); i++) {
        Member member = members.get(i);
        if (member.from < tuple.stamp() && tuple.stamp() <= member.handedThrough) {
          handIfSilent(row, member);
        }
      }
    }
  }

  int putCandidate(Tuple tuple) {
    candidates.decode(tuple);
    return candidates.add(tuple.stamp());
  }

  void putWitness(Tuple tuple) {
    witnesses.decode(tuple);
    addWitness(tuple.stamp());
  }

  /**
   * Hands the member its survivors up to a time for which its cut has brought all witnesses. It
   * looks at about so many rows, and returns how many of those are left; none if it owes more.
   */
  int hand(Member member, long through, int rows) {
    int left = rows;
    if (member.handedThrough < through) {
      int row = candidatesByTime.first(candidate, member.handedThrough + 1);
      for (; row != Rows.NONE && timeOf(row) <= through; row = candidatesByTime.next(candidate)) {
        // It stops only between two times.
        if (--left <= 0 && timeOf(row) > member.handedThrough + 1) {
          member.handedThrough = timeOf(row) - 1;
          return 0;
        }
        handIfSilent(row, member);
      }
      member.handedThrough = through;
    }
    return Math.max(1, left);
  }

  /** The time of the member's first candidate after this one that has no witness so far. */
  OptionalLong pendingAfter(Member member, long time, int rows) {
    if (time == Time.FOR_EVER) {
      return OptionalLong.empty();
    }
    int row = candidatesByTime.first(candidate, time + 1);
    for (int left = rows; left > 0 && row != Rows.NONE && isRefuted(row, member); left--) {
      row = candidatesByTime.next(candidate);
    }
    return row == Rows.NONE ? OptionalLong.empty() : OptionalLong.of(timeOf(row));
  }

  /** Hears how far each member has come. */
  void reckon() {
    long passed = members.stream().mapToLong(Member::passed).min().orElse(Time.NEVER);
    retiredThrough = Math.max(retiredThrough, passed);
    handedThrough =
        members.stream()
            .mapToLong(member -> member.handedThrough)
            .reduce(retiredThrough, Math::min);
  }

  /** Removes about so many rows at most, and returns how many of those are left. */
  int trim(int rows) {
    int left = rows;
    for (; left > 0 && witnessesByTime.size() > 0; left--) {
      if (witnessesByTime.earliest() > retiredThrough) {
        break;
      }
      left -= retire(witnessesByTime.takeFirst());
    }
    for (; left > 0; left--) {
      int row = candidatesByTime.first(candidate, Long.MIN_VALUE);
      if (row == Rows.NONE || timeOf(row) > handedThrough) {
        break;
      }
      candidates.store.remove(row);
    }
    return cabinet.collect(left);
  }

  void charge() {
    Share each = cabinet.weight().among(Math.max(1, members.size()));
    members.forEach(member -> member.share = each);
  }

  private void addWitness(long time) {
    int row = witnesses.add(time);
    if (row != Rows.NONE) {
      witnessesByTime.add(time, row);
    }
  }

  private void handIfSilent(int row, Member member) {
    if (!isRefuted(row, member)) {
      member.take(candidates.tuple(row));
    }
  }

  private boolean isRefuted(int row, Member member) {
    for (int column = 0; column < columns.length; column++) {
      if (columns[column] >= 0) {
        witness[column] = candidates.store.rows().get(row, columns[column]);
      }
    }
    long time = timeOf(row);
    return time <= Time.FOR_EVER - pattern.after()
        && witnessesByKey.first(witness, time + pattern.after()) != Rows.NONE
        && witness[pattern.witnessTime()] <= time + member.millis;
  }

  /** Returns how many candidates went with it. */
  private int retire(int witnessRow) {
    witnesses.store.read(witnessRow, witness);
    for (int column = 0; column < columns.length; column++) {
      if (columns[column] >= 0) {
        candidate[columns[column]] = witness[column];
      }
    }
    long last =
        Math.min(LAST_ORDINARY, Way.before(witness[pattern.witnessTime()], pattern.after()));
    int gone = 0;
    int row = candidatesByKey.first(candidate, Long.MIN_VALUE);
    for (; row != Rows.NONE && timeOf(row) <= last; row = candidatesByKey.next(candidate)) {
      candidates.store.remove(row);
      gone++;
    }
    witnesses.store.remove(witnessRow);
    return gone;
  }

  private long timeOf(int row) {
    return candidates.store.rows().get(row, pattern.candidateTime());
  }
}
