package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.why.Explanation;
import dev.tallymark.tally.why.Explanation.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The first question of an operations room is why a parcel raised no alert. */
class WhyOfTheRoomsAlertTest {
  private static final Path ROOM =
      Path.of(System.getProperty("tallymark.home"), "examples/carrier/room");

  private final QuestionFleet fleet =
      new QuestionFleet(
          1, Files.readString(ROOM.resolve("schema.dl")), Map.of("zone", List.of()), 1);
  private final Deployment alert;

  WhyOfTheRoomsAlertTest() throws IOException {
    fleet.catalog.apply(new Change.AddSite("office", ScriptedFleet.site("office"), "a hash", true));
    fleet.startDepot("office");
    alert = fleet.deploy("alert", Files.readString(ROOM.resolve("alert.dl")), StartPoint.BEGINNING);
    fleet.hasBudget = true;
    scan(1, "arrive");
  }

  @Test
  void aDeliveredParcelIsExplainedWithinARealNodesBudget() {
    scan(5, "delivered");
    close(72);

    Explanation why = why(Map.of("parcel", "P"));

    assertThat(why.verdict()).isEqualTo(Verdict.REFUTED);
    assertThat(why.isIncomplete()).isFalse();
    assertThat(values(why, "status")).containsExactly("delivered");
    assertThat(why(Map.of("parcel", "never seen")).verdict()).isEqualTo(Verdict.NO_CANDIDATE);
  }

  @Test
  void aParcelWaitsUntilTheLastMomentBeforeItsAlert() {
    fleet.closeAll(35 * HOUR - 1, "d000", "d001", "d002", "office");
    assertThat(why(Map.of("parcel", "P")).verdict()).isEqualTo(Verdict.WAITING);
  }

  @Test
  void aParcelInATrailerHasAWholeProofAlsoAfterAVoid() {
    scan(5, "delivered");
    fleet.play(new Fact("voided", "d000", 6 * HOUR, List.of("P", 5 * HOUR, "d000", 6 * HOUR)));
    fleet.play(new Fact("packed", "d000", 2 * HOUR, List.of("P", "B", "d000", 2 * HOUR)));
    fleet.play(new Fact("packed", "d000", 3 * HOUR, List.of("B", "T", "d000", 3 * HOUR)));
    fleet.play(new Fact("moved", "d001", 20 * HOUR, List.of("T", "d001", 20 * HOUR)));
    close(400);

    Explanation why = why(Map.of("parcel", "P"));

    assertThat(why.verdict()).isEqualTo(Verdict.DERIVED);
    assertThat(why.isIncomplete()).isFalse();
    assertThat(values(why, "container")).containsExactlyInAnyOrder("B", "T");
    assertThat(values(why, "status")).containsExactly("arrive");
  }

  @Test
  void aRowThatShowsItsTimeDoesNotWaitForLaterScans() {
    scan(5, "arrive");
    scan(300, "arrive");
    close(300);

    assertThat(why(Map.of("parcel", "P", "due", 25 * HOUR)).verdict()).isEqualTo(Verdict.REFUTED);
    assertThat(why(Map.of("parcel", "P", "due", 324 * HOUR)).verdict()).isEqualTo(Verdict.WAITING);
  }

  @Test
  @KnownBug("beside a scan of the next day")
  void norForThoseOfTheSameDays() {
    scan(5, "arrive");
    scan(28, "arrive");
    close(45);

    assertThat(why(Map.of("parcel", "P", "last_seen", 5 * HOUR)).verdict())
        .as("beside a scan of the next day")
        .isEqualTo(Verdict.REFUTED);
  }

  @Test
  void aRecentParcelHasAWholeProofOnceOldFactsHaveExpired() {
    scan(2_400, "arrive");
    close(2_500);
    fleet.world.run(5_000);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(1_000 * HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(1_400 * HOUR, 1_000 * HOUR));
    fleet.world.run(5_000);

    Explanation why = why(Map.of("parcel", "P", "last_seen", 2_400 * HOUR));

    assertThat(why.verdict()).isEqualTo(Verdict.DERIVED);
    assertThat(why.isIncomplete()).isFalse();
  }

  private Explanation why(Map<String, Object> row) {
    return fleet.why(alert, "alert", row);
  }

  private static Stream<Object> values(Explanation why, String column) {
    return why.facts().stream()
        .flatMap(fact -> Stream.ofNullable(fact.row().get(column)))
        .map(QuestionFleet::valueOf)
        .distinct();
  }

  private void scan(long hour, String status) {
    fleet.play(new Fact("scan", "d000", hour * HOUR, List.of("P", "d000", hour * HOUR, status)));
  }

  private void close(long hour) {
    fleet.closeAll(hour * HOUR, "d000", "d001", "d002", "office");
  }
}
