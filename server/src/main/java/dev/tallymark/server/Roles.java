package dev.tallymark.server;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.server.host.Machines;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.TallyNode;
import java.util.Optional;

/** The state machines of each role. */
final class Roles {
  private Roles() {}

  static Machines<Depot> depot(Host host, Genesis genesis, Optional<TokenCipher> cipher) {
    Catalog catalog = Catalogs.follower(host, genesis);
    return new Machines<>(catalog, new DepotNode(host, genesis, catalog, cipher));
  }

  static Machines<Tally> tally(Host host, Genesis genesis) {
    Catalog catalog = Catalogs.member(host, genesis);
    return new Machines<>(catalog, new TallyNode(host, genesis, catalog));
  }
}
