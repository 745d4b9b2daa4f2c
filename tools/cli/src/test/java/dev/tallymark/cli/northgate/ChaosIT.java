package dev.tallymark.cli.northgate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short runs of {@code tallymark chaos}. */
class ChaosIT {
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1"})
  void everyPromiseIsKept(long seed, int spares) throws Exception {
    Shell.Outcome chaos =
        Shell.tallymark(
            "chaos",
            "--seed",
            seed,
            "--spares",
            spares,
            "--depots",
            3,
            "--seconds",
            25,
            "--rate",
            500,
            "--speed",
            7_200);

    Shell.succeed(chaos);
    assertThat(chaos.output())
        .contains("recovered in", "Nothing was lost")
        .doesNotContain(" 0 answers", " 0 seal lookups");
  }
}
