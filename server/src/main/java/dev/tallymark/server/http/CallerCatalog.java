package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The catalog as a handler has it. Every change is proposed in the caller's name, so the catalog
 * itself checks the token and the quota at the moment when the change takes effect.
 */
record CallerCatalog(Catalog catalog, Change.Caller caller) implements Catalog {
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
    catalog.propose(new Change.ByCaller(caller, change), done);
  }

  @Override
  public void refresh(Consumer<Boolean> done) {
    catalog.refresh(done);
  }

  @Override
  public List<String> olderNodes() {
    return catalog.olderNodes();
  }

  @Override
  public Optional<String> trouble() {
    return catalog.trouble();
  }
}
