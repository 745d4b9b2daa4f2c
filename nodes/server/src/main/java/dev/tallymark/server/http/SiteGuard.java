package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.view.SiteTrouble;
import java.util.Optional;
import java.util.function.Consumer;

/** Refuses the calls at a site that has stopped, and will not serve again without an operator. */
record SiteGuard(String depot, Supervisor<Depot> supervisor) {
  /** Once a node knows that its site is written off, every call to the depot gets 410. */
  Consumer<Exchange> unlessWrittenOff(Consumer<Exchange> handler) {
    return exchange -> {
      if (site().filter(Site::isWrittenOff).isPresent()) {
        throw new Problem(
                410,
                depot
                    + " has been written off, and takes no call again. Send its facts to its successor.")
            .with("cause", "written_off");
      }
      handler.accept(exchange);
    };
  }

  /** The reply has a {@code cause}, so that nobody waits for such a node to get ready. */
  Consumer<Exchange> health(Consumer<Exchange> handler) {
    return exchange -> {
      try {
        unlessWrittenOff(handler).accept(exchange);
      } catch (Problem problem) {
        boolean oldCopy =
            site()
                .filter(site -> site.status().lacks().isPresent() && !site.isWrittenOff())
                .isPresent();
        throw oldCopy ? problem.with("cause", SiteTrouble.Cause.OLD_COPY.label()) : problem;
      }
    };
  }

  private Optional<Site> site() {
    return supervisor.catalog().fleet().map(fleet -> fleet.sites().get(depot));
  }
}
