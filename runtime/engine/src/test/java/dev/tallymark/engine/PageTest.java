package dev.tallymark.engine;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PageTest {
  private final MemorySegment file = Arena.ofAuto().allocate(Pages.pageBytes(), Long.BYTES);
  private final Page page = Page.inFile(file);

  @Test
  void everyFlippedBitIsFoundInWordsThatWereWrittenAndInThoseThatWereNot() {
    long[] words = Arrays.copyOf(new Random(1).longs(40).toArray(), 100);
    page.write(Arrays.copyOf(words, 40));
    for (int i = 0; i < words.length * Long.SIZE; i++) {
      int word = i / Long.SIZE;
      flip(word, i % Long.SIZE);
      assertThatThrownBy(() -> page.get(word)).isInstanceOf(DamagedPage.class);
      flip(word, i % Long.SIZE);
      assertThat(page.get(word)).isEqualTo(words[word]);
    }
  }

  @Test
  void aWriteBesideTheDamageDoesNotHideIt() {
    page.set(3, 7);
    flip(3, 0);
    page.set(4, 8);
    assertThatThrownBy(() -> page.get(3)).isInstanceOf(DamagedPage.class);
  }

  @Test
  void aWriteThatTheDiskLostIsFound() {
    page.set(3, 7);
    long[] before = file.toArray(JAVA_LONG);
    page.set(3, 8);
    file.copyFrom(MemorySegment.ofArray(before));
    assertThatThrownBy(() -> page.get(3)).isInstanceOf(DamagedPage.class);
    file.fill((byte) 0);
    assertThatThrownBy(() -> page.get(3)).isInstanceOf(DamagedPage.class);
  }

  @Test
  void bytesAreCheckedFromTheFirstToTheLast() {
    byte[] bytes = new byte[2_001];
    new Random(1).nextBytes(bytes);
    page.write(bytes, 0, bytes.length);
    byte[] read = new byte[770];
    page.read(255, read, 0, read.length);
    assertThat(read).isEqualTo(Arrays.copyOfRange(bytes, 255, 1_025));

    for (int at = 255; at < 1_025; at++) {
      flip(at / Long.BYTES, at % Long.BYTES * Byte.SIZE);
      assertThatThrownBy(() -> page.read(255, read, 0, read.length))
          .isInstanceOf(DamagedPage.class);
      flip(at / Long.BYTES, at % Long.BYTES * Byte.SIZE);
    }
  }

  private void flip(int word, int bit) {
    file.setAtIndex(JAVA_LONG, word, file.getAtIndex(JAVA_LONG, word) ^ (1L << bit));
  }
}
