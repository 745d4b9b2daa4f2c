package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.tally.Tally;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The site d001 is destroyed, having sent the twin on t1 more than the twin on t0. */
class WriteOffTest {
  private static final List<Object> EARLY = List.of("early", "d000", HOUR);
  private static final List<Object> LOST = List.of("lost", "d000", 30 * HOUR);
  private static final List<Object> FOUND = List.of("found", "d001", 31 * HOUR);

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));

  @Test
  void answersResumeFromTheTwinThatHadMoreAndAreLabeled() {
    destroySite();
    assertThat(fleet.answers("t0", missing)).containsExactly(EARLY);

    writeOff();

    for (String node : List.of("t0", "t1")) {
      expectAnswers(node);
    }
    List<Tally.Event> events = fleet.events("t0", missing, Optional.empty());
    assertThat(events.getLast())
        .isInstanceOfSatisfying(
            Tally.Progress.class, last -> assertThat(last.writtenOff()).containsExactly("d001"));
    var labeled = (Tally.Answer) events.get(events.size() - 2);
    assertThat(fleet.tally("t1").node().evidence(labeled.seal().orElseThrow()))
        .isEqualTo(
            new Tally.Marks(
                List.of(new Tally.Witness("d000", "scan", new Mark(60 * HOUR, 3))),
                List.of("d001")));
  }

  @Test
  void theTwinThatHadLessCarriesOnAloneWithACopy() {
    destroySite(false);
    writeOff();
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().isWhole()).isTrue();
    fleet.tally("t1").crash();
    fleet.tally("t0").powerCut();
    fleet.tally("t0").start();

    fleet.close(60 * HOUR, "d000");

    expectAnswers("t0");
  }

  @Test
  void itWaitsForATwinThatIsSilent() {
    destroySite();
    fleet.world.run(20_000);
    fleet.tally("t1").crash();
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(60_000);
    assertThat(fleet.answers("t0", missing)).containsExactly(EARLY);

    fleet.tally("t1").start();
    fleet.world.run(20_000);

    expectAnswers("t0");
  }

  @Test
  void aSiteThatReturnsIsHeardByNoTwinAndStopsOnceItKnows() {
    destroySite(false);
    site("d001").forEach(node -> fleet.catalog.setCutOff(node, true));
    writeOff();
    site("d001").forEach(node -> fleet.member(node).start());
    fleet.settle();
    fleet.scan("lost", "d001", 40 * HOUR, "arrive");
    fleet.close(40 * HOUR, "d001");
    fleet.deploy("another", ScriptedFleet.QUIET);

    fleet.close(60 * HOUR, "d000");

    expectAnswers("t0");
    site("d001").forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.settle();
    assertThat(fleet.member("d001-a").node().health()).asString().contains("written off");
  }

  @Test
  void aLaterProgramAndARebuiltShardNameTheSiteForAllTimes() {
    destroySite();
    writeOff();
    Deployment later = fleet.deploy("later", ScriptedFleet.example("missing"));
    assertThat(labels("t0", later)).containsEntry(EARLY, List.of("d001"));

    fleet.wipeAndStart("t0");
    fleet.wipeAndStart("t1");
    fleet.world.run(30_000);

    assertThat(labels("t1", later))
        .containsEntry(EARLY, List.of("d001"))
        .containsEntry(LOST, List.of("d001"));
    assertThat(labels("t1", missing)).as("answers that had rested on the site's facts").isEmpty();
  }

  @Test
  void aSecondWriteOffStopsNoProgram() {
    var three = new ScriptedFleet(3, 2, 2);
    Deployment program = three.deploy("missing", ScriptedFleet.example("missing"));
    three.scan("early", "d000", HOUR, "arrive");
    three.close(2 * HOUR, "d000", "d001", "d002");
    for (String depot : List.of("d001", "d002")) {
      three.world.run(20_000);
      site(depot).forEach(node -> three.member(node).crash());
      three.catalog.apply(new Change.WriteOffSite(depot, "fire", "admin"));
      three.world.run(20_000);
      List.of("t0", "t1").forEach(node -> three.tally(node).powerCut());
      List.of("t0", "t1").forEach(node -> three.tally(node).start());
    }
    three.close(26 * HOUR, "d000");
    three.world.run(20_000);

    assertThat(three.answers("t0", program)).containsExactly(EARLY);
  }

  /** How long a twin keeps rows that no program needs is up to that twin, so none may read them. */
  @Test
  void aLaterProgramReadsNoRowOfTheSiteWhateverATwinStillHolds() {
    destroySite(false);
    writeOff();
    fleet.catalog.apply(
        new Change.AddProgram("later", ScriptedFleet.example("missing"), 30 * HOUR, true));
    Deployment later = requireNonNull(fleet.catalog.fleet().programs().get("later"));
    fleet.world.run(30_000);
    fleet.close(60 * HOUR, "d000");

    assertThat(fleet.answers("t0", later))
        .containsExactlyInAnyOrder(LOST, List.of("found", "d000", 30 * HOUR));
    expectAnswers("t0");
  }

  @Test
  void whatOnlyTheLosingTwinDerivesReachesNeitherTwinOfAnotherShard() {
    var wide = new ScriptedFleet(2, 2, 2);
    Deployment busy = wide.deploy("busy", WriteOffUnderFaultsTest.BUSY);
    List<String> parcels = IntStream.range(0, 20).mapToObj(number -> "p" + number).toList();
    // The twins on t1 win, with a later seal. Only those on t0 get the site's last scans.
    Runnable mend =
        loseFromSite(
            wide,
            message ->
                message.to().equals("t0") && LinkText.isSeal(message.topic(), message.body()));
    wide.close(HOUR, "d001");
    wide.settle();
    Runnable mendToo = loseFromSite(wide, message -> message.to().equals("t1"));
    wide.scans(parcels, "d001", 2 * HOUR, "arrive");
    wide.settle();
    site("d001").forEach(node -> wide.member(node).crash());
    wide.world.run(20_000);
    mend.run();
    mendToo.run();

    // Both have fenced and saved, and t0 goes on deriving, since it does not hear that it has lost.
    // Chance decides the idle lanes, so they choose first, while t0 can still propose its twins.
    Runnable letChoose =
        wide.world
            .network()
            .lose(
                message ->
                    message.topic() == Topic.COPY
                        && LaneShard.read(new In(message.body())).lane().priority()
                            == Priority.NORMAL);
    wide.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    wide.world.run(1_000);
    wide.catalog.setCutOff("t0", true);
    letChoose.run();
    wide.settle();
    wide.scans(parcels, "d000", 3 * HOUR, "arrive");
    wide.scan("p0", "d000", 4 * HOUR, "arrive");
    wide.settle();
    wide.close(100 * HOUR, "d000");

    assertThat(wide.answers("t1", busy)).containsExactly(List.of("d000", 0L, 1L));
  }

  @Test
  void aLostSponsorAdmitsNobody() {
    destroySite();
    writeOff();
    Fleet added =
        Transition.of(fleet.catalog.fleet(), new Change.AddSite("d002", site("d002"), "hash"))
            .fleet();

    assertThat(Transition.of(added, new Change.Admit("d002", 26 * HOUR, "d001")).outcome())
        .isEqualTo(Catalog.Outcome.REFUSED);
    assertThat(Transition.of(added, new Change.Admit("d002", 60 * HOUR, "d000")).outcome())
        .isEqualTo(Catalog.Outcome.CHANGED);
  }

  private void destroySite() {
    destroySite(true);
  }

  private void destroySite(boolean closeTheOther) {
    fleet.scan("early", "d000", HOUR, "arrive");
    fleet.close(26 * HOUR, "d000", "d001");
    fleet.scans(List.of("lost", "found"), "d000", 30 * HOUR, "arrive");
    fleet.settle();
    Runnable mend =
        fleet
            .world
            .network()
            .lose(message -> site("d001").contains(message.from()) && message.to().equals("t0"));
    fleet.scan("found", "d001", 31 * HOUR, "arrive");
    fleet.close(32 * HOUR, "d001");
    fleet.settle();
    site("d001").forEach(node -> fleet.member(node).crash());
    fleet.settle();
    mend.run();
    if (closeTheOther) {
      fleet.close(60 * HOUR, "d000");
    }
  }

  private static Runnable loseFromSite(ScriptedFleet of, Predicate<Envelope> lost) {
    return of.world
        .network()
        .lose(message -> site("d001").contains(message.from()) && lost.test(message));
  }

  private void writeOff() {
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.settle();
  }

  private void expectAnswers(String node) {
    assertThat(labels(node, missing))
        .isEqualTo(Map.of(EARLY, List.of(), LOST, List.of("d001"), FOUND, List.of("d001")));
  }

  private Map<List<Object>, List<String>> labels(String node, Deployment program) {
    fleet.settle();
    return labelsOf(fleet.events(node, program, Optional.empty()));
  }

  /** For each row, the sites whose write-off it rests on. */
  static Map<List<Object>, List<String>> labelsOf(List<Tally.Event> events) {
    var labels = new HashMap<List<Object>, List<String>>();
    for (Tally.Event event : events) {
      if (event instanceof Tally.Answer answer) {
        labels.put(Values.decode(answer.values()), answer.need().writtenOff());
      }
    }
    return labels;
  }
}
