package dev.tallymark.tally.share;

import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who holds back the candidates that a member has in its sieve. Where there are very many it looks
 * at the earliest, and gives a lower bound for depots that have closed past those.
 */
final class Holdups {
  private static final int MOST_ROWS = 10_000;

  private final Member member;
  private final Sieve sieve;
  private final Silence.Pattern pattern;
  private final Map<List<Long>, TreeSet<Long>> witnesses = new HashMap<>();
  private final TreeSet<Long> times = new TreeSet<>();
  private boolean seenAll;

  private Holdups(Member member) {
    this.member = member;
    sieve = member.sieve;
    pattern = sieve.kind.pattern();
    List<Integer> unread = sieve.unread.size() <= MOST_ROWS ? rowsOf(sieve.unread) : List.of();
    for (int row : unread) {
      if ((sieve.rolesOf(row) & Sieve.WITNESS) != 0) {
        witnesses
            .computeIfAbsent(keyOf(sieve.unread, row), _ -> new TreeSet<>())
            .add(timeOf(sieve.unread, row));
      }
    }
    int row = member.next();
    for (int left = MOST_ROWS; left > 0 && row != Rows.NONE; left--) {
      consider(sieve.pending, row);
      row = sieve.line.after(row);
    }
    if (row == Rows.NONE) {
      seenAll = unread.size() == sieve.unread.size();
      unread.stream()
          .filter(one -> (sieve.rolesOf(one) & Sieve.CANDIDATE) != 0)
          .forEach(one -> consider(sieve.unread, one));
    }
  }

  /** With those of its engine, the earliest time for each depot and stream. */
  static List<Engine.Holdup> of(Member member, Cut cut, List<Engine.Holdup> others) {
    var sieved = new Holdups(member);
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
    if (times.higher(Way.before(closed, member.millis)) instanceof Long time) {
      return Stream.of(new Engine.Holdup(depot, member.stream, time + member.millis));
    }
    return seenAll || closed == Time.FOR_EVER
        ? Stream.empty()
        : Stream.of(new Engine.Holdup(depot, member.stream, closed + 1));
  }

  private void consider(Rack rack, int row) {
    long time = timeOf(rack, row);
    boolean refuted =
        witnesses.get(keyOf(rack, row)) instanceof TreeSet<Long> seen
            && seen.ceiling(time + pattern.after()) instanceof Long next
            && next <= time + member.millis;
    if (!refuted && time > member.handedThrough) {
      times.add(time);
    }
  }

  private List<Long> keyOf(Rack rack, int row) {
    return pattern.columns().stream()
        .filter(column -> column >= 0)
        .map(column -> rack.store.rows().get(row, column))
        .toList();
  }

  private long timeOf(Rack rack, int row) {
    return rack.store.rows().get(row, pattern.candidateTime());
  }

  private static List<Integer> rowsOf(Rack rack) {
    Rows rows = rack.store.rows();
    return IntStream.iterate(rows.after(Rows.NONE), row -> row != Rows.NONE, rows::after)
        .boxed()
        .toList();
  }
}
