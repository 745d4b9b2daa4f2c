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
import java.util.function.Predicate;

/** The state machines of each role. */
final class Roles {
  private static final long CONFIRM_AGAIN_MILLIS = 500;

  private Roles() {}

  static Machines<Depot> depot(Host host, Genesis genesis, Optional<TokenCipher> cipher) {
    Catalog catalog = Catalogs.follower(host, genesis);
    confirmCopy(host, catalog);
    return new Machines<>(catalog, new DepotNode(host, genesis, catalog, cipher));
  }

  /** Until then, a tally node with no quorum does not take this node's word on a program's name. */
  private static void confirmCopy(Host host, Catalog catalog) {
    if (!host.disk().isKnownToBeCurrent()) {
      catalog.refresh(
          fresh -> {
            if (fresh) {
              host.disk().sync(host.disk()::markCurrent);
            } else {
              host.clock().after(CONFIRM_AGAIN_MILLIS, () -> confirmCopy(host, catalog));
            }
          });
    }
  }

  static Machines<Tally> tally(
      Host host, Genesis genesis, Predicate<String> sharesMachine, boolean wasMoved) {
    Catalog catalog = Catalogs.member(host, genesis);
    return new Machines<>(
        catalog,
        new TallyNode(
            host, genesis, catalog, Runtime.getRuntime().maxMemory(), sharesMachine, wasMoved));
  }
}
