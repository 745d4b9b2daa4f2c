package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.tally.twin.CohortPlanner.Kind;
import dev.tallymark.tally.twin.CohortPlanner.Running;
import dev.tallymark.tally.twin.CohortPlanner.Start;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CohortPlannerTest {
  private static final long HOUR = 3_600_000;
  private static final long HUB_FACTS = 200_000_000;
  private static final Kind SECONDS = Kind.behindBy(20_000, false, false);
  private static final Kind AN_HOUR = Kind.behindBy(HOUR, false, false);
  private static final Kind A_DAY = Kind.behindBy(24 * HOUR, false, false);

  private long crowdEndsAt = Long.MIN_VALUE;
  private final CohortPlanner planner = new CohortPlanner(_ -> crowdEndsAt);

  @Test
  void thePassesOfACrowdBeginTogether() {
    crowdEndsAt = 100_000;
    planner.add(1, AN_HOUR, 0);
    planner.add(2, A_DAY, 50_000);
    assertThat(planner.takeDue(List.of(), HUB_FACTS, 99_000)).isEmpty();
    assertThat(planner.takeDue(List.of(), HUB_FACTS, 100_000)).hasSize(2);
  }

  @Test
  void aProgramThatIsDeployedAloneStartsAtOnce() {
    planner.add(1, A_DAY, 0);
    assertThat(planner.takeDue(List.of(), HUB_FACTS, 400))
        .containsExactly(new Start(A_DAY, Set.of(1L)));
  }

  @Test
  void aMinuteOfDeploysSharesOneLongPass() {
    assertThat(deploy(A_DAY, 60_000)).isEmpty();
    assertThat(planner.takeDue(List.of(), HUB_FACTS, 63_000))
        .singleElement()
        .satisfies(start -> assertThat(start.programs()).hasSize(600));
  }

  @Test
  void deploysThatNeverEndDoNotKeepAPassFromStarting() {
    assertThat(deploy(A_DAY, 150_000)).hasSize(1);
  }

  @Test
  void aShortLookBackWaitsNeitherForALongPassNorForTheBurst() {
    var running = List.of(new Running(A_DAY, HUB_FACTS));
    planner.add(1, AN_HOUR, 0);
    planner.add(2, A_DAY, 0);
    planner.add(3, SECONDS, 0);
    assertThat(planner.takeDue(running, HUB_FACTS, 0))
        .extracting(Start::kind)
        .containsExactly(SECONDS);

    planner.add(4, A_DAY, 4_000);
    assertThat(planner.takeDue(running, HUB_FACTS, 4_000))
        .extracting(Start::kind)
        .containsExactly(AN_HOUR);
  }

  @Test
  void aPassWaitsForTheOneBeforeItUnlessThatIsStuck() {
    var running = List.of(new Running(A_DAY, 10_000_000));
    planner.add(1, A_DAY, 0);
    assertThat(planner.takeDue(running, HUB_FACTS, 60_000)).isEmpty();
    assertThat(planner.takeDue(running, HUB_FACTS, 120_000)).hasSize(1);
  }

  /** Ten a second. Returns the passes that have started meanwhile. */
  private List<Start> deploy(Kind kind, long millis) {
    var started = new ArrayList<Start>();
    for (long now = 0; now < millis; now += 100) {
      planner.add(now, kind, now);
      started.addAll(planner.takeDue(List.of(), HUB_FACTS, now));
    }
    return started;
  }
}
