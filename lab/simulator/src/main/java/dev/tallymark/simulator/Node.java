package dev.tallymark.simulator;

import dev.tallymark.depot.DepotNode;
import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.tally.Tally;

/** One incarnation of a node, put together as the server does it. */
sealed interface Node {
  Catalog catalog();

  Health health();

  record AtDepot(Catalog catalog, DepotNode depot) implements Node {
    @Override
    public Health health() {
      return depot.health();
    }
  }

  record AtTally(Catalog catalog, Tally tally) implements Node {
    @Override
    public Health health() {
      return tally.health();
    }
  }
}
