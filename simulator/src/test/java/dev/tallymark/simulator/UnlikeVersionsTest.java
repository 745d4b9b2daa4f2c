package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

/** Each of some rules is replaced by each other one, and is later resumed from its progress. */
class UnlikeVersionsTest {
  private static final long CHANGE = 20 * HOUR;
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

  @Test
  void eachGivesTheRowsOfItsTimeAndThoseThatBothDeriveComeOnce() {
    var alone = new ArrayList<Deployment>();
    for (int old = 0; old < BODIES.size(); old++) {
      alone.add(ann.deploy("only" + old, source(old)));
    }
    var replaced = new ArrayList<Deployment>();
    for (int pair = 0; pair < BODIES.size() * BODIES.size(); pair++) {
      replaced.add(ann.deploy("pair" + pair, source(pair / BODIES.size())));
    }
    scanAndClose(0, 20);
    for (int pair = 0; pair < replaced.size(); pair++) {
      ReplaceOutcome outcome =
          ann.replace(replaced.get(pair), source(pair % BODIES.size()) + "// next", CHANGE);
      assertThat(((ReplaceOutcome.Done) outcome).warnings()).isEmpty();
    }
    scanAndClose(20, 22);
    for (Deployment program : replaced) {
      Deployment now = ann.now(program.name());
      Optional<CompiledProgram> later =
          CompiledProgram.compile(now, fleet.genesis(), now.startAfter(22 * HOUR));
      assertThat(later).isPresent();
      fleet.catalog.apply(new Change.ResumeProgram(now.id(), 1, later));
    }
    scanAndClose(22, 40);
    scanAndClose(60, 61);

    for (int pair = 0; pair < replaced.size(); pair++) {
      Deployment old = alone.get(pair / BODIES.size());
      Deployment next = alone.get(pair % BODIES.size());
      Set<List<Object>> owed = rowsOf(old, _ -> true);
      owed.retainAll(rowsOf(next, _ -> true));
      owed.addAll(rowsOf(old, stamp -> stamp <= CHANGE));
      owed.addAll(rowsOf(next, stamp -> stamp > CHANGE));
      var given = ScriptedFleet.rowsOf(fleet.events("t1", replaced.get(pair), Optional.empty()));
      assertThat(given)
          .as("%s, then %s", old.source(), next.source())
          .containsAll(owed)
          .doesNotHaveDuplicates();
      // The new rules may derive a row both before the change and after it.
      assertThat(given).filteredOn(row -> !owed.contains(row)).isSubsetOf(rowsOf(next, _ -> true));
    }
  }

  private void scanAndClose(int fromHour, int throughHour) {
    for (int hour = fromHour + 1; hour <= throughHour; hour++) {
      for (String status : List.of("arrive", "depart")) {
        List<String> parcels = random.ints(3, 0, 10).distinct().mapToObj(i -> "P" + i).toList();
        fleet.scans(parcels, "d00" + random.nextInt(2), hour * HOUR, status);
      }
    }
    fleet.close(throughHour * HOUR, "d000", "d001");
    fleet.settle();
  }

  private Set<List<Object>> rowsOf(Deployment program, LongPredicate stamped) {
    var rows = new HashSet<List<Object>>();
    for (Tally.Event event : fleet.events("t0", program, Optional.empty())) {
      if (event instanceof Tally.Answer answer && stamped.test(answer.stamp())) {
        rows.add(Values.decode(answer.values()));
      }
    }
    return rows;
  }

  private static String source(int body) {
    return ".decl o(parcel: symbol, at: time) .output o o(p, t) :- " + BODIES.get(body) + ".";
  }
}
