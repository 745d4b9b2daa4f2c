package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The only voter goes back to before a tally node joined, and no depot had heard of that node. */
class ForgottenTallyTest {
  private static final String SEEN =
      """
      .decl seen(parcel: symbol)
      .output seen
      seen(p) :- scan{parcel: p, status: "%s"}.
      """;

  private final ScriptedFleet fleet = ScriptedFleet.withRealCatalog(1, 1);

  @Test
  void addedAgainItFilesNoAnswerUnderAProgramThatWasLost() {
    addItAgainAndExpectNothingWrong(0);
  }

  @Test
  void norIfItsCopyIsAheadOfTheCatalog() {
    addItAgainAndExpectNothingWrong(3);
  }

  private void addItAgainAndExpectNothingWrong(int moreLostChanges) {
    FakeDisk.Copy old = fleet.tally("t0").disk().copy();
    Runnable mend = fleet.world.network().isolate(ScriptedFleet.site("d000"));
    fleet.propose(new Change.AddTally("t1"));
    fleet.startTally("t1");
    Deployment lost = add("arrived", "arrive");
    for (int number = 0; number < moreLostChanges; number++) {
      add("lost" + number, "odd");
    }

    fleet.tally("t0").restore(old);
    mend.run();
    fleet.tally("t0").start();
    fleet.settle();
    add("other", "odd");
    Deployment departed = add("departed", "depart");
    assertThat(departed.origin()).isEqualTo(lost.origin());
    fleet.propose(new Change.AddTally("t1"));
    fleet.scan("gone", "d000", 2, "depart");
    fleet.world.run(30_000);

    assertThat(fleet.answers("t1", lost))
        .as("the answers of the lost program")
        .doesNotContain(List.of("gone"));
    assertThat(fleet.catalogOf("t1").trouble()).asString().contains("empty its data directory");

    fleet.wipeAndStart("t1");
    fleet.world.run(30_000);
    assertThat(fleet.answers("t1", departed)).containsExactly(List.of("gone"));
  }

  private Deployment add(String name, String status) {
    var change = new Change.AddProgram(name, SEEN.formatted(status), 0, true);
    return requireNonNull(fleet.propose(change).programs().get(name));
  }
}
