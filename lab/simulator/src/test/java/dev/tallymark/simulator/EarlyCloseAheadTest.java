package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A checkpoint from before a lane's first program does not let a depot be switched off (N12). */
class EarlyCloseAheadTest {
  @Test
  void aTwinThatRestartsHasTheCloseThatFollowedTheFirstDeploy() {
    var fleet = new ScriptedFleet(2, 1, 1);
    fleet.catalog.apply(new Change.RemoveProgram(fleet.deploy("gone", ScriptedFleet.QUIET).id()));
    // The twin saves that it has no program, and its next checkpoint is nine seconds away.
    fleet.world.run(31_000 - fleet.world.now());
    fleet.catalog.apply(new Change.AddProgram("missing", example("missing"), 0, true));
    Deployment missing = requireNonNull(fleet.catalog.fleet().programs().get("missing"));
    fleet.scan("done", "d001", HOUR, "delivered");
    fleet.world.run(500);

    fleet.closeAhead(72 * HOUR, "d001");
    site("d001").forEach(node -> fleet.member(node).powerCut());
    fleet.tally("t0").powerCut();
    fleet.tally("t0").start();
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("lost", "d000", HOUR));
  }

  @Test
  void programsThatKeepComingDoNotKeepADepotOn() {
    var fleet = new ScriptedFleet(2, 2, 1);
    fleet.deploy("missing", example("missing"));
    var replies = new ArrayList<Depot.Reply>();
    var mayGo = new Depot.ClosedAheadReply(new Depot.Closed(72 * HOUR), true, true);
    for (int step = 0; step < 150 && !replies.contains(mayGo); step++) {
      if (step % 30 == 0) {
        fleet
            .member("d001-b")
            .call(node -> node.closeAhead(72 * HOUR, Depot.ALL_STREAMS, replies::add));
      }
      fleet.catalog.apply(new Change.AddProgram("p" + step, example("missing"), 0, true));
      fleet.world.run(110);
    }

    assertThat(replies).contains(mayGo);
  }

  @Test
  void norDoThoseThatAreAlwaysWaitingForItsHistory() {
    var fleet = new ScriptedFleet(2, 2, 1);
    fleet.deploy("missing", example("missing"));
    fleet.scan("parcel", "d001", HOUR, "arrive");
    fleet.settle();
    fleet.world.network().delay(one -> one.topic() == Topic.FLOW ? 150 : 0);
    var replies = new ArrayList<Depot.Reply>();
    var mayGo = new Depot.ClosedAheadReply(new Depot.Closed(72 * HOUR), true, true);
    for (int step = 0; step < 200 && !replies.contains(mayGo); step++) {
      if (step % 30 == 0) {
        fleet
            .member("d001-b")
            .call(node -> node.closeAhead(72 * HOUR, Depot.ALL_STREAMS, replies::add));
      }
      fleet.catalog.apply(new Change.AddProgram("p" + step, Reviser.hits("s" + step), 0, true));
      fleet.world.run(110);
    }

    assertThat(replies).contains(mayGo);
  }

  @Test
  void butOneFromBeforeTheCallDoesUntilItHasItsHistory() {
    expectWaitForHistory(Reviser.hits("arrive"));
  }

  @Test
  void andSoDoesItsArrangement() {
    expectWaitForHistory(example("missing"));
  }

  private static void expectWaitForHistory(String source) {
    var fleet = new ScriptedFleet(2, 2, 1);
    fleet.deploy("first", Reviser.hits("depart"));
    fleet.scan("parcel", "d001", HOUR, "arrive");
    fleet.settle();
    Runnable mend = fleet.world.network().lose(EarlyCloseAheadTest::ordersAProgram);
    fleet.catalog.apply(new Change.AddProgram("second", source, 0, true));
    var replies = new ArrayList<Depot.ClosedAheadReply>();
    for (int call = 0; call < 8; call++) {
      fleet
          .member("d001-b")
          .call(
              node ->
                  node.closeAhead(
                      72 * HOUR,
                      Depot.ALL_STREAMS,
                      reply -> replies.add((Depot.ClosedAheadReply) reply)));
      fleet.world.run(3_300);
    }
    assertThat(replies).hasSize(8).noneMatch(Depot.ClosedAheadReply::saved);

    mend.run();
    fleet.world.run(30_000);
    fleet.closeAhead(72 * HOUR, "d001");
  }

  private static boolean ordersAProgram(Envelope message) {
    if (message.topic() != Topic.FLOW_REPLY || !message.to().startsWith("d001")) {
      return false;
    }
    var in = new In(message.body());
    return Route.read(in).isBackfill() || Reply.read(in) instanceof Reply.Amend;
  }
}
