package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.link.Pace;
import org.junit.jupiter.api.Test;

class RationTest {
  @Test
  void aBackfillSendsAtTheTwinsRateAndCannotSaveUp() {
    Pace pace = Pace.FREE.at(100);
    var ration = new Ration(0, 0);
    long sent = 0;
    for (long now = 60_000; now < 70_000; now++) {
      for (ration.follow(pace, now); ration.waitMillis() == 0; sent += 3_000) {
        ration.spend(3_000);
      }
    }
    assertThat(sent).isBetween(997_000L, 1_004_000L);
  }
}
