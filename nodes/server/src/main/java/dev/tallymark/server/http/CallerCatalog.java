package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The catalog as a handler has it. Every change is proposed in the caller's name, so the catalog
 * itself checks the token, the quota and any precondition at the moment when the change takes
 * effect.
 */
record CallerCatalog(Catalog catalog, Change.Caller caller, Optional<ConditionalCall> call)
    implements Catalog {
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
    catalog.propose(
        new Change.ByCaller(caller, call.flatMap(it -> it.preconditionOf(change)), change),
        outcome -> {
          call.ifPresent(it -> it.noteOutcome(change, outcome));
          done.accept(outcome);
        });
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
