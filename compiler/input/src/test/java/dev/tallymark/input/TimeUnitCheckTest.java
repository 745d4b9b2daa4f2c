package dev.tallymark.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.input.TimeUnitCheck.Calendar;
import java.time.LocalDate;
import java.util.List;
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
    "1796376600000000, microseconds",
    "1796376600000000000, nanoseconds",
    "46360, spreadsheet",
    "20261204, hyphens",
    "20261204093000, hyphens"
  })
  void aRecentDateInAnotherUnitIsRefused(long time, String cause) {
    assertThat(verdict(Calendar.UNKNOWN, time)).contains("line 1", cause);
    assertThat(verdict(Calendar.REAL, 1000 * SECONDS, time)).contains("line 2", cause);
  }

  @Test
  void aManualClockMayPassThroughSuchNumbers() {
    assertThat(verdict(Calendar.SMALL, SECONDS)).isEmpty();
    assertThat(verdict(Calendar.UNKNOWN, 15 * DAY, 40_000)).isEmpty();
    assertThat(verdict(Calendar.REAL, LongStream.range(0, 30).map(day -> day * DAY).toArray()))
        .isEmpty();
    assertThat(verdict(Calendar.REAL, 15 * DAY)).contains("seconds");
  }

  @Test
  void oneStrayRowDoesNotVouchForAFileOfSeconds() {
    long[] times = LongStream.range(0, 20).map(i -> i == 0 ? 0 : SECONDS + i).toArray();
    assertThat(verdict(Calendar.REAL, times)).contains("line 2", "seconds");
  }

  @Test
  void aClockOfZeroVouchesForNothing() {
    assertThat(verdict(Calendar.REAL, 0, SECONDS)).contains("line 2", "seconds");
    assertThat(verdict(Calendar.REAL, 0, 1000 * SECONDS)).isEmpty();
  }

  private static String verdict(Calendar calendar, long... times) {
    var fields = new Fields(List.of(new Field("at", Field.Type.TIME, false)));
    var check = new TimeUnitCheck(LocalDate.of(2027, 1, 8));
    for (int i = 0; i < times.length; i++) {
      check.see(new Row(i + 1, new Object[] {times[i]}), fields, 0);
    }
    try {
      check.require(calendar);
      return "";
    } catch (BadInput e) {
      return String.valueOf(e.getMessage());
    }
  }
}
