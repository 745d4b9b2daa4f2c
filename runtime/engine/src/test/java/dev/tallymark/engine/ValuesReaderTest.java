package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.seal.In;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ValuesReaderTest {
  private final Values.Reader reader = new Values.Reader();

  @Test
  void numbersOfEveryLengthAreReadWhateverFollowsThem() {
    var random = new SplittableRandom(1);
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (int following = 0; following < 70; following++) {
        long number = random.nextLong() >> shift;
        reader.open(Values.encode(List.of(number, "é".repeat(following))));

        assertThat(reader.next()).isFalse();
        assertThat(reader.number()).isEqualTo(number);
        assertThat(reader.next()).isTrue();
        assertThat(reader.length()).isEqualTo(2 * following);
        assertThat(reader.hasMore()).isFalse();
      }
    }
  }

  @Test
  void aNumberThatIsCutShortIsRefused() {
    byte[] whole = Values.encode(List.of(Long.MIN_VALUE));
    for (int length = 1; length < whole.length; length++) {
      reader.open(Arrays.copyOf(whole, length));
      assertThatThrownBy(reader::next).isInstanceOf(In.Malformed.class);
    }
  }
}
