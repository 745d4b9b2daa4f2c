package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Quotas;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A program that never comes to rest should not keep the twins from saving the others. */
class RunawayBesideExpiryTest {
  /** It tries each pair of packings, and reads no scan. */
  private static final String RUNAWAY =
      """
      .decl last(item: symbol, at: time)
      last(i, t) :- packed{item: i, at: t}, !{ packed{item: i, at: u}, t < u, u <= t + 1h }.
      .decl o(at: time) .output o
      o(t) :- last(_, t), last(_, u), (t * u) % 1000003 = 1000004 + t - t.
      """;

  private static final String ENDLESS_ROW =
      """
      .decl last(item: symbol, at: time)
      last(i, t) :- packed{item: i, at: t}, !{ packed{container: i, at: u}, t < u, u <= t + 1h }.
      .decl o(at: time) .output o
      o(t) :- last(i, t), n = range(0, 1000000000000 + strlen(i)), n < 0.
      """;

  @Test
  void scansExpireBesideAProgramThatRests() {
    assertThat(aScanExpiresBeside(Reviser.hits("never"))).isTrue();
  }

  @Test
  void andBesideARunaway() {
    assertThat(aScanExpiresBeside(RUNAWAY)).as("the scans beside a runaway").isTrue();
  }

  @Test
  void andBesideOneThatNeverEndsARowWhichIsSuspended() {
    var quotas = new Quotas(100_000, 128 << 20, 40);
    var fleet = new ScriptedFleet(1, 2, 1, quotas, _ -> 1 << 30);
    assertThat(aScanExpiresBeside(ENDLESS_ROW, 1_000, 50, fleet)).isTrue();
  }

  private static boolean aScanExpiresBeside(String program) {
    return aScanExpiresBeside(program, 12_000, 1_000, new ScriptedFleet(1, 2, 1));
  }

  private static boolean aScanExpiresBeside(
      String program, int items, long turnMillis, ScriptedFleet fleet) {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.deploy("seen", Reviser.hits("arrive"));
    var other = fleet.deploy("other", program);
    // Work takes no virtual time, so the turns are spaced out.
    fleet.busyThreads.slowDown(turnMillis);
    List<byte[]> packings =
        IntStream.range(0, items)
            .mapToObj(i -> Values.encode(List.of("I" + i, "bag", "d000", HOUR + i)))
            .toList();
    int packed = ScriptedFleet.SCHEMA.streamNumber("packed");
    fleet.member("d000-a").call(node -> node.append(packed, packings, false, _ -> {}));
    fleet.settle();
    fleet.close(3 * HOUR, "d000");
    fleet.settle();
    CommittedLog log = fleet.member("d000-a").node().log();
    fleet.scan("P", "d000", 4 * HOUR, "arrive");
    long afterScan = log.length();
    fleet.close(20 * HOUR, "d000");
    fleet.world.run(60_000);
    boolean hasExpired = log.start() >= afterScan;
    fleet.catalog.apply(new Change.RemoveProgram(other.origin()));
    fleet.world.run(60_000);
    assertThat(log.start()).as("once it is deleted").isGreaterThanOrEqualTo(afterScan);
    return hasExpired;
  }
}
