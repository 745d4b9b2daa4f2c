package dev.tallymark.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IsoTimeTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-04",
        "2027-01-04T00:00Z",
        "2027-01-04t00:00:00z",
        "2027-01-04 00:00:00.000999 UTC",
        "2027-01-04 01:00:00+01",
        "2027-01-04 01:00:00 +0100",
        "2027-01-03T18:30:00,0-05:30"
      })
  void oneInstantHasManySpellings(String text) {
    assertThat(IsoTime.parse(text)).hasValue(Instant.parse("2027-01-04T00:00:00Z").toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-04T09:30:00",
        "2027-01-04 09:30 CST",
        "2027-02-30T00:00Z",
        "2027-01-04T24:00Z",
        "2027-01-04T00:00+19",
        "+999999999-01-01",
        "01/04/2027",
        ""
      })
  void nothingIsGuessed(String text) {
    assertThat(IsoTime.parse(text)).isEmpty();
  }

  @Test
  void aFractionIsRoundedDown() {
    assertThat(IsoTime.parse("1970-01-01T00:00:00.5Z")).hasValue(500);
    assertThat(IsoTime.parse("1969-12-31T23:59:59.9999Z")).hasValue(-1);
  }
}
