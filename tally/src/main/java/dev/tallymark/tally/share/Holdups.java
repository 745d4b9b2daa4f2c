package dev.tallymark.tally.share;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who holds back the candidates that a member has in its sieve. Where there are very many it looks
 * at the earliest, and gives a lower bound for depots that have closed past those.
 */
final class Holdups {
  private static final int MOST_ROWS = 10_000;
  private static final int MOST_GLANCES = 200_000;

  private final Member member;
  private final Mesh mesh;
  private final TreeSet<Long> times = new TreeSet<>();

  // It has seen every candidate before this time.
  private long unseenFrom = Time.FOR_EVER;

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
    if (row != Rows.NONE) {
      unseenFrom = mesh.line.time(row);
    } else if (mesh.unsifted() > 0 && !considerUnsifted()) {
      unseenFrom = mesh.earliestUnsifted();
    }
  }

  /** They are in no order, so it considers all or none, and says which. */
  private boolean considerUnsifted() {
    Store store = mesh.rack.store;
    if (store.rows().size() > MOST_GLANCES) {
      return false;
    }
    int[] candidates =
        IntStream.iterate(
                store.rows().after(Rows.NONE), row -> row != Rows.NONE, store.rows()::after)
            .filter(row -> store.isPublished(row) && !mesh.line.has(row))
            .filter(row -> mesh.is(row, Mesh.CANDIDATE))
            .limit(MOST_ROWS + 1)
            .toArray();
    if (candidates.length <= MOST_ROWS) {
      Arrays.stream(candidates).forEach(this::consider);
    }
    return candidates.length <= MOST_ROWS;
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
    long needed = Math.max(closed + 1, Way.before(unseenFrom, -member.millis));
    return unseenFrom == Time.FOR_EVER || due >= mesh.latestCandidate()
        ? Stream.empty()
        : Stream.of(new Engine.Holdup(depot, member.stream, needed));
  }

  /** Says whether it is pending. */
  private boolean consider(int row) {
    long time = mesh.line.time(row);
    boolean pending =
        time > member.handedThrough && mesh.fateOf(row, member.millis) != Mesh.Fate.REFUTED;
    if (pending) {
      times.add(time);
    }
    return pending;
  }
}
