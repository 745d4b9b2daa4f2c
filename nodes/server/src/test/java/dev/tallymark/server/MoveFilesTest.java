package dev.tallymark.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.MovedNodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The configuration says that the node {@code t1} has been moved to the host {@code new}. */
class MoveFilesTest {
  private static final String FLEET = "ours";

  @TempDir Path temp;
  private OptionalLong placedInFormat = OptionalLong.of(8);
  private FleetDir dir;

  @BeforeEach
  void move() throws IOException {
    dir = new FleetDir(temp);
    FleetDir.writeJson(dir.movesFile(), moved(5, FLEET));
  }

  @Test
  void theOldMachineDoesNotPassForTheNewOneWithItsConfiguration() throws IOException {
    FleetDir.writeJson(dir.shareFile(), Map.of("host", "old"));

    assertThat(startsRetired()).isTrue();
  }

  @Test
  void aLaterUpForAnotherHostInTheSameDirectoryDoesNotRetireIt() throws IOException {
    FleetDir.writeJson(dir.shareFile(), Map.of("host", "third", "otherHosts", List.of("new")));

    assertThat(startsRetired()).isFalse();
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

  @Test
  void noFlippedBitInWhatItHeardRetiresIt() throws IOException {
    Path heard = temp.resolve(MovedNodes.FILE);
    FleetDir.writeJson(heard, moved(5, FLEET));
    byte[] good = Files.readAllBytes(heard);
    for (int bit = 0; bit < 8 * good.length; bit++) {
      byte[] bad = good.clone();
      bad[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(heard, bad);
      assertThat(startsRetired()).as("bit %d", bit).isFalse();
    }
  }

  @Test
  void aChangedTimeInTheConfigurationIsRefused() throws IOException {
    Files.writeString(dir.movesFile(), Files.readString(dir.movesFile()).replace(": 5", ": 7"));
    assertThatThrownBy(this::startsRetired).hasMessageContaining("fails its checksum");
  }

  @Test
  void whatAnotherFleetsNodeHeardDoesNotCount() throws IOException {
    FleetDir.writeJson(temp.resolve(MovedNodes.FILE), moved(9, "a trial"));
    assertThat(startsRetired()).isFalse();
    Files.writeString(temp.resolve(MovedNodes.FILE), "{\"movedAt\": {\"t1\": 9}}");
    assertThat(startsRetired()).isFalse();
  }

  @Test
  void aMachineThatWasRetiredBeforeTheUpgradeStaysSo() throws IOException {
    placedInFormat = OptionalLong.empty();
    Files.writeString(temp.resolve(MovedNodes.FILE), "{\"movedAt\": {\"t1\": 9}}");
    assertThat(startsRetired()).isTrue();
    assertThat(temp.resolve(MovedNodes.FILE)).content().contains("checksum");
    assertThat(startsRetired()).isTrue();
  }

  private static MovedNodes moved(long time, String fleet) {
    return MovedNodes.of(new TreeMap<>(Map.of("t1", time)), fleet);
  }

  private boolean startsRetired() throws IOException {
    var retired = new AtomicBoolean();
    MoveFiles.open(
            dir,
            FLEET,
            new Endpoint("t1", Optional.empty(), "new", 1, 2, placedInFormat),
            temp,
            _ -> true)
        .whenSuperseded(() -> retired.set(true));
    return retired.get();
  }
}
