package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.why.Explanation.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The carrier's alert looks back about 15 days, and the facts of the first 38 have expired. */
class WhyAfterExpiryTest {
  private static final long DAY = 86_400_000;
  private static final Path CARRIER =
      Path.of(System.getProperty("tallymark.home"), "examples/carrier");

  private final QuestionFleet fleet =
      new QuestionFleet(
          1, Files.readString(CARRIER.resolve("schema.dl")), Map.of("deadline", List.of()), 2);
  private final Deployment lost =
      fleet.deploy("lost", Files.readString(CARRIER.resolve("lost.dl")), StartPoint.BEGINNING);

  WhyAfterExpiryTest() throws IOException {
    scan("old", 1, "delivered");
    scan("P", 100 * DAY, "out");
    scan("P", 100 * DAY + 1, "delivered");
    scan("open", 108 * DAY, "out");
    fleet.closeAll(108 * DAY, "d000", "d001", "d002");
    fleet.world.run(5_000);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(70 * DAY), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(38 * DAY, 70 * DAY));
    fleet.world.run(5_000);
  }

  @Test
  void aRecentRowIsRefuted() {
    fleet.hasBudget = true;
    Map<String, Object> row =
        Map.of("parcel", "P", "depot", "d000", "last_seen", 100 * DAY, "due", 101 * DAY);
    assertThat(fleet.why(lost, "lost", row).verdict()).isEqualTo(Verdict.REFUTED);
  }

  @Test
  void soIsARecentParcel() {
    fleet.hasBudget = true;
    assertThat(fleet.why(lost, "lost", Map.of("parcel", "P")).verdict()).isEqualTo(Verdict.REFUTED);
  }

  @Test
  void aCandidateThatIsUndecidedIsStillFound() {
    assertThat(fleet.why(lost, "lost", Map.of("parcel", "open")).verdict())
        .isEqualTo(Verdict.WAITING);
  }

  @Test
  void aRowOfTheExpiredTimeIsRefused() {
    assertThatThrownBy(() -> fleet.why(lost, "lost", Map.of("parcel", "old", "last_seen", 1L)))
        .hasMessageContaining("expired");
  }

  private void scan(String parcel, long at, String status) {
    fleet.play(new Fact("scan", "d000", at, List.of(parcel, "d000", at, status)));
  }
}
