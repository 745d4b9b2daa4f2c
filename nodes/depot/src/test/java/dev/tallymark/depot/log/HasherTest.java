package dev.tallymark.depot.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HasherTest {
  /** What OpenSSL gives for the key 0, 1, ... 15 and the message 0, 1, 2, ... */
  @ParameterizedTest
  @CsvSource({
    "0, A3817F04BA25A8E66DF67214C7550293",
    "7, A1F1EBBED8DBC153C0B84AA61FF08239",
    "8, 3B62A9BA6258F5610F83E264F31497B4",
    "15, 5493E99933B0A8117E08EC0F97CFC3D9",
    "63, 5150D1772F50834A503E069A973FBD7C"
  })
  void isSipHash(int length, String expected) {
    byte[] message = new byte[length];
    for (int i = 0; i < length; i++) {
      message[i] = (byte) i;
    }
    Hasher.Hash hash = new Hasher().hash(0x0706050403020100L, 0x0f0e0d0c0b0a0908L, message);
    assertThat(
            "%016X%016X"
                .formatted(Long.reverseBytes(hash.first()), Long.reverseBytes(hash.second())))
        .isEqualTo(expected);
  }
}
