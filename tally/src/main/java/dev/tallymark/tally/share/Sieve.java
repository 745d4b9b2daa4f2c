package dev.tallymark.tally.share;

import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Index;
import dev.tallymark.engine.store.RowHeap;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The pending candidates of programs that ask for the same {@link Silence} and differ in its
 * length. Each is kept once, and a program is handed it only when it is known to have survived.
 *
 * <p>Tuples lie unread until their time is closed, and are then sifted in the order of time. So the
 * first witness that meets a candidate is its earliest, and settles it for every length; and no
 * witness has to be kept. The sieve is offered all that any member is, so any member's cut will do.
 */
final class Sieve {
  record Kind(long candidates, long witnesses, Silence.Pattern pattern) {}

  static final int CANDIDATE = 1;
  static final int WITNESS = 2;

  private static final int BATCH = 128;

  /** Beyond this the engine's sums wrap around, and no witness refutes a candidate. */
  private static final long LAST_ORDINARY = Time.FOR_EVER - Silence.LONGEST;

  final Kind kind;
  final Cabinet cabinet;

  /** Witnesses and candidates alike, in the columns of a candidate. */
  final Rack unread;

  final Rack pending;
  final Line line;
  final List<Member> members = new ArrayList<>();

  /** A tuple up to this time is a repeat, or from before the sieve. */
  long closedThrough = Time.NEVER;

  /** No shared tuple that came before the sieve was made is later than this. */
  long madeAfter = Time.NEVER;

  private final Silence.Pattern pattern;
  private final int time;
  private final int roleWord;
  private final int[] columns;
  private final Decoder witnesses;
  private final RowHeap unreadByTime;
  private final Index byKey;
  private final IntArrayList batch = new IntArrayList();
  private final long[] search;
  private long shortest;

  Sieve(Kind kind, Cabinet cabinet) {
    this.kind = kind;
    this.cabinet = cabinet;
    pattern = kind.pattern;
    time = pattern.candidateTime();
    columns = pattern.columns().stream().mapToInt(column -> column).toArray();
    // In this order, since symbols move from the one to the other while they are marked.
    unread = cabinet.rack(pattern.candidateTypes(), 0);
    pending = cabinet.rack(pattern.candidateTypes(), 0);
    witnesses = cabinet.decoder(pattern.witnessTypes(), 0);
    roleWord = unread.store.rows().widen();
    unreadByTime = cabinet.heap(unread);
    byKey =
        pending.store.index(Arrays.stream(columns).filter(c -> c >= 0).sorted().toArray(), time);
    line = new Line(pending.store.rows(), time);
    search = new long[pending.words.length];
  }

  void add(Member member) {
    members.add(member);
    shortest = members.stream().mapToLong(one -> one.millis).min().orElseThrow();
  }

  void offer(long extract, Tuple tuple) {
    if (tuple.stamp() <= closedThrough) {
      return;
    }
    if (extract == kind.candidates) {
      put(tuple, pattern.alsoWitness().isEmpty() ? CANDIDATE : CANDIDATE | WITNESS);
    }
    if (extract == kind.witnesses) {
      witnesses.decode(tuple);
      Arrays.fill(unread.words, 0);
      for (int column = 0; column < columns.length; column++) {
        if (columns[column] >= 0) {
          unread.words[columns[column]] = witnesses.words[column];
        }
      }
      unread.words[time] = tuple.stamp();
      put(WITNESS);
    }
  }

  void put(Tuple tuple, int roles) {
    unread.decode(tuple);
    put(roles);
  }

  int rolesOf(int unreadRow) {
    return (int) unread.store.rows().get(unreadRow, roleWord);
  }

  /**
   * Sifts so many tuples at most, of those up to a time that a member's cut has closed.
   *
   * @return how many of that number are left; none if there may be more to do
   */
  int sift(long closed, int rows) {
    closedThrough = Math.max(closedThrough, closed);
    int left = rows;
    do {
      batch.clear();
      for (; left > 0 && batch.size() < BATCH && hasUnread(closed); left--) {
        batch.add(unreadByTime.takeFirst());
      }
      if (pending.store.rows().areMany()) {
        unread.store.rows().fetch(batch.elements(), batch.size());
        pending.store.fetchCopies(unread.store, batch.elements(), 0, batch.size());
      }
      for (int i = 0; i < batch.size(); i++) {
        sift(batch.getInt(i));
      }
    } while (!batch.isEmpty());
    return left;
  }

  /** Removes the candidates that every member has passed, and returns how many rows are left. */
  int trim(int rows) {
    long passed = members.stream().mapToLong(one -> one.handedThrough).min().orElse(Time.NEVER);
    int left = rows;
    for (; left > 0 && line.first() != Rows.NONE && line.time(line.first()) <= passed; left--) {
      remove(line.first());
    }
    return cabinet.collect(left);
  }

  void charge() {
    Share each = cabinet.weight().among(Math.max(1, members.size()));
    for (Member member : members) {
      member.share = each;
      member.movedBytes = 0;
    }
  }

  Tuple survivor(int row) {
    return new Tuple(pending.values(row), line.time(row), Need.NOTHING);
  }

  private void put(int roles) {
    int row = unread.store.append(unread.words, Time.NEVER, Need.NOTHING);
    unread.store.rows().set(row, roleWord, roles);
    unreadByTime.add(unread.words[time], row);
  }

  private boolean hasUnread(long through) {
    return unreadByTime.size() > 0 && unreadByTime.earliest() <= through;
  }

  private void sift(int unreadRow) {
    int roles = rolesOf(unreadRow);
    unread.store.read(unreadRow, pending.words);
    unread.store.release(unreadRow);
    if ((roles & WITNESS) != 0) {
      long at = pending.words[time];
      long last = Math.min(LAST_ORDINARY, Way.before(at, pattern.after()));
      System.arraycopy(pending.words, 0, search, 0, search.length);
      for (int row = byKey.first(search, Long.MIN_VALUE);
          row != Rows.NONE && search[time] <= last;
          row = byKey.next(search)) {
        settle(row, at);
      }
    }
    if ((roles & CANDIDATE) != 0) {
      int row = pending.add(Time.NEVER);
      if (row != Rows.NONE) {
        line.append(row);
      }
    }
  }

  /** The candidate has met its earliest witness, which is too late for the shorter silences. */
  private void settle(int row, long witness) {
    long at = line.time(row);
    if (at + shortest < witness) {
      for (Member member : members) {
        if (at > member.handedThrough && at + member.millis < witness) {
          member.take(survivor(row));
        }
      }
    }
    remove(row);
  }

  private void remove(int row) {
    if (line.isPassed(row)) {
      members.forEach(member -> member.leave(row));
    }
    line.remove(row);
    pending.store.remove(row);
  }
}
