package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After an upgrade, a run that an earlier build planned with no guards gets a new plan. */
class OutdatedPlansTest {
  private static final String ROAMS =
      """
      .decl roams(parcel: symbol) .output roams
      roams(p) :- scan{parcel: p, depot: "d000"}, scan{parcel: p, depot: "d001"}.
      """;
  private static final StartPoint START = StartPoint.at(1000);

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void aDerivationBeforeTheStartHidesNoLaterOne() {
    Deployment program = deployWithoutGuards();
    fleet.scan("A", "d000", 100, "arrive");
    fleet.scan("A", "d001", 200, "arrive");
    fleet.close(2000, "d000", "d001");
    fleet.settle();
    restartTallies();
    fleet.scan("A", "d001", 5000, "arrive");

    assertThat(fleet.answers("t0", program)).containsExactly(List.of("A"));
    assertThat(ann.now("roams").requestedStart()).isEqualTo(START);
  }

  /** A node of the earlier build does not know the topic, and could not read the new plan. */
  @Test
  void thePlanStaysUntilTheLastNodeIsUpgraded() {
    Deployment program = deployWithoutGuards();
    Runnable upgrade =
        fleet.world.network().lose(it -> it.topic() == Topic.REVISIONS && it.to().equals("d001-b"));
    restartTallies();
    assertThat(ann.now("roams")).isEqualTo(program);

    upgrade.run();
    fleet.settle();
    assertThat(ann.now("roams").options().plan()).isNotEqualTo(program.options().plan());
  }

  @Test
  void thePlansOfThisBuildStay() {
    ann.deploy("roams", ROAMS, START);
    ann.replace(ann.now("roams"), ScriptedFleet.QUIET.replace("quiet", "roams"), 3000);
    ann.replace(ann.now("roams"), ROAMS, 4000);
    assertThat(ann.now("roams").startPoint().scope().predecessors()).isNotEmpty();
    Deployment program = ann.now("roams");
    restartTallies();

    assertThat(ann.now("roams")).isEqualTo(program);
  }

  private Deployment deployWithoutGuards() {
    CompiledProgram plain =
        CompiledProgram.compile(
                ScriptedFleet.SCHEMA, 1, new Source("roams", ROAMS), StartPoint.BEGINNING)
            .orElseThrow();
    var lookBack = new LookBack(START, plain.lookBack().readsFrom());
    fleet.catalog.apply(
        new Change.AddProgram("roams", ROAMS, 0, true)
            .with(new CompiledProgram(lookBack, plain.outline(), plain.plan())));
    fleet.settle();
    return ann.now("roams");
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
