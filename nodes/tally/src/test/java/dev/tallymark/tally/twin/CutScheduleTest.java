package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CutScheduleTest {
  private final CutSchedule schedule = new CutSchedule();

  @Test
  void theSealsOfACloseShareAFewCutsAndTheLastGetsOneAtOnce() {
    int cuts = 0;
    for (long now = 0; now < 100; now++) {
      schedule.sealed(false, now);
      if (now >= schedule.due()) {
        schedule.made(now - 3, now, 600, 0);
        cuts++;
      }
    }
    assertThat(cuts).isBetween(2, 4);

    schedule.sealed(false, 102);
    assertThat(schedule.due()).isGreaterThan(102);
    schedule.sealed(true, 102);
    assertThat(schedule.due()).isLessThanOrEqualTo(102);
  }

  @Test
  void theLastSealDoesNotWaitForTheRestAfterARoutineCut() {
    schedule.sealed(false, 10);
    schedule.made(10, 10, 8, 0);

    schedule.sealed(true, 10);

    assertThat(schedule.due()).isLessThanOrEqualTo(10);
  }

  @Test
  void closesThatKeepComingDoNotTakeTheWholeThread() {
    assertThat(millisOfCutsInTenSeconds(0)).isLessThan(3_000);
  }

  @Test
  void theyTakeLittleOfItWhileThousandsOfProgramsBackfill() {
    assertThat(millisOfCutsInTenSeconds(2_500)).isLessThan(600);
  }

  private long millisOfCutsInTenSeconds(int behind) {
    long working = 0;
    for (long now = 0; now < 10_000; now++) {
      schedule.sealed(true, now);
      if (now >= schedule.due()) {
        schedule.made(now, now + 20, 600, behind);
        now += 20;
        working += 20;
      }
    }
    return working;
  }
}
