package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program that forgot to join on the parcel is suspended, and its author mends it. */
class ReplacedRunawayTest {
  private static final String PAIRS =
      """
      .decl o(parcel: symbol, at: time) .output o
      o(p, t) :- scan{parcel: p, at: t, status: "arrive"}, scan{parcel: %s, at: u, status: "depart"},
          t < u, u <= t + 9h, i = range(0, 10000), contains(cat(p, "!", to_string(i)), cat(%s, "!0"))%s.
      """;
  private static final String WAITS = ", !{ scan{parcel: p, at: v}, u < v, v <= u + 1h }";

  private final ScriptedFleet fleet =
      new ScriptedFleet(2, 2, 1, new Quotas(200_000, 64 << 10, 40), _ -> 1 << 30);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void itsRulesStopAndNoRowIsLost() {
    assertThat(runAwayAndReplace(WAITS, "")).isEmpty();

    assertThat(fleet.tally("t0").node().suspended(ann.now("p"))).isEmpty();
    assertThat(ann.progressAt("t0", ann.now("p"))).isEqualTo(20 * HOUR);
    assertThat(ann.rowsAt("t0", ann.now("p"))).containsExactly("P7 v2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatHasAnsweredPastItsProgressCatchesUpFromThereUnlessThatIsGivenUp(boolean handover) {
    Deployment program = ann.deploy("p", PAIRS.formatted("q", "q", ""));
    fleet.scan("P1", "d000", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.scan("P1", "d001", 3 * HOUR, "depart");
    fleet.world.run(20_000);
    fleet.scans(parcels("P"), "d000", 2 * HOUR + 1, "arrive");
    fleet.scans(parcels("Q"), "d001", 3 * HOUR, "depart");
    fleet.world.run(20_000);
    assertThat(fleet.tally("t0").node().suspended(program)).isPresent();

    String mended = PAIRS.formatted("p", "p", "");
    fleet.scan("P8", "d001", 2 * HOUR + 2, "depart");
    ReplaceOutcome outcome =
        handover
            ? ann.replace(program, mended, 3 * HOUR)
            : ann.replaceWithoutHandover(program, mended, OptionalLong.of(3 * HOUR));
    assertThat(outcome).isEqualTo(Reviser.done(3 * HOUR, "p"));
    assertThat(((ReplaceOutcome.Done) outcome).warnings())
        .hasSize(handover ? 0 : 1)
        .allMatch(text -> text.contains("after " + 2 * HOUR + " and up to " + 3 * HOUR));
    fleet.scan("P7", "d001", 4 * HOUR, "depart");
    fleet.close(20 * HOUR, "d000", "d001");
    fleet.world.run(20_000);
    assertThat(ann.rowsAt("t0", ann.now("p"))).anyMatch(row -> row.startsWith("P7"));
    assertThat(ann.rowsAt("t0", ann.now("p")).contains("P8 v2")).isEqualTo(handover);
    assertThat(ann.progressAt("t0", ann.now("p")))
        .as("the mended version's progress")
        .isEqualTo(20 * HOUR);
  }

  /** Gives the warnings. */
  private List<String> runAwayAndReplace(String more, String moreWhenMended) {
    Deployment program = ann.deploy("p", PAIRS.formatted("q", "q", more));
    fleet.scans(parcels("P"), "d000", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.settle();
    fleet.scans(parcels("Q"), "d001", 3 * HOUR, "depart");
    fleet.world.run(20_000);
    assertThat(fleet.tally("t0").node().suspended(program)).isPresent();

    ReplaceOutcome outcome = ann.replace(program, PAIRS.formatted("p", "p", moreWhenMended));
    assertThat(outcome).isEqualTo(Reviser.done(2 * HOUR, "p"));
    fleet.scan("P7", "d001", 4 * HOUR, "depart");
    fleet.close(20 * HOUR, "d000", "d001");
    fleet.world.run(20_000);
    return ((ReplaceOutcome.Done) outcome).warnings();
  }

  private static List<String> parcels(String prefix) {
    return IntStream.range(0, 30).mapToObj(i -> prefix + i).toList();
  }
}
