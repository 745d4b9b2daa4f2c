package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepeatAfterResumingTest {
  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 2);
  private final Deployment seen =
      fleet.deploy("seen", ".decl seen(parcel: symbol) .output seen seen(p) :- scan{parcel: p}.");

  @Test
  void noAnswerFromBeforeTheLastProgressComesAgainAtAnotherNode() {
    String cursor = readAllThatRanAhead();
    fleet.scan("new", "d000", 4_000, "arrive");
    fleet.settle();

    assertThat(rowsAfter(cursor, "t1")).containsExactly(List.of("new"));
  }

  @Test
  void norAfterARestart() {
    String cursor = readAllThatRanAhead();
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.scan("new", "d000", 4_000, "arrive");
    fleet.settle();

    assertThat(rowsAfter(cursor, "t0")).containsExactly(List.of("new"));
  }

  @Test
  void aNodeWhoseLogBeginsWithOtherRowsSkipsNone() {
    assertThat(rowsAfter(cursorOfAnotherOrder(), "t1")).contains(List.of("other"));
  }

  @Test
  @KnownBug("answers that came again")
  void andRepeatsNone() {
    assertThat(rowsAfter(cursorOfAnotherOrder(), "t1").size())
        .as("answers that came again")
        .isOne();
  }

  /** Only the cursor could tell t1 that the depot which it does not hear has scanned P too. */
  @Test
  @KnownBug("a row that the progress covered")
  void norOneThatItDerivesFromALaterFact() {
    var oneShard = new ScriptedFleet(2, 2, 1);
    Deployment program = oneShard.deploy("seen", seen.source());
    oneShard.world.network().cut(List.of("t1"), List.of("t0", "d000-a", "d000-b"));
    oneShard.scans(List.of("O", "P"), "d000", 500, "arrive");
    oneShard.close(1_000, "d000", "d001");
    oneShard.settle();
    String cursor = oneShard.events("t0", program, Optional.empty()).getLast().cursor();
    oneShard.scans(List.of("P", "Q"), "d001", 5_000, "arrive");
    oneShard.settle();

    List<List<Object>> rows =
        ScriptedFleet.rowsOf(oneShard.events("t1", program, Optional.of(cursor)));
    assertThat(rows).contains(List.of("Q"));
    assertThat(rows).as("a row that the progress covered").doesNotContain(List.of("P"));
  }

  /** Each node got P first from another depot, and t1 has since heard the other twin. */
  @Test
  void aNodeThatHasCaughtUpKnowsThatTheProgressCoveredIt() {
    var oneShard = new ScriptedFleet(2, 2, 1);
    Deployment program = oneShard.deploy("seen", seen.source());
    oneShard.world.network().cut(List.of("t1"), List.of("t0", "d000-a", "d000-b"));
    oneShard.scans(List.of("O", "P"), "d000", 500, "arrive");
    oneShard.close(1_000, "d000", "d001");
    oneShard.settle();
    String cursor = oneShard.events("t0", program, Optional.empty()).getLast().cursor();
    oneShard.scans(List.of("P", "Q"), "d001", 5_000, "arrive");
    oneShard.settle();
    oneShard.world.network().heal();
    oneShard.world.run(10_000);

    assertThat(ScriptedFleet.rowsOf(oneShard.events("t1", program, Optional.of(cursor))))
        .containsExactly(List.of("Q"));
    assertThat(oneShard.answers("t1", program))
        .containsExactlyInAnyOrder(List.of("O"), List.of("P"), List.of("Q"));
  }

  /** The subscriber lacks a row that t1, which lost its disk, has ahead of some that it has. */
  private String cursorOfAnotherOrder() {
    String cursor = readAllThatRanAhead();
    fleet.scan("other", "d000", 4_000, "arrive");
    fleet.settle();
    List.of("t0", "t1").forEach(node -> fleet.tally(node).wipe());
    Runnable mend =
        fleet
            .world
            .network()
            .lose(message -> message.from().startsWith("d001") && message.topic() == Topic.FLOW);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
    fleet.world.run(30_000);
    mend.run();
    fleet.world.run(30_000);
    return cursor;
  }

  private String readAllThatRanAhead() {
    fleet.scans(IntStream.range(0, 600).mapToObj(i -> "P" + i).toList(), "d001", 5_000, "arrive");
    fleet.close(1_000, "d000", "d001");
    fleet.settle();
    List<Tally.Event> first = fleet.events("t0", seen, Optional.empty());
    assertThat(ScriptedFleet.rowsOf(first)).hasSize(600);
    assertThat(first.getLast()).isInstanceOf(Tally.Progress.class);
    return first.getLast().cursor();
  }

  private List<List<Object>> rowsAfter(String cursor, String node) {
    return ScriptedFleet.rowsOf(fleet.events(node, seen, Optional.of(cursor)));
  }
}
