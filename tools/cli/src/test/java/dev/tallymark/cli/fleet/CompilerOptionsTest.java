package dev.tallymark.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CompilerOptionsTest {
  @Test
  void noNodeRunsTheEscapeAnalysisThatTheSimulatorAvoids() {
    assertThat(List.of(Jvm.tally("1g"), Jvm.busy("1g"), Jvm.depot("1g")))
        .allSatisfy(
            options ->
                assertThat(options)
                    .containsAnyOf("-XX:-DoEscapeAnalysis", "-XX:TieredStopAtLevel=1"));
  }
}
