package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.oracle.naive.Derivations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * Tries the definition of versions itself, with no analyzer and no engine, on chains of two to four
 * random programs and tables. A row's first column is its subject, a parcel or an hour. A subject
 * that every version has a row for must get one.
 */
class VersionDefinitionTest {
  private static final String SCHEMA =
      """
      .stream sent(parcel: symbol, depot: symbol owner, at: time clock)
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
      .static patience(depot: symbol, wait: number)
      """;

  private static final String OF_PARCELS = ".decl o(subject: symbol, detail: number) .output o\n";
  private static final String OF_HOURS = ".decl o(subject: time, detail: number) .output o\n";

  /** In these, W is a wait, N a small count, and an hour has ten milliseconds. */
  private static final String DEADLINE =
      OF_PARCELS + "o(p, x) :- sent(p, _, t), x = t + $W, !{ scan(p, _, u), t < u, u <= x }.";

  private static final String BY_TABLE =
      OF_PARCELS
          + "o(p, t + w) :- sent(p, d, t), patience(d, w), !{ scan(p, _, u), t < u, u <= t + w }.";

  private static final String JOIN =
      OF_PARCELS + "o(p, u + $N) :- sent(p, _, t), scan(p, _, u), t < u, u <= t + 30.";

  private static final String THRESHOLD =
      OF_PARCELS + "o(p, $W) :- sent(p, _, _), count : { scan(p, _, _) } >= $N.";

  private static final String WORST =
      OF_HOURS
          + """
          .decl missing(p: symbol, d: symbol, w: time) .decl losses(d: symbol, w: time, n: number)
          missing(p, d, w) :- sent(p, d, t), w = bucket(t, 10), !{ scan(p, _, u), t < u, u <= t + $W }.
          losses(d, w, n) :- missing(_, d, w), n = count : { missing(_, d, w) }.
          o(w, n) :- losses(_, w, n), n = max m : { losses(_, w, m) }.
          """;

  private static final String HOURLY =
      OF_HOURS
          + "o(w, n) :- sent(_, \"d$N\", t), w = bucket(t, 10), n = count : { scan(_, _, u), bucket(u, 10) = w }.";

  private static final String TICKING =
      OF_HOURS + "o(w, n) :- tick(10, w), n = count : { scan(_, _, u), w <= u, u < w + 10 + $W }.";

  /** It is final before its period is over. */
  private static final String HASTY =
      OF_HOURS + "o(w, n) :- tick(10, w), n = count : { scan(_, _, u), w - 5 <= u, u <= w + $N }.";

  private static final long HORIZON = 200;

  private enum Cut {
    /** Each version gives what becomes final while it is in force. */
    BY_FINAL_TIME,
    /** The least clock that no derivation could refute, on any facts. */
    AT_THE_EARLIEST_CLOCK,
    AT_THE_CHANGE
  }

  /** {@code clockAt} gives the earliest clock that is valid for it, for a change at some time. */
  private record Version(Derivations derivations, LongUnaryOperator clockAt) {}

  private record Outcome(int subjects, int lost, int twice) {
    Outcome plus(Outcome other) {
      return new Outcome(subjects + other.subjects, lost + other.lost, twice + other.twice);
    }
  }

  @Test
  void eachParcelGetsOneAlertWhenItsWindowChanges() {
    assertThat(trial("deadline", Cut.BY_FINAL_TIME, DEADLINE).lost).isPositive();
    Outcome outcome = trial("deadline", Cut.AT_THE_EARLIEST_CLOCK, DEADLINE);
    assertThat(outcome.lost + outcome.twice).isZero();
  }

  @Test
  void noParcelIsLostAmongTablesAndJoinsWhicheverValidClockDivides() {
    String[] shapes = {DEADLINE, BY_TABLE, JOIN};
    assertThat(trial("parcels", Cut.BY_FINAL_TIME, shapes).lost).isPositive();
    assertThat(trial("parcels", Cut.AT_THE_EARLIEST_CLOCK, shapes).lost).isZero();
    assertThat(trial("parcels", Cut.AT_THE_CHANGE, shapes).lost).isZero();
  }

  @Test
  void aThresholdThatIsReachedAfterTheChangeIsTheNewVersions() {
    assertThat(trial("threshold", Cut.AT_THE_CHANGE, THRESHOLD).lost).isZero();
  }

  /** One version's winner may have facts only after the clock, and the other's only before it. */
  @Test
  void aValidClockThatIsNotTheEarliestCanLoseAnHour() {
    assertThat(trial("worst", Cut.BY_FINAL_TIME, WORST).lost).isPositive();
    assertThat(trial("worst", Cut.AT_THE_EARLIEST_CLOCK, WORST).lost).isZero();
    assertThat(trial("hourly", Cut.AT_THE_EARLIEST_CLOCK, HOURLY).lost).isZero();
    assertThat(trial("hourly", Cut.AT_THE_CHANGE, HOURLY).lost).isPositive();
  }

  @Test
  void noHourIsLostAmongTicksAndFacts() {
    String[] shapes = {WORST, HOURLY, TICKING};
    assertThat(trial("hours", Cut.BY_FINAL_TIME, shapes).lost).isPositive();
    assertThat(trial("hours", Cut.AT_THE_EARLIEST_CLOCK, shapes).lost).isZero();
  }

  /**
   * The old rules derive that hour only from facts after the change, and the new ones before it.
   */
  @Test
  void aTickThatWasFinalAtTheChangeIsNoAnswerOfTheNewVersion() {
    assertThat(trial("ticks", Cut.AT_THE_EARLIEST_CLOCK, TICKING, HASTY).lost).isZero();
    assertThat(trial("hasty", Cut.AT_THE_EARLIEST_CLOCK, HOURLY, HASTY).lost).isPositive();
  }

  private static Outcome trial(String name, Cut cut, String... shapes) {
    Outcome sum =
        Campaign.seeds(150)
            .mapToObj(seed -> chain(new SplittableRandom(seed), cut, shapes))
            .reduce(new Outcome(0, 0, 0), Outcome::plus);
    System.out.printf("%s, %s: %s%n", name, cut, sum);
    assertThat(sum.subjects).isPositive();
    return sum;
  }

  private static Outcome chain(SplittableRandom random, Cut cut, String[] shapes) {
    List<Fact> facts = facts(random);
    var versions = new ArrayList<>(List.of(version(random, shapes, facts)));
    var changes = new ArrayList<>(List.of(Tenure.Change.FIRST));
    for (long at : random.longs(random.nextInt(1, 4), 50, 80).distinct().sorted().toArray()) {
      Version old = versions.getLast();
      versions.add(version(random, shapes, facts));
      long previous = changes.getLast().dividedAt().getOrDefault("o", Event.NEVER);
      long clock =
          cut == Cut.AT_THE_CHANGE ? at : earliestClock(previous, at, old, versions.getLast());
      boolean byTime = cut == Cut.BY_FINAL_TIME;
      changes.add(new Tenure.Change(at, byTime ? Map.of() : Map.of("o", clock), at, byTime));
    }
    List<Tenure> tenures = Tenure.of(changes, Event.NEVER);
    var given = new HashMap<Object, Set<Integer>>();
    var subjects = new HashSet<>(subjectsOf(versions.getFirst().derivations));
    for (int number = 0; number < versions.size(); number++) {
      Derivations version = versions.get(number).derivations;
      Tenure tenure = tenures.get(number);
      subjects.retainAll(subjectsOf(version));
      for (List<Object> row : version.rows("o")) {
        Set<Derivation> ways = version.of("o", row, tenure.stretchOf("o"));
        // A time that the oracle only bounds would count as a loss.
        assertThat(ways).allMatch(way -> cut != Cut.BY_FINAL_TIME || way.finalTime().isExact());
        if (ways.stream()
            .anyMatch(
                way -> tenure.owes("o", row, way, version.hasBoundedSpan("o"), Event.FOR_EVER))) {
          given.computeIfAbsent(row.getFirst(), _ -> new HashSet<>()).add(number);
        }
      }
    }
    return new Outcome(
        subjects.size(),
        (int) subjects.stream().filter(subject -> !given.containsKey(subject)).count(),
        (int) given.values().stream().filter(givers -> givers.size() > 1).count());
  }

  private static List<Object> subjectsOf(Derivations version) {
    return version.rows("o").stream().map(List::getFirst).toList();
  }

  private static long earliestClock(long previous, long at, Version old, Version next) {
    long clock = Math.max(old.clockAt.applyAsLong(at), next.clockAt.applyAsLong(at));
    for (Derivations one : List.of(old.derivations, next.derivations)) {
      assertThat(one.leastValidClock("o", at)).isLessThanOrEqualTo(clock);
    }
    return Math.max(previous, clock);
  }

  private static Version version(SplittableRandom random, String[] shapes, List<Fact> facts) {
    String shape = shapes[random.nextInt(shapes.length)];
    long wait = aWait(random);
    long other = aWait(random);
    String text = shape.replace("$W", "" + wait).replace("$N", "" + random.nextInt(1, 4));
    List<List<Object>> patience =
        List.of(List.of("d1", wait), List.of("d2", other), List.of("d3", other));
    return new Version(
        new Oracle(SCHEMA, Map.of("patience", patience), text, 0).derivations(facts, HORIZON),
        at ->
            switch (shape) {
              case DEADLINE -> at - wait;
              case BY_TABLE -> at - Math.min(wait, other);
              case WORST, TICKING -> (at - wait + 1) / 10 * 10 - 1;
              case HOURLY -> (at + 1) / 10 * 10 - 1;
              default -> at;
            });
  }

  private static long aWait(SplittableRandom random) {
    return List.of(1L, 3L, 12L, 24L).get(random.nextInt(4));
  }

  private static List<Fact> facts(SplittableRandom random) {
    var facts = new ArrayList<Fact>();
    for (int parcel = 0; parcel < 60; parcel++) {
      long sent = random.nextLong(120);
      for (int scans = random.nextInt(4); scans >= 0; scans--) {
        String depot = "d" + random.nextInt(1, 4);
        long at = scans == 0 ? sent : sent + random.nextLong(1, 40);
        facts.add(
            new Fact(scans == 0 ? "sent" : "scan", depot, at, List.of("p" + parcel, depot, at)));
      }
    }
    return facts;
  }
}
