package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Programs of many shapes, old and new, answer while a depot is silent in one of many ways, and
 * while the fleet is changed in others (I5, N17). Each gives the row "P n" for round n.
 */
class SilentDepotSeriesTest {
  private static final String SILENT = "d002";
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");
  private static final String HEAD = ".decl hit(parcel: symbol)\n.output hit\n";
  private static final String FIRST = "scan{parcel: p, depot: \"d000\", at: t, status: \"out\"}";
  private static final List<String> RULES =
      List.of(
          "hit(p) :- FIRST.",
          "hit(p) :- FIRST, scan{parcel: p, depot: d, at: u}, d != \"d000\", t < u, u <= t + 1h.",
          "hit(p) :- FIRST, scan{parcel: p, route: r, at: u}, r != \"x\", t < u, u <= t + 2h.",
          "hit(p) :- FIRST, scan{parcel: p, signer: s, at: u}, s != \"x\", t < u, u <= t + 1h.",
          "hit(p) :- FIRST, !{ scan{parcel: p, depot: \"d001\", at: u}, t + 1h < u, u <= t + 9h }.",
          """
          hit(p) :- scan{parcel: p, depot: d, at: t, status: "out"},
                    !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + 1h }.
          """,
          """
          hit(p) :- FIRST, c = count : { scan{depot: "d001", at: u}, t < u, u <= t + 1m }, c < 9.
          """,
          """
          .decl met(parcel: symbol, at: time)
          met(p, u) :- FIRST, scan{parcel: p, at: u}, t < u, u <= t + 1h.
          hit(p) :- met(p, u), scan{parcel: q, at: u}, q != p.
          """,
          """
          hit(p) :- FIRST, tick(1h, w), t < w, w <= t + 1h,
                    !{ scan{parcel: p, depot: "d001", at: u}, w < u, u <= w + 1h }.
          """);

  private final List<String> names = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private ScriptedFleet fleet = new ScriptedFleet(1, 1, 1);
  private Random dice = new Random(0);
  private long time;
  private int rounds;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyProgramAnswersAfterEachStep(long seed) {
    dice = new Random(seed * 104_729);
    fleet = ScriptedFleet.seeded(seed, 3, 3, 1 + dice.nextInt(3));
    story.add("seed " + seed);
    for (int i = 0; i < 3; i++) {
      deploy();
    }
    demandAnswers();
    fleet.close(time, SILENT);
    fleet.settle();
    silence();
    for (int step = 0; step < 8; step++) {
      for (int left = dice.nextInt(3); left >= 0; left--) {
        step();
        fleet.world.run(dice.nextInt(300));
      }
      demandAnswers();
    }
  }

  private void silence() {
    int kind = dice.nextInt(6);
    story.add("silence " + kind);
    switch (kind) {
      case 0 -> site(SILENT).forEach(node -> fleet.member(node).pause());
      case 1 -> site(SILENT).forEach(node -> fleet.member(node).crash());
      case 2 -> fleet.world.network().cutOneWay(TALLIES, site(SILENT));
      case 3 -> fleet.world.network().cutOneWay(site(SILENT), TALLIES);
      case 4 -> fleet.loseSeals(SILENT);
      default -> site(SILENT).forEach(node -> fleet.catalog.setCutOff(node, true));
    }
  }

  private void step() {
    String tally = TALLIES.get(dice.nextInt(3));
    String depot = "d00" + dice.nextInt(2);
    String name = names.get(dice.nextInt(names.size()));
    int kind = dice.nextInt(12);
    story.add("step %d (%s, %s, %s)".formatted(kind, tally, depot, name));
    switch (kind) {
      case 0, 1 -> deploy();
      case 2 ->
          fleet.catalog.apply(
              new Change.AddProgram("other" + story.size(), example("missing"), 0, true));
      case 3, 4 -> {
        Runnable mend = fleet.world.network().isolate(site(depot));
        write(depot);
        mend.run();
      }
      case 5 -> {
        TALLIES.forEach(node -> fleet.tally(node).powerCut());
        write(depot);
        TALLIES.forEach(node -> fleet.tally(node).start());
      }
      case 6 -> {
        fleet.tally(tally).crash();
        fleet.wipeAndStart(tally);
      }
      case 7 -> {
        site(depot).forEach(node -> fleet.member(node).crash());
        site(depot).forEach(node -> fleet.member(node).start());
      }
      case 8 -> {
        Priority lane = Priority.BY_PRIORITY.get(dice.nextInt(Priority.BY_PRIORITY.size()));
        fleet.catalog.apply(new Change.SetPriority(program(name).id(), lane, Optional.empty()));
      }
      case 9 ->
          fleet.catalog.apply(
              new Change.PlaceShard(
                  0, TALLIES.stream().filter(node -> !node.equals(tally)).toList()));
      case 10 -> {
        fleet.settle();
        var admin = new Reviser(fleet, tally);
        story.add("" + admin.replace(program(name), source(), time));
      }
      default -> {
        if (names.size() > 2) {
          fleet.catalog.apply(new Change.RemoveProgram(program(name).id()));
          names.remove(name);
        }
      }
    }
  }

  private String source() {
    int rule = dice.nextInt(RULES.size());
    story.add("rule " + rule);
    return HEAD + RULES.get(rule).replace("FIRST", FIRST);
  }

  private void deploy() {
    String name = "p" + story.size();
    story.add(name);
    fleet.catalog.apply(new Change.AddProgram(name, source(), 0, true));
    names.add(name);
  }

  private void write(String depot) {
    for (int i = 1; i <= 160; i++) {
      time += 60_000;
      fleet.scan("filler " + time, depot, time, "delivered");
      if (i % 10 == 0) {
        fleet.close(time, depot);
      }
    }
    time += 2 * HOUR;
  }

  private void demandAnswers() {
    String parcel = "P " + ++rounds;
    time += 3 * HOUR;
    fleet.scan(parcel, "d000", time + 1, "out");
    fleet.scans(List.of(parcel, "beside " + parcel), "d001", time + 2, "arrive");
    time += 13 * HOUR;
    fleet.close(time, "d000", "d001");
    for (int seconds = 0; seconds < 60 && !lacking().isEmpty(); seconds++) {
      fleet.world.run(1_000);
    }
    assertThat(lacking()).as("round %d of %s", rounds, story).isEmpty();
  }

  private List<String> lacking() {
    List<List<Object>> all =
        IntStream.rangeClosed(1, rounds).mapToObj(n -> List.<Object>of("P " + n)).toList();
    var lacking = new ArrayList<String>();
    for (String node : TALLIES) {
      for (String name : names) {
        var rows = ScriptedFleet.rowsOf(fleet.events(node, program(name), Optional.empty()));
        assertThat(rows).as("%s", story).isSubsetOf(all).doesNotHaveDuplicates();
        if (!rows.contains(all.getLast())) {
          lacking.add(
              name + " at " + node + " " + fleet.tally(node).node().suspended(program(name)));
        }
      }
    }
    return lacking;
  }

  private Deployment program(String name) {
    return new Reviser(fleet, "t0").now(name);
  }
}
