package dev.tallymark.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.input.TimeUnitCheck.Calendar;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableTimeCheckTest {
  @ParameterizedTest
  @CsvSource({
    "REAL, 1799055000, seconds",
    "REAL, 0 1814400000 1814486400, seconds",
    "REAL, -1 1799055000 1799141400, seconds",
    "REAL, 9223372036854775807 1799055000, seconds",
    "REAL, 46391, a spreadsheet's date",
    "REAL, 20270104, a date without its hyphens",
    "REAL, 1798761600000000, microseconds",
    "UNKNOWN, 1799055000, seconds"
  })
  void datesInAnotherUnitAreRefusedAlsoBesideAColumnOfLengths(
      Calendar calendar, String times, String unit) {
    assertThatThrownBy(() -> read(calendar, times))
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll("`from` that looks like " + unit, "put `ms` after it");
  }

  @ParameterizedTest
  @CsvSource({
    "REAL, 1799055000000 0, 1799055000000",
    "REAL, 1209600000 45000, 1209600000",
    "REAL, 1209600001 60000, 1209600001",
    "REAL, 1799055000000 1000000000000000000 999999999999999, 1799055000000",
    "REAL, 1209600000 45000 9223372036854775807 253402300799000 -1, 1209600000",
    "REAL, 1799055000ms, 1799055000",
    "REAL, 1970-01-01T00:00:46.391Z, 46391",
    "UNKNOWN, 40500, 40500"
  })
  void millisecondsLengthsAndSmallClocksAreTaken(Calendar calendar, String times, long first)
      throws IOException {
    assertThat(read(calendar, times)).startsWith(first);
  }

  private static List<Object> read(Calendar calendar, String times) throws IOException {
    String text = times.replace(" ", "\t1500\n") + "\t1500\n";
    var rows =
        RowReader.ofTable(
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            List.of(
                new Field("from", Field.Type.TIME, false),
                new Field("wait", Field.Type.TIME, false)),
            Optional.of(new TableTimeCheck(calendar, LocalDate.of(2027, 1, 8))));
    var read = new ArrayList<Object>();
    for (Row row = rows.next(); row != null; row = rows.next()) {
      read.add(row.value(0));
    }
    return read;
  }
}
