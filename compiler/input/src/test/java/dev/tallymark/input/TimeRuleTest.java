package dev.tallymark.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeRuleTest {
  @ParameterizedTest
  @CsvSource({
    "UNKNOWN, 946684800000, 2000-01-01T00:00:00Z",
    "UNKNOWN, 4102444799999, 2099-12-31T23:59:59.999Z",
    "UNKNOWN, 1799055000123.9, 2027-01-04T09:30:00.123Z",
    "UNKNOWN, 1.799055E12, 2027-01-04T09:30:00Z",
    "UNKNOWN, 1000ms, 1970-01-01T00:00:01Z",
    "SECONDS, -1000ms, 1969-12-31T23:59:59Z",
    "MILLISECONDS, 1000, 1970-01-01T00:00:01Z",
    "SECONDS, 1799055000.5, 2027-01-04T09:30:00.5Z",
    "MICROSECONDS, 1799055000123999, 2027-01-04T09:30:00.123Z",
    "NANOSECONDS, 1799055000123999999, 2027-01-04T09:30:00.123Z",
    "SECONDS, 1970-01-02, 1970-01-02T00:00:00Z",
    "UNKNOWN, 2027/01/04, 2027-01-04T00:00:00Z",
    "UNKNOWN, 2027.1.4, 2027-01-04T00:00:00Z",
    "UNKNOWN, 2027/01/04 10:30+01, 2027-01-04T09:30:00Z",
    "UNKNOWN, 4 Jan 2027, 2027-01-04T00:00:00Z",
    "UNKNOWN, 04-SEP-2027, 2027-09-04T00:00:00Z",
    "UNKNOWN, 04JUL2027, 2027-07-04T00:00:00Z",
    "UNKNOWN, 'June 4th, 2027', 2027-06-04T00:00:00Z",
    "UNKNOWN, 'Mon, 04 Jan 2027 09:30:00 GMT', 2027-01-04T09:30:00Z"
  })
  void aTimeIsReadAsItWasMeant(TimeRule rule, String text, Instant meant) throws Exception {
    assertThat(rule.read(text, true)).hasValue(meant.toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0001-01-01T00:00:00Z", "1601-01-01T00:00:00Z", "1753-01-01T00:00:00Z"})
  void aSystemsEmptyDateIsNoDamagedYear(Instant empty) throws Exception {
    assertThat(TimeRule.UNKNOWN.read(empty.toString(), false)).hasValue(empty.toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "01/02/2027",
        "13.01.2027",
        "27/01/04",
        "4 Jan 27",
        "30 Feb 2027",
        "4 Mai 2027",
        "2027/01-04",
        "2027/13/01",
        "4 Jan 2027 09:30",
        "Jan 2027",
        "ms",
        "2027-01-04ms",
        ""
      })
  void whatCouldBeReadInTwoWaysOrInNoneIsNoTime(String text) throws Exception {
    assertThat(TimeRule.MILLISECONDS.read(text, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "946684799999",
        "4102444800000",
        "20829",
        "46391",
        "46391.5",
        "2026",
        "20270104",
        "260104093000",
        "20270104093000",
        "1799055000",
        "1814400000",
        "1798761600000000",
        "1209600000",
        "1",
        "-2",
        "0.5",
        "1e99"
      })
  void anyOtherBareNumberIsRefused(String text) {
    assertThatThrownBy(() -> TimeRule.UNKNOWN.read(text, false))
        .hasMessageContaining("outside the years 2000 to 2099");
  }

  @ParameterizedTest
  @CsvSource({
    "UNKNOWN, 0, 0",
    "UNKNOWN, 0.0, 0",
    "UNKNOWN, -1, -1",
    "UNKNOWN, 253402214400000, 253402214400000",
    "UNKNOWN, 253402300799999, 253402300799999",
    "UNKNOWN, 253402210800000, 253402210800000",
    "UNKNOWN, 9223372036854775807, 9223372036854775807",
    "SECONDS, 0, 0",
    "SECONDS, -1, -1",
    "SECONDS, 253402300799, 253402300799000",
    "NANOSECONDS, 9223372036854775807, 9223372036854775807"
  })
  void aMarkForNonePassesButNotAsAClock(TimeRule rule, String text, long millis) throws Exception {
    assertThat(rule.read(text, false)).hasValue(millis);
    assertThatThrownBy(() -> rule.read(text, true)).isInstanceOf(TimeRule.Doubtful.class);
  }

  @Test
  void onlySoufflesOwnFormIsAlwaysInMilliseconds() throws IOException {
    var factsFile = TableReading.ofFactsFile(TimeRule.UNKNOWN);
    assertThat(first("R1\t1799055000\n", factsFile)).isEqualTo(1799055000L);
    assertThat(first("R1\t1799055000\n", TableReading.ofFactsFile(TimeRule.SECONDS)))
        .isEqualTo(1799055000L);
    for (String text :
        List.of(
            "route\tat\nR1\t1799055000\n",
            "R1,1799055000\n",
            "{\"route\":\"R1\",\"at\":1799055000}")) {
      assertThatThrownBy(() -> first(text, factsFile)).hasMessageContaining("looks like seconds");
      assertThat(first(text, TableReading.ofFactsFile(TimeRule.SECONDS))).isEqualTo(1799055000000L);
    }
    var body = new TableReading(HeaderHint.BY_DELIMITER, TimeRule.UNKNOWN, false);
    assertThatThrownBy(() -> first("R1\t1799055000\n", body)).hasMessageContaining("seconds");
  }

  private static Object first(String text, TableReading reading) throws IOException {
    var columns =
        List.of(
            new Field("route", Field.Type.SYMBOL, false), new Field("at", Field.Type.TIME, false));
    Row row =
        RowReader.ofTable(new ByteArrayInputStream(text.getBytes(UTF_8)), columns, reading).next();
    return Objects.requireNonNull(Objects.requireNonNull(row).value(1));
  }
}
