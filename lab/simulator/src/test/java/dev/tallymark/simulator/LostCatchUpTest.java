package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Every tally disk is lost during a catch-up, which reads a site that is written off. */
class LostCatchUpTest {
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");
  private static final String QUIET =
      """
      .decl o(parcel: symbol, at: time) .output o
      o(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + %dh }.
      """;

  private final ScriptedFleet fleet = ScriptedFleet.withRealCatalog(3, 3);

  @Test
  void itsSuspensionSaysSoAndWhatToDo() {
    var source = new Source("p", QUIET.formatted(24));
    fleet.propose(
        new Change.AddProgram("p", source.text(), 0, true)
            .with(
                CompiledProgram.compile(ScriptedFleet.SCHEMA, 1, source, StartPoint.BEGINNING)
                    .orElseThrow()));
    fleet.scan("A", "d002", 20 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001", "d002");
    assertThat(new Reviser(fleet, "t1").replace(program(), QUIET.formatted(12), 40 * HOUR))
        .isEqualTo(Reviser.done(40 * HOUR, "p"));
    site("d002").forEach(node -> fleet.member(node).crash());
    fleet.propose(new Change.WriteOffSite("d002", "fire", "admin"));
    fleet.world.run(30_000);

    TALLIES.forEach(node -> fleet.tally(node).wipe());
    TALLIES.forEach(node -> fleet.tally(node).start());
    var reasons = new TreeSet<String>();
    for (int look = 0; look < 1_200; look++) {
      fleet.world.run(100);
      if (fleet.catalogOf("t1").current().programs().get("p") instanceof Deployment now) {
        now.runs().forEach(run -> fleet.tally("t1").node().suspended(run).ifPresent(reasons::add));
      }
    }

    assertThat(program().source()).isEqualTo(QUIET.formatted(12));
    assertThat(reasons)
        .isNotEmpty()
        .allMatch(reason -> reason.contains("every tally disk") && reason.contains("`since`"));
  }

  private Deployment program() {
    return requireNonNull(fleet.catalogOf("t1").current().programs().get("p"));
  }
}
