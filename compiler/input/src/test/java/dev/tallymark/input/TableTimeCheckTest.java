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
    "1799055000, seconds",
    "0 1814400000 1814486400, seconds",
    "-1 1799055000 1799141400, seconds",
    "9223372036854775807 1799055000, seconds",
    "46391, a spreadsheet's date",
    "20270104, a date without its hyphens",
    "1798761600000000, microseconds",
    "1814400000, seconds",
    "60000 1799055000, seconds",
    "1600000000, seconds",
    "1799055000 9999999999, seconds",
    "1814400000 4102444800, seconds",
    "1209600001 604800001, seconds",
    "46391 2958465, a spreadsheet's date",
    "46000 25569, a spreadsheet's date",
    "20270104 99991231, a date without its hyphens",
    "20270104 19000101, a date without its hyphens",
    "40500, a spreadsheet's date",
    "1814400000 1825200000, seconds"
  })
  void datesInAnotherUnitAreRefusedAlsoBesideAColumnOfLengths(String times, String unit) {
    assertThatThrownBy(() -> read(times))
        .isInstanceOf(BadInput.class)
        .hasMessageContainingAll("`from` that looks like " + unit, "put `ms` after it");
  }

  @ParameterizedTest
  @CsvSource({
    "1799055000000 0, 1799055000000",
    "1209600000 45000, 1209600000",
    "1209600001ms 604800001, 1209600001",
    "1209600000 86400000 5400000, 1209600000",
    "1799055000000 1000000000000000000 999999999999999, 1799055000000",
    "1209600000 45000 9223372036854775807 253402300799000 -1, 1209600000",
    "1799055000ms, 1799055000",
    "1970-01-01T00:00:46.391Z, 46391"
  })
  void millisecondsLengthsAndSmallClocksAreTaken(String times, long first) throws IOException {
    assertThat(read(times)).startsWith(first);
  }

  private static List<Object> read(String times) throws IOException {
    String text = times.replace(" ", "\t1500\n") + "\t1500\n";
    var rows =
        RowReader.ofTable(
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            List.of(
                new Field("from", Field.Type.TIME, false),
                new Field("wait", Field.Type.TIME, false)),
            HeaderHint.BY_DELIMITER,
            Optional.of(new TableTimeCheck()));
    var read = new ArrayList<Object>();
    for (Row row = rows.next(); row != null; row = rows.next()) {
      read.add(row.value(0));
    }
    return read;
  }
}
