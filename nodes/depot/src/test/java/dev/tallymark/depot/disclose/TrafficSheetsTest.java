package dev.tallymark.depot.disclose;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.node.ledger.LedgerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Tuples and bytes are saved a sheet at a time, and none that was saved is lost. */
class TrafficSheetsTest {
  private static final Site SITE =
      new Site("d000", 0, "a", "b", List.of("c"), OptionalLong.empty(), OptionalLong.empty());

  private final World world = new World(1);
  private final Machine<Ledger> a = world.start("a", TrafficSheetsTest::boot);
  private final Machine<Ledger> b = world.start("b", TrafficSheetsTest::boot);
  private final Machine<Ledger> c = world.start("c", TrafficSheetsTest::boot);
  private final SortedMap<Account, LedgerTotals> sent = new TreeMap<>();

  TrafficSheetsTest() {
    world.run(100);
  }

  @Test
  void thousandsOfAccountsTakeOneKeyOnEachDisk() {
    send(0, 3_000);
    send(0, 3_000);

    for (var node : List.of(a, b, c)) {
      assertThat(node.disk().copy().items().keySet())
          .singleElement()
          .matches(Space.LEDGER_SHEETS::has);
    }
    assertThat(readAt(c)).isEqualTo(sent);
  }

  @Test
  void thePartnerHasTheAccountsThatALaterSeriesLacks() {
    for (int sheet = 0; sheet < 3 * TrafficSheets.SHEETS_A_SERIES; sheet++) {
      send(sheet, sheet + 5);
    }
    loseAllDisksBut(b);

    assertThat(readAt(b)).isEqualTo(sent);
  }

  @Test
  void soItHasIfTheLastSheetOfASeriesIsLate() {
    for (int sheet = 1; sheet < TrafficSheets.SHEETS_A_SERIES; sheet++) {
      send(0, 1);
    }
    Runnable mend = world.network().lose(message -> message.to().equals("b"));
    send(1, 2);
    send(2, 3);
    mend.run();
    world.run(2_000);
    loseAllDisksBut(b);

    assertThat(readAt(b)).isEqualTo(sent);
  }

  @Test
  void aNodeCountsOnFromItsSheetAfterAPowerCut() {
    send(0, 10);
    a.powerCut();
    a.start();
    world.run(100);
    send(5, 15);

    assertThat(readAt(a)).isEqualTo(sent);
  }

  private void loseAllDisksBut(Machine<Ledger> kept) {
    for (var node : List.of(a, b, c)) {
      if (!node.equals(kept)) {
        node.wipe();
        node.start();
      }
    }
    world.run(2_000);
  }

  private void send(int firstProgram, int endProgram) {
    a.call(
        ledger -> {
          for (int program = firstProgram; program < endProgram; program++) {
            var account = new Account("p" + program, "ann");
            ledger.addTraffic(account, 2, 30 + program);
            sent.merge(account, new LedgerTotals(0, 2, 30 + program), LedgerTotals::plus);
          }
        });
    world.run(100);
  }

  private SortedMap<Account, LedgerTotals> readAt(Machine<Ledger> node) {
    var reads = new ArrayList<Optional<SortedMap<Account, LedgerTotals>>>();
    node.call(ledger -> ledger.read(reads::add));
    world.run(2_000);
    return reads.getFirst().orElseThrow();
  }

  private static Ledger boot(Host host) {
    var ledger = new Ledger(host, SITE, List.of(), () -> {}, () -> {});
    host.network()
        .listen(Topic.LEDGER, (from, body) -> ledger.receive(from, LedgerMessage.decode(body)));
    return ledger;
  }
}
