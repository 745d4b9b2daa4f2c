package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.Division;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    list(Cause.DEPLOYED, Time.NEVER, Division.NONE);
  }

  @Test
  void aCandidateThatAShorterWaitPassesOverIsTheOldVersions() {
    scan(24);
    waitFrom(30, 5, dividedAt(25));

    VersionModels models = startingAt(Time.NEVER);
    assertThat(giversIn(models)).containsExactly(1);
    assertThat(models.isOwedBy(ROW, 43)).isFalse();
    assertThat(models.isOwedBy(ROW, 44)).isTrue();
    assertThat(models.rowsHandedOver()).isOne();
  }

  @Test
  void oneAfterTheClockIsTheNewVersions() {
    scan(26);
    waitFrom(30, 5, dividedAt(25));

    assertThat(giversIn(startingAt(Time.NEVER))).containsExactly(2);
    assertThat(startingAt(Time.NEVER).isOwedBy(ROW, 31)).isTrue();
  }

  @Test
  void aRowThatAnEarlierTableWasWaitingOnAtTheStartMustCome() {
    scan(24);
    waitFrom(30, 5, dividedAt(25));

    assertThat(giversIn(startingAt(40))).containsExactly(1);
    assertThat(giversIn(startingAt(44))).isEmpty();
  }

  @Test
  void aTableThatTheProgramDoesNotReadExcusesNoRow() {
    scan(1);
    scan(100);
    put("region", 30, "d000", "south");
    list(Cause.REPLACED, 50, dividedAt(30));

    assertThat(giversIn(startingAt(40))).containsExactly(2);
  }

  @Test
  void norDoesAnEarlierTableThatDerivesItOnlyFromALaterFact() {
    scan(1);
    scan(32);
    waitFrom(30, 5, dividedAt(25));

    assertThat(giversIn(startingAt(40))).isEmpty();
  }

  @Test
  void aRowThatTheWaitingTableDerivesASecondTimeMustCome() {
    scan(1);
    scan(24);
    waitFrom(30, 5, dividedAt(25));

    assertThat(giversIn(startingAt(40))).containsExactly(1);
  }

  @Test
  void aRowThatATableInBetweenGaveBeforeTheStartIsRefused() {
    scan(26);
    waitFrom(30, 5, dividedAt(25));
    waitFrom(35, 3, dividedAt(32));
    put("region", 38, "d000", "south");

    assertThat(giversIn(startingAt(40))).isEmpty();
  }

  @Test
  void aRowThatATableBeforeTheWaitingOneGaveIsRefused() {
    scan(1);
    waitFrom(25, 44, dividedAt(5));
    waitFrom(30, 5, dividedAt(25));

    assertThat(giversIn(startingAt(40))).isEmpty();
  }

  @Test
  void aVersionThatWasOverriddenGivesNothing() {
    scan(40);
    list(Cause.REPLACED, 50, dividedAt(30));
    list(Cause.REPLACED, 45, dividedAt(25));

    assertThat(giversIn(startingAt(Time.NEVER))).containsExactly(3);
  }

  @Test
  void withNoHandOverTheOpenCandidatesOfAllEarlierVersionsAreGivenUp() {
    scan(24);
    waitFrom(30, 5, dividedAt(25));
    list(Cause.REPLACED_WITHOUT_HANDOVER, 35, Division.givingUp(35));

    assertThat(giversIn(startingAt(Time.NEVER))).isEmpty();
  }

  @Test
  void nobodyElseMayGiveThemUp() {
    list(Cause.REPLACED, 35, Division.givingUp(35));

    assertCaught("only on request");
  }

  @Test
  void aClockThatIsTooEarlyForTheNewRulesIsCaught() {
    scan(24);
    waitFrom(30, 5, dividedAt(23));

    assertCaught("is final by the change");
  }

  @Test
  void soIsOneThatIsTooEarlyForTheOldRules() {
    scan(10);
    waitFrom(30, 25, dividedAt(9));

    assertCaught("is final by the change");
  }

  @ParameterizedTest
  @ValueSource(longs = {29, 41})
  void aClockBelowThePreviousOneOrAfterTheChangeIsCaught(long clock) {
    list(Cause.REPLACED, 30, dividedAt(30));
    list(Cause.REPLACED, 40, dividedAt(clock));

    assertCaught("between the previous clock and the change");
  }

  @Test
  void aChangeWithNoClockIsCaught() {
    list(Cause.REPLACED, 30, Division.NONE);

    assertCaught("between the previous clock and the change");
  }

  @Test
  void aTableThatBeginsNoVersionIsCaught() {
    scan(40);
    put("quota", 30, "Q", 5L);

    assertCaught("begins a version");
  }

  @Test
  void anEarlierTableThatIsLeftOutThoughItOwesARowIsCaught() {
    scan(24);
    history.clear();
    waitFrom(30, 5, Division.NONE);

    assertThat(giversIn(startingAt(44))).isEmpty();
    assertThatThrownBy(startingAt(40)::checkDivisions).hasMessageContaining("has a version");
  }

  private void assertCaught(String promise) {
    assertThatThrownBy(startingAt(Time.NEVER)::checkDivisions).hasMessageContaining(promise);
  }

  /** The versions that may give the row. It must come just if there is one. */
  private List<Integer> giversIn(VersionModels models) {
    models.checkDivisions();
    List<Integer> givers =
        history.stream()
            .map(ProgramVersion::number)
            .filter(n -> models.isInTenure(ROW, n))
            .toList();
    assertThat(models.owed()).isEqualTo(givers.isEmpty() ? Set.of() : Set.of(ROW));
    return givers;
  }

  private static Division dividedAt(long clock) {
    return new Division(
        new TreeMap<>(Map.of("o", clock)), Time.NEVER, Time.FOR_EVER, Time.FOR_EVER);
  }

  private void waitFrom(long from, long wait, Division division) {
    put("quota", from, "P", wait);
    list(Cause.NEW_TABLE, from, division);
  }

  private void list(Cause cause, long from, Division division) {
    history.add(
        ProgramVersion.ofText(MISSING, 0)
            .withTables(history.size() + 1, from, new TreeMap<>(), "ann", 0));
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
