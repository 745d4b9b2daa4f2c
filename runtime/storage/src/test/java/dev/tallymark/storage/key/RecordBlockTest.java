package dev.tallymark.storage.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.storage.MemoryFiles;
import dev.tallymark.storage.block.BlockFile;
import dev.tallymark.storage.block.Spans;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Blocks of ids that no hash is likely to give. */
class RecordBlockTest {
  private static final int KEYS = 600;

  @Test
  void idsInClustersThatAreFarApartAreReadBackWithRowsOfAnyWidth() {
    for (int shift = 0; shift < 40; shift++) {
      var keys = new KeyEntries();
      for (long i = 0; i < KEYS; i++) {
        long id = (i / 200 << 34) + i % 200 * 7;
        keys.add(id, KeyIds.state(i << shift, 255), new byte[3], Spans.of(0, 3));
      }
      KeyBlock block = blockOf(keys);

      var copy = new KeyEntries();
      block.copyRange(0, 1L << KeyIds.BITS, copy, new StoredKey());
      assertThat(Arrays.copyOf(copy.ids, copy.size)).isEqualTo(Arrays.copyOf(keys.ids, KEYS));
      for (int i = 0; i < KEYS; i++) {
        assertThat(stateOf(keys.ids[i], block)).isEqualTo(keys.states[i]);
        assertThat(stateOf(keys.ids[i] + 200 * 7, block)).isEqualTo(KeyIds.NO_ROWS);
      }
    }
  }

  private static long stateOf(long id, KeyBlock block) {
    var key = new StoredKey();
    for (int at = block.locate(id); at != KeyBlock.ABSENT && block.read(at, id, key); at++) {
      if (key.id == id) {
        return key.state;
      }
    }
    return KeyIds.NO_ROWS;
  }

  private static KeyBlock blockOf(KeyEntries keys) {
    var packer = new KeyPacker();
    packer.add(keys);
    var files = new MemoryFiles();
    try (var file = new BlockFile(files)) {
      file.add(packer.pack(0, KeyIds.BITS, 0));
      return KeyBlock.open(BlockFile.open(files, file.finish()).getFirst());
    }
  }
}
