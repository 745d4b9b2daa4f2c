package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Any depot may be asked to disclose, so no program may make that take much memory. */
class LongBlindedValuesTest {
  private final ScriptedFleet fleet = ScriptedFleet.blinded(2, 3, 1);

  @Test
  void aRowOfManyLongValuesIsDisclosedAPieceAtATime() {
    var lengths = new ArrayList<Integer>();
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.topic() == Topic.DISCLOSURE) {
                lengths.add(message.body().length);
              }
            });
    Deployment program = run(9, 200);

    List<Object> row =
        IntStream.range(0, 9).<Object>mapToObj(i -> "P" + i + "y".repeat(200_000)).toList();
    assertThat(fleet.answers("t2", program).equals(List.of(row))).isTrue();
    assertThat(fleet.progressOf("t2", program)).isEqualTo(HOUR);
    assertThat(lengths).allMatch(length -> length < 512 << 10);
  }

  @Test
  void oneThatIsFarLongerThanAnyFactSuspendsItsProgram() {
    Deployment program = run(1, 300);
    assertThat(fleet.tally("t2").node().suspended(program).orElse("")).contains("256 KiB");
  }

  private Deployment run(int columns, int kilobytes) {
    String padding =
        "replace(\"%s\", \"x\", \"%s\")".formatted("x".repeat(kilobytes), "y".repeat(1_000));
    String source =
        ".decl o(%s)\n.output o\no(%s) :- scan{parcel: p}."
            .formatted(
                IntStream.range(0, columns)
                    .mapToObj("c%d: symbol"::formatted)
                    .collect(joining(",")),
                IntStream.range(0, columns)
                    .mapToObj(i -> "cat(p, \"%d\", %s)".formatted(i, padding))
                    .collect(joining(",")));
    Deployment program = fleet.deploy("long", source);
    fleet.scan("P", "d000", 1, "arrive");
    fleet.close(HOUR, "d000", "d001");
    fleet.settle();
    return program;
  }
}
