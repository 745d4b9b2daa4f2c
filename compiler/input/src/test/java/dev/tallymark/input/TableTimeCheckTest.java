package dev.tallymark.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableTimeCheckTest {
  @ParameterizedTest
  @CsvSource({
    "wall, 1799055000, seconds",
    "wall, 0 1814400000 1814486400, seconds",
    "wall, -1 1799055000 1799141400, seconds",
    "wall, 9223372036854775807 1799055000, seconds",
    "wall, 46391, a spreadsheet's date",
    "wall, 20270104, a date without its hyphens",
    "wall, 1798761600000000, microseconds",
    "wall, 1814400000, seconds",
    "wall, 60000 1799055000, seconds",
    "manual, 1600000000, seconds",
    "manual, 40500, a spreadsheet's date",
    "manual, 1799055000, seconds"
  })
  void datesInAnotherUnitAreRefusedAlsoBesideAColumnOfLengths(
      String clock, String times, String unit) {
    assertThatThrownBy(() -> read(clock, times))
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll("`from` that looks like " + unit, "put `ms` after it");
  }

  @ParameterizedTest
  @CsvSource({
    "wall, 1799055000000 0, 1799055000000",
    "wall, 1209600000 45000, 1209600000",
    "wall, 1209600001 604800001, 1209600001",
    "wall, 1799055000000 1000000000000000000 999999999999999, 1799055000000",
    "wall, 1209600000 45000 9223372036854775807 253402300799000 -1, 1209600000",
    "wall, 1799055000ms, 1799055000",
    "wall, 1970-01-01T00:00:46.391Z, 46391",
    "manual, 1814400000, 1814400000"
  })
  void millisecondsLengthsAndSmallClocksAreTaken(String clock, String times, long first)
      throws IOException {
    assertThat(read(clock, times)).startsWith(first);
  }

  private static List<Object> read(String clock, String times) throws IOException {
    String text = times.replace(" ", "\t1500\n") + "\t1500\n";
    var rows =
        RowReader.ofTable(
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            List.of(
                new Field("from", Field.Type.TIME, false),
                new Field("wait", Field.Type.TIME, false)),
            HeaderHint.BY_DELIMITER,
            Optional.of(TableTimeCheck.ofFleet(clock.equals("wall"))));
    var read = new ArrayList<Object>();
    for (Row row = rows.next(); row != null; row = rows.next()) {
      read.add(row.value(0));
    }
    return read;
  }
}
