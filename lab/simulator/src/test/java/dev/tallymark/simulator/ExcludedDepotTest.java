package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * B7: a rule that excludes d002 does not wait for it. Each is held against the same rule in a fleet
 * whose depots all close together, where no answer can pass any.
 */
class ExcludedDepotTest {
  private static final String SEEN =
      """
      .decl seen(parcel: symbol, hour: time)
      seen(p, w) :- scan{parcel: p, depot: d, at: t}, d != "d002", w = bucket(t, 1h).
      .decl at(parcel: symbol, depot: symbol, hour: time)
      at(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 1h).
      .decl gone(parcel: symbol, at: time)
      gone(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, depot: d, at: u}, "d002" != d, t < u, u <= t + 2h }.
      """;

  private static final List<String> PASSING =
      List.of(
          "out(p, t) :- gone(p, t).",
          "out(p, w) :- seen(p, w), !seen(p, w + 1h).",
          "out(to_string(n), w) :- seen(_, w), n = count : { seen(_, w) }.",
          "out(to_string(n), w) :- tick(1h, w), w < 8h, n = count : { seen(_, w) }.",
          "out(to_string(n), w) :- at(_, _, w), n = count : { at(_, d, w), d != \"d002\" }.",
          "out(to_string(n), w) :- seen(_, w), n = count : { seen(p, w), !seen(p, w + 1h) }.",
          "out(p, w) :- seen(p, w), !{ seen(p, v), !seen(p, v + 1h), v = w + 1h }.",
          "out(p, m) :- scan{parcel: p, at: t}, m = max u : { scan{parcel: p, depot: d, at: u}, d != \"d002\", t < u, u <= t + 2h }.",
          "out(p, m) :- scan{parcel: p, at: t}, m = min u : { scan{parcel: p, depot: d, at: u}, d != \"d002\", t < u, u <= t + 2h }.",
          "out(\"quiet\", w) :- tick(1h, w), w < 8h, !{ scan{parcel: \"p1\", depot: d, at: t}, d != \"d002\", bucket(t, 1h) = w }.");

  /** Facts of d002 can change these, although they exclude it somewhere. */
  private static final List<String> WAITING =
      List.of(
          "out(to_string(n), w) :- seen(_, w), n = count : { gone(_, t), bucket(t, 1h) = w }.",
          "out(p, w) :- seen(p, w), !{ scan{parcel: p, depot: d, route: r, at: u}, r != \"d002\", d != \"d001\", bucket(u, 1h) = w + 1h }.",
          "out(p, w) :- seen(p, w), !seen(p, w + 1h), !at(p, \"d002\", w).",
          "out(p, w) :- at(p, e, w), e != \"d002\", !at(p, _, w + 1h).",
          "out(p, w) :- seen(p, w), !{ scan{parcel: p, depot: d, at: u}, !{ d != \"d002\" }, bucket(u, 1h) = w }.");

  @Test
  void itsAnswersComeWhileThatIsSilentAndStayRight() {
    holdAgainstALevelFleet(1);
  }

  @Test
  void soTheyDoOnSeveralShards() {
    holdAgainstALevelFleet(3);
  }

  private static void holdAgainstALevelFleet(int shards) {
    var level = new ScriptedFleet(3, 2, 1);
    List<Deployment> patient = deployAll(level);
    scanAt(level, "d000", "d001", "d002");
    level.close(30 * HOUR, "d002", "d001", "d000");

    var fleet = new ScriptedFleet(3, 3, shards);
    List<Deployment> programs = deployAll(fleet);
    scanAt(fleet, "d000", "d001");
    var early = new ArrayList<List<List<Object>>>();
    fleet.close(30 * HOUR, "d000", "d001");
    programs.forEach(program -> early.add(fleet.answers("t0", program)));
    scanAt(fleet, "d002");
    fleet.close(30 * HOUR, "d002");

    for (int i = 0; i < programs.size(); i++) {
      String rule = programs.get(i).source().substring(SEEN.length());
      List<List<Object>> right = level.answers("t0", patient.get(i));
      assertThat(fleet.answers("t0", programs.get(i)))
          .as(rule)
          .containsExactlyInAnyOrderElementsOf(right)
          .isNotEmpty();
      assertThat(early.get(i).isEmpty()).as(rule).isEqualTo(i >= PASSING.size());
    }
  }

  @Test
  void itStillWaitsForADepotThatJoinsLater() {
    var fleet = new ScriptedFleet(3, 2, 2);
    Deployment program = fleet.deploy("gone", SEEN + ".output gone");
    fleet.scans(List.of("lost", "found"), "d000", HOUR, "arrive");
    fleet.close(HOUR, "d000", "d001");
    fleet.catalog.apply(new Change.AddSite("d003", site("d003"), "a hash"));
    fleet.startDepot("d003");
    fleet.world.run(20_000);
    fleet.close(30 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", program)).isEmpty();

    fleet.scan("found", "d003", 2 * HOUR, "arrive");
    fleet.close(3 * HOUR, "d003");
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("lost", HOUR));
  }

  private static List<Deployment> deployAll(ScriptedFleet fleet) {
    List<String> rules = Stream.concat(PASSING.stream(), WAITING.stream()).toList();
    return rules.stream()
        .map(
            rule ->
                fleet.deploy(
                    "p" + rules.indexOf(rule),
                    SEEN + ".decl out(x: symbol, at: time) .output out " + rule))
        .toList();
  }

  private static void scanAt(ScriptedFleet fleet, String... depots) {
    for (String depot : depots) {
      var random = new SplittableRandom(depot.hashCode());
      for (int i = 0; i < 20; i++) {
        fleet.scan("p" + random.nextInt(8), depot, random.nextLong(1, 8 * HOUR), "arrive");
      }
    }
  }
}
