package dev.tallymark.storage.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SymbolsTest {
  /** Files hold these words, so they must be what a character at a time makes them. */
  @Test
  void aWordDependsOnlyOnItsTextWhateverLiesAroundIt() {
    byte[] alphabet = {0, 1, 2, 'a', 'b', 'c', 'd', 'e', 'f', 126, 127, -128, -127, -1};
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 100_000; trial++) {
      byte[] source = new byte[random.nextInt(20)];
      for (int i = 0; i < source.length; i++) {
        source[i] = alphabet[random.nextInt(alphabet.length)];
      }
      int from = random.nextInt(source.length + 1);
      byte[] text = Arrays.copyOfRange(source, from, random.nextInt(from, source.length + 1));
      long expected = 0;
      boolean isOwnWord = text.length <= 9;
      for (byte character : text) {
        isOwnWord &= character > 0;
        expected = expected * 128 + character;
      }
      long word = Symbols.wordOf(source, from, text.length);
      assertThat(word < 0).isNotEqualTo(isOwnWord);
      assertThat(word).isEqualTo(isOwnWord ? expected : Symbols.wordOf(text, 0, text.length));
    }
  }
}
