package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Programs for which the depots derive nothing. */
class FromTheStoreTest {
  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);

  @Test
  void factsThatDifferOnlyInPrivateAreEachCounted() {
    Deployment program =
        deploy(
            """
            .decl scans(parcel: symbol, n: number) .output scans
            scans(p, n) :- scan{parcel: p, at: t}, n = count : { scan{parcel: p, at: u}, t <= u, u <= t + 1h }.""",
            0);

    List.of("kim", "lee", "kim").forEach(signer -> fleet.signedScan("P1", "d000", HOUR, signer));

    assertThat(answers(program)).containsExactly(List.of("P1", 2L));
  }

  @Test
  void aRecursionGoesOnFromBeforeItsStartWhicheverRowComesLast() {
    fleet.scan("early", "d000", HOUR, "depart");
    fleet.scans(List.of("early", "late", "never"), "d001", 2 * HOUR, "arrive");
    Deployment program =
        deploy(
            """
            .decl chain(parcel: symbol, at: time)
            chain(p, t) :- scan{parcel: p, depot: "d000", at: t}.
            chain(p, u) :- chain(p, t), scan{parcel: p, at: u}, t < u, u <= t + 2h.
            .decl seen(parcel: symbol, at: time) .output seen
            seen(p, t) :- chain(p, t).""",
            3 * HOUR);

    fleet.scans(List.of("early", "late", "never"), "d001", 4 * HOUR, "depart");
    fleet.settle();
    fleet.scan("late", "d000", HOUR, "depart");

    assertThat(answers(program))
        .containsExactlyInAnyOrder(List.of("early", 4 * HOUR), List.of("late", 4 * HOUR));
  }

  @Test
  void rowsThatComeWithTheirCloseAreReadBeforeItCountsAsFinished() {
    Deployment program =
        deploy(
            """
            .decl twice(parcel: symbol, at: time)
            .output twice
            twice(p, u) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u, u <= t + 24h.""",
            0);
    fleet.close(HOUR, "d000", "d001");
    fleet.settle();
    fleet.tally("t1").crash();
    fleet.tally("t0").pause();
    fleet.scan("P1", "d000", HOUR + 1, "arrive");
    fleet.scan("P1", "d000", HOUR + 2, "depart");
    fleet.close(HOUR + 2, "d000", "d001");
    fleet.world.run(200);
    fleet.tally("t0").resume();

    assertThat(fleet.answers("t0", program)).containsExactly(List.of("P1", HOUR + 2));
    assertThat(fleet.tally("t0").node().suspended(program)).isEmpty();
  }

  private Deployment deploy(String rules, long start) {
    CompiledProgram compiled =
        CompiledProgram.compile(
                fleet.genesis().schema(),
                new Layout.Fleet(1, LocalWork.ALL_ON_SHARDS),
                new Source("p", rules),
                StartPoint.at(start))
            .orElseThrow();
    assertThat(compiled.outline().extracts()).isEmpty();
    assertThat(compiled.outline().remainder()).isEmpty();
    fleet.catalog.apply(new Change.AddProgram("p", rules, Time.NEVER, false).with(compiled));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get("p"));
  }

  private List<List<Object>> answers(Deployment program) {
    fleet.close(24 * HOUR, "d000", "d001");
    return fleet.answers("t0", program);
  }
}
