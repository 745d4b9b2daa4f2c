package dev.tallymark.catalog;

import static dev.tallymark.catalog.Cluster.add;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.SiteCloses;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** What one caller, or one depot, cannot make the catalog do. */
class CallerLimitsTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long WEEK = 7 * 24 * 3_600_000L;
  private static final Change ISSUE =
      new Change.IssueToken("hash", Bearer.forEver("ann", new Grant.Analyst()), 0);
  private static final Change.Caller ANN = new Change.Caller("ann", false, Optional.of("hash"));

  private Fleet fleet = SmallFleet.genesis(Schema.EMPTY, 1, 1, 3, 1).fleet();

  @Test
  void aNodeThatHasNotHeardOfARevocationChangesNothingForThatToken() {
    var cluster = new Cluster(1, 3, 1);
    cluster.commit(ISSUE);
    Machine<Catalog> stale = cluster.tallies.getLast();
    assertThat(cluster.propose(stale, new Change.ByCaller(ANN, add("a"))))
        .isEqualTo(Outcome.CHANGED);
    cluster.commit(new Change.RevokeToken("hash"));
    assertThat(cluster.propose(stale, new Change.ByCaller(ANN, add("b"))))
        .isEqualTo(Outcome.REFUSED);
    assertThat(cluster.newest().programs()).containsOnlyKeys("a");
  }

  @Test
  void aRevocationSurvivesAPowerCutThatFollowsItClosely() {
    var cluster = new Cluster(2, 3, 1);
    cluster.commit(ISSUE);
    cluster.world.run(3_000);
    cluster.commit(new Change.RevokeToken("hash"));
    cluster.world.run(200);
    Machine<Catalog> depot = cluster.depots.getFirst();
    depot.powerCut();
    depot.start();
    assertThat(depot.node().current().tokens()).isEmpty();
  }

  @Test
  void aDepotNodeWithAnEmptyDiskAndNoTallyNodeGetsTheTokensFromItsSite() {
    var cluster = new Cluster(3, 3, 1);
    cluster.commit(ISSUE);
    assertThat(cluster.agreesWithin(5_000)).isTrue();
    cluster.tallies.forEach(Machine::crash);
    Machine<Catalog> depot = cluster.depots.getFirst();
    depot.wipe();
    depot.start();
    cluster.world.run(5_000);
    assertThat(depot.node().current().tokens()).containsOnlyKeys("hash");
  }

  @Test
  void aCloseInMicrosecondsDoesNotRaiseTheRetentionsFloor() {
    var cluster = new Cluster(4, 3, 2);
    cluster.world.setWallMillis(NOW);
    cluster.commit(new Change.Retain(OptionalLong.of(WEEK), OptionalLong.empty()));
    long played = NOW + 500 * WEEK;
    var closes = new SiteCloses(1_000 * NOW, List.of(), true, 1_000 * NOW, played, Time.NEVER);
    List.of("d000", "d001")
        .forEach(depot -> cluster.commit(new Change.ReportCloses(depot, closes)));
    cluster.propose(cluster.depots.getFirst(), new Change.Expire(1_000 * NOW - WEEK, WEEK));
    assertThat(cluster.newest().retention().expiredThrough()).isEqualTo(Time.NEVER);
    // Under a manual clock, traffic may be played years ahead.
    cluster.commit(new Change.Expire(NOW + 500 * WEEK, WEEK));
  }

  @Test
  void norDoesThatOfTheOnlyDepot() {
    var cluster = new Cluster(4, 3, 1);
    cluster.world.setWallMillis(NOW);
    cluster.commit(new Change.Retain(OptionalLong.of(WEEK), OptionalLong.empty()));
    cluster.propose(cluster.depots.getFirst(), new Change.Expire(1_000 * NOW - WEEK, WEEK));
    assertThat(cluster.newest().retention().expiredThrough()).isEqualTo(Time.NEVER);
  }

  @Test
  void underAManualClockTheFloorRisesOnlyAsFarAsMostDepotsHaveClosed() {
    var cluster = new Cluster(4, 3, 3);
    cluster.world.setWallMillis(NOW);
    cluster.commit(new Change.Retain(OptionalLong.of(WEEK), OptionalLong.empty()));
    List<Long> closes = List.of(NOW + 500 * WEEK, NOW, NOW - WEEK);
    for (int i = 0; i < closes.size(); i++) {
      cluster.commit(
          new Change.ReportCloses(
              "d00" + i,
              new SiteCloses(
                  closes.get(i), List.of(), true, closes.get(i), closes.get(i), Time.NEVER)));
    }
    cluster.propose(cluster.depots.getFirst(), new Change.Expire(NOW + 499 * WEEK, WEEK));
    assertThat(cluster.newest().retention().expiredThrough()).isEqualTo(Time.NEVER);
    cluster.commit(new Change.Expire(NOW - WEEK, WEEK));
  }

  @Test
  void underAWallClockTheFloorStaysBehindTheTimeOfDay() {
    var cluster = new Cluster(5, new Genesis(Schema.EMPTY, Map.of(), OptionalLong.of(0), fleet));
    cluster.world.setWallMillis(NOW);
    cluster.commit(new Change.Retain(OptionalLong.of(WEEK), OptionalLong.empty()));
    cluster.propose(cluster.depots.getFirst(), new Change.Expire(NOW, WEEK));
    assertThat(cluster.newest().retention().expiredThrough()).isEqualTo(Time.NEVER);
    cluster.commit(new Change.Expire(NOW - WEEK, WEEK));
  }

  @Test
  void analystsWhoTakeAllTheyCanLeaveRoomForOthersAndForTheAdmin() {
    assertThat(fill("first", false, 2_000)).isGreaterThan(3_000);
    assertThat(fill("second", false, 2_000)).isGreaterThan(1_000);
    assertThat(fill("third", false, 2_000)).isBetween(20, 40);
    for (int author = 0; fill("author" + author, false, 20_000) > 0; author++) {
      assertThat(author).isLessThan(100);
    }
    assertThat(fill("admin", true, 2_000)).isGreaterThan(500);
    var first = new Change.Caller("first", false, Optional.empty());
    assertThat(apply(new Change.ByCaller(first, new Change.RemoveProgram(1)))).isTrue();
  }

  /** How many programs of this length the author could add. */
  private int fill(String author, boolean admin, int length) {
    var caller = new Change.Caller(author, admin, Optional.empty());
    String source = "x".repeat(length);
    int added = 0;
    while (apply(
        new Change.ByCaller(
            caller, new Change.AddProgram(author + "-" + added, source, 0, true, author)))) {
      added++;
    }
    return added;
  }

  private boolean apply(Change change) {
    Transition next = Transition.of(fleet, change);
    fleet = next.fleet();
    return next.outcome() == Outcome.CHANGED;
  }

  @Test
  void twoDifferentExtractsCannotShareAnId() {
    fleet = Transition.of(fleet, addWithExtracts("first", "a")).fleet();

    assertThat(Transition.of(fleet, addWithExtracts("same", "a")).outcome())
        .isEqualTo(Outcome.CHANGED);
    assertThat(Transition.of(fleet, addWithExtracts("other", "b")).outcome())
        .isEqualTo(Outcome.REFUSED);

    fleet = SmallFleet.genesis(Schema.EMPTY, 1, 1, 3, 1).fleet();
    assertThat(Transition.of(fleet, addWithExtracts("both", "a", "b")).outcome())
        .isEqualTo(Outcome.REFUSED);
  }

  /** All these forms bear one id, as if their author had searched for them. */
  private static Change addWithExtracts(String name, String... forms) {
    var outline =
        new Out()
            .list(List.of(forms), (form, out) -> out.natural(0).fixed(7).text(form))
            .flag(false);
    return new Change.AddProgram(
        name,
        name,
        Time.NEVER,
        false,
        Bearer.ADMIN,
        ProgramOptions.DEFAULT.withOutline(Outline.read(new In(outline.toBytes()))));
  }
}
