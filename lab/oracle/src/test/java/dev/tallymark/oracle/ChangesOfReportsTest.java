package dev.tallymark.oracle;

import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A report's day gets one total through any change, and no other row is taken for a second. */
class ChangesOfReportsTest {
  @Test
  void zonesLatenessesAndFiltersChange() {
    ChangeChecker.run(126, seed -> Optional.of(ReportChanges.of(seed)), "rows that caught up");
  }

  @Test
  void aGroupThatItsRowDoesNotShowHasOneTotal() {
    ChangeChecker.run(15, seed -> Optional.of(ReportChanges.withNoKey(seed)), "changes");
  }

  @Test
  void alsoIfItsFilterIsEditedBetweenTables() {
    ChangeChecker.run(
        9, seed -> Optional.of(ReportChanges.withNoKeyAndOtherFilters(seed)), "changes");
  }

  @Test
  void howeverItComesByItsWindow() {
    ChangeChecker.run(20, seed -> Optional.of(ReportChanges.withRoundaboutGroups(seed)), "changes");
  }

  @Test
  void andIfARangeOfTimesJoinsItsTotals() {
    ChangeChecker.run(10, seed -> Optional.of(ReportChanges.withJoinedTotals(seed)), "changes");
  }

  @Test
  void alsoIfTheLatenessHasShrunkSince() {
    ChangeChecker.rowsOf(ReportChanges.withNoKey(55));
  }

  @Test
  void aChangeThatAltersNoRuleAltersNoAnswer() {
    ChangeChecker.run(42, seed -> Optional.of(ReportChanges.thatAlterNoRule(seed)), "changes");
  }
}
