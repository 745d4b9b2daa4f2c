package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** States whose changes become final some time after their dates, across starts and changes. */
class StateLagTest {
  private static final String SCHEMA =
      ".stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol, due: time)";

  /** A pickup is a case from its own time on, unless it is delivered by its deadline. */
  private static final String OVERDUE =
      """
      .state o(p: symbol, since: time, due: time)
      .output o
      +o(p, t, d) @ t :- scan{parcel: p, at: t, status: "hold", due: d},
                         !{ scan{parcel: p, at: u, status: "delivered"}, t < u, u <= d }.
      -o(p, t, d) @ t + 3s :- scan{parcel: p, at: t, status: "hold", due: d},
                         !{ scan{parcel: p, at: u, status: "delivered"}, t < u, u <= d }.
      """;

  private final OfficeFleet fleet =
      new OfficeFleet(Language.schema(new Source("schema.dl", SCHEMA)).orElseThrow(), 1, 2, 2, 1);

  private static String held(String lateness) {
    return """
    .state o(p: symbol)
    .output o
    .late scan %s
    +o(p) @ t :- scan{parcel: p, at: t, status: "hold"}.
    -o(p) @ t :- scan{parcel: p, at: t, status: "release"}.
    """
        .formatted(lateness);
  }

  @Test
  void aStartGivesTheTuplesAtOnceAndEachChangeThatIsFinalLater() {
    scan("old", 1_000, "hold");
    scan("gone", 1_000, "hold");
    scan("gone", 14_000, "release");
    scan("going", 2_000, "hold");
    scan("going", 14_001, "release");
    scan("brief", 15_000, "hold");
    scan("brief", 17_000, "release");
    close(20_000);

    Deployment program = deployAt(20_000, held("6s"));
    close(20_001);
    assertThat(fleet.holding("t0", program)).containsExactly(List.of("old"));

    close(30_000);
    assertThat(fleet.rows(program))
        .containsExactlyInAnyOrder(
            List.of("old", 14_000L, "insert"),
            List.of("going", 14_000L, "insert"),
            List.of("going", 14_001L, "delete"),
            List.of("brief", 15_000L, "insert"),
            List.of("brief", 17_000L, "delete"));
  }

  @Test
  void soItDoesIfEachTupleHasItsOwnDeadline() {
    fleet.send("scan", "past", "d000", 1_000L, "hold", 5_000L);
    fleet.send("scan", "waiting", "d000", 1_000L, "hold", 25_000L);
    fleet.send("scan", "holding", "d000", 18_000L, "hold", 19_000L);
    close(20_000);

    Deployment program = deployAt(20_000, OVERDUE);
    close(20_001);
    assertThat(fleet.holding("t0", program)).containsExactly(List.of("holding", 18_000L, 19_000L));

    close(30_000);
    assertThat(fleet.rows(program))
        .containsExactlyInAnyOrder(
            List.of("holding", 18_000L, 19_000L, 20_000L, "insert"),
            List.of("holding", 18_000L, 19_000L, 21_000L, "delete"),
            List.of("waiting", 1_000L, 25_000L, 1_000L, "insert"),
            List.of("waiting", 1_000L, 25_000L, 4_000L, "delete"));
  }

  @Test
  void anOutputThatIsAddedBeginsInTheSameWay() {
    String hits = Reviser.hits("other");
    Deployment program = fleet.deploy("p", hits);
    scan("old", 1_000, "hold");
    close(20_000);

    replace(program, hits + held("6s"));
    close(20_001);
    assertThat(fleet.holding("t0", program)).containsExactly(List.of("old"));

    close(40_000);
    assertThat(fleet.rows(program)).containsExactly(List.of("old", 14_000L, "insert"));
  }

  @Test
  void theChangesThatAShorterWaitMakesFinalCatchUp() {
    Deployment program = fleet.deploy("p", held("6s"));
    scan("brief", 15_000, "hold");
    scan("brief", 17_000, "release");
    scan("closed", 1_000, "gold");
    scan("closed", 2_000, "release");
    close(20_000);

    replace(program, held("0s") + "+o(p) @ t :- scan{parcel: p, at: t, status: \"gold\"}.");
    close(30_000);

    assertThat(fleet.rows(program))
        .containsExactly(List.of("brief", 15_000L, "insert"), List.of("brief", 17_000L, "delete"));
  }

  @Test
  void aLongerWaitGivesNoChangeAgain() {
    Deployment program = fleet.deploy("p", held("0s"));
    scan("p", 15_000, "gold");
    scan("p", 16_000, "hold");
    scan("p", 17_000, "release");
    close(20_000);

    replace(program, held("6s").replace("hold", "gold"));
    close(30_000);

    assertThat(fleet.rows(program))
        .containsExactly(List.of("p", 16_000L, "insert"), List.of("p", 17_000L, "delete"));
  }

  @Test
  void editsThatComeQuickerThanTheWaitDoNotPutTheDifferenceOff() {
    Deployment program = fleet.deploy("p", held("6s"));
    scan("old", 1_000, "hold");
    scan("new", 1_000, "gold");
    close(20_000);

    for (int edit = 1; edit <= 3; edit++) {
      replace(program, held("6s").replace("hold", "gold").replace("release", "release " + edit));
      close(20_000 + edit * 2_500L);
    }

    assertThat(fleet.rows(program))
        .containsExactlyInAnyOrder(
            List.of("old", 1_000L, "insert"),
            List.of("old", 20_002L, "delete"),
            List.of("new", 20_002L, "insert"));
  }

  @Test
  void aTupleHoldsThroughItsLastMillisecond() {
    Deployment program =
        fleet.deploy(
            "p",
            """
            .state o(p: symbol, period: time)
            .output o
            +o(p, w) @ t :- scan{parcel: p, at: t}, w = bucket(t, 10s).
            -o(p, w) @ w + 10s :- scan{parcel: p, at: t}, w = bucket(t, 10s).
            """);
    scan("p", 1_000, "hold");
    close(999);
    assertThat(fleet.rows(program)).containsExactly(List.of("p", 0L, 1_000L, "insert"));

    close(9_999);
    assertThat(fleet.rows(program)).hasSize(1);
    assertThat(fleet.holding("t0", program)).containsExactly(List.of("p", 0L));

    close(10_000);
    assertThat(fleet.holding("t0", program)).isEmpty();
  }

  @Test
  void aReadingSeesNoChangeThatWasNotFinalAtItsFirstStep() {
    Deployment program = fleet.deploy("p", held("6s"));
    scan("a", 1_000, "hold");
    scan("b", 1_000, "hold");
    scan("b", 9_000, "release");
    close(10_000);
    Tally.Current first = fleet.current("t0", program, Optional.empty(), 1).orElseThrow();
    close(20_000);

    assertThat(fleet.current("t1", program, Optional.of(first.next()), 9).orElseThrow().tuples())
        .hasSize(1);
  }

  @Test
  void aWaitThatWouldGiveExpiredChangesAgainIsRefused() {
    Deployment program = fleet.deploy("p", held("0s"));
    scan("p", 50_000, "hold");
    scan("p", 51_000, "release");
    expire(OptionalLong.empty());

    assertThat(new Reviser(fleet.nodes, "t0").replace(program, held("60s")))
        .isInstanceOf(ReplaceOutcome.CannotStart.class);
    replace(program, held("10s"));
  }

  @Test
  void aChangeThatWaitedOnAnOldDiskDoesNotOutliveItsTuple() {
    String atOneDepot =
        held("6s")
            .replace("symbol)", "symbol, d: symbol)")
            .replace("(p)", "(p, d)")
            .replace("scan{", "scan{depot: d, ");
    Deployment program = fleet.deploy("p", atOneDepot);
    scan("p", 15_000, "hold");
    close(20_000);
    replace(program, atOneDepot.replace("release", "freed"));
    // The twins now give the insertion, but the progress stays behind the other depot's close.
    fleet.close(21_000, "d000");
    fleet.nodes.world.run(20_000);
    FakeDisk.Copy old = fleet.nodes.tally("t1").disk().durableCopy();
    scan("p", 30_000, "freed");
    expire(OptionalLong.empty());

    fleet.nodes.tally("t1").restore(old);
    fleet.nodes.tally("t1").start();
    fleet.nodes.world.run(90_000);

    assertThat(fleet.holding("t1", program)).isEmpty();
  }

  @Test
  void aStateThatWaitsForDeadlinesIsChangedOnceFactsHaveExpired() {
    Deployment program = fleet.deploy("p", OVERDUE);
    fleet.send("scan", "past", "d000", 1_000L, "hold", 5_000L);
    fleet.send("scan", "waiting", "d000", 95_000L, "hold", 105_000L);
    expire(OptionalLong.of(16_000));

    replace(program, OVERDUE.replace("delivered", "arrived"));
    close(110_000);

    assertThat(fleet.rows(program))
        .contains(
            List.of("waiting", 95_000L, 105_000L, 95_000L, "insert"),
            List.of("waiting", 95_000L, 105_000L, 98_000L, "delete"));
  }

  @Test
  void butNotWhileItWaitsOnOneOfThem() {
    Deployment program = fleet.deploy("p", OVERDUE);
    fleet.send("scan", "waiting", "d000", 1_000L, "hold", 105_000L);
    expire(OptionalLong.of(16_000));

    ReplaceOutcome outcome =
        new Reviser(fleet.nodes, "t0").replace(program, OVERDUE.replace("3s", "4s"));
    close(110_000);

    assertThat(outcome).isInstanceOf(ReplaceOutcome.CannotStart.class);
    assertThat(fleet.rows(program))
        .containsExactlyInAnyOrder(
            List.of("waiting", 1_000L, 105_000L, 1_000L, "insert"),
            List.of("waiting", 1_000L, 105_000L, 4_000L, "delete"));
  }

  @Test
  void whatBecameFinalWhileTheProgramWasSuspendedCatchesUp() {
    Deployment program = fleet.deploy("p", held("2s"));
    scan("stays", 1_000, "hold");
    close(10_000);
    fleet.nodes.catalog.apply(new Change.ResumeProgram(program.id(), 0));
    scan("brief", 11_000, "hold");
    scan("brief", 12_000, "release");
    close(20_000);
    var ann = new Reviser(fleet.nodes, "t0");
    assertThat(fleet.nodes.progressOf("t0", program)).isEqualTo(10_000);

    assertThat(ann.replace(program, held("3s"), 20_000)).isInstanceOf(ReplaceOutcome.Done.class);
    ann.now("p")
        .runs()
        .forEach(run -> fleet.nodes.catalog.apply(new Change.ResumeProgram(run.id(), 1)));
    close(30_000);

    assertThat(fleet.rows(program))
        .containsExactly(
            List.of("stays", 1_000L, "insert"),
            List.of("brief", 11_000L, "insert"),
            List.of("brief", 12_000L, "delete"));
  }

  private Deployment deployAt(long start, String source) {
    return fleet.deploy("p", source, StartPoint.at(start), LocalWork.AT_DEPOTS);
  }

  private void replace(Deployment program, String source) {
    assertThat(new Reviser(fleet.nodes, "t0").replace(program, source))
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  private void expire(OptionalLong factsKept) {
    fleet.nodes.catalog.apply(new Change.Retain(factsKept, OptionalLong.of(16_000)));
    scan("ages", 60_000, "other");
    close(100_000);
    fleet.nodes.world.run(120_000);
  }

  private void scan(String parcel, long at, String status) {
    fleet.send("scan", parcel, "d000", at, status, at);
  }

  private void close(long through) {
    fleet.close(through, "d000", "d001");
    fleet.nodes.world.run(20_000);
  }
}
