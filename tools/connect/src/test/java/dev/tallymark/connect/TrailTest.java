package dev.tallymark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrailTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 50, 5_000})
  void itStaysShortAndHasAPrintSoonBeforeAnyLoss(int largestBatch) {
    var random = new Random(1);
    var trail = new Trail(List.of(new Trail.Print(-1, 0)));
    long end = 0;
    for (int batch = 0; batch < 2_000; batch++) {
      long from = end;
      end += random.nextInt(largestBatch) + 1;
      var records =
          LongStream.range(from, end)
              .mapToObj(at -> new ConsumerRecord<>("t", 0, at, new byte[0], new byte[] {(byte) at}))
              .toList();
      Trail longer = trail.then(records, 0);
      trail = Trail.parse(longer.text());
      assertThat(trail).isEqualTo(longer);
      assertThat(trail.reaches(end)).isTrue();
      assertThat(trail.text()).hasSizeLessThan(180);
      long lost = 1 + (random.nextLong(end) >> random.nextInt(20));
      long readAgain = end - 1 - trail.before(end - lost).prints().getFirst().offset();
      assertThat(readAgain).isBetween(lost, 4 * lost);
    }
  }
}
