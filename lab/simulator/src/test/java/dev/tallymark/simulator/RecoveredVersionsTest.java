package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.hits;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Only a backup has a program, whose first version still owes answers. */
class RecoveredVersionsTest {
  private static final long HOUR = 3_600_000;
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");

  private final ScriptedFleet fleet = ScriptedFleet.withRealCatalog(1, 3);
  private final Reviser admin = new Reviser(fleet, "t1");

  @Test
  void eachVersionGivesTheAnswersOfItsOwnTime() {
    fleet.propose(new Change.AddProgram("early", hits("arrive"), 0, true));
    fleet.settle();
    var siteDisks = new TreeMap<String, FakeDisk.Copy>();
    site("d000").forEach(node -> siteDisks.put(node, fleet.member(node).disk().copy()));
    var source = new Source("hit", hits("arrive"));
    fleet.propose(
        new Change.AddProgram("hit", hits("arrive"), 0, true)
            .with(
                CompiledProgram.compile(ScriptedFleet.SCHEMA, 1, source, StartPoint.BEGINNING)
                    .orElseThrow()));
    fleet.settle();
    assertThat(admin.replace(program(), hits("depart"), 10 * HOUR))
        .isEqualTo(Reviser.done(10 * HOUR, "hit"));
    var backup = new TreeMap<>(fleet.tally("t0").disk().items());
    backup.keySet().removeIf(key -> !Space.CATALOG.has(key));
    TALLIES.forEach(node -> fleet.tally(node).wipe());
    siteDisks.forEach((node, disk) -> fleet.member(node).restore(disk));
    fleet.settle();
    site("d000").forEach(node -> fleet.member(node).start());
    TALLIES.forEach(node -> fleet.tally(node).start());
    fleet.world.run(30_000);
    assertThat(fleet.catalogOf("t1").current().programs()).containsOnlyKeys("early");

    fleet.tally("t0").restore(new FakeDisk.Copy(backup));
    fleet.tally("t0").start();
    fleet.world.run(30_000);

    assertThat(program().earlierRuns()).hasSize(1);
    for (String status : List.of("arrive", "depart")) {
      fleet.scan(status + " before", "d000", 5 * HOUR, status);
      fleet.scan(status + " after", "d000", 15 * HOUR, status);
    }
    fleet.close(20 * HOUR, "d000");
    fleet.world.run(30_000);
    for (String node : TALLIES) {
      assertThat(admin.rowsAt(node, program()))
          .containsExactlyInAnyOrder("arrive before v1", "depart after v2");
      assertThat(admin.progressAt(node, program())).isEqualTo(20 * HOUR);
    }
  }

  private Deployment program() {
    return requireNonNull(fleet.catalogOf("t1").current().programs().get("hit"));
  }
}
