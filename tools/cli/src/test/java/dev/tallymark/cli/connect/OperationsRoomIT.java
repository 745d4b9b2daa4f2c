package dev.tallymark.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell;
import org.junit.jupiter.api.Test;

/** The tutorial's last step, as its one command. The long checks hold its rows against a model. */
class OperationsRoomIT {
  @Test
  void itsDashboardShowsOpenCases() throws Exception {
    Shell.Outcome run =
        Shell.run(
            "python3",
            "-B",
            Shell.HOME.resolve("examples/carrier/run.py"),
            "--days=4",
            "--depots=1");

    Shell.succeed(run);
    assertThat(run.output())
        .containsPattern("cases +\\| 2026-12-17 23:59:59.999")
        .containsPattern("d000 +\\| express +\\| +[1-9]");
  }
}
