package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.node.fleet.Groups;
import dev.tallymark.node.fleet.LostChanges;
import dev.tallymark.node.fleet.Restrictions;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.node.fleet.VersionGap;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The voters have gone back to old disks twice, and the backup is from between the two. */
class LostChangesTest {
  private static final Fleet GENESIS = new ScriptedFleet(1, 1, 1).genesis().fleet();

  @Test
  void aBackupOfAnotherHistoryTakesAwayNothingThatItNeverHad() {
    Fleet shared = after(GENESIS, issuing("revoked in the backup"));
    Fleet backup = after(skip(shared, 1), new Change.RevokeToken("revoked in the backup"));
    Fleet current =
        skip(
            after(
                shared,
                new Change.AddProgram("kept", "text", 0, true),
                issuing("kept"),
                issuing("kept too")),
            2);

    List<Change> changes = LostChanges.of(GENESIS, backup, current).orElseThrow().changes();
    Fleet merged = after(current, changes.toArray(Change[]::new));

    assertThat(merged.programs()).containsKey("kept");
    assertThat(merged.tokens())
        .containsKeys("kept", "kept too")
        .doesNotContainKey("revoked in the backup");
  }

  @Test
  void norDoesItBringBackATokenThatWasRevokedAfterTheyParted() {
    Fleet shared = after(GENESIS, issuing("revoked"));
    Fleet backup = skip(shared, 1);
    Fleet current = skip(after(shared, new Change.RevokeToken("revoked")), 2);

    assertThat(LostChanges.of(GENESIS, backup, current).orElseThrow().changes())
        .noneMatch(Change.IssueToken.class::isInstance);
  }

  @Test
  void whatWasRestrictedInTheGapIsRestrictedAgain() {
    Optional<Groups> finance = Optional.of(Groups.of(List.of("finance")));
    Optional<Groups> audit = Optional.of(Groups.of(List.of("audit")));
    Fleet shared = after(GENESIS, new Change.AddProgram("old", "text", 0, true));
    Fleet backup =
        after(
            shared,
            new Change.SetReaders(shared.version(), finance),
            new Change.AddProgram("new", "text", 0, true).withReaders(finance),
            new Change.SetGrant("scan", finance),
            new Change.SetGrant("customs", finance));
    Fleet current = after(skip(shared, 1), new Change.SetGrant("customs", audit));

    List<Change> changes = LostChanges.of(GENESIS, backup, current).orElseThrow().changes();
    Restrictions merged = after(current, changes.toArray(Change[]::new)).revisions().restrictions();

    assertThat(List.of(merged.readersOf("old"), merged.readersOf("new"), merged.grantOn("scan")))
        .containsOnly(finance);
    assertThat(merged.grantOn("customs")).isEqualTo(audit);
  }

  private static Fleet skip(Fleet last, long reign) {
    Fleet next = after(last, new Change.SkipVersions(last.version(), true));
    return next.withGap(VersionGap.between(GENESIS, last, next.version(), reign));
  }

  private static Fleet after(Fleet first, Change... changes) {
    Fleet fleet = first;
    for (Change change : changes) {
      fleet = Transition.of(fleet, change).fleet();
    }
    return fleet;
  }

  private static Change issuing(String hash) {
    return new Change.IssueToken(hash, Bearer.forEver("ann", new Grant.Analyst()), 0);
  }
}
