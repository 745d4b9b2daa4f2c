package dev.tallymark.depot.disclose;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.node.ledger.LedgerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;

/** The only copy of an entry may be on a node that has just left the pair. */
class LedgerSpareTest {
  private static final Account ACCOUNT = new Account("missing", "ann");

  private final World world = new World(1);
  private Site site = site(0, "a", "b", "c");

  @Test
  void theNewPairFindsAnEntryThatOnlyTheOldOwnerHas() {
    Machine<Ledger> a = world.start("a", this::boot);
    Machine<Ledger> b = world.start("b", this::boot);
    world.run(100);
    a.call(ledger -> ledger.reserve(ACCOUNT, 5));
    world.run(100);
    a.call(ledger -> ledger.count(ACCOUNT, 5));
    world.run(20_000);

    a.crash();
    b.wipe();
    site = site(1, "b", "c", "a");
    b.start();
    world.start("c", this::boot);
    world.run(5_000);
    a.start();
    world.run(5_000);

    var reads = new ArrayList<Optional<SortedMap<Account, LedgerTotals>>>();
    b.call(ledger -> ledger.read(reads::add));
    world.run(2_000);
    assertThat(reads.getFirst().orElseThrow()).containsEntry(ACCOUNT, new LedgerTotals(5, 0, 0));
  }

  private Ledger boot(Host host) {
    var ledger = new Ledger(host, site, List.of(), () -> {}, () -> {});
    host.network()
        .listen(Topic.LEDGER, (from, body) -> ledger.receive(from, LedgerMessage.decode(body)));
    return ledger;
  }

  private static Site site(long epoch, String owner, String replica, String spare) {
    return new Site(
        "d000", epoch, owner, replica, List.of(spare), OptionalLong.empty(), OptionalLong.empty());
  }
}
