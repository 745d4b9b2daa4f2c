package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A reader of pages stops when nothing is unread. */
class LastPageTest {
  @Test
  void theLastAnswerComesWithTheLatestProgress() {
    var fleet = new ScriptedFleet(1, 1, 1);
    Deployment program = fleet.deploy("p", Reviser.hits("arrive"));
    fleet.scans(IntStream.range(0, 2_100).mapToObj(i -> "P" + i).toList(), "d000", 1, "arrive");
    for (long close = 1; close <= 2; close++) {
      fleet.close(close, "d000");
      fleet.settle();
    }

    Tally.Subscription reader =
        fleet.tally("t0").node().subscribe(program, Optional.empty(), () -> {});
    var events = new ArrayList<Tally.Event>();
    while (reader.unread() > 0) {
      events.addAll(reader.poll(Tally.Subscription.EVENTS_A_POLL));
    }

    assertThat(((Tally.Progress) events.getLast()).through()).isEqualTo(2);
  }
}
