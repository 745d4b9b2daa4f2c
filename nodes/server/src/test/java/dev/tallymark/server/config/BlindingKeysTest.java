package dev.tallymark.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlindingKeysTest {
  @Test
  void aHostHasTheKeyOnlyWhileItHasANodeOfThatDepot(@TempDir Path temp) throws Exception {
    var keys = new BlindingKeys(new FleetDir(temp));
    Endpoint owner = Endpoint.on("one", "d000-a", Optional.of("d000"), _ -> 1);
    Endpoint replica = Endpoint.on("one", "d000-b", Optional.of("d000"), _ -> 1);
    Endpoint spare = Endpoint.on("two", "d000-c", Optional.of("d000"), _ -> 1);
    keys.create();
    keys.distribute(List.of(owner, replica, spare));
    assertThat(keys.fileOf(spare)).exists();

    keys.distribute(List.of(owner, Endpoint.on("two", "t1", Optional.empty(), _ -> 1)));

    assertThat(keys.fileOf(spare)).doesNotExist();
    assertThat(keys.fileOf(owner)).hasSameBinaryContentAs(keys.originalFile());
  }
}
