package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.Oracle;
import dev.tallymark.oracle.Tenure;
import dev.tallymark.oracle.naive.Derivations;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of some rules is replaced by each other one, and is later resumed from its progress. */
class UnlikeVersionsTest {
  private static final long CHANGE = 20 * HOUR;
  /** For the oracle: the columns that the rules read. */
  private static final String SCHEMA =
      ".stream scan(parcel: symbol, at: time clock, status: symbol)";

  private static final String ARRIVED = "scan{parcel: p, at: t, status: \"arrive\"}";
  private static final String DEPARTED = "scan{parcel: p, at: u, status: \"depart\"}";
  private static final List<String> BODIES =
      List.of(
          ARRIVED,
          ARRIVED + ", " + DEPARTED + ", t < u, u <= t + 9h",
          ARRIVED + ", " + DEPARTED + ", bucket(u, 8h) = bucket(t, 8h)",
          ARRIVED + ", !{ " + DEPARTED + ", t < u, u <= t + 3h }",
          ARRIVED + ", count : { " + DEPARTED + ", t < u, u <= t + 12h } >= 2",
          ARRIVED
              + ", "
              + DEPARTED
              + ", t < u, u <= t + 6h, !{ scan{parcel: p, at: v}, u < v, v <= u + 2h }",
          DEPARTED + ", t = bucket(u, 1h) - 4h",
          ARRIVED + ", tick(4h, w), t < w, w <= t + 4h, !{ " + DEPARTED + ", t < u, u <= w }");

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Fact> facts = new ArrayList<>();

  @Test
  void eachGivesTheRowsOfItsTimeAndThoseThatBothDeriveComeOnce() {
    var replaced = new ArrayList<Deployment>();
    for (int pair = 0; pair < BODIES.size() * BODIES.size(); pair++) {
      replaced.add(ann.deploy("pair" + pair, source(pair / BODIES.size())));
    }
    scanAndClose(0, 20);
    for (int pair = 0; pair < replaced.size(); pair++) {
      ReplaceOutcome outcome =
          ann.replaceNamingNoPlace(
              replaced.get(pair), source(pair % BODIES.size()) + "// next", CHANGE);
      assertThat(((ReplaceOutcome.Done) outcome).warnings()).isEmpty();
    }
    scanAndClose(20, 22);
    for (Deployment program : replaced) {
      for (Deployment run : ann.now(program.name()).versionRuns()) { Optional<CompiledProgram> later = CompiledProgram.compile(run, fleet.genesis(), run.startAfter(22 * HOUR)); assertThat(later.isPresent()).isEqualTo(!run.isCatchUp());
        fleet.catalog.apply(new Change.ResumeProgram(run.id(), 1, later));
      }
    }
    scanAndClose(22, 40);
    scanAndClose(60, 61);

    List<Set<List<Object>>> byTheChange = alone(CHANGE);
    List<Set<List<Object>>> inTheEnd = alone(61 * HOUR);
    for (int pair = 0; pair < replaced.size(); pair++) {
      int old = pair / BODIES.size();
      int next = pair % BODIES.size();
      var allowed = new HashSet<>(byTheChange.get(old));
      allowed.addAll(inTheEnd.get(next));
      var owed = new HashSet<>(inTheEnd.get(next));
      owed.removeIf(row -> byTheChange.get(next).contains(row) && !inTheEnd.get(old).contains(row));
      owed.addAll(byTheChange.get(old));

      assertThat(ScriptedFleet.rowsOf(fleet.events("t1", replaced.get(pair), Optional.empty())))
          .as("%s, then %s", source(old), source(next))
          .doesNotHaveDuplicates()
          .isSubsetOf(allowed)
          .containsAll(owed);
    }
  }

  /** What each of the rules gives by itself, on the facts and closes up to a time. */
  private List<Set<List<Object>>> alone(long through) {
    List<Fact> soFar = facts.stream().filter(fact -> fact.clock() <= through).toList();
    return IntStream.range(0, BODIES.size())
        .mapToObj(body -> new Oracle(SCHEMA, Map.of(), source(body), 0).derivations(soFar, through))
        .<Set<List<Object>>>map(version -> rowsOf(version, through))
        .toList();
  }

  private void scanAndClose(int fromHour, int throughHour) {
    for (int hour = fromHour + 1; hour <= throughHour; hour++) {
      for (String status : List.of("arrive", "depart")) {
        List<String> parcels = random.ints(3, 0, 10).distinct().mapToObj(i -> "P" + i).toList();
        fleet.scans(parcels, "d00" + random.nextInt(2), hour * HOUR, status);
        long at = hour * HOUR;
        parcels.forEach(parcel -> facts.add(new Fact("scan", "", at, List.of(parcel, at, status))));
      }
    }
    fleet.close(throughHour * HOUR, "d000", "d001");
    fleet.settle();
  }

  private static Set<List<Object>> rowsOf(Derivations version, Tenure tenure) {
    var rows = new HashSet<>(version.rows("o"));
    rows.removeIf(
        row ->
            version.of("o", row, tenure.stretchOf("o")).stream()
                .noneMatch(way -> tenure.owes("o", row, way, true, 61 * HOUR)));
    return rows;
  }

  private static String source(int body) {
    return ".decl o(parcel: symbol, at: time) .output o o(p, t) :- " + BODIES.get(body) + ".";
  }
}
