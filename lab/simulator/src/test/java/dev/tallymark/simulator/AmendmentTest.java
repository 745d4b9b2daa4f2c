package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.Amendment;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Reply;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A change of programs amends the depots' flows in place. */
class AmendmentTest {
  private static final String SEEN =
      """
      .decl seen(parcel: symbol)
      .output seen
      seen(p) :- scan{parcel: p, status: "%s"}.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 1, 1);
  private final Deployment running = fleet.deploy("running", SEEN.formatted("arrive"));

  @Test
  void aDeployOrARemovalOpensNoFlowAndNamesNoOtherProgram() {
    List<Reply> replies = tapReplies(fleet);
    fleet.scan("lost", "d000", 1, "arrive");
    Deployment missing = fleet.deploy("missing", example("missing"));
    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("lost", "d000", 1L));
    fleet.catalog.apply(new Change.RemoveProgram(missing.origin()));
    fleet.world.run(2_000);

    assertThat(replies).noneMatch(Reply.Open.class::isInstance);
    List<Amendment> amendments =
        replies.stream()
            .filter(Reply.Amend.class::isInstance)
            .map(reply -> Amendment.decode(((Reply.Amend) reply).change()))
            .toList();
    assertThat(amendments)
        .flatMap(one -> one.joining().programs())
        .containsOnly(Order.STORE_READERS);
    assertThat(amendments).flatMap(Amendment::leavingPrograms).containsOnly(Order.STORE_READERS);
    assertThat(amendments).flatMap(Amendment::leavingRows).isNotEmpty();
  }

  @Test
  void aSealFromBeforeTheAmendmentSaysNothingOfTheNewProgram() {
    Runnable mend =
        fleet.world.network().lose(message -> replyIn(message).orElse(null) instanceof Reply.Amend);
    fleet.scan("P", "d000", 1, "depart");
    Deployment added = fleet.deploy("added", SEEN.formatted("depart"));
    fleet.scan("Q", "d000", 2, "arrive");
    fleet.close(HOUR, "d000");
    assertThat(fleet.answers("t0", running)).containsExactly(List.of("Q"));
    assertThat(fleet.events("t0", added, Optional.empty())).isEmpty();

    mend.run();
    assertThat(fleet.answers("t0", added)).containsExactly(List.of("P"));
  }

  @Test
  void aNewProgramIsSentWhatTheFlowSharedBeforeTheTwinRanIt() {
    fleet.scan("old", "d000", 1, "arrive");
    fleet.close(HOUR, "d000");
    fleet.catalog.setCutOff("t0", true);
    fleet.catalog.apply(new Change.AddProgram("added", SEEN.formatted("arrive"), 3 * HOUR, true));
    Deployment added = requireNonNull(fleet.catalog.fleet().programs().get("added"));
    fleet.world.run(2_000);
    fleet.close(2 * HOUR, "d000");
    fleet.scan("P", "d000", 3 * HOUR, "arrive");
    fleet.close(4 * HOUR, "d000");
    assertThat(fleet.answers("t0", running)).hasSize(2);

    fleet.catalog.setCutOff("t0", false);
    assertThat(fleet.answers("t0", added)).containsExactly(List.of("P"));
  }

  @Test
  void aProgramThatReadsOnlyStoredRowsWaitsForNoDepot() {
    fleet.deploy("missing", example("missing"));
    fleet.scan("lost", "d000", 10 * HOUR, "arrive");
    fleet.close(11 * HOUR, "d000");
    fleet.settle();
    Runnable mend = fleet.world.network().isolate(List.of("d000-a", "d000-b"));
    Deployment stored = fleet.deploy("stored", example("missing"));
    Deployment sent = fleet.deploy("sent", ScriptedFleet.unarrangedMissing());
    assertThat(fleet.events("t0", stored, Optional.empty()))
        .anyMatch(event -> event instanceof Tally.Progress told && told.through() == 11 * HOUR);
    assertThat(fleet.events("t0", sent, Optional.empty())).isEmpty();

    mend.run();
    fleet.close(40 * HOUR, "d000");
    assertThat(fleet.answers("t0", stored))
        .containsExactly(List.of("lost", "d000", 10 * HOUR))
        .isEqualTo(fleet.answers("t0", sent));
  }

  @Test
  void aReaderOfStoredRowsMayComeBeforeTheDepotHearsThatTheLastOneLeft() {
    Deployment last = fleet.deploy("last", example("missing"));
    Runnable mend =
        fleet.world.network().lose(message -> replyIn(message).orElse(null) instanceof Reply.Amend);
    fleet.catalog.apply(new Change.RemoveProgram(last.origin()));
    fleet.settle();
    Deployment next = fleet.deploy("next", example("missing"));
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.events("t0", next, Optional.empty())).isEmpty();

    List<Reply> replies = tapReplies(fleet);
    mend.run();
    assertThat(fleet.answers("t0", next)).containsExactly(List.of("lost", "d000", 1L));
    assertThat(replies).noneMatch(Reply.Open.class::isInstance);
  }

  @Test
  void aDepotSealsForAReaderOfStoredRowsThatItHasNeverHeardOf() {
    fleet.catalog.setCutOff("d000-a", true);
    Deployment stored = fleet.deploy("stored", example("missing"));
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", stored)).containsExactly(List.of("lost", "d000", 1L));
  }

  @Test
  void amongManyDepotsAndProgramsFurtherReadersOfTheSameRowsShareAnAmendment() {
    var large = new ScriptedFleet(60, 1, 1);
    for (int i = 0; i < 1_000; i++) {
      large.catalog.apply(
          new Change.AddProgram("idle" + i, ".decl a(n: number) .output a a(1).", 0, true));
    }
    large.deploy("missing", example("missing"));
    List<Reply> replies = tapReplies(large);

    for (int i = 0; i < 3; i++) {
      large.catalog.apply(new Change.AddProgram("further" + i, example("missing"), 0, true));
      large.world.run(150);
    }
    assertThat(replies).filteredOn(Reply.Amend.class::isInstance).hasSize(60);

    large.settle();
    replies.clear();
    large.close(HOUR, "d000");
    large.settle();
    assertThat(replies)
        .filteredOn(Reply.Amend.class::isInstance)
        .map(reply -> Amendment.decode(((Reply.Amend) reply).change()).joining().newestProgram())
        .containsExactly(large.catalog.fleet().version());
  }

  @Test
  void inALargeFleetOnlyOwnersFetchAProgramThatATwinHasOrdered() {
    var large = ScriptedFleet.withRealCatalog(100, 1);
    large.propose(new Change.AddProgram("running", SEEN.formatted("arrive"), 0, true));
    Catalog catalog = large.catalogOf("t0");
    for (String name : List.of("after_a_calm", "next")) {
      var change = new Change.AddProgram(name, SEEN.formatted("depart"), 0, true);
      large.tally("t0").call(_ -> catalog.propose(change, _ -> {}));
      large.world.run(600);
    }

    assertThat(large.catalogOf("d007-a").current().programs()).containsKey("next");
    assertThat(large.catalogOf("d007-b").current().programs()).doesNotContainKey("next");
  }

  @Test
  void aDepotWhoseFactsHaveExpiredAdmitsAProgramThatItHearsOfLate() {
    var aged = new ScriptedFleet(1, 2, 1);
    aged.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    aged.deploy("running", SEEN.formatted("arrive"));
    aged.scan("old", "d000", 1, "depart");
    aged.close(5 * HOUR, "d000");
    aged.world.run(45_000);
    assertThat(aged.member("d000-a").node().log().start()).isPositive();
    aged.scan("P", "d000", 6 * HOUR, "depart");

    List<Reply> replies = tapReplies(aged);
    aged.catalog.setCutOff("d000-a", true);
    aged.catalog.apply(new Change.AddProgram("added", SEEN.formatted("depart"), 4 * HOUR, true));
    Deployment added = requireNonNull(aged.catalog.fleet().programs().get("added"));
    assertThat(aged.answers("t0", added)).isEmpty();
    aged.catalog.setCutOff("d000-a", false);
    assertThat(aged.answers("t0", added)).containsExactly(List.of("P"));
    assertThat(replies).noneMatch(Reply.Open.class::isInstance);
  }

  private static List<Reply> tapReplies(ScriptedFleet tapped) {
    var replies = new ArrayList<Reply>();
    tapped.world.network().tap(message -> replyIn(message).ifPresent(replies::add));
    return replies;
  }

  private static Optional<Reply> replyIn(Envelope message) {
    var in = new In(message.body());
    return message.topic() == Topic.FLOW_REPLY && Route.read(in).from() == Route.DEPOT
        ? Optional.of(Reply.read(in))
        : Optional.empty();
  }
}
