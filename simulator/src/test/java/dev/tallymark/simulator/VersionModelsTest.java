package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Time;
import dev.tallymark.simulator.Judge.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The simulator's model refuses the rows that a program with a start must not give. */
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

  @Test
  void aTableThatTheProgramDoesNotReadExcusesNoRow() {
    scan(1);
    scan(100);
    put("region", 30, "d000", "south");

    assertThat(modelsBetween(40, 50).isInTenure(ROW, 1)).isFalse();
  }

  @Test
  void norDoesAnEarlierTableThatDerivesItOnlyAfterTheVersionHasEnded() {
    scan(1);
    scan(100);
    put("quota", 30, "P", 5L);

    assertThat(modelsBetween(40, 50).isInTenure(ROW, 1)).isFalse();
  }

  @Test
  void aRowThatAnEarlierTableWasWaitingOnIsAccepted() {
    scan(24);
    put("quota", 30, "P", 5L);

    assertThat(modelsBetween(40, 50).isInTenure(ROW, 1)).isTrue();
  }

  /** The version's own table made the row final at 35, so the row had come before the start. */
  @Test
  void aTableThatIsNotReadDoesNotMoveTheBeginningOfTheVersion() {
    scan(30);
    put("quota", 32, "P", 5L);
    put("region", 38, "d000", "south");

    assertThat(modelsBetween(40, 60).isInTenure(ROW, 1)).isFalse();
  }

  @Test
  void aRowThatATableInBetweenGaveIsRefused() {
    scan(26);
    put("quota", 30, "P", 5L);
    put("quota", 35, "P", 3L);

    assertThat(modelsBetween(40, 50).isInTenure(ROW, 1)).isFalse();
  }

  /** The founding table made the row final at 35, when the third table held. */
  @Test
  void aRowThatATableInBetweenHandedOverIsRefused() {
    scan(15);
    put("quota", 20, "P", 30L);
    put("quota", 30, "P", 5L);
    put("quota", 37, "P", 3L);

    assertThat(modelsBetween(40, 50).isInTenure(ROW, 1)).isFalse();
  }

  @Test
  void aRowThatATableBeforeTheWaitingOneGaveIsRefused() {
    scan(1);
    put("quota", 25, "P", 44L);
    put("quota", 30, "P", 5L);

    assertThat(modelsBetween(40, 50).isInTenure(ROW, 1)).isFalse();
  }

  @Test
  void aRowThatTheWaitingTableDerivesASecondTimeIsAccepted() {
    scan(1);
    scan(24);
    put("quota", 30, "P", 5L);

    assertThat(modelsBetween(40, 50).isInTenure(ROW, 1)).isTrue();
  }

  @Test
  void butNotFromAFactAfterThatTablesEnd() {
    scan(1);
    scan(32);
    put("quota", 30, "P", 5L);

    assertThat(modelsBetween(40, 60).isInTenure(ROW, 1)).isFalse();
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

  /** The program has this start, and its first version is replaced at that end. */
  private VersionModels modelsBetween(long start, long end) {
    Deployment run =
        new Deployment(1, "p", MISSING, 0)
            .with(ProgramOptions.DEFAULT.withRequested(StartPoint.at(start)));
    ProgramVersion plain = run.history().getFirst();
    var history = new ArrayList<ProgramVersion>();
    for (var cause : List.of(ProgramVersion.Cause.DEPLOYED, ProgramVersion.Cause.REPLACED)) {
      history.add(
          new ProgramVersion(
              history.size() + 1,
              history.isEmpty() ? lastTableBy(start) : end,
              cause,
              MISSING,
              0,
              plain.localWork(),
              plain.tables(),
              "ann",
              0));
    }
    Deployment program = Deployment.of(List.of(run), history, 0);
    fleet = fleet.with(fleet.version() + 1, new TreeMap<>(Map.of("p", program)), fleet.revisions());
    cluster.fleets().put(fleet.version(), fleet);
    return new VersionModels(
        cluster, Map.of("quota", List.of(List.of("P", 20L)), "region", List.of()), program);
  }

  private long lastTableBy(long time) {
    return fleet.revisions().tablesOf("quota").stream()
        .mapToLong(StaticTable::from)
        .filter(from -> from <= time)
        .max()
        .orElse(Time.NEVER);
  }
}
