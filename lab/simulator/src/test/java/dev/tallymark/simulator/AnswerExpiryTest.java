package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Answers and evidence go when the operator asks, and nobody is left to guess that they have. */
class AnswerExpiryTest {
  private static final long DAY = 24 * HOUR;

  /** Answers go by the progress of ten seconds before, and that is noted every ten. */
  private static final long REAPED = 25_000;

  /** Its rows have no time, so any later scan derives one again. */
  private static final String SEEN =
      """
      .decl seen(parcel: symbol)
      .output seen
      seen(p) :- scan{parcel: p}.
      """;

  @Test
  void anAnswerAndItsSealGoTogetherAndOnlyWhenTheOperatorAsks() {
    var fleet = new ScriptedFleet(1, 2, 1);
    Deployment missing = fleet.deploy("missing", example("missing"));
    fleet.scan("old", "d000", 1, "arrive");
    fleet.close(2 * DAY, "d000");
    fleet.scan("new", "d000", 8 * DAY, "arrive");
    fleet.close(10 * DAY, "d000");
    fleet.world.run(REAPED);
    List<Tally.Event> before = fleet.events("t0", missing, Optional.empty());
    assertThat(ScriptedFleet.rowsOf(before)).hasSize(2);

    keepAnswers(fleet, 3 * DAY);
    fleet.world.run(REAPED);
    fleet.tally("t1").powerCut();
    fleet.tally("t1").start();
    fleet.world.run(REAPED);

    Tally other = fleet.tally("t1").node();
    assertThat(other.evidence(sealOf(before.get(0)))).isInstanceOf(Tally.Gone.class);
    assertThat(other.evidence(sealOf(before.get(1)))).isInstanceOf(Tally.Marks.class);
    List<Tally.Event> stale = fleet.events("t1", missing, Optional.of(before.getFirst().cursor()));
    assertThat(stale.getFirst())
        .isInstanceOfSatisfying(
            Tally.Expired.class, told -> assertThat(told.through()).isEqualTo(7 * DAY));
    assertThat(ScriptedFleet.rowsOf(stale)).containsExactly(List.of("new", "d000", 8 * DAY));
    assertThat(fleet.events("t1", missing, Optional.of(before.getLast().cursor())))
        .allMatch(Tally.Progress.class::isInstance);
  }

  @Test
  void anExpiredAnswerDoesNotComeAgainAsNewNorAtANodeThatHasCopiedTheRest() {
    var fleet = new ScriptedFleet(2, 3, 1);
    keepAnswers(fleet, DAY);
    Deployment seen = fleet.deploy("seen", SEEN);
    fleet.scan("p", "d000", 1, "arrive");
    fleet.settle();
    fleet.scan("p", "d001", 10 * DAY, "arrive");
    fleet.close(10 * DAY, "d000", "d001");
    fleet.world.run(REAPED);
    fleet.wipeAndStart("t2");
    fleet.settle();

    // Evaluated afresh, and this time from the later scan.
    fleet.world.network().isolate(site("d000"));
    fleet.catalog.apply(new Change.ResumeProgram(seen.id(), 1));
    fleet.scan("q", "d001", 11 * DAY, "arrive");

    assertThat(fleet.answers("t0", seen)).containsExactly(List.of("q"));
    assertThat(fleet.answers("t2", seen)).containsExactly(List.of("q"));
  }

  @Test
  void nobodyIsToldOfAnExpiryUntilItTakesAnAnswer() {
    var fleet = new ScriptedFleet(1, 2, 1);
    keepAnswers(fleet, 3 * DAY);
    Deployment seen = fleet.deploy("seen", SEEN);
    fleet.scan("p", "d000", 9 * DAY, "arrive");
    fleet.close(10 * DAY, "d000");
    fleet.world.run(REAPED);
    assertThat(fleet.events("t0", seen, Optional.empty()))
        .hasExactlyElementsOfTypes(Tally.Answer.class, Tally.Progress.class);

    fleet.close(13 * DAY, "d000");
    fleet.world.run(REAPED);
    assertThat(fleet.events("t0", seen, Optional.empty()))
        .hasExactlyElementsOfTypes(Tally.Expired.class, Tally.Progress.class);
  }

  @Test
  void overThirtyDaysTheDiskOfATallyNodeLevelsOff() {
    var fleet = new ScriptedFleet(2, 2, 1);
    keepAnswers(fleet, 3 * DAY);
    fleet.deploy("missing", example("missing"));
    var keys = new ArrayList<Integer>();
    for (long hour = 0; hour < 30 * 24; hour += 2) {
      fleet.scan("p" + hour, hour % 4 == 0 ? "d000" : "d001", hour * HOUR + 1, "arrive");
      fleet.close(hour * HOUR + 1, "d000", "d001");
      fleet.world.run(2_000);
      keys.add(fleet.tally("t0").disk().items().size());
    }

    int early = Collections.max(keys.subList(5 * 12, 10 * 12));
    assertThat(Collections.max(keys.subList(25 * 12, 30 * 12)))
        .isLessThanOrEqualTo(early + early / 10);
  }

  private static void keepAnswers(ScriptedFleet fleet, long millis) {
    fleet.catalog.apply(new Change.Retain(OptionalLong.empty(), OptionalLong.of(millis)));
  }

  private static String sealOf(Tally.Event answer) {
    return ((Tally.Answer) answer).seal().orElseThrow();
  }
}
