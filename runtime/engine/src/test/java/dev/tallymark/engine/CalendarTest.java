package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Depots;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The depots that a row waits for may depend on its time, by a table with a row for each day. */
class CalendarTest {
  private static final long DAY = 86_400_000;
  private static final int SCANS = 20_000;
  private static final long FUEL = 10_000;

  /** 600 depots, for two years. */
  private static final String ALERT =
      """
      .decl calendar(depot: symbol, day: time, due: time, patience: number)
      calendar(cat("d", to_string(d)), i * 1d, (i + 2) * 1d, 2d) :- d = range(0, 600), i = range(0, 730).
      .decl seen(p: symbol, d: symbol, at: time)
      seen(p, d, t) :- scan(p, d, t).
      seen(p, d, t) :- scan_late(p, d, t, r), t <= r, r <= t + 6h.
      .decl missing(p: symbol, at: time, due: time) .output missing
      missing(p, t, x) :- seen(p, d, t), %s, x <= t + 6d, !{ seen(p, _, u), t < u, u <= x }.
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "calendar(d, w, x, _), w = bucket(t, 1d)",
        "calendar(d, w, x, _), w <= t, t < w + 1d",
        "calendar(d, w, _, n), w = bucket(t, 1d), x = w + n",
        "calendar(d, w, _, n), w = bucket(t, 1d), x = t + n"
      })
  void aScanCostsFewStepsHoweverLargeTheCalendarIs(String deadline) throws IOException {
    var rig = new Rig(ALERT.formatted(deadline));
    rig.scan("first", "d0", 1);
    rig.close(9 * DAY);
    rig.finish(FUEL);

    for (int i = 0; i < SCANS; i++) {
      rig.scan("p" + i / 2, "d" + i % 2, 10 * DAY + i * 43_201L);
    }
    long portions = rig.finish(FUEL);
    rig.close(20 * DAY);
    portions += rig.finish(FUEL);
    rig.restart();
    rig.close(30 * DAY);
    rig.finish(FUEL);

    assertThat(rig.answers()).hasSize(1 + SCANS / 2);
    assertThat(portions * FUEL / SCANS).isLessThan(300);
  }

  /** d0 is on duty from 0 to 10, and d1 from 10 to 20. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a <= t, t < b            | 0 0 1 1 1",
        "a <= t, t <= b           | 0 0 01 1 1",
        "a < t - 1, t <= b + 1    | 0 0 0 0 1",
        "a = bucket(t, 10)        | 0 0 1 1 1",
        "!{ duty(e, _, c), c < t } | 01 01 01 1 1"
      })
  void rowsShareASearchOnlyIfTheyHaveTheSameDepots(String onDuty, String depots) {
    var rig =
        new Rig(
            """
            .decl duty(depot: symbol, from: time, to: time) duty("d0", 0, 10). duty("d1", 10, 20).
            .decl out(t: time) .output out
            out(t) :- scan(_, _, t), !{ scan("none", e, u), u <= t, duty(e, a, b), %s }.
            """
                .formatted(onDuty));
    for (long at = 8; at <= 12; at++) {
      rig.scan("p", "d0", at);
      rig.close(at);
      rig.finish(FUEL);
    }

    assertThat(rig.sent)
        .map(
            answer ->
                answer.need().parts().getFirst().depots() instanceof Depots.Named(var names)
                    ? String.join("", names).replace("d", "")
                    : "01")
        .isEqualTo(List.of(depots.split(" ", -1)));
  }
}
