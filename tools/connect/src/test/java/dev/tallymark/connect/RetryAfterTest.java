package dev.tallymark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpHeaders;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RetryAfterTest {
  private static final Instant NOW = Instant.parse("2027-01-08T10:00:00Z");

  @Test
  void itIsSecondsOrADateInAnyOfHttpsForms() {
    assertThat(
            List.of(
                "600",
                "Fri, 08 Jan 2027 10:10:00 GMT",
                "Friday, 08-Jan-27 10:10:00 GMT",
                "Fri Jan  8 10:10:00 2027"))
        .map(RetryAfterTest::seconds)
        .containsOnly(600L);
  }

  @Test
  void itIsNeverNegativeAndAtMostAnHour() {
    assertThat(List.of("soon", "-5", "Fri, 08 Jan 2027 09:00:00 GMT"))
        .map(RetryAfterTest::seconds)
        .containsOnly(0L);
    assertThat(List.of("9".repeat(30), "Sat, 08 Jan 2028 10:00:00 GMT"))
        .map(RetryAfterTest::seconds)
        .containsOnly(3_600L);
  }

  @Test
  void aDateGoesByTheReceiversClock() {
    assertThat(
            secondsOf(
                Map.of(
                    "Date", List.of("Fri, 08 Jan 2027 09:00:00 GMT"),
                    "Retry-After", List.of("Fri, 08 Jan 2027 09:00:07 GMT"))))
        .isEqualTo(7);
  }

  private static long seconds(String header) {
    return secondsOf(Map.of("Retry-After", List.of(header)));
  }

  private static long secondsOf(Map<String, List<String>> headers) {
    return RetryAfter.of(HttpHeaders.of(headers, (_, _) -> true), NOW).toSeconds();
  }
}
