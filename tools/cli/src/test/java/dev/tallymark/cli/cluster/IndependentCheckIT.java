package dev.tallymark.cli.cluster;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The scenarios of {@code lab/checks/run.py} that have their facts at fixed times and measure no
 * time.
 */
class IndependentCheckIT {
  @ParameterizedTest
  @ValueSource(strings = {"interface", "splits"})
  void everyPromiseIsKept(String scenario) throws Exception {
    Shell.succeed(Shell.run("python3", Shell.HOME.resolve("lab/checks/run.py"), scenario));
  }
}
