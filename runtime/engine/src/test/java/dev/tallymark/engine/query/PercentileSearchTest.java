package dev.tallymark.engine.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Type;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class PercentileSearchTest {
  private static long search(long[] values, long percentile, Type type) {
    var search = new PercentileSearch(percentile, type);
    search.reset();
    int readings = 0;
    do {
      Arrays.stream(values).forEach(search::add);
      assertThat(++readings).isLessThanOrEqualTo(7);
    } while (search.wantsAnotherReading());
    return search.result().orElseThrow();
  }

  @Test
  void findsWhatSortingFindsInGroupsOfAnySizeAndSpread() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      int size = List.of(1, 2, 100, 4096, 4097, 10_000).get(round % 6);
      int narrower = List.of(0, 1, 30, 51, 52, 62).get(round / 6 % 6);
      long[] values = random.longs(size).map(value -> value >> narrower).toArray();
      long percentile = List.of(0L, 50_000L, 95_000L, 99_900L, 100_000L).get(round % 5);
      long[] sorted = Arrays.stream(values).sorted().toArray();
      int rank = (int) Math.max(1, Math.ceilDiv(size * percentile, 100_000));
      assertThat(search(values, percentile, Type.NUMBER)).isEqualTo(sorted[rank - 1]);
    }
  }

  @Test
  void ordersFloatsAndUnsignedNumbersByTheirValues() {
    long[] floats =
        DoubleStream.of(-2.5, Double.NaN, -7, 3, 0).mapToLong(Double::doubleToLongBits).toArray();
    assertThat(Double.longBitsToDouble(search(floats, 40_000, Type.FLOAT))).isEqualTo(-2.5);
    assertThat(Double.longBitsToDouble(search(floats, 80_000, Type.FLOAT))).isEqualTo(3);
    assertThat(search(new long[] {-1, 5, 7}, 50_000, Type.UNSIGNED)).isEqualTo(7);
  }
}
