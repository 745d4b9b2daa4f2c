package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.Oracle;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.change.ChangeJudge;
import dev.tallymark.oracle.change.Succession;
import dev.tallymark.oracle.change.Version;
import dev.tallymark.oracle.naive.Derivations;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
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
  void everyGoalOfAChangeIsMetAndTheRowsThatBothDeriveComeOnce() {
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
      for (Deployment run : ann.now(program.name()).versionRuns()) {
        Optional<CompiledProgram> later =
            CompiledProgram.compile(run, fleet.genesis(), run.startAfter(22 * HOUR));
        assertThat(later.isPresent()).isEqualTo(run.canBePlannedAgain());
        fleet.catalog.apply(new Change.ResumeProgram(run.id(), 1, later));
      }
    }
    scanAndClose(22, 40);
    scanAndClose(60, 61);
    scanAndClose(100, 100);

    List<Derivations> alone =
        IntStream.range(0, BODIES.size())
            .mapToObj(body -> new Oracle(SCHEMA, Map.of(), source(body), 0))
            .map(oracle -> oracle.derivations(facts, 100 * HOUR))
            .toList();
    for (int pair = 0; pair < replaced.size(); pair++) {
      int old = pair / BODIES.size();
      int next = pair % BODIES.size();
      List<Tally.Event> events = fleet.events("t1", replaced.get(pair), Optional.empty());
      var versions =
          new Succession(
              List.of(
                  new Version(source(old), alone.get(old), Beginning.at(Time.NEVER)),
                  new Version(source(next), alone.get(next), Beginning.at(CHANGE))),
              "o");
      List<Set<List<Object>>> given = List.of(rowsOf(events, 1), rowsOf(events, 2));
      String pairing = source(old) + ", then " + source(next);
      if (old != next) {
        assertThat(ChangeJudge.breaches(versions, ChangeJudge.Reading.EACH_ROW, given))
            .as(pairing)
            .isEmpty();
      }
      var ofBoth = new HashSet<>(versions.rows(0));
      ofBoth.retainAll(versions.rows(1));
      assertThat(ScriptedFleet.rowsOf(events))
          .as(pairing)
          .doesNotHaveDuplicates()
          .containsAll(ofBoth)
          .allMatch(row -> versions.rows(0).contains(row) || versions.rows(1).contains(row));
    }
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

  private static Set<List<Object>> rowsOf(List<Tally.Event> events, int version) {
    return new HashSet<>(
        ScriptedFleet.rowsOf(
            events.stream()
                .filter(event -> event instanceof Tally.Answer one && one.version() == version)
                .toList()));
  }

  private static String source(int body) {
    return ".decl o(parcel: symbol, at: time) .output o o(p, t) :- " + BODIES.get(body) + ".";
  }
}
