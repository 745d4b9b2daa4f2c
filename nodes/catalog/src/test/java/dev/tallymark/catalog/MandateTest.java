package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.Transition;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MandateTest {
  private final Fleet fleet = SmallFleet.genesis(Schema.EMPTY, 2, 1, 3, 1).fleet();

  @Test
  void aDepotChangesItsOwnPairAndNothingOfAnybodyElses() {
    assertThat(may("d000-a", "d000-a", new Change.ChangePair("d000", 0, "d000-a", "d000-c")))
        .isTrue();
    for (Change change :
        List.of(
            new Change.ChangePair("d001", 0, "d001-a", "d001-c"),
            new Change.CreateLog("d001", 1),
            new Change.ReportOldCopy("d001", new LogPoint(1, 1)),
            new Change.IssueToken("hash", Bearer.forEver("thief", new Grant.Admin()), 0),
            new Change.RemoveProgram(1),
            Cluster.add("p"))) {
      assertThat(may("d000-a", "d000-a", change)).as("%s", change).isFalse();
      assertThat(may("d000-a", "t0", change)).as("%s, as if passed on", change).isFalse();
      assertThat(may("t1", "t0", change)).isTrue();
    }
  }

  @Test
  void aNodeThatIsAtNoSiteNeitherExpiresFactsNorDrawsOnACap() {
    for (Change change :
        List.of(new Change.Expire(1, 1), new Change.DrawDisclosures("fleet", 1, 1, 1))) {
      assertThat(may("d000-a", "d000-a", change)).as("%s", change).isTrue();
      assertThat(may("d000-z", "d000-z", change)).as("%s", change).isFalse();
    }
  }

  @Test
  void aDepotHasNoVoiceInRaftAndOpensNoFlow() {
    for (Topic topic : List.of(Topic.RAFT, Topic.FLOW_REPLY, Topic.WAITING)) {
      assertThat(Mandate.covers(fleet, new Envelope("d000-a", "t0", topic, new byte[0]))).isFalse();
    }
  }

  @Test
  void newsFromADepotIsNotBelievedUnasked() {
    var cluster = new Cluster(1, 3, 2);
    cluster.commit(Cluster.add("real"));
    Fleet forged = Transition.of(cluster.newest(), Cluster.add("forged")).fleet();
    byte[] news = new Message.News(Delta.whole(fleet, forged)).encode();
    var thief = cluster.world.start("d999-a", host -> host);
    cluster
        .all()
        .forEach(node -> thief.call(it -> it.network().send(node.name(), Topic.CATALOG, news)));
    cluster.world.runUntil(() -> false, 3_000);
    assertThat(cluster.newest().programs()).containsOnlyKeys("real");
  }

  private boolean may(String from, String origin, Change change) {
    var request = new Message.Request(origin, 1, 0, Optional.of(new Proposal(1, 0, change)));
    return Mandate.covers(fleet, new Envelope(from, "t2", Topic.CATALOG, request.encode()));
  }
}
