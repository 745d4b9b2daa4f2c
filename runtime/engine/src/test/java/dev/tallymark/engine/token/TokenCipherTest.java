package dev.tallymark.engine.token;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TokenCipherTest {
  private final TokenCipher cipher = cipher(1);

  private static TokenCipher cipher(int filler) {
    byte[] key = new byte[TokenCipher.KEY_BYTES];
    Arrays.fill(key, (byte) filler);
    return new TokenCipher(key);
  }

  @Test
  void equalValuesAndNoOthersHaveEqualTokensWhichRevealThem() {
    var random = new SplittableRandom(1);
    var values = new HashMap<Token, String>();
    TokenCipher copy = cipher.copy();
    for (int i = 0; i < 50_000; i++) {
      String letters = List.of("-", "-0", "-0z_", "\0-", "aé /").get(random.nextInt(5));
      var text = new StringBuilder();
      random
          .ints(random.nextInt(40), 0, letters.length())
          .forEach(at -> text.append(letters.charAt(at)));
      String value = text.toString();
      Token token = cipher.blind(value);
      assertThat(copy.blind(value)).isEqualTo(token);
      assertThat(values.computeIfAbsent(token, _ -> value)).isEqualTo(value);
      assertThat(copy.reveal(token)).contains(value);
    }
  }

  @Test
  void barcodesOfUpToTwentyCharactersTakeOneBlock() {
    for (String value :
        List.of("", "P1", "NG00000000000001", "1Z999AA10123456784", "9".repeat(20))) {
      assertThat(cipher.blind(value).bytes()).hasSize(Token.SHORT_BYTES);
    }
    String longest = "x".repeat(1 << 16);
    assertThat(cipher.reveal(cipher.blind(longest))).contains(longest);
  }

  @Test
  void anotherKeyHasOtherTokensAndAnotherFingerprint() {
    TokenCipher other = cipher(2);
    assertThat(other.fingerprint()).isNotEqualTo(cipher.fingerprint());
    for (String value : List.of("P1", "x".repeat(30))) {
      assertThat(other.blind(value)).isNotEqualTo(cipher.blind(value));
      assertThat(other.reveal(cipher.blind(value))).isEmpty();
      assertThat(other.reveal(other.blind(value))).contains(value);
    }
    assertThat(cipher.reveal(new Token(new byte[] {Token.MARK, 1}))).isEmpty();
  }

  @Test
  void aTupleCarriesATokenAsASymbol() {
    List<Object> tuple = List.of(cipher.blind("P1"), "P1", 7L);
    assertThat(Values.decode(Values.encode(tuple))).isEqualTo(tuple);
  }
}
