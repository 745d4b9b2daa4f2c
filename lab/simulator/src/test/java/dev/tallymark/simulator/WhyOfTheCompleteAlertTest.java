package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.why.Explanation;
import dev.tallymark.tally.why.Explanation.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The largest of the examples must fit a lookup's limits, or its probes read whole streams. */
class WhyOfTheCompleteAlertTest {
  private final QuestionFleet fleet =
      new QuestionFleet(1, example("schema.dl"), Map.of("deadline", List.of()), 1);

  WhyOfTheCompleteAlertTest() throws IOException {}

  @Test
  void aParcelInABagIsExplainedByLookupsAlone() throws IOException {
    Deployment lost = fleet.deploy("lost", example("lost.dl"), StartPoint.BEGINNING);
    fleet.play(new Fact("scan", "d000", HOUR, List.of("P", "d000", HOUR, "arrive")));
    fleet.play(new Fact("packed", "d000", 2 * HOUR, List.of("P", "B", "d000", 2 * HOUR)));
    fleet.play(new Fact("scan", "d001", 9 * HOUR, List.of("B", "d001", 9 * HOUR, "bag_in")));
    assertThat(fleet.why(lost, "lost", Map.of("parcel", "P")).verdict()).isEqualTo(Verdict.WAITING);

    fleet.closeAll(500 * HOUR, "d000", "d001", "d002");
    Explanation why = fleet.why(lost, "lost", Map.of("parcel", "P"));
    assertThat(why.verdict()).isEqualTo(Verdict.DERIVED);
    assertThat(why.facts()).hasSize(3);
    assertThat(fleet.deployablePlans).isZero();
  }

  private static String example(String name) throws IOException {
    return Files.readString(
        Path.of(System.getProperty("tallymark.home"), "examples/carrier", name));
  }
}
