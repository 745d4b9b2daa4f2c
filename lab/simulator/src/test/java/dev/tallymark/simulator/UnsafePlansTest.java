package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A plan of an earlier build whose waits are too short gives no more answers after an upgrade. */
class UnsafePlansTest {
  private static final String LONE =
      """
      .decl lone(parcel: symbol, at: time) .output lone
      lone(p, t) :- scan{parcel: p, at: t, status: "arrive"}, %s
          !{ scan{parcel: p, at: u}, t < u, u <= t + %s }.
      """;
  private static final String FOR_EVER = "9h / strlen(p)";
  private static final String AT_MOST_A_DAY = "9h / strlen(p), u <= t + 1d";

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void ifItsFactsHaveExpiredItIsSuspendedAndSaysWhy() {
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    Deployment program = deploy(LONE.formatted("", FOR_EVER), LONE.formatted("", "1h"));
    fleet.close(9 * HOUR, "d000", "d001");
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(8 * HOUR, HOUR));

    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
    fleet.world.run(30_000);
    arriveAndDepartInTime();

    assertThat(fleet.answers("t0", program)).as("the false answers").isEmpty();
    assertThat(ann.progressAt("t0", program)).isLessThanOrEqualTo(9 * HOUR);
    assertThat(fleet.tally("t0").node().suspended(ann.now("p")))
        .get()
        .asString()
        .contains("another version of Tallymark planned it");
  }

  @Test
  void elseItGetsANewPlanAndGoesOnRightly() {
    Deployment program = deploy(LONE.formatted("", AT_MOST_A_DAY), LONE.formatted("", "1h"));

    restartTallies();
    arriveAndDepartInTime();
    assertThat(fleet.answers("t0", program)).as("the false answers").isEmpty();

    fleet.scan("B", "d000", 31 * HOUR, "arrive");
    fleet.close(60 * HOUR, "d000", "d001");
    fleet.world.run(30_000);
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("B", 31 * HOUR));
  }

  /** No comparison is made, so not even a plan with other waits can be taken for an old one. */
  @Test
  void aPlanThatThisBuildMadeIsNeverSuspected() {
    CompiledProgram stored = compile(LONE.formatted("", "1h"));
    Deployment program = deploy(LONE.formatted("", FOR_EVER), stored);
    expireFacts();

    restartTallies();
    assertThat(ann.now("p").options().plan()).contains(stored.plan());
    fleet.scan("B", "d000", 10 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(fleet.answers("t0", program)).containsExactly(List.of("B", 10 * HOUR));
  }

  /** The plan is that of other rules, as a faulty planner might have made it. */
  private Deployment deploy(String source, String planned) {
    return deploy(source, compile(planned).asOfAnEarlierBuild(ScriptedFleet.SCHEMA));
  }

  private static CompiledProgram compile(String source) {
    return CompiledProgram.compile(
            ScriptedFleet.SCHEMA, 1, new Source("p", source), StartPoint.BEGINNING)
        .orElseThrow();
  }

  private Deployment deploy(String source, CompiledProgram compiled) {
    fleet.catalog.apply(new Change.AddProgram("p", source, 0, true).with(compiled));
    fleet.settle();
    return ann.now("p");
  }

  private void expireFacts() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(HOUR), OptionalLong.empty()));
    fleet.scan("old", "d000", 100, "depart");
    fleet.close(9 * HOUR, "d000", "d001");
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isGreaterThan(100);
  }

  private void arriveAndDepartInTime() {
    fleet.scan("A", "d000", 10 * HOUR, "arrive");
    fleet.scan("A", "d001", 15 * HOUR, "depart");
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.settle();
  }

  private void restartTallies() {
    for (String node : List.of("t0", "t1")) {
      fleet.tally(node).crash();
      fleet.tally(node).start();
      fleet.settle();
    }
    fleet.settle();
  }
}
