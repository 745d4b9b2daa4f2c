package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The catalog as a handler has it. Every change is proposed in the caller's name, so the catalog
 * itself checks the token and the quota at the moment when the change takes effect.
 *
 * @param inTime the catalog as this node had it at a moment before the caller's deadline
 */
record CallerCatalog(Catalog catalog, Change.Caller caller, Optional<InTime> inTime)
    implements Catalog {
  record InTime(CallDeadline deadline, Fleet fleet) {}

  @Override
  public Fleet current() {
    return catalog.current();
  }

  @Override
  public void watch(Consumer<Fleet> watcher) {
    catalog.watch(watcher);
  }

  @Override
  public void propose(Change change, Consumer<Outcome> done) {
    var asked = new Change.ByCaller(caller, change);
    if (!(inTime.orElse(null) instanceof InTime(CallDeadline deadline, Fleet then))) {
      catalog.propose(asked, done);
    } else if (deadline.hasPassed() && CallDeadline.isSuperseded(change, then, current())) {
      // The read is only so that the callback does not come from within this call.
      catalog.refresh(_ -> done.accept(Outcome.UNKNOWN));
    } else {
      catalog.proposeUnlessUndone(
          asked, () -> deadline.hasPassed() ? then.version() : Long.MAX_VALUE, done);
    }
  }

  @Override
  public void refresh(Consumer<Boolean> done) {
    catalog.refresh(done);
  }

  @Override
  public Optional<String> trouble() {
    return catalog.trouble();
  }
}
