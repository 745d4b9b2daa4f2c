package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lane whose arrangements do not fit loses as few programs as it can, and goes on. */
class OutOfRoomTest {
  private static final int READERS = 8;

  /** It keeps every scan with one status for years. */
  private static final String HOARDER =
      """
      .decl first(parcel: symbol)
      .output first
      first(p) :- scan{parcel: p, at: t, status: "rare"}, !{ scan{parcel: p, at: u, status: "%s"}, t < u, u <= t + 1000d }.""";

  private static final String STATELESS =
      """
      .decl seen(parcel: symbol)
      .output seen
      seen(p) :- scan{parcel: p, status: "watched"}.""";

  private int batches;

  @Test
  void theOnlyReaderOfASmallerArrangementGoesBeforeAllTheReadersOfALargerOne() {
    ScriptedFleet fleet = withLittleRoom();
    List<Deployment> many = hoarders(fleet, "popular", READERS);
    Deployment lone = hoarders(fleet, "lonely", 1).getFirst();
    Deployment stateless = fleet.deploy("stateless", STATELESS);

    for (int round = 0; round < 100 && !isSuspended(fleet, lone); round++) {
      scan(fleet, "popular", 2);
      scan(fleet, "lonely", 1);
    }
    fleet.scan("p", "d000", (batches + 1) * HOUR, "watched");

    assertThat(isSuspended(fleet, lone)).isTrue();
    assertThat(many).noneMatch(program -> isSuspended(fleet, program));
    assertThat(fleet.answers("t0", stateless)).containsExactly(List.of("p"));
  }

  @Test
  void programsInTheirBackfillGoBeforeOneThatIsLive() {
    ScriptedFleet fleet = withLittleRoom();
    Deployment live = hoarders(fleet, "live", 1).getFirst();
    scan(fleet, "live", 50);
    scan(fleet, "old", 100);
    assertThat(isSuspended(fleet, live)).isFalse();

    List<Deployment> late = hoarders(fleet, "old", 1);
    fleet.settle();

    assertThat(late).allMatch(program -> isSuspended(fleet, program));
    assertThat(isSuspended(fleet, live)).isFalse();
  }

  @Test
  void rowsThatWouldFillTheDiskCostOneProgramAndNotTheNode() {
    var fleet = new ScriptedFleet(1, 1, 1);
    Deployment large = hoarders(fleet, "large", 1).getFirst();
    Deployment small = hoarders(fleet, "small", 1).getFirst();
    scan(fleet, "large", 30);
    scan(fleet, "small", 15);

    fleet.tally("t0").disk().setFreeBytes(1 << 10);
    scan(fleet, "small", 5);
    fleet.settle();

    assertThat(fleet.tally("t0").node().suspended(large))
        .get()
        .asString()
        .contains("fill the disk");
    assertThat(isSuspended(fleet, small)).isFalse();
  }

  private static ScriptedFleet withLittleRoom() {
    var fleet = new ScriptedFleet(1, 1, 1, Quotas.DEFAULT, _ -> 8 << 20);
    fleet.tally("t0").disk().setScratchCapacity(0);
    return fleet;
  }

  private static List<Deployment> hoarders(ScriptedFleet fleet, String status, int count) {
    return IntStream.range(0, count)
        .mapToObj(number -> fleet.deploy(status + number, HOARDER.formatted(status)))
        .toList();
  }

  private void scan(ScriptedFleet fleet, String status, int count) {
    for (int left = count; left > 0; left--) {
      String prefix = "p".repeat(40) + ++batches + "/";
      List<String> parcels = IntStream.range(0, 500).mapToObj(i -> prefix + i).toList();
      fleet.scans(parcels, "d000", batches * HOUR, status);
      fleet.close(batches * HOUR, "d000");
      fleet.world.run(300);
    }
  }

  private static boolean isSuspended(ScriptedFleet fleet, Deployment program) {
    return fleet.tally("t0").node().suspended(program).isPresent();
  }
}
