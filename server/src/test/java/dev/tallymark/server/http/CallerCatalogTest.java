package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Membership;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Work that began before its caller's deadline, as at a node that was then paused (P3). */
class CallerCatalogTest {
  private static final CallDeadline PASSED = new CallDeadline(0);
  private static final CallDeadline AHEAD = new CallDeadline(Long.MAX_VALUE);
  private static final Change OF_A_TABLE =
      new Change.FenceAnswers(1, "region", List.of(), Time.NEVER);
  private static final Change OF_A_PROGRAM =
      new Change.FenceAnswers(1, "", List.of(3L), Time.NEVER);

  private final Fleet then = fleet(5, 3, Revisions.NONE);
  private final Fleet withLaterTable =
      fleet(
          6,
          3,
          Revisions.NONE.with(
              new StaticTable(1, 0, "ann", 0, StaticTable.Rows.of("region", List.of()))));

  @Test
  void aSlowReplacementGoesOnUnlessItHasBeenSuperseded() {
    assertThat(proposedAfter(PASSED, OF_A_TABLE, fleet(6, 3, Revisions.NONE))).isNotEmpty();
    assertThat(proposedAfter(PASSED, OF_A_PROGRAM, withLaterTable)).isNotEmpty();
    assertThat(proposedAfter(AHEAD, OF_A_TABLE, withLaterTable)).isNotEmpty();

    assertThat(proposedAfter(PASSED, OF_A_TABLE, withLaterTable)).isEmpty();
    Change ofItsSuccessor = new Change.FenceAnswers(1, "", List.of(7L), Time.NEVER);
    assertThat(proposedAfter(PASSED, ofItsSuccessor, fleet(7, 7, Revisions.NONE))).isEmpty();
  }

  @Test
  void aLateChangeNamesTheVersionThatItsNodeHadInTime() {
    Change lift = new Change.LiftFence(1);
    assertThat(proposedAfter(PASSED, lift, withLaterTable)).containsExactly(5L);
    assertThat(proposedAfter(AHEAD, lift, withLaterTable)).containsExactly(Long.MAX_VALUE);
  }

  /** The version that the change was proposed with, if it was. */
  private List<Long> proposedAfter(CallDeadline deadline, Change change, Fleet now) {
    var catalog = new Recorder(now, new ArrayList<>());
    var inTime = Optional.of(new CallerCatalog.InTime(deadline, then));
    new CallerCatalog(catalog, new Change.Caller("ann", true, Optional.empty()), inTime)
        .propose(change, _ -> {});
    return catalog.versions;
  }

  private static Fleet fleet(long version, long program, Revisions revisions) {
    return new Fleet(
        version,
        new TreeMap<>(),
        List.of(),
        List.of(),
        new TreeMap<>(Map.of("p", new Deployment(program, "p", "", 0))),
        new TreeMap<>(),
        Retention.FOR_EVER,
        SchemaChanges.NONE,
        Blinding.NONE,
        revisions,
        Membership.NONE);
  }

  private record Recorder(Fleet current, List<Long> versions) implements Catalog {
    @Override
    public void watch(Consumer<Fleet> watcher) {}

    @Override
    public void propose(Change change, Consumer<Outcome> done) {
      throw new AssertionError("a call with a deadline names a version");
    }

    @Override
    public void proposeUnlessUndone(
        Change change, LongSupplier afterVersion, Consumer<Outcome> done) {
      versions.add(afterVersion.getAsLong());
    }

    @Override
    public void refresh(Consumer<Boolean> done) {
      done.accept(true);
    }
  }
}
