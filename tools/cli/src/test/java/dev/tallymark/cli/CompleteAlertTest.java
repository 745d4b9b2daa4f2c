package dev.tallymark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds examples/carrier against what really happened to the parcels of {@link CarrierWeeks}. */
class CompleteAlertTest {
  private static final Path EXAMPLE = Shell.HOME.resolve("examples/carrier");

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void justTheParcelsThatVanishedAreLostAndJustThoseThatTurnedUpAreFound(
      long seed, @TempDir Path temp) throws Exception {
    var weeks = new CarrierWeeks(seed, 3_000);
    weeks.writeFacts(temp);
    assertThat(weeks.lost).hasSizeGreaterThan(100);
    assertThat(weeks.found).hasSizeGreaterThan(30);

    assertThat(rows("lost", temp)).containsExactlyInAnyOrderElementsOf(weeks.lost);
    assertThat(rows("found", temp)).containsExactlyInAnyOrderElementsOf(weeks.found);
  }

  private static List<String> rows(String program, Path facts) throws Exception {
    Path schema = EXAMPLE.resolve("schema.dl");
    InProcess.run(
            "eval", "--schema", schema, "-F", facts, "-D", facts, EXAMPLE.resolve(program + ".dl"))
        .exits(0);
    return Files.readAllLines(facts.resolve(program + ".csv"));
  }
}
