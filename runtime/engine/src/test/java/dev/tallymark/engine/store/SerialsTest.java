package dev.tallymark.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SerialsTest {
  @Test
  void aBarcodeComesBackWhicheverOfItsBytesIsChanged() {
    var symbols = new Symbols();
    for (int place = 0; place < 16; place++) {
      for (int other = 0; other < 256; other++) {
        byte[] text = "NG90123456789090".getBytes(UTF_8);
        text[place] = (byte) other;
        assertThat(symbols.utf8(symbols.intern(text))).isEqualTo(text);
      }
    }
  }
}
