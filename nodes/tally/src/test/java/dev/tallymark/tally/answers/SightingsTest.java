package dev.tallymark.tally.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Time;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SightingsTest {
  private static final long BYTES = 64 << 20;
  private static final int ROWS_A_DAY = 1_000;

  private final Sightings.Allowance allowance = new Sightings.Allowance(BYTES);
  private final Sightings sightings = new Sightings(allowance, Time.NEVER);
  private final SplittableRandom hashes = new SplittableRandom(1);

  @Test
  void withAnswersThatExpireItsMemoryLevelsOffAndItStillKnowsEveryRow() {
    long first = hashes.nextLong();
    sightings.add(first, 0);
    for (int day = 0; day < 1_000; day++) {
      for (int row = 0; row < ROWS_A_DAY; row++) {
        sightings.add(hashes.nextLong(), day);
      }
      sightings.expireThrough(day - 3);
    }

    assertThat(BYTES - allowance.freeBytes()).isLessThan(64 * ROWS_A_DAY);
    assertThat(sightings.mayHave(first, 0)).isTrue();
    assertThat(sightings.mayHave(hashes.nextLong(), 1_000)).isFalse();
  }

  @Test
  void rowsWithoutADateDoNotExpire() {
    for (int row = 0; row < ROWS_A_DAY; row++) {
      sightings.add(hashes.nextLong(), Sightings.NO_DATE);
    }
    sightings.expireThrough(5);

    assertThat(sightings.mayHave(hashes.nextLong(), Sightings.NO_DATE)).isFalse();
  }
}
