package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Every tally disk is lost, with a count of two sites' scans, before one site is written off. */
class WriteOffAfterLostDisksTest {
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");

  private final ScriptedFleet fleet = ScriptedFleet.withRealCatalog(2, 3);

  @Test
  void noOtherCountTakesItsPlaceAndTheLossIsAnnounced() {
    Deployment program = countBothSites();
    destroySite();
    loseEveryTallyDisk();
    writeOff();

    assertGoesOnAfterAnAnnouncedLoss(program);
  }

  @Test
  void norIfTheDisksAreLostWhileTheWriteOffIsUnderWay() {
    Deployment program = countBothSites();
    destroySite();
    Runnable mend = fleet.world.network().lose(message -> message.topic() == Topic.COPY);
    writeOff();
    assertThat(
            WrittenOffSites.of(fleet.catalogOf("d000-a").current()).newest().map(WriteOff::holds))
        .contains(false);
    mend.run();
    loseEveryTallyDisk();

    assertGoesOnAfterAnAnnouncedLoss(program);
  }

  @Test
  void norIfTheSiteHadClosedBeyondAllOthers() {
    String source =
        """
      .decl o(n: number, at: time) .output o
      o(n, w) :- tick(1h, w), w = 5h, n = count : { scan{depot: "d001", at: t}, w <= t, t < w + 1h }.
      """;
    Deployment own =
        requireNonNull(
            fleet.propose(new Change.AddProgram("own", source, 0, true)).programs().get("own"));
    Deployment ofAll = countBothSites();
    fleet.scan("F", "d001", 5 * HOUR, "arrive");
    fleet.close(6 * HOUR, "d001");
    assertThat(fleet.answers("t2", own)).containsExactly(List.of(1L, 5 * HOUR));
    destroySite();
    loseEveryTallyDisk();
    writeOff();

    assertGoesOnAfterAnAnnouncedLoss(ofAll);
    assertThat(fleet.answers("t2", own)).isEmpty();
    assertThat(fleet.tally("t2").node().suspended(own)).isPresent();
  }

  private void assertGoesOnAfterAnAnnouncedLoss(Deployment program) {
    fleet.scans(List.of("C", "D", "E"), "d000", 5 * HOUR, "arrive");
    fleet.close(7 * HOUR, "d000");
    fleet.world.run(30_000);

    for (String node : TALLIES) {
      List<Tally.Event> events = fleet.events(node, program, Optional.empty());
      assertThat(ScriptedFleet.rowsOf(events)).containsExactly(List.of(3L, 5 * HOUR));
      assertThat(events.getFirst()).isInstanceOf(Tally.Expired.class);
    }
  }

  @Test
  void nothingIsGivenUpIfTheSiteWasHeardAgainInBetween() {
    Deployment program = countBothSites();
    loseEveryTallyDisk();
    destroySite();
    fleet.scan("C", "d000", 3 * HOUR, "arrive");
    fleet.close(7 * HOUR, "d000");

    writeOff();

    assertThat(fleet.answers("t2", program))
        .containsExactly(List.of(2L, 0L), List.of(1L, 3 * HOUR));
  }

  @Test
  void aProgramThatIsAddedAfterTheLossHasNothingToContradict() {
    countBothSites();
    destroySite();
    loseEveryTallyDisk();
    Deployment later = deploy("later");

    writeOff();

    assertThat(fleet.answers("t2", later)).containsExactly(List.of(1L, 0L));
  }

  private Deployment countBothSites() {
    Deployment program = deploy("scans");
    fleet.scan("A", "d000", 2_000, "arrive");
    fleet.scan("B", "d001", 2_000, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t2", program)).containsExactly(List.of(2L, 0L));
    return program;
  }

  private Deployment deploy(String name) {
    var add = new Change.AddProgram(name, WriteOffPastTest.COUNT, 0, true);
    return requireNonNull(fleet.propose(add).programs().get(name));
  }

  private void destroySite() {
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
  }

  private void loseEveryTallyDisk() {
    TALLIES.forEach(node -> fleet.tally(node).crash());
    TALLIES.forEach(fleet::wipeAndStart);
    fleet.world.run(60_000);
  }

  private void writeOff() {
    var changes = new ArrayList<Change>();
    var asked = new Change.WriteOffSite("d001", "fire", "admin");
    fleet.tally("t0").call(node -> node.replacements().findUnknownPast(asked, changes::add));
    fleet.world.run(10_000);
    fleet.propose(changes.getFirst());
    fleet.world.run(60_000);
  }
}
