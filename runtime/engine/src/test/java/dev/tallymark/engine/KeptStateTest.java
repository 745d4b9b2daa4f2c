package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Time;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a program keeps must follow from its meaning, not from the number of facts. */
class KeptStateTest {
  private static final int SCANS = 200_000;

  /** Far less than a byte for each scan would take. */
  private static final long LITTLE = 150_000;

  /** Feeds a scan each millisecond, and returns the most that the engine held after a close. */
  private static long peakBytes(Rig rig, int parcels) throws IOException {
    long peak = 0;
    for (int now = 0; now < SCANS; now++) {
      rig.scan("p" + now % parcels, "d" + now / parcels % 2, now);
      if (now % 100 == 99) {
        rig.close(now);
        rig.finish(1000);
        peak = Math.max(peak, rig.engine.stateBytes());
      }
      if (now == SCANS / 2 - 1) {
        rig.restart();
      }
    }
    rig.close(Time.FOR_EVER);
    rig.finish(1000);
    return peak;
  }

  @ParameterizedTest
  @CsvSource({"count, 200000", "sum t, 19999900000", "max t, 199999", "mean 2 * t, 199999"})
  void aLongWindowIsFoldedAsItsRowsCome(String fold, long expected) throws IOException {
    var rig =
        new Rig(
            """
            .decl total(n: number)
            .output total
            total(to_number(n)) :- scan(_, _, s), w = bucket(s, 1d), n = %s : { scan(_, _, t), bucket(t, 1d) = w }.
            """
                .formatted(fold));
    assertThat(peakBytes(rig, 1000)).isLessThan(LITTLE);
    assertThat(rig.answers()).containsExactly(List.of(expected));
  }

  @Test
  void aThresholdKeepsNoMembersOnceItIsReached() throws IOException {
    var rig =
        new Rig(
            """
            .decl seen(parcel: symbol, depot: symbol, day: time)
            seen(p, d, bucket(t, 1d)) :- scan(p, d, t).
            .decl busy(depot: symbol, day: time)
            .output busy
            busy(d, w) :- seen(_, d, w), count : { seen(_, d, w) } >= 200.
            """);
    assertThat(peakBytes(rig, SCANS)).isLessThan(LITTLE);
    assertThat(rig.answers()).containsExactly(List.of("d0", 0L));
  }

  @Test
  void aStateKeepsOnlyWhatCanStillBeRead() throws IOException {
    var rig =
        new Rig(
            """
            .state inside(parcel: symbol)
            +inside(p) @ t :- scan(p, "d0", t).
            -inside(p) @ t :- scan(p, "d1", t).
            .decl left(parcel: symbol, at: time)
            .output left
            left(p, t) :- scan(p, _, t), inside(p) @ t.
            """);
    assertThat(peakBytes(rig, 100)).isLessThan(LITTLE);
    assertThat(rig.answers()).hasSize(SCANS / 2);
  }
}
