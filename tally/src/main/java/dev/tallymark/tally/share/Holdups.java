package dev.tallymark.tally.share;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Who holds back the candidates that a member has in its sieve. Where there are very many it looks
 * at the earliest, and gives a lower bound for depots that have closed past those.
 */
final class Holdups {
  private static final int MOST_ROWS = 10_000;

  private final Member member;
  private final Mesh mesh;
  private final TreeSet<Long> times = new TreeSet<>();
  private boolean seenAll;

  private Holdups(Member member, Cut cut) {
    this.member = member;
    mesh = member.sieve.mesh;
    mesh.admit();
    // The first candidate after this time is held back by every depot.
    long furthest = Way.before(cut.furthest(member.stream), member.millis);
    int row = member.next();
    for (int left = MOST_ROWS; left > 0 && row != Rows.NONE; left--) {
      if (consider(row) && mesh.line.time(row) > furthest) {
        return;
      }
      row = mesh.line.after(row);
    }
    Rows rows = mesh.rack.store.rows();
    seenAll = row == Rows.NONE && (mesh.unsifted() == 0 || rows.size() <= MOST_ROWS);
    if (seenAll && mesh.unsifted() > 0) {
      for (row = rows.after(Rows.NONE); row != Rows.NONE; row = rows.after(row)) {
        if (mesh.rack.store.isPublished(row) && !mesh.line.has(row)) {
          consider(row);
        }
      }
    }
  }

  /** With those of its engine, the earliest time for each depot and stream. */
  static List<Engine.Holdup> of(Member member, Cut cut, List<Engine.Holdup> others) {
    var sieved = new Holdups(member, cut);
    var earliest = new LinkedHashMap<List<Object>, Engine.Holdup>();
    Stream.concat(
            others.stream(), cut.roster().names().stream().flatMap(depot -> sieved.by(depot, cut)))
        .forEach(
            holdup ->
                earliest.merge(
                    List.of(holdup.depot(), holdup.stream()),
                    holdup,
                    (a, b) -> a.needed() < b.needed() ? a : b));
    return earliest.values().stream()
        .sorted(Comparator.comparingLong(one -> cut.through(one.stream(), one.depot())))
        .toList();
  }

  private Stream<Engine.Holdup> by(String depot, Cut cut) {
    long closed = cut.through(member.stream, depot);
    long due = Way.before(closed, member.millis);
    if (times.higher(due) instanceof Long time) {
      return Stream.of(new Engine.Holdup(depot, member.stream, time + member.millis));
    }
    return seenAll || closed == Time.FOR_EVER || due >= mesh.latest()
        ? Stream.empty()
        : Stream.of(new Engine.Holdup(depot, member.stream, closed + 1));
  }

  /** Says whether it is pending. */
  private boolean consider(int row) {
    long time = mesh.line.time(row);
    boolean pending =
        time > member.handedThrough
            && mesh.is(row, Mesh.CANDIDATE)
            && mesh.fateOf(row, member.millis) != Mesh.Fate.REFUTED;
    if (pending) {
      times.add(time);
    }
    return pending;
  }
}
