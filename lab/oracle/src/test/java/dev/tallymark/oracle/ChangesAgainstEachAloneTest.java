package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.oracle.ChangeFamilies.Family;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * Random chains of edits and tables, judged by what the naive evaluator gives for each text and its
 * tables alone. They have late facts, suspended programs, and changes that follow at once.
 */
class ChangesAgainstEachAloneTest {
  @Test
  void everydayChanges() {
    Map<String, Integer> counts =
        ChangeChecker.run(
            246, seed -> Optional.of(EverydayChanges.of(seed)), "rows that caught up", "suspended");

    assertThat(counts.get("wide")).isZero();
  }

  @Test
  void aRowOfTwoTimesThatTheOldVersionWouldNotJoinCatchesUp() {
    ChangeChecker.rowsOf(EverydayChanges.of(5_301_786));
  }

  @Test
  void everydayChangesWhileFactsExpire() {
    ChangeChecker.run(
        123, seed -> Optional.of(EverydayChanges.whileFactsExpire(seed)), "told of expiry");
  }

  @Test
  void everydayChangesWhileWaitsOutlastTheirFacts() {
    ChangeChecker.run(
        48,
        seed -> Optional.of(EverydayChanges.withFarDeadlines(seed)),
        "waits handed over",
        "changes before later scans");
  }

  @Test
  void everydayChangesThatAddAnOutput() {
    ChangeChecker.run(41, seed -> Optional.of(EverydayChanges.withAnAddedOutput(seed)), "changes");
  }

  @Test
  void listsTimetablesAndWindows() {
    check(102, ChangeFamilies.WRITTEN);
  }

  @Test
  void rulesThatAreComposedOfParts() {
    check(96, ChangeFamilies.COMPOSED);
  }

  @Test
  void aGuardAgainstSecondTotalsPutsNoRowOff() {
    int seed = 7_110_002;
    List<Family> families = ChangeFamilies.COMPOSED;
    ChangeChecker.run(
        1, _ -> Optional.of(ChangeFamilies.chain(families.get(seed % families.size()), seed)));
  }

  @Test
  void changesThatSwapTheScansThatCount() {
    check(50, SwapFamilies.ALL);
  }

  @Test
  void changesThatFallBetweenTicksAndTheirDeadlines() {
    check(12, TurnFamilies.ALL);
  }

  private static void check(int usually, List<Family> families) {
    ChangeChecker.run(
        usually,
        seed ->
            Optional.of(ChangeFamilies.chain(families.get((int) (seed % families.size())), seed)));
  }
}
