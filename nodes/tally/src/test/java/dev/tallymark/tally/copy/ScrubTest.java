package dev.tallymark.tally.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.World;
import dev.tallymark.storage.StoredFile;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ScrubTest {
  @Test
  void aCheckThatMissedAFileDoesNotCountOnceItHasBeenFetched() {
    for (boolean fetched : List.of(false, true)) {
      var world = new World(1);
      var file = new StoredFile(1, 64, 0);
      TwinFiles files =
          world
              .start("t0", host -> new TwinFiles(host, host.disk().files(), () -> Set.of(file)))
              .node();
      world.run(10_000);
      files.scrubIfDue();
      if (fetched) {
        files.fetched(file);
      }
      world.run(1000);
      assertThat(files.hasDamage()).isEqualTo(!fetched);
    }
  }
}
