package dev.tallymark.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImageTest {
  @TempDir Path temp;

  @Test
  void anImageGetsItsNameOnlyOnceItsFilesAreDurable() throws IOException {
    Path draft = Files.createDirectories(temp.resolve("runtime/draft"));
    Path jar = Files.writeString(draft.resolve("one.jar"), "classes");
    try (var syncs = new Recording()) {
      syncs.enable("jdk.FileForce").withoutThreshold();
      syncs.start();
      Image.publish(draft, temp.resolve("runtime/build"));
      syncs.stop();
      syncs.dump(temp.resolve("syncs.jfr"));
    }
    assertThat(RecordingFile.readAllEvents(temp.resolve("syncs.jfr")))
        .map(sync -> Path.of(sync.getString("path")).normalize())
        .contains(jar, draft, temp.resolve("runtime"));
  }
}
