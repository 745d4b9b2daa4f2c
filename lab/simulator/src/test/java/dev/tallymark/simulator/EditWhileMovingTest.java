package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A depot is silent, and the alert needs no more of it than the program's old lane has. */
class EditWhileMovingTest {
  private static final String ALERT =
      """
      .decl near(d: symbol, e: symbol) near("d000", "d000"). near("d000", "d002"). near("d001", "d001").
      .decl o(parcel: symbol, at: time) .output o
      o(p, t) :- scan{parcel: p, depot: d, at: t}, !{ %s scan{parcel: p, depot: e, at: u}, t < u, u <= t + 1h }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(3, 2, 1);
  private final Reviser admin = new Reviser(fleet, "t0");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"''|50", "near(d, e),|50", "near(d, e),|2", "near(d, e),|5"})
  void theAlertComesAndTheMoveEndsOnceTheDepotIsBack(String region, long hour) {
    Deployment program = admin.deploy("p", ALERT.formatted(region));
    fleet.scan("theirs", "d001", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d002");
    fleet.close(20 * HOUR, "d001");
    fleet.settle();
    Runnable mend = fleet.world.network().isolate(ScriptedFleet.site("d001"));
    fleet.catalog.apply(new Change.SetPriority(program.id(), Priority.BACKGROUND));
    fleet.settle();

    assertThat(
            admin.replace(
                program,
                program.source().replace(":- scan", ":- p != \"test\", scan"),
                hour * HOUR))
        .isEqualTo(Reviser.done(hour * HOUR, "p"));
    fleet.scan("ours", "d000", 7 * HOUR, "arrive");
    fleet.close(10 * HOUR, "d000", "d002");
    fleet.world.run(60_000);
    assertThat(fleet.answers("t0", program))
        .containsExactly(List.of("theirs", HOUR), List.of("ours", 7 * HOUR));

    var out = new Out();
    admin.now("p").write(out);
    assertThat(Deployment.read(new In(out.toBytes()))).isEqualTo(admin.now("p"));

    mend.run();
    fleet.world.run(60_000);
    assertThat(admin.now("p").runs()).allMatch(run -> run.priority() == Priority.BACKGROUND);
  }
}
