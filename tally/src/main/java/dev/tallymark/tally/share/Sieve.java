package dev.tallymark.tally.share;

import static dev.tallymark.tally.share.Mesh.CANDIDATE;
import static dev.tallymark.tally.share.Mesh.WITNESS;

import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The pending candidates of programs that ask for the same {@link Silence} and differ in its
 * length. Each is kept once, in a {@link Mesh}, and a program is handed it only when it is known to
 * have survived. The sieve is offered all that any member is, so any member's cut will do.
 *
 * <p>Its work is done as tuples arrive. A close costs only the candidates that fall due.
 */
final class Sieve implements Mesh.Keepers {
  record Kind(long candidates, long witnesses, Silence.Pattern pattern) {}

  /** More than one, so that what has piled up behind a silent depot goes again. */
  private static final int SIFTED_FOR_AN_ARRIVAL = 2;

  final Kind kind;
  final Cabinet cabinet;
  final Mesh mesh;
  final Line line;
  final List<Member> members = new ArrayList<>();

  /** A tuple up to this time is a repeat, or from before the sieve. */
  long closedThrough = Time.NEVER;

  /** No shared tuple that came before the sieve was made is later than this. */
  long madeAfter = Time.NEVER;

  private final int[] columns;
  private final int candidateRoles;
  private final Decoder witnesses;
  private long shortest;
  private long unclaimed;

  Sieve(Kind kind, Cabinet cabinet, Tuning tuning) {
    this.kind = kind;
    this.cabinet = cabinet;
    columns = kind.pattern.columns().stream().mapToInt(column -> column).toArray();
    candidateRoles = kind.pattern.alsoWitness().isEmpty() ? CANDIDATE : CANDIDATE | WITNESS;
    mesh = new Mesh(kind.pattern, cabinet, tuning, this);
    line = mesh.line;
    witnesses = cabinet.decoder(kind.pattern.witnessTypes(), 0);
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
      mesh.rack.decode(tuple);
      put(candidateRoles);
    }
    if (extract == kind.witnesses) {
      long[] words = mesh.rack.words;
      witnesses.decode(tuple);
      Arrays.fill(words, 0);
      for (int column = 0; column < columns.length; column++) {
        if (columns[column] >= 0) {
          words[columns[column]] = witnesses.words[column];
        }
      }
      words[kind.pattern.candidateTime()] = tuple.stamp();
      put(WITNESS);
    }
  }

  /** Nothing is sifted before all the rows of a checkpoint, and all the members, are back. */
  void restore(Tuple tuple, int roles) {
    mesh.rack.decode(tuple);
    mesh.put(roles);
    if (mesh.hasABatch()) {
      mesh.admit();
    }
  }

  /** A member has been offered all up to this time. */
  void close(long through) {
    mesh.admit();
    closedThrough = Math.max(closedThrough, through);
  }

  /** How many tuples have come that no member has been metered for. The caller now is. */
  int claimTuples() {
    int claimed = Math.clamp(unclaimed, 0, Integer.MAX_VALUE);
    unclaimed -= claimed;
    return claimed;
  }

  /** Sifts, and removes what every member has passed. Returns how many rows are left. */
  int trim(int rows) {
    mesh.admit();
    long passed = members.stream().mapToLong(one -> one.handedThrough).min().orElse(Time.NEVER);
    int left = rows;
    for (; left > 0 && line.first() != Rows.NONE && line.time(line.first()) <= passed; left--) {
      mesh.remove(line.first());
    }
    return cabinet.collect(mesh.sift(closedThrough, left));
  }

  void charge() {
    Share each = cabinet.weight().among(Math.max(1, members.size()));
    for (Member member : members) {
      member.share = each;
      member.movedBytes = 0;
    }
  }

  Tuple survivor(int row) {
    return new Tuple(mesh.rack.values(row), line.time(row), Need.NOTHING);
  }

  @Override
  public long shortest() {
    return shortest;
  }

  @Override
  public void outlasted(int row, long witness) {
    long at = line.time(row);
    for (Member member : members) {
      if (at > member.handedThrough && at + member.millis < witness) {
        member.take(survivor(row));
      }
    }
  }

  @Override
  public void leave(int row) {
    members.forEach(member -> member.leave(row));
  }

  private void put(int roles) {
    unclaimed++;
    mesh.put(roles);
    if (mesh.hasABatch()) {
      mesh.sift(closedThrough, SIFTED_FOR_AN_ARRIVAL * mesh.admit());
    }
  }
}
