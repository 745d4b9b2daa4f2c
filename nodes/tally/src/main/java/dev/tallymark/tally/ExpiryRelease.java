package dev.tallymark.tally;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Resharding;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Lets facts expire while a resharding waits. That {@linkplain Resharding#keepingFacts keeps the
 * facts} of each run until the catalog knows that the run can move without them. To find that out
 * takes a plan for each, so it is left until no run has moved for a while.
 */
final class ExpiryRelease {
  /** Each node waits so much longer than the one before it. */
  private static final long STALLED_MILLIS = 5_000;

  private static final int BATCH_RUNS = 128;

  private final Host host;
  private final Catalog catalog;
  private final ImmovablePrograms immovable;

  /** The ids of the runs that do need their facts. */
  private final Set<Long> needy = new HashSet<>();

  private int runsLeft;
  private long stalledSince;
  private boolean isBusy;

  ExpiryRelease(Host host, Catalog catalog, ImmovablePrograms immovable) {
    this.host = host;
    this.catalog = catalog;
    this.immovable = immovable;
  }

  /** To be called a few times a second, with the number of runs that have yet to move. */
  void look(int left) {
    long now = host.clock().steadyMillis();
    if (left != runsLeft) {
      runsLeft = left;
      stalledSince = now;
    }
    Fleet fleet = catalog.current();
    long patience = STALLED_MILLIS * (1 + fleet.tallies().indexOf(host.name()));
    if (isBusy || now - stalledSince < patience || fleet.retention().factsMillis().isEmpty()) {
      return;
    }
    List<Deployment> runs =
        Resharding.keepingFacts(fleet)
            .filter(run -> !needy.contains(run.id()))
            .limit(BATCH_RUNS)
            .toList();
    if (!runs.isEmpty()) {
      isBusy = true;
      immovable.foretell(runs, verdicts -> release(runs, verdicts));
    }
  }

  /** The resharding has ended. */
  void forget() {
    needy.clear();
    runsLeft = 0;
  }

  private void release(List<Deployment> runs, List<Boolean> wouldBeStuck) {
    var movable = new ArrayList<Long>();
    for (int i = 0; i < runs.size(); i++) {
      (wouldBeStuck.get(i) ? needy : movable).add(runs.get(i).id());
    }
    isBusy = !movable.isEmpty();
    if (isBusy) {
      catalog.propose(new Change.NoteMovable(movable), _ -> isBusy = false);
    }
  }
}
