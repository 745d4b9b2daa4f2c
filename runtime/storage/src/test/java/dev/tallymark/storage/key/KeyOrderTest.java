package dev.tallymark.storage.key;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class KeyOrderTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void itListsTheIdsOfARangeInOrderAndEqualOnesByTheirPlaces() {
    for (int rangeBits : new int[] {4, 15, 22, 23, 30, 34}) {
      for (int count : new int[] {0, 1, 300, 20_000}) {
        check(count, rangeBits, () -> random.nextLong(3L << rangeBits));
      }
    }
  }

  /** An insertion sort would take hours. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void twoBusyKeysWithNearlyOneHashTakeNoQuadraticTime() {
    check(2_000_000, 30, () -> (1L << 30) + 16 * random.nextInt(2));
  }

  /** The range is the second of its size. */
  private static void check(int count, int rangeBits, LongSupplier ids) {
    var keys = new KeyEntries();
    for (int i = 0; i < count; i++) {
      var _ = keys.add(ids.getAsLong(), 0, 0);
    }
    var order = new KeyOrder();
    order.sort(keys, 1L << rangeBits, rangeBits);
    int[] expected =
        IntStream.range(0, count)
            .filter(place -> keys.ids[place] >> rangeBits == 1)
            .boxed()
            .sorted(Comparator.comparingLong(place -> keys.ids[place]))
            .mapToInt(place -> place)
            .toArray();
    assertThat(IntStream.range(0, order.size).map(order::placeAt).toArray()).isEqualTo(expected);
  }
}
