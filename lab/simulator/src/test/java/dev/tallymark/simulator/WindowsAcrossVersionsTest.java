package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.replace.NewSource;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.why.Explanation;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Windows that overlap get one total each, for answers and for {@code why}. */
class WindowsAcrossVersionsTest {
  private static final String SLIDING =
      """
      .decl o(start: time, scans: number) .output o
      o(w, n) :- scan{at: t, status: "STATUS"}, w = hop(t, 3h, 1h),
          n = count : { scan{at: u, status: "STATUS"}, w <= u, u < w + 3h }.
      """;
  private static final String DEPARTURES = SLIDING.replace("STATUS", "depart");
  private static final String ARRIVALS = SLIDING.replace("STATUS", "arrive");

  @Test
  void eachSlidingWindowGetsOneRow() {
    var fleet = new ScriptedFleet(2, 2, 1);
    var ann = new Reviser(fleet, "t0");
    ann.replace(ann.deploy("p", DEPARTURES), ".late scan 2h\n" + ARRIVALS, 10 * HOUR);
    var stored = new Out();
    ann.now("p").write(stored);
    assertThat(Deployment.read(new In(stored.toBytes()))).isEqualTo(ann.now("p"));

    fleet.scans(List.of("A", "B"), "d000", 9 * HOUR, "depart");
    fleet.scan("C", "d000", 9 * HOUR, "arrive");
    fleet.close(50 * HOUR, "d000", "d001");
    fleet.world.run(20_000);

    assertThat(fleet.answers("t1", ann.now("p")))
        .containsExactlyInAnyOrder(
            List.of(7 * HOUR, 2L), List.of(8 * HOUR, 1L), List.of(9 * HOUR, 1L));
    assertThat(ann.now("p").earlierRuns()).isEmpty();
  }

  @Test
  void whyDerivesWhatCaughtUpAndNothingThatDidNot() {
    var fleet =
        new QuestionFleet(
            1, ".stream scan(depot: symbol owner, at: time clock, status: symbol)", Map.of(), 1);
    Deployment first = fleet.deploy("p", DEPARTURES, StartPoint.BEGINNING);
    var next =
        new NewSource(
            "p",
            first.origin(),
            ".late scan 2h\n" + ARRIVALS,
            0,
            LocalWork.AT_DEPOTS,
            OptionalLong.of(10 * HOUR),
            "ann",
            0);
    fleet.world.run(5_000);
    ReplaceOutcome outcome =
        fleet.await(
            (node, done) -> node.tally().replacements().replace(node.catalog(), next, done));
    assertThat(outcome).isEqualTo(Reviser.done(10 * HOUR, "p"));
    fleet.play(new Fact("scan", "d000", 9 * HOUR, List.of("d000", 9 * HOUR, "arrive")));
    fleet.closeAll(50 * HOUR, "d000", "d001", "d002");
    fleet.world.run(5_000);

    Deployment now = requireNonNull(fleet.catalog.fleet().programs().get("p"));
    assertThat(fleet.why(now, "o", Map.of("start", 8 * HOUR)).verdict())
        .isEqualTo(Explanation.Verdict.DERIVED);
    assertThat(fleet.why(now, "o", Map.of("start", 6 * HOUR)).verdict())
        .isEqualTo(Explanation.Verdict.NO_CANDIDATE);
  }
}
