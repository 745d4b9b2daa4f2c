package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.question.QuestionFailed;
import dev.tallymark.tally.why.Explanation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The first question of an operations room is why a parcel raised no alert. */
class WhyOfTheRoomsAlertTest {
  private static final Path ROOM =
      Path.of(System.getProperty("tallymark.home"), "examples/carrier/room");

  @Test
  @KnownBug("why there was no alert")
  void aDeliveredParcelIsExplainedWithinARealNodesBudget() throws IOException {
    var fleet =
        new QuestionFleet(
            1, Files.readString(ROOM.resolve("schema.dl")), Map.of("zone", List.of()), 1);
    fleet.catalog.apply(new Change.AddSite("office", ScriptedFleet.site("office"), "a hash", true));
    fleet.startDepot("office");
    Deployment alert =
        fleet.deploy("alert", Files.readString(ROOM.resolve("alert.dl")), StartPoint.BEGINNING);
    fleet.play(new Fact("scan", "d000", HOUR, List.of("P", "d000", HOUR, "arrive")));
    fleet.play(new Fact("scan", "d000", 5 * HOUR, List.of("P", "d000", 5 * HOUR, "delivered")));
    fleet.closeAll(72 * HOUR, "d000", "d001", "d002", "office");
    fleet.hasBudget = true;

    try {
      assertThat(fleet.why(alert, "alert", Map.of("parcel", "P")).verdict())
          .isEqualTo(Explanation.Verdict.REFUTED);
    } catch (QuestionFailed refused) {
      throw new AssertionError("why there was no alert was refused: " + refused, refused);
    }
  }
}
