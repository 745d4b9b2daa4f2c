package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A write-off changes nothing that a subscriber has had, at any node (W12). */
class WriteOffPastTest {
  private static final long HOUR = ScriptedFleet.HOUR;
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");
  static final String COUNT =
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
  void afterTheLossOfEveryTallyDiskItIsAnnouncedAsGoneAndLaterCountsCome() {
    Deployment program = countBothSitesAndWriteOneOff();
    String cursor = fleet.events("t2", program, Optional.empty()).getLast().cursor();
    loseEveryTallyDisk();
    fleet.scans(List.of("C", "D", "E"), "d000", 5 * HOUR, "arrive");
    fleet.close(7 * HOUR, "d000");
    fleet.world.run(30_000);

    for (String node : TALLIES) {
      assertThat(fleet.events(node, program, Optional.empty()))
          .hasExactlyElementsOfTypes(Tally.Expired.class, Tally.Answer.class, Tally.Progress.class);
      assertThat(admin.rowsAt(node, program)).containsExactly("3 v1");
    }
    assertThat(ScriptedFleet.rowsOf(fleet.events("t2", program, Optional.of(cursor))))
        .containsExactly(List.of(3L, 5 * HOUR));
  }

  @Test
  void aShardThatIsRebuiltGoesOnFromAProgressBeyondTheLostFacts() {
    Deployment program = countBothSitesAndWriteOneOff();
    fleet.scans(List.of("C", "D", "E"), "d000", 5 * HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    loseBothTwins();
    fleet.close(7 * HOUR, "d000");
    fleet.world.run(30_000);

    TALLIES.forEach(
        node -> assertThat(admin.rowsAt(node, program)).containsExactly("2 v1", "3 v1"));
  }

  @Test
  void aShardThatIsRebuiltWhileItNeedsTheLostFactsRaisesNoFalseAlert() {
    Deployment missing = admin.deploy("missing", ScriptedFleet.example("missing"));
    fleet.scan("A", "d000", 2_000, "arrive");
    fleet.scan("A", "d001", 3_000, "delivered");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.settle();
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    writeOff();
    loseBothTwins();
    fleet.close(40 * HOUR, "d000");
    fleet.world.run(30_000);

    List<Tally.Event> events = fleet.events("t0", missing, Optional.empty());
    assertThat(ScriptedFleet.rowsOf(events)).isEmpty();
    assertThat(events.getLast()).asString().contains("facts of d001 that are written off");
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
  void soDoesOneThatTheirProgressCoversByThen() {
    Deployment program = admin.deploy("hit", Reviser.hits("damaged"));
    fleet.close(500, "d000", "d001");
    fleet.world.run(20_000);
    var without = fleet.tally("t2").disk().copy();
    loseWhatOnlyT2Has(() -> fleet.scan("A", "d001", 2_000, "damaged"));
    var with = fleet.tally("t2").disk().copy();
    fleet.tally("t2").restore(without);
    fleet.tally("t2").start();
    fleet.settle();
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    long begun = fleet.catalog.fleet().version();
    fleet.world.runUntil(() -> fleet.catalogOf("t2").current().version() == begun, 5_000);
    fleet.catalog.setCutOff("t2", true);
    fleet.scan("B", "d000", HOUR, "damaged");
    fleet.close(3 * HOUR, "d000");
    fleet.world.run(30_000);
    assertThat(admin.progressAt("t0", program)).isEqualTo(3 * HOUR);
    assertThat(admin.rowsAt("t0", program)).containsExactly("B v1");

    fleet.tally("t2").restore(with);
    fleet.catalog.setCutOff("t2", false);
    fleet.tally("t2").start();
    fleet.world.run(20_000);

    TALLIES.forEach(
        node -> assertThat(admin.rowsAt(node, program)).containsExactlyInAnyOrder("A v1", "B v1"));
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
  void aProgramIsNotEvaluatedAfreshUntilItsLookBackHasPassedTheLostFacts() {
    Deployment program = countBothSitesAndWriteOneOff();
    String longer = COUNT.replace("1h", "4h");
    for (Change afresh :
        List.of(
            new Change.ResumeProgram(program.id(), 2, Optional.empty()),
            new Change.SetPriority(program.id(), Priority.BACKGROUND, Optional.empty()))) {
      assertThat(Transition.of(fleet.catalog.fleet(), afresh).outcome())
          .isEqualTo(Catalog.Outcome.REFUSED);
    }
    assertThat(admin.replace(program, longer, 3 * HOUR))
        .isInstanceOf(ReplaceOutcome.CannotStart.class)
        .asString()
        .contains("of d001 with a clock up to 1970-01-01T02:00:00Z are written off");
    assertThat(MissingFacts.ofRun(fleet.catalog.fleet(), program.origin(), 2 * HOUR)).isPresent();
    assertThat(MissingFacts.ofRun(fleet.catalog.fleet(), program.origin(), 2 * HOUR + 1)).isEmpty();

    assertThat(admin.replace(program, longer, 24 * HOUR)).isInstanceOf(ReplaceOutcome.Done.class);
    TALLIES.forEach(node -> assertThat(admin.rowsAt(node, program)).containsExactly("2 v1"));
  }

  @Test
  void aSinceAcceptsTheWriteOffAlsoForAReaderOfSeveralTables() {
    fleet.scan("A", "d000", 2_000, "arrive");
    fleet.close(HOUR, "d000", "d001");
    fleet.settle();
    assertThat(admin.putRegion("moved", HOUR)).isEqualTo(Reviser.done(HOUR));
    fleet.scan("C", "d000", HOUR + 1, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    admin.deploy("scans", COUNT);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    writeOff();
    String moved =
        """
        .decl seen(parcel: symbol, at: time)
        .output seen
        seen(p, t) :- scan{parcel: p, depot: d, at: t}, region(d, "moved").
        """;

    admin.tryToDeploy("unwarned", moved, StartPoint.BEGINNING);
    admin.tryToDeploy("moved", moved, StartPoint.hidingBefore(0));

    assertThat(fleet.catalog.fleet().programs()).containsOnlyKeys("scans", "moved");
    assertThat(admin.rowsAt("t0", admin.now("moved"))).containsExactly("C v2");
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
    Runnable mend =
        fleet.world.network().lose(one -> one.topic() == Topic.COPY && one.from().equals("t2"));
    fleet.tally("t0").start();
    fleet.tally("t1").start();
    fleet.settle();
    mend.run();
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

  private void loseBothTwins() {
    fleet.settle();
    List.of("t0", "t1").forEach(node -> fleet.tally(node).wipe());
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
    fleet.world.run(60_000);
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
