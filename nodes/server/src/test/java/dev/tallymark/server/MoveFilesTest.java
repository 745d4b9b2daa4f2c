package dev.tallymark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.MovedNodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The configuration says that the node {@code t1} has been moved to the host {@code new}. */
class MoveFilesTest {
  @TempDir Path temp;
  private FleetDir dir;

  @BeforeEach
  void move() throws IOException {
    dir = new FleetDir(temp);
    FleetDir.writeJson(dir.movesFile(), MovedNodes.read(dir.movesFile()).with("t1", 5));
  }

  @Test
  void theOldMachineDoesNotPassForTheNewOneWithItsConfiguration() throws IOException {
    FleetDir.writeJson(dir.shareFile(), Map.of("host", "old"));

    assertThat(startsRetired()).isTrue();
  }

  @Test
  void theNewMachineServes() throws IOException {
    assertThat(startsRetired()).isFalse();
    FleetDir.writeJson(dir.shareFile(), Map.of("host", "new"));
    assertThat(startsRetired()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\0\0\0\0", "{\"moved", "{}", "null"})
  void aDamagedRecordOfTheMovesThatItHeardDoesNotKeepItFromStarting(String content)
      throws IOException {
    Files.writeString(temp.resolve(MovedNodes.FILE), content);

    assertThat(startsRetired()).isFalse();
  }

  private boolean startsRetired() throws IOException {
    var retired = new AtomicBoolean();
    MoveFiles.open(dir, new Endpoint("t1", Optional.empty(), "new", 1, 2), temp, _ -> true)
        .whenSuperseded(() -> retired.set(true));
    return retired.get();
  }
}
