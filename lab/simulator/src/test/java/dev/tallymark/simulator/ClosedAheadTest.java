package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Mark;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A depot closes ahead to its reopening, and is switched off the moment that it says it may be. */
class ClosedAheadTest {
  private static final long REOPENING = 72 * HOUR;

  /** Each depot counts for itself, so the depots' stage keeps state. */
  private static final String HOURLY =
      """
      .decl hourly(hour: time, n: number)
      .output hourly
      hourly(h, n) :- scan{at: t}, h = bucket(t, 1h), n = count : { scan{at: u}, h <= u, u < h + 1h }.
      """;

  private static final String IDLE =
      """
      .decl idle(depot: symbol, hour: time)
      .output idle
      idle(d, h) :- route_stop(_, d), tick(1h, h), !{ scan{depot: d, at: u}, h - 1h < u, u <= h }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 2);

  @Test
  void twinsThatRestartStillHaveTheClose() {
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.scans(List.of("lost", "found"), "d000", HOUR, "arrive");
    fleet.scan("found", "d001", 2 * HOUR, "arrive");
    switchOff();
    List.of("t0", "t1").forEach(node -> fleet.tally(node).powerCut());
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());

    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t1", missing))
        .containsExactlyInAnyOrder(
            List.of("lost", "d000", HOUR), List.of("found", "d001", 2 * HOUR));
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().isWhole()).isTrue();
  }

  @Test
  void onASlowLineARepeatedCallComesToSaySaved() {
    var _ = fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.settle();
    new SlowLine(fleet, "d001").setDelay(700);
    var saved = new Depot.ClosedAheadReply(new Depot.Closed(REOPENING), true, true);
    var streams = IntStream.range(0, ScriptedFleet.SCHEMA.streams().size()).boxed().toList();
    var replies = new ArrayList<Depot.Reply>();

    for (int call = 0; call < 20 && !replies.contains(saved); call++) {
      replies.clear();
      fleet.member("d001-a").call(node -> node.closeAhead(REOPENING, streams, replies::add));
      fleet.world.runUntil(() -> !replies.isEmpty(), 10_000);
    }

    assertThat(replies).containsExactly(saved);
  }

  @Test
  void aProgramThatReadsOnlyLaterFactsDoesNotWaitForIt() {
    // The time of day says nothing of the facts where closes are made by hand.
    fleet.world.setWallMillis(1_000 * HOUR);
    fleet.scan("early", "d001", 2 * HOUR, "arrive");
    switchOff();
    Deployment hourly = deploySince("hourly", HOURLY, 3 * HOUR);

    fleet.scans(List.of("a", "b"), "d000", 3 * HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");

    assertThat(fleet.answers("t0", hourly)).containsExactly(List.of(3 * HOUR, 2L));
    var answer = (Tally.Answer) fleet.events("t0", hourly, Optional.empty()).getFirst();
    assertThat(
            ((Tally.Marks) fleet.tally("t0").node().evidence(answer.seal().orElseThrow())).marks())
        .contains(new Tally.Witness("d001", "scan", new Mark(REOPENING, 1)));

    site("d001").forEach(node -> fleet.member(node).start());
    fleet.scan("c", "d001", 73 * HOUR, "arrive");
    fleet.close(75 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t1", hourly))
        .containsExactly(List.of(3 * HOUR, 2L), List.of(73 * HOUR, 1L));
  }

  @Test
  void aProgramThatReadsItsFactsWaitsUntilItIsBack() {
    fleet.scan("last", "d001", 3 * HOUR, "arrive");
    switchOff();
    Deployment hourly = deploySince("hourly", HOURLY, 3 * HOUR);

    fleet.scan("a", "d000", 3 * HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    assertThat(fleet.answers("t0", hourly)).isEmpty();

    site("d001").forEach(node -> fleet.member(node).start());
    assertThat(fleet.answers("t0", hourly)).containsExactly(List.of(3 * HOUR, 2L));
  }

  @Test
  void aNewProgramFindsItIdleWhileItIsOff() {
    switchOff();
    Deployment idle = deploySince("idle", IDLE, 70 * HOUR);
    fleet.close(REOPENING, "d000");

    assertThat(fleet.answers("t0", idle))
        .contains(List.of("d001", 71 * HOUR), List.of("d000", 71 * HOUR));
  }

  private void switchOff() {
    fleet.closeAhead(REOPENING, "d001");
    site("d001").forEach(node -> fleet.member(node).powerCut());
  }

  private Deployment deploySince(String name, String source, long since) {
    fleet.catalog.apply(new Change.AddProgram(name, source, since, true));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }
}
