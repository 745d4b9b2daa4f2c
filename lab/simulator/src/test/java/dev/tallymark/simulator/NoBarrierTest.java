package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers are demanded while a depot is silent, and not only once it is back (I5, N17). */
class NoBarrierTest {
  private static final String SILENT = "d002";
  private static final List<String> TALLIES = List.of("t0", "t1");

  private static final String MOVED =
      """
      .decl moved(parcel: symbol, from: symbol, to: symbol)
      .output moved
      moved(p, a, b) :- scan{parcel: p, depot: a, at: t}, scan{parcel: p, depot: b, at: u},
                        a != b, t < u, u <= t + 1h.
      """;

  /** It waits for the close of d001 alone. */
  private static final String UNSEEN =
      """
      .decl unseen(parcel: symbol)
      .output unseen
      unseen(p) :- scan{parcel: p, depot: "d000", at: t},
                   !{ scan{parcel: p, depot: "d001", at: u}, t < u, u <= t + 12h }.
      """;

  /** Each reads more columns of the scans, so its arrangement succeeds an older one. */
  private static final List<String> WIDER =
      List.of(
          example("missing"),
          MOVED.replace("at: t}", "route: r, at: t}").replace("at: u}", "route: r, at: u}"),
          MOVED.replace("at: t}", "due: x, at: t}").replace("at: u}", "due: x, at: u}"));

  private ScriptedFleet fleet = new ScriptedFleet(3, 2, 1);
  private long time;
  private int rounds;

  @Test
  void aDeployAndADepotThatFallsBehindDoNotStopTheRunningPrograms() {
    begin();
    silence();
    fleet.deploy("missing", example("missing"));
    demandAnswers();
    fallBehind("d001");
    demandAnswers();
  }

  @Test
  void aDepotThatIsHeardButHearsNothingDoesNotStopTheOthersBackfills() {
    begin();
    fleet.world.network().cutOneWay(TALLIES, site(SILENT));
    fallBehind("d001");
    fleet.deploy("wider", WIDER.get(1));
    fleet.world.run(30_000);
    demandAnswers();
    assertThat(fleet.answers("t0", program("wider"))).hasSize(rounds);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void whateverIsDeployedOrRestartedMeanwhile(long seed) {
    var dice = new Random(seed * 7_919);
    fleet = ScriptedFleet.seeded(seed, 3, 2, 1 + dice.nextInt(2));
    begin();
    silence();
    for (int step = 0; step < 8; step++) {
      String tally = TALLIES.get(dice.nextInt(2));
      String depot = "d00" + dice.nextInt(2);
      switch (dice.nextInt(7)) {
        case 0, 1 -> fleet.deploy("p" + step, WIDER.get(dice.nextInt(WIDER.size())));
        case 2, 3 -> fallBehind(depot);
        case 4 -> {
          fleet.tally(tally).powerCut();
          write(depot);
          fleet.tally(tally).start();
        }
        case 5 -> {
          site(depot).forEach(node -> fleet.member(node).crash());
          site(depot).forEach(node -> fleet.member(node).start());
        }
        default -> {
          Priority lane = Priority.BY_PRIORITY.get(dice.nextInt(Priority.BY_PRIORITY.size()));
          fleet.catalog.apply(new Change.SetPriority(program("moved").id(), lane));
        }
      }
      fleet.settle();
      demandAnswers();
    }
  }

  private void begin() {
    fleet.deploy("moved", MOVED);
    fleet.deploy("unseen", UNSEEN);
    demandAnswers();
    fleet.close(time, SILENT);
    fleet.settle();
  }

  private void silence() {
    site(SILENT).forEach(node -> fleet.member(node).pause());
    fleet.settle();
  }

  private void fallBehind(String depot) {
    Runnable mend = fleet.world.network().isolate(site(depot));
    write(depot);
    mend.run();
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

  /** One that streams, and one that needs a close of a depot that is not silent. */
  private void demandAnswers() {
    rounds++;
    fleet.scans(List.of("moved " + rounds, "lost " + rounds), "d000", time + 1, "arrive");
    fleet.scan("moved " + rounds, "d001", time + 2, "arrive");
    time += 13 * HOUR;
    fleet.close(time, "d000", "d001");
    fleet.settle();
    for (String node : TALLIES) {
      assertThat(fleet.answers(node, program("moved"))).as("streamed, at " + node).hasSize(rounds);
      assertThat(fleet.answers(node, program("unseen")))
          .as("sealed, at " + node)
          .contains(List.of("lost " + rounds));
    }
  }

  private Deployment program(String name) {
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }
}
