package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Handover;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.ProgramVersion.Cause;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Time;
import dev.tallymark.simulator.Judge.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * The simulator's model demands and refuses the right rows, and catches forged lists of versions.
 */
class VersionModelsTest {
  private static final String MISSING =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- scan{parcel: p, at: t}, quota(p, w), !{ scan{parcel: p, at: u}, t < u, u <= t + w }.
      """;

  private static final Row ROW = new Row("o", List.of("P"));

  private final Cluster cluster =
      new Cluster(new World(1), SmallFleet.genesis(Workload.SCHEMA, 1, 0, 1, 1));

  private Fleet fleet = cluster.genesis().fleet();
  private final List<ProgramVersion> history = new ArrayList<>();

  /** Under the founding table, the rules wait for 20 ms. */
  VersionModelsTest() {
    list(Cause.DEPLOYED, Time.NEVER, Handover.NONE);
  }

  @Test
  void aCandidateThatAShorterWaitPassesOverCatchesUp() {
    scan(24);
    waitFrom(30, 5);

    VersionModels models = startingAt(Time.NEVER);
    assertThat(giversIn(models)).containsExactly("2 catches up");
    assertThat(models.isOwedBy(ROW, 30)).isFalse();
    assertThat(models.isOwedBy(ROW, 31)).isTrue();
  }

  @Test
  void oneThatIsFinalLaterIsAnOrdinaryAnswer() {
    scan(26);
    waitFrom(30, 5);

    assertThat(giversIn(startingAt(Time.NEVER))).containsExactly("2");
    assertThat(startingAt(Time.NEVER).isOwedBy(ROW, 31)).isTrue();
  }

  @Test
  void aReplacedTableGivesNothingForTheCandidatesThatItHadOpen() {
    scan(24);
    put("quota", 30, "Q", 20L);
    list(Cause.NEW_TABLE, 30, Handover.asked(30, true));

    assertThat(giversIn(startingAt(Time.NEVER))).isEmpty();
  }

  @Test
  void aCandidateThatTheOldTableHadFinishedWithStaysFinished() {
    scan(1);
    scan(12);
    put("quota", 40, "P", 5L);
    list(Cause.NEW_TABLE, 40, Handover.asked(40, true));

    assertThat(giversIn(startingAt(Time.NEVER))).containsExactly("1");
  }

  @Test
  void whatIsFinalAfterTheProgressOfASuspendedProgramCatchesUp() {
    scan(1);
    put("quota", 30, "P", 21L);
    list(Cause.NEW_TABLE, 30, Handover.asked(10, true));

    VersionModels models = startingAt(Time.NEVER);
    assertThat(giversIn(models)).contains("2 catches up");
    assertThat(models.isOwedBy(ROW, 30)).isFalse();
  }

  @Test
  void aChangeBeforeTheStartHasNoCatchUp() {
    scan(24);
    waitFrom(30, 5);

    assertThat(giversIn(startingAt(40))).isEmpty();
    assertThat(giversIn(startingAt(29))).containsExactly("2 catches up");
  }

  @Test
  void aTableThatTheProgramDoesNotReadExcusesNoRow() {
    scan(1);
    scan(100);
    put("region", 30, "d000", "south");
    list(Cause.REPLACED, 50, Handover.asked(50, true));

    assertThat(giversIn(startingAt(40))).containsExactly("2");
  }

  @Test
  void aVersionThatWasOverriddenGivesNothing() {
    scan(40);
    list(Cause.REPLACED, 50, Handover.asked(50, true));
    list(Cause.REPLACED, 45, Handover.asked(45, true));

    assertThat(giversIn(startingAt(Time.NEVER))).containsExactly("3");
  }

  @Test
  void withNoHandOverNothingCatchesUp() {
    scan(24);
    put("quota", 30, "P", 5L);
    list(Cause.REPLACED_WITHOUT_HANDOVER, 30, Handover.asked(30, false));

    assertThat(giversIn(startingAt(Time.NEVER))).isEmpty();
  }

  @Test
  void nobodyElseMayGiveThemUp() {
    list(Cause.REPLACED, 35, Handover.asked(35, false));

    assertCaught("only on request");
  }

  @Test
  void aTableThatBeginsNoVersionIsCaught() {
    scan(40);
    put("quota", 30, "Q", 5L);

    assertCaught("begins a version");
  }

  private void assertCaught(String promise) {
    assertThatThrownBy(startingAt(Time.NEVER)::checkVersions).hasMessageContaining(promise);
  }

  /** The versions that may give the row. It must come just if there is one. */
  private List<String> giversIn(VersionModels models) {
    models.checkVersions();
    var givers = new ArrayList<String>();
    for (ProgramVersion version : history) {
      if (models.mayGive(ROW, version.number(), false)) {
        givers.add("" + version.number());
      }
      if (models.mayGive(ROW, version.number(), true)) {
        givers.add(version.number() + " catches up");
      }
    }
    assertThat(models.owed()).isEqualTo(givers.isEmpty() ? Set.of() : Set.of(ROW));
    return givers;
  }

  private void waitFrom(long from, long wait) {
    put("quota", from, "P", wait);
    list(Cause.NEW_TABLE, from, Handover.asked(from, true));
  }

  private void list(Cause cause, long from, Handover handover) {
    int number = history.size() + 1;
    history.add(
        new ProgramVersion(
            number,
            from,
            cause,
            MISSING,
            0,
            LocalWork.AT_DEPOTS,
            new TreeMap<>(),
            "ann",
            0,
            handover));
  }

  private void scan(long at) {
    requireNonNull(cluster.depots().get("d000"))
        .facts()
        .add(new Fact("scan", "d000", at, List.of("P", "d000", at, 0L, 0L, "a signer")));
  }

  private void put(String relation, long from, Object... row) {
    var rows = StaticTable.Rows.of(relation, List.of(Values.encode(List.of(row))));
    int version = fleet.revisions().tablesOf(relation).size() + 2;
    var table = new StaticTable(version, from, "admin", 0, rows);
    fleet = fleet.with(fleet.version() + 1, fleet.programs(), fleet.revisions().with(table));
  }

  private VersionModels startingAt(long start) {
    Deployment run =
        new Deployment(1, "p", MISSING, 0)
            .with(ProgramOptions.DEFAULT.withRequested(StartPoint.at(start)));
    Deployment program = Deployment.of(List.of(run), history, 0);
    fleet = fleet.with(fleet.version() + 1, new TreeMap<>(Map.of("p", program)), fleet.revisions());
    cluster.fleets().put(fleet.version(), fleet);
    return new VersionModels(
        cluster, Map.of("quota", List.of(List.of("P", 20L)), "region", List.of()), program);
  }
}
