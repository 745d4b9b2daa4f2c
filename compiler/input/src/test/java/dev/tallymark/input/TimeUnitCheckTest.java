package dev.tallymark.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeUnitCheckTest {
  private static final long DAY = 86_400_000;
  private static final long SECONDS = 1_796_376_600;

  @ParameterizedTest
  @CsvSource({
    "1796376600, like seconds",
    "1096376600, like seconds",
    "1796376600000000, microseconds",
    "1796376600000000000, nanoseconds",
    "46360, spreadsheet",
    "20261204, hyphens",
    "20261204093000, hyphens"
  })
  void aDateInAnotherUnitIsRefused(long time, String cause) {
    assertThat(verdict(time)).contains("line 1", cause);
    assertThat(verdict(1000 * SECONDS, time)).contains("line 2", cause);
  }

  @Test
  void aManualClockMayPassThroughSuchNumbers() {
    assertThat(verdict(LongStream.range(0, 60).map(i -> 1001 * i).toArray())).isEmpty();
    assertThat(verdict(LongStream.range(0, 30).map(day -> day * DAY).toArray())).isEmpty();
    assertThat(verdict(15 * DAY)).contains("seconds");
  }

  @Test
  void oneStrayRowDoesNotVouchForAFileOfSeconds() {
    long[] times = LongStream.range(0, 20).map(i -> i == 0 ? 0 : SECONDS + i).toArray();
    assertThat(verdict(times)).contains("line 2", "seconds");
    assertThat(verdict(5, SECONDS)).contains("line 2", "seconds");
  }

  @Test
  void aScannerThatBeganAgainIn2000VouchesForNothing() {
    assertThat(verdict(SECONDS, 946_681_207)).contains("line 1", "seconds");
  }

  @Test
  void aClockOfZeroVouchesForNothing() {
    assertThat(verdict(0, SECONDS)).contains("line 2", "seconds");
    assertThat(verdict(0, 1000 * SECONDS)).isEmpty();
  }

  @Test
  void aRecordThatSaysNeverInSecondsVouchesForNoLaterOne() throws BadInput {
    var fields = new Fields(List.of(new Field("at", Field.Type.TIME, false)));
    var check = new RecordTimeCheck(false, 0);
    check.require(new Row(1, new Object[] {4_294_967_295L}), fields, 0, Optional.empty());
    assertThat(check.passes(SECONDS)).isFalse();
  }

  @Test
  void norDoesAStrayClockAfterACloseInOurTime() throws BadInput {
    var fields = new Fields(List.of(new Field("at", Field.Type.TIME, false)));
    var check = new RecordTimeCheck(false, 1000 * SECONDS);
    check.require(new Row(1, new Object[] {8 * DAY}), fields, 0, Optional.empty());
    assertThat(check.passes(SECONDS)).isFalse();
  }

  private static String verdict(long... times) {
    var fields = new Fields(List.of(new Field("at", Field.Type.TIME, false)));
    var check = TimeUnitCheck.ofStream(false, Optional.empty());
    for (int i = 0; i < times.length; i++) {
      check.see(new Row(i + 1, new Object[] {times[i]}), fields, 0);
    }
    try {
      check.require();
      return "";
    } catch (BadInput e) {
      return String.valueOf(e.getMessage());
    }
  }
}
