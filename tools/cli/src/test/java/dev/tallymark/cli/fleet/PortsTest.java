package dev.tallymark.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortsTest {
  @TempDir Path temp;

  @Test
  void aFleetThatIsDownKeepsItsPortsUntilItsDirectoryIsGone() throws IOException {
    var ports = new Ports(temp.resolve("register"));
    Path first = Files.createDirectory(temp.resolve("first"));
    List<Integer> claimed = ports.claim(first, "", 1_000);
    assertThat(claimed).hasSize(1_000).doesNotHaveDuplicates().allMatch(port -> port < 16_384);
    for (int i = 0; i < 10; i++) {
      assertThat(Collections.disjoint(ports.claim(temp, "", 1_000), claimed)).isTrue();
    }
    Files.delete(first);
    ports.claim(temp, "", 1);
    assertThat(Folders.list(temp.resolve("register"))).as("the lock and one claim").hasSize(2);
  }
}
