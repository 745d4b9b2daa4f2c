package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every voter's disk goes back to before a program that only one depot has heard of. */
class ReusedIdTest {
  private static final String SEEN =
      """
      .decl seen(parcel: symbol)
      .output seen
      seen(p) :- scan{parcel: p, status: "%s"}.
      """;

  private ScriptedFleet fleet = ScriptedFleet.withRealCatalog(2, 1);

  @Test
  void theDepotDoesNotSendTheLostProgramsTuplesForTheNewOne() {
    Deployment departed = loseAProgramAndUseItsIdAgain();
    // Otherwise the catalog would bring it back before the twin asks.
    Runnable mend = deafen("d001");
    scanAndExpectNothingWrong(departed);

    mend.run();
    fleet.propose(new Change.RemoveProgram(departed.id()));
    assertThat(fleet.answers("t0", add("departed", "depart"))).containsExactly(List.of("gone"));
  }

  @Test
  void norAfterItIsSentTheWholeCatalog() {
    Deployment departed = loseAProgramAndUseItsIdAgain();
    Runnable mend = deafen("d001");
    add("other", "odd");
    // An announcer that has just started remembers no steps.
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.settle();
    mend.run();
    scanAndExpectNothingWrong(departed);

    fleet.propose(new Change.RemoveProgram(departed.id()));
    assertThat(fleet.answers("t0", add("departed", "depart"))).containsExactly(List.of("gone"));
  }

  @Test
  void oneStartFromAnOldDiskUsesNoIdAgainAndHealsByItself() {
    FakeDisk.Copy backup = fleet.tally("t0").disk().copy();
    Runnable mendFirst = deafen("d000");
    Deployment lost = add("arrived", "arrive");
    Runnable mendSecond = deafen("d001");
    fleet.tally("t0").restore(backup);
    mendFirst.run();
    fleet.tally("t0").start();
    fleet.settle();
    Deployment departed = add("departed", "depart");
    mendSecond.run();
    scanAndExpectNothingWrong(departed);

    assertThat(departed.id()).isGreaterThan(lost.id());
    assertThat(fleet.answers("t0", departed)).containsExactly(List.of("gone"));
  }

  @Test
  void aSecondStartFromTheSameOldDiskHealsByItselfToo() {
    Deployment departed = loseAProgramAndUseItsIdAgain();
    scanAndExpectNothingWrong(departed);

    assertThat(fleet.answers("t0", departed))
        .as("the depot is served again")
        .containsExactly(List.of("gone"));
  }

  @Test
  void alsoAfterAWriteOffThatTheProgramHasAccepted() {
    fleet.propose(new Change.AddSite("d002", site("d002"), "a hash"));
    fleet.startDepot("d002");
    fleet.world.run(10_000);
    site("d002").forEach(node -> fleet.member(node).crash());
    fleet.propose(new Change.WriteOffSite("d002", "fire", "admin"));
    fleet.world.run(20_000);

    aSecondStartFromTheSameOldDiskHealsByItselfToo();
  }

  @Test
  void aLostRemovalHealsThoughTheProgramWasChangingItsLane() {
    Deployment departed = add("departed", "depart");
    fleet.scan("gone", "d001", 2, "depart");
    fleet.close(2, "d000", "d001");
    fleet.settle();
    Runnable sendSeals = fleet.loseSeals("d000");
    fleet.propose(new Change.SetPriority(departed.id(), Priority.CRITICAL, Optional.empty()));
    FakeDisk.Copy backup = fleet.tally("t0").disk().copy();
    assertThat(fleet.catalogOf("t0").current().programs().values())
        .allMatch(one -> one.previousRun().isPresent());
    Runnable mendFirst = deafen("d000");
    fleet.propose(new Change.RemoveProgram(departed.origin()));

    Runnable mendSecond = deafen("d001");
    fleet.tally("t0").restore(backup);
    mendFirst.run();
    fleet.tally("t0").start();
    fleet.settle();
    mendSecond.run();
    sendSeals.run();
    fleet.world.run(30_000);
    fleet.scan("later", "d001", 3, "depart");
    fleet.close(5, "d000", "d001");

    assertThat(fleet.answers("t0", departed)).containsExactly(List.of("gone"), List.of("later"));
    assertThat(fleet.progressOf("t0", departed)).isEqualTo(5);
  }

  /** The first is decided at the depot, which has dropped its state. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostRemovalHealsThoughTheProgramsFirstFactsHaveExpired(boolean isLocal) {
    fleet = ScriptedFleet.withRealCatalog(2, 2);
    var tallies = List.of(fleet.tally("t0"), fleet.tally("t1"));
    long hour = ScriptedFleet.HOUR;
    String text = isLocal ? ScriptedFleet.QUIET : ScriptedFleet.example("missing");
    Deployment program =
        requireNonNull(
            fleet.propose(new Change.AddProgram("p", text, 0, true)).programs().get("p"));
    fleet.propose(new Change.Retain(OptionalLong.of(2 * hour), OptionalLong.empty()));
    fleet.scan("expired", "d001", hour, "arrive");
    fleet.scans(List.of("open", "found"), "d001", 5 * hour, "arrive");
    fleet.close(5 * hour, "d000", "d001");
    fleet.world.run(60_000);
    assertThat(fleet.member("d001-a").node().log().start()).isPositive();
    var backups = tallies.stream().map(tally -> tally.disk().copy()).toList();
    Runnable mendFirst = deafen("d000");
    fleet.propose(new Change.RemoveProgram(program.origin()));

    Runnable mendSecond = deafen("d001");
    tallies.forEach(tally -> tally.restore(backups.get(tallies.indexOf(tally))));
    mendFirst.run();
    tallies.forEach(tally -> tally.start());
    fleet.settle();
    mendSecond.run();
    fleet.world.run(60_000);
    fleet.scan("found", "d001", 5 * hour + 1, "arrive");
    fleet.close(40 * hour, "d000", "d001");

    assertThat(fleet.answers("t0", program))
        .map(List::getFirst)
        .containsExactlyInAnyOrder("expired", "open", "found");
    assertThat(fleet.catalogOf("d001-a").current().programs()).containsKey("p");
  }

  @Test
  void aReusedIdHealsThoughTheNewProgramCanHaveNoOther() {
    Deployment departed = loseAProgramAndUseItsIdAgain();
    Runnable mend = deafen("d001");
    fleet.propose(new Change.AddSite("d002", site("d002"), "a hash"));
    fleet.startDepot("d002");
    fleet.scan("burnt", "d002", 1, "arrive");
    fleet.close(3, "d002");
    fleet.world.run(20_000);
    site("d002").forEach(node -> fleet.member(node).crash());
    fleet.propose(new Change.WriteOffSite("d002", "fire", "admin"));
    fleet.world.run(20_000);
    mend.run();
    fleet.world.run(60_000);
    scanAndExpectNothingWrong(departed);

    assertThat(fleet.answers("t0", departed)).containsExactly(List.of("gone"));
  }

  private Deployment loseAProgramAndUseItsIdAgain() {
    FakeDisk.Copy backup = fleet.tally("t0").disk().copy();
    Runnable mendFirst = deafen("d000");
    // Both starts from this backup miss a depot, and so both skip to the same version.
    fleet.tally("t0").restore(backup);
    fleet.tally("t0").start();
    fleet.settle();
    Deployment lost = add("arrived", "arrive");
    Runnable mendSecond = deafen("d001");
    fleet.tally("t0").restore(backup);
    mendFirst.run();
    fleet.tally("t0").start();
    fleet.settle();
    Deployment departed = add("departed", "depart");
    assertThat(departed.id()).isEqualTo(lost.id());
    mendSecond.run();
    return departed;
  }

  private void scanAndExpectNothingWrong(Deployment departed) {
    fleet.settle();
    fleet.scan("still here", "d001", 1, "arrive");
    fleet.scan("gone", "d001", 2, "depart");
    assertThat(fleet.answers("t0", departed)).doesNotContain(List.of("still here"));

    // A twin ignores the tuples of an extract that it does not know, so a false seal is the danger.
    fleet.close(5, "d000", "d001");
    if (!fleet.answers("t0", departed).contains(List.of("gone"))) {
      assertThat(fleet.events("t0", departed, Optional.empty()))
          .noneMatch(event -> event instanceof Tally.Progress progress && progress.through() >= 2);
    }
  }

  private Deployment add(String name, String status) {
    var change = new Change.AddProgram(name, SEEN.formatted(status), 0, true);
    return requireNonNull(fleet.propose(change).programs().get(name));
  }

  private Runnable deafen(String depot) {
    return fleet
        .world
        .network()
        .lose(
            message ->
                message.topic() == Topic.CATALOG
                    && (site(depot).contains(message.to())
                        || site(depot).contains(message.from())));
  }
}
