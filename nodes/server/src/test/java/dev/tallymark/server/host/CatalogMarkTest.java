package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogMarkTest {
  @Test
  void theNextProcessKnowsTheLastVersion(@TempDir Path run) {
    var writes = new ArrayDeque<Runnable>();
    var mark = new CatalogMark(run, writes::add);
    mark.note(7);
    mark.note(8);
    assertThat(mark.version()).hasValue(8);
    writes.remove().run();
    assertThat(afterARestart(run)).hasValue(8);
    mark.note(9);
    writes.remove().run();
    assertThat(afterARestart(run)).hasValue(9);
    assertThat(writes).isEmpty();
  }

  @Test
  void aMarkThatIsMissingOrDamagedNamesNoVersion(@TempDir Path run) throws IOException {
    assertThat(afterARestart(run)).isEmpty();
    new CatalogMark(run, Runnable::run).note(7);
    byte[] bytes = Files.readAllBytes(run.resolve(SyncMark.FILE));
    bytes[7] ^= 4;
    Files.write(run.resolve(SyncMark.FILE), bytes);
    assertThat(afterARestart(run)).isEmpty();
  }

  private static OptionalLong afterARestart(Path run) {
    return new CatalogMark(run, Runnable::run).version();
  }
}
