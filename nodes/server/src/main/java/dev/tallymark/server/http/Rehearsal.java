package dev.tallymark.server.http;

import dev.tallymark.language.link.ModuleText;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Modules;
import dev.tallymark.node.fleet.Transition;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Makes a call go through all its checks and change nothing. It supposes that these modules and
 * programs have been put first, each after those that it imports.
 */
record Rehearsal(List<Change.PutModule> modules, List<Program> programs) {
  record Program(String name, ModuleText text) {}

  /** A catalog that has the supposed modules, and only says what would become of a change. */
  Catalog over(Catalog real) {
    return new Catalog() {
      @Override
      public Fleet current() {
        Fleet fleet = real.current();
        Modules supposed = fleet.revisions().modules();
        for (Change.PutModule put : modules) {
          supposed = supposed.after(put);
        }
        return modules.isEmpty() ? fleet : supposed.supposedIn(fleet);
      }

      @Override
      public void propose(Change change, Consumer<Outcome> done) {
        done.accept(Transition.of(current(), change).outcome());
      }

      @Override
      public void watch(Consumer<Fleet> watcher) {
        real.watch(watcher);
      }

      @Override
      public void refresh(Consumer<Boolean> done) {
        real.refresh(done);
      }

      @Override
      public Optional<String> trouble() {
        return real.trouble();
      }
    };
  }
}
