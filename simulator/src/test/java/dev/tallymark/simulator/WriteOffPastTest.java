package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.WrittenOffSites;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A write-off changes nothing that a subscriber has had, at any node (W12). */
class WriteOffPastTest {
  private static final long HOUR = ScriptedFleet.HOUR;
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");
  private static final String COUNT =
      """
      .decl hour(hour: time)
      hour(w) :- scan{at: t}, w = bucket(t, 1h).
      .decl scans(n: number, hour: time)
      .output scans
      scans(n, w) :- hour(w), n = count : { scan{at: t}, w <= t, t < w + 1h }.
      """;

  /** Node t2 has no twin. */
  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);

  private final Reviser admin = new Reviser(fleet, "t0");

  @Test
  void aCountThatOneNodeHadDeliveredIsTheOnlyOneAtEveryNode() {
    Deployment program = admin.deploy("scans", COUNT);
    loseWhatOnlyT2Has(
        () -> {
          fleet.scan("A", "d000", 2_000, "arrive");
          fleet.scan("B", "d001", 2_000, "arrive");
          fleet.close(2 * HOUR, "d000", "d001");
        });
    assertThat(admin.rowsAt("t2", program)).containsExactly("2 v1");
    // The twins go on well before the other nodes have its answers.
    fleet.world.after(
        6_000,
        fleet.world.network().lose(one -> one.topic() == Topic.COPY && one.from().equals("t2")));

    writeOff();

    for (String node : TALLIES) {
      assertThat(admin.rowsAt(node, program)).containsExactly("2 v1");
      assertThat(admin.progressAt(node, program)).isEqualTo(3 * HOUR);
    }
  }

  /** No disk is left that has the count, or the facts behind it. */
  @Test
  @KnownBug("the count that was delivered")
  void andItOutlastsTheLossOfEveryTallyDisk() {
    Deployment program = countBothSitesAndWriteOneOff();
    loseEveryTallyDisk();

    assertThat(admin.rowsAt("t2", program))
        .as("the count that was delivered")
        .containsExactly("2 v1");
  }

  @Test
  void theCountThatTakesItsPlaceIsLabeledAndIsNotSentToASubscriberThatResumes() {
    Deployment program = countBothSitesAndWriteOneOff();
    String cursor = fleet.events("t2", program, Optional.empty()).getLast().cursor();
    loseEveryTallyDisk();

    assertThat(ScriptedFleet.rowsOf(fleet.events("t2", program, Optional.of(cursor)))).isEmpty();
    assertThat(WriteOffTest.labelsOf(fleet.events("t2", program, Optional.empty())).values())
        .containsExactly(List.of("d001"));
  }

  @Test
  void anAnswerOfANodeThatWasAwayComesToTheOthersWhenItIsBack() {
    Deployment program = admin.deploy("hit", Reviser.hits("damaged"));
    loseWhatOnlyT2Has(() -> fleet.scan("A", "d001", 2_000, "damaged"));
    fleet.tally("t2").crash();

    writeOff();
    assertThat(admin.progressAt("t0", program)).isEqualTo(1_000);
    fleet.tally("t2").start();
    fleet.world.run(20_000);

    TALLIES.forEach(node -> assertThat(admin.progressAt(node, program)).isEqualTo(3 * HOUR));
    TALLIES.forEach(node -> assertThat(admin.rowsAt(node, program)).containsExactly("A v1"));
  }

  @Test
  void aCountThatOnlyASilentNodeHadDeliveredIsTheOnlyOneToo() {
    Deployment program = admin.deploy("scans", COUNT);
    loseWhatOnlyT2Has(
        () -> {
          fleet.scan("A", "d000", 2_000, "arrive");
          fleet.scan("B", "d001", 2_000, "arrive");
          fleet.close(2 * HOUR, "d000", "d001");
        });
    fleet.tally("t2").crash();

    writeOff();
    fleet.tally("t2").start();
    fleet.world.run(20_000);

    TALLIES.forEach(node -> assertThat(admin.rowsAt(node, program)).containsExactly("2 v1"));
  }

  @Test
  void aSilentNodeThatIsRemovedIsNotWaitedFor() {
    Deployment program = admin.deploy("scans", COUNT);
    fleet.catalog.apply(new Change.AddTally("t3"));
    loseWhatOnlyT2Has(() -> {});
    writeOff();
    assertThat(admin.progressAt("t0", program)).isEqualTo(1_000);
    var silent = new ArrayList<String>();
    fleet.tally("t0").call(node -> node.replacements().findSilentNodes(silent::addAll));
    fleet.settle();
    assertThat(silent).containsExactly("t3");

    fleet.catalog.apply(new Change.RemoveTally("t3"));
    fleet.settle();

    TALLIES.forEach(node -> assertThat(admin.progressAt(node, program)).isEqualTo(3 * HOUR));
  }

  @Test
  void aNodeThatLosesItsDiskLaterNeedsOnlyOneOther() {
    Deployment program = admin.deploy("scans", COUNT);
    loseWhatOnlyT2Has(() -> {});
    writeOff();
    fleet.tally("t2").crash();
    fleet.wipeAndStart("t1");
    fleet.world.run(30_000);
    fleet.tally("t0").crash();

    fleet.close(5 * HOUR, "d000");
    fleet.settle();

    assertThat(admin.progressAt("t1", program)).isEqualTo(5 * HOUR);
  }

  @Test
  void aProgramThatIsEvaluatedAfreshGivesNothingBelowItsProgress() {
    Deployment program = admin.deploy("scans", COUNT);
    fleet.scan("A", "d000", 2_000, "arrive");
    fleet.scan("B", "d001", 2_000, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.world.run(20_000);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    writeOff();
    WrittenOffSites lost = WrittenOffSites.of(fleet.catalog.fleet());
    assertThat(lost.missedBy(program, 2 * HOUR)).containsExactly("d001");
    assertThat(lost.missedBy(program, 2 * HOUR + 1)).isEmpty();

    fleet.catalog.apply(new Change.ResumeProgram(program.id(), 2, Optional.empty()));
    fleet.world.run(20_000);

    assertThat(lost.missedBy(admin.now("scans"), 0)).isEmpty();
    TALLIES.forEach(node -> assertThat(admin.rowsAt(node, program)).containsExactly("2 v1"));
  }

  /** The site d001 is destroyed, and the twins' nodes go back to before these events. */
  private void loseWhatOnlyT2Has(Runnable events) {
    fleet.close(1_000, "d000", "d001");
    fleet.world.run(20_000);
    var first = fleet.tally("t0").disk().copy();
    var second = fleet.tally("t1").disk().copy();
    events.run();
    fleet.world.run(2_000);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.tally("t0").restore(first);
    fleet.tally("t1").restore(second);
    fleet.tally("t0").start();
    fleet.tally("t1").start();
    fleet.settle();
  }

  private Deployment countBothSitesAndWriteOneOff() {
    Deployment program = admin.deploy("scans", COUNT);
    fleet.scan("A", "d000", 2_000, "arrive");
    fleet.scan("B", "d001", 2_000, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.settle();
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    writeOff();
    assertThat(admin.rowsAt("t2", program)).containsExactly("2 v1");
    return program;
  }

  private void loseEveryTallyDisk() {
    TALLIES.forEach(node -> fleet.tally(node).wipe());
    TALLIES.forEach(node -> fleet.tally(node).start());
    fleet.world.run(60_000);
  }

  private void writeOff() {
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.close(3 * HOUR, "d000");
    fleet.world.run(30_000);
  }
}
