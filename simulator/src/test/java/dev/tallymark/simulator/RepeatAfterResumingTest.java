package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepeatAfterResumingTest {
  @Test
  @KnownBug("answers that came again")
  void noAnswerFromBeforeTheLastProgressComesAgainAtAnotherNode() {
    var fleet = new ScriptedFleet(1, 2, 1);
    Deployment seen =
        fleet.deploy("seen", ".decl seen(parcel: symbol) .output seen seen(p) :- scan{parcel: p}.");
    fleet.scans(IntStream.range(0, 600).mapToObj(i -> "P" + i).toList(), "d000", 5_000, "arrive");
    fleet.close(1_000, "d000");
    fleet.settle();
    List<Tally.Event> first = fleet.events("t0", seen, Optional.empty());
    assertThat(ScriptedFleet.rowsOf(first)).hasSize(600);
    assertThat(first.getLast()).isInstanceOf(Tally.Progress.class);

    List<Tally.Event> rest = fleet.events("t1", seen, Optional.of(first.getLast().cursor()));

    assertThat(ScriptedFleet.rowsOf(rest).size()).as("answers that came again").isZero();
  }
}
