package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The complete alert's progress stands still for as long as one close takes it. */
class FullHoursTest {
  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          ScriptedFleet.read("../carrier/schema.dl"),
          Map.of(
              "deadline",
              LongStream.range(0, 48)
                  .mapToObj(hour -> List.<Object>of("d000", hour * HOUR, (hour + 25) * HOUR))
                  .toList()),
          1);
  private final Deployment lost =
      fleet.deploy("lost", ScriptedFleet.read("../carrier/lost.dl"), StartPoint.BEGINNING);

  @Test
  void parcelsThatComeEvenlyAreDecidedEvenly() {
    assertThatFullHoursTakeLessThanOnePartIn(4);
  }

  @Test
  @KnownBug("the work at full hours")
  void evenAtFullHours() {
    assertThatFullHoursTakeLessThanOnePartIn(50);
  }

  private void assertThatFullHoursTakeLessThanOnePartIn(int parts) {
    for (long at = 1; at < HOUR; at += 30_000) {
      String parcel = "P" + at;
      scan(parcel, at, "arrive");
      fleet.play(new Fact("packed", "d000", at, List.of(parcel, "B" + at, "d000", at)));
      scan("B" + at, at + 9 * HOUR, "bag_in");
      scan(parcel, at + 28 * HOUR, "delivered");
    }
    long before = workThrough(23 * HOUR);
    long atFullHours = 0;
    for (long hour = 24 * HOUR; hour <= 45 * HOUR; hour += HOUR) {
      atFullHours -= workThrough(hour - 1_000);
      atFullHours += workThrough(hour);
    }

    assertThat(atFullHours)
        .as("the work at full hours")
        .isLessThan((workThrough(46 * HOUR) - before) / parts);
  }

  private void scan(String parcel, long at, String status) {
    fleet.play(new Fact("scan", "d000", at, List.of(parcel, "d000", at, status)));
  }

  private long workThrough(long close) {
    fleet.closeAll(close, "d000", "d001", "d002");
    fleet.world.run(2_000);
    var usage = new ArrayList<Tally.Usage>();
    fleet.tally("t0").call(node -> node.usage(lost, usage::add));
    fleet.world.runUntil(() -> !usage.isEmpty(), 5_000);
    return usage.getFirst().meters().orElseThrow().work();
  }
}
