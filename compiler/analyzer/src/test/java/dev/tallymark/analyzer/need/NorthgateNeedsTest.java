package dev.tallymark.analyzer.need;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each example gets the need that is written at its top. */
class NorthgateNeedsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cut_off                  | cut_off          | dispatch, every depot, w + 24h - 1ms
          late_per_route           | late_per_route   | scan, each depot d with route_stop(r, d), w + 1h - 1ms
          missing                  | missing          | scan, every depot, t + 24h
          ../benchmark/missing_unless_contained | missing          | scan, every depot, t + 24h; packed, every depot, t + 24h - 1ms
          moved_while_held         | moved_while_held | customs, every depot, t - 1ms
          no_deliveries            | no_deliveries    | scan, each depot d with region(d, r), w + 1h - 1ms
          not_received             | not_received     | scan, depot n, t + 12h
          page_once                | page             | scan, depot d, t - 1ms
          reached                  | reached          | ''
          route_in_trouble         | route_in_trouble | ''
          worst_depot              | losses           | scan, every depot, w + 25h - 1ms
          worst_depot              | worst_depot      | scan, every depot, w + 25h - 1ms
          """)
  void needsWhatItsCommentSays(String program, String relation, String expected) {
    assertThat(String.join("; ", Analyzed.needs(relation, Analyzed.example(program).text())))
        .isEqualTo(expected);
  }
}
