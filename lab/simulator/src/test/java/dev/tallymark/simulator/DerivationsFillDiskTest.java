package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What programs derive at a depot must leave its disk to the facts (X5). */
class DerivationsFillDiskTest {
  private static final String LAST =
      """
      .decl last(s: symbol, at: time)
      .output last
      last(%s, t) :- scan{parcel: p, depot: d, at: t},
        !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + 1 }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 1, 1);
  private final Deployment wide =
      fleet.deploy("wide", LAST.formatted("cat(p, \"" + "x".repeat(900) + "\")"));
  private final Deployment narrow = fleet.deploy("narrow", LAST.formatted("p"));

  @Test
  void theProgramThatWritesMuchIsSuspendedOnAShortDisk() {
    scanWithFreeBytes(20 << 20);

    assertThat(fleet.tally("t0").node().suspended(wide).orElse("")).contains("depot's disk");
    assertThat(fleet.tally("t0").node().suspended(narrow)).isEmpty();
    assertThat(fleet.progressOf("t0", narrow)).isEqualTo(125);
  }

  @Test
  void butNotOnOneThatHasRoom() {
    scanWithFreeBytes(1 << 30);

    assertThat(fleet.progressOf("t0", wide)).isEqualTo(125);
  }

  private void scanWithFreeBytes(long free) {
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).disk().setFreeBytes(free));
    for (int at = 10; at <= 120; at += 10) {
      String name = "P" + at + "-";
      fleet.scans(IntStream.range(0, 1_000).mapToObj(i -> name + i).toList(), "d000", at, "arrive");
      fleet.close(at + 5, "d000");
    }
    fleet.settle();
  }
}
