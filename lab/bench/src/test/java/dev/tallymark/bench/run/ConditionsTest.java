package dev.tallymark.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConditionsTest {
  private static List<String> depots(int count) {
    return IntStream.range(0, count).mapToObj("d%03d"::formatted).toList();
  }

  private static List<String> slowMachines(int depots) {
    return Conditions.REAL.slowMachines(
        depots(depots).stream().map(it -> List.of(it + "-a", it + "-b", it + "-c")).toList(), 1);
  }

  @Test
  void theFullSizeHasTheStatedShares() {
    var lines = Conditions.REAL.lines(depots(600), 1);
    assertThat(lines.values()).allMatch(line -> line.delayMs() >= 20 && line.delayMs() <= 40);
    assertThat(lines.values()).filteredOn(line -> line.kbitPerSecond() == 2_000).hasSize(12);
    assertThat(slowMachines(600))
        .map(node -> node.substring(0, 4))
        .hasSize(90)
        .doesNotHaveDuplicates();
    assertThat(slowMachines(600)).filteredOn(node -> node.endsWith("-c")).hasSize(30);
  }

  @Test
  void aSmallFleetHasASlowOwnerAndAThinSiteThatIsNotTheHub() {
    assertThat(slowMachines(2)).singleElement().asString().endsWith("-a");
    assertThat(Conditions.REAL.lines(depots(2), 1).values())
        .map(Conditions.Line::kbitPerSecond)
        .containsExactly(0, 2_000);
  }
}
