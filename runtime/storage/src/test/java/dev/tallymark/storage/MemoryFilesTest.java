package dev.tallymark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryFilesTest {
  private final MemoryFiles files = new MemoryFiles();

  @Test
  void aHeldFileOutlivesItsDeletion() {
    StoredFile file = write(new byte[] {1, 2, 3});
    FileStore.Hold hold = files.hold(List.of(file));
    files.delete(file);
    assertThat(file.matches(files.map(file))).isTrue();
    hold.close();
    assertThatThrownBy(() -> files.map(file)).isInstanceOf(DamagedFile.class);
  }

  @Test
  void aNameKnowsItsContents() {
    StoredFile file = write(new byte[] {1, 2, 3});
    files.put(file, new byte[] {1, 2, 4});
    assertThat(file.matches(files.map(file))).isFalse();
  }

  private StoredFile write(byte[] bytes) {
    try (FileStore.Writer writer = files.create()) {
      writer.append(bytes, 0, bytes.length);
      return writer.finish();
    }
  }
}
