package dev.tallymark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SizeCommandTest {
  private static final Path NORTHGATE = Shell.HOME.resolve("examples/northgate");
  private static final Path MISSING = NORTHGATE.resolve("programs/missing.dl");

  @TempDir Path temp;

  /**
   * A day of 1,000 scans a second is 86 million rows, and the benchmark has 25 to 40 bytes each.
   */
  @Test
  void aWindowOfScansIsKeptOnceForEachPriorityHoweverManyProgramsReadIt() throws Exception {
    Path copy =
        Files.writeString(
            temp.resolve("copy.dl"), Files.readString(MISSING).replace("missing", "copy"));
    double alone = gibOnDisk("a tally node", size("--rate", 1000, "--retain", "7d", MISSING));
    assertThat(alone * (1 << 30) / 86_400_000).isBetween(20.0, 45.0);
    assertThat(gibOnDisk("a tally node", size("--rate", 1000, "--retain", "7d", MISSING, copy)))
        .isEqualTo(alone);
    assertThat(
            gibOnDisk(
                    "a tally node",
                    size("--rate", 1000, "--retain", "7d", "--critical", MISSING, copy))
                / alone)
        .isBetween(1.9, 2.1);
  }

  @Test
  void theRetentionSizesTheDepotsAndTheWindowTheTallyNodes() {
    String week = size("--rate", 10_000, "--retain", "7d", MISSING);
    String fortnight = size("--rate", 10_000, "--retain", "14d", MISSING);
    assertThat(
            gibOnDisk("of the busiest depot", fortnight) / gibOnDisk("of the busiest depot", week))
        .isBetween(1.9, 2.1);
    assertThat(gibOnDisk("a tally node", fortnight)).isEqualTo(gibOnDisk("a tally node", week));
  }

  @Test
  void smallerMachinesTakeMoreShards() {
    assertThat(size("--rate", 10, "--retain", "7d", MISSING))
        .contains("3 tally nodes, with --shards 1");
    assertThat(size("--rate", 10_000, "--retain", "7d", "--tally-memory", 8, MISSING))
        .containsPattern("1[0-4] tally nodes, with --shards [5-7]");
  }

  @Test
  void aJoinWhoseSizeItCannotKnowIsNamed() {
    Path recursion = NORTHGATE.resolve("programs/missing_unless_contained.dl");
    assertThat(size("--rate", "scan=8000,packed=1000", "--retain", "2d", recursion))
        .contains("The state of " + recursion, "is not counted");
  }

  @ParameterizedTest
  @CsvSource({
    "parcels=5, 7d, the streams are scan",
    "-5, 7d, --rate takes",
    "5, soon, --retain takes a time",
    "5, 7, --retain takes a time with its unit"
  })
  void aWrongOptionIsRefusedWithItsCause(String rate, String retain, String cause) {
    var outcome = run("--rate=" + rate, "--retain", retain, MISSING);
    assertThat(outcome.status()).isEqualTo(2);
    assertThat(outcome.output()).contains(cause);
  }

  @Test
  void aProgramThatDoesNotCompileIsRefusedWithItsDiagnostic() throws Exception {
    Path broken =
        Files.writeString(
            temp.resolve("broken.dl"), ".decl o(p: symbol)\n.output o\no(p) :- scna{parcel: p}.\n");
    var outcome = run("--rate", 5, "--retain", "7d", MISSING, broken);
    assertThat(outcome.status()).isEqualTo(2);
    assertThat(outcome.output()).contains("broken.dl", "scna");
  }

  private static double gibOnDisk(String machine, String report) {
    Matcher row = Pattern.compile(machine + " .* ([0-9.]+) GiB\\R").matcher(report);
    assertThat(row.find()).as(report).isTrue();
    return Double.parseDouble(row.group(1));
  }

  private static String size(Object... arguments) {
    var outcome = run(arguments);
    assertThat(outcome.status()).as(outcome.output()).isZero();
    return outcome.output();
  }

  private static InProcess run(Object... arguments) {
    return InProcess.run(
        Stream.concat(Stream.of("size", "--depots", 600), Stream.of(arguments)).toArray());
  }
}
