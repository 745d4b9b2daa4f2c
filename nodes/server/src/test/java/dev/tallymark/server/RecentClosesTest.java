package dev.tallymark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.CloseTrace.Step;
import dev.tallymark.node.fleet.Priority;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RecentClosesTest {
  private final RecentCloses closes = new RecentCloses(new AtomicLong()::incrementAndGet);

  @Test
  void theLastNoteOfEachStepAndLaneCounts() {
    closes.passed(Step.SEALED, Priority.CRITICAL, 5_000);
    closes.passed(Step.COMMITTED, 5_000);
    closes.passed(Step.SEALED, Priority.CRITICAL, 5_000);
    assertThat(closes.json().toString())
        .isEqualTo(
            """
            {"steps":[{"step":"committed","through":[5000],"at_us":[2]},\
            {"step":"sealed","lane":"critical","through":[5000],"at_us":[3]}],"now_us":4}\
            """);
  }

  @Test
  void onlyTheLatestClosesAreKept() {
    for (long second = 0; second < 1_000; second++) {
      closes.passed(Step.BEGUN, 1_000 * second);
    }
    assertThat(closes.json().at("/steps/0/through").valueStream().map(JsonNode::longValue))
        .hasSize(RecentCloses.CLOSES)
        .allMatch(through -> through >= 1_000 * (1_000 - RecentCloses.CLOSES));
  }
}
