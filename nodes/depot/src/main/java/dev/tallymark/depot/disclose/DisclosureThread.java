package dev.tallymark.depot.disclose;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Line;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.node.ledger.LedgerMessage;
import dev.tallymark.node.link.DisclosureRequests;
import dev.tallymark.node.link.Order;
import dev.tallymark.seal.In;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node's {@link Discloser} and {@link Ledger} on a thread of their own, so that no backfill
 * of answers delays an acknowledgement or a close. Its methods are for the node's first thread.
 */
public final class DisclosureThread {
  private static final long KEY_REPORT_MILLIS = 2_000;

  /** Messages beyond this are dropped, and their senders repeat them. */
  private static final long MAX_QUEUED_BYTES =
      Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 48);

  /** More than a message with no request has. */
  private static final int PROBE_BYTES = 16;

  private static final Logger LOG = LoggerFactory.getLogger(DisclosureThread.class);

  private final Host node;
  private final Host host;
  private final Genesis genesis;
  private final Catalog catalog;
  private final String depot;
  private final Optional<TokenCipher> cipher;
  private final Line line;
  private final Alarm keyReport;
  private final AtomicLong queuedBytes = new AtomicLong();
  private boolean hasLoggedKey;
  private volatile boolean hasLedger;
  private volatile long knownVersion;

  /** Touched on the other thread only, where it is made before anything else runs. */
  private @Nullable Parts parts;

  public DisclosureThread(
      Host node,
      Genesis genesis,
      Catalog catalog,
      String depot,
      Optional<TokenCipher> cipher,
      Line line) {
    this.line = line;
    this.node = node;
    this.genesis = genesis;
    this.catalog = catalog;
    this.depot = depot;
    this.cipher = cipher;
    host = node.threads().start("disclosure");
    keyReport = new Alarm(node.clock(), this::reportWrongKey);
    Fleet first = catalog.current();
    knownVersion = first.version();
    host.clock().after(0, () -> parts = new Parts(first));
    catalog.watch(this::follow);
    node.network().listen(Topic.DISCLOSURE, this::receiveRequests);
    node.network().listen(Topic.LEDGER, this::receiveLedger);
    reportWrongKey();
  }

  /** What has left the whole site. It is empty while this node's copy may be old. */
  public void readLedger(Consumer<Optional<SortedMap<Account, LedgerTotals>>> done) {
    hand(it -> it.ledger.read(totals -> node.clock().after(0, () -> done.accept(totals))));
  }

  /** Where a flow that has been opened with this order counts what it sends. Any thread may ask. */
  public FlowTraffic trafficOf(Order order) {
    expect(order.newestProgram());
    return new FlowTraffic(
        order.programs(), order.rows(), flow -> hand(it -> it.traffic.add(flow)));
  }

  /** Counts what has left outside any flow. Any thread may call it. */
  public void countTraffic(Account account, long tuples, long bytes) {
    hand(it -> it.traffic.add(account, tuples, bytes));
  }

  /** Whether its own disk has all that its partner's ledger had when this node started. */
  public boolean hasLedger() {
    return hasLedger;
  }

  public boolean hasWrongKey() {
    return !KeyCheck.passes(cipher, catalog.current().blinding(), genesis.schema());
  }

  private void follow(Fleet fleet) {
    knownVersion = fleet.version();
    hand(it -> it.follow(fleet));
    if (hasWrongKey()) {
      keyReport.within(0);
    }
  }

  private void reportWrongKey() {
    if (hasWrongKey()) {
      if (!hasLoggedKey) {
        LOG.error("{} lacks the fleet's blinding key, so it will send no rows", node.name());
      }
      hasLoggedKey = true;
      catalog
          .current()
          .tallies()
          .forEach(to -> node.network().send(to, Topic.WRONG_KEY, new byte[0]));
      keyReport.within(KEY_REPORT_MILLIS);
    }
  }

  /** One site may serve the whole fleet, so alerts and probes pass whatever else has come. */
  private void receiveRequests(String from, byte[] body) {
    handMessage(
        from,
        body,
        body.length <= PROBE_BYTES || DisclosureRequests.isForAlerts(body),
        it -> {
          DisclosureRequests message = DisclosureRequests.decode(body);
          message.requests().forEach(request -> expect(request.run()));
          it.discloser.receive(from, message);
        });
  }

  /** On any thread. A program's id is the version of the catalog that added it. */
  private void expect(long program) {
    if (program > knownVersion) {
      node.clock().after(0, () -> catalog.expect(program));
    }
  }

  private void receiveLedger(String from, byte[] body) {
    handMessage(from, body, true, it -> it.ledger.receive(from, LedgerMessage.decode(body)));
  }

  private void handMessage(String from, byte[] body, boolean isUrgent, Consumer<Parts> task) {
    if (queuedBytes.get() > (isUrgent ? 2 : 1) * MAX_QUEUED_BYTES) {
      return;
    }
    queuedBytes.addAndGet(body.length);
    Consumer<Parts> taking =
        it -> {
          queuedBytes.addAndGet(-body.length);
          try {
            task.accept(it);
          } catch (In.Malformed e) {
            LOG.warn("dropped a malformed message from {}", from, e);
          }
        };
    hand(isUrgent ? taking : it -> it.putOff(taking));
  }

  private void hand(Consumer<Parts> task) {
    host.clock().after(0, () -> task.accept(requireNonNull(parts)));
  }

  /** The outcome reaches the other thread after the version of the catalog that reflects it. */
  private void propose(Change change, Consumer<Catalog.Outcome> done) {
    catalog.propose(
        change,
        outcome -> {
          follow(catalog.current());
          hand(_ -> done.accept(outcome));
        });
  }

  private final class Parts {
    final Ledger ledger;
    final TrafficCollector traffic;
    final Discloser discloser;
    private final Queue<Consumer<Parts>> putOff = new ArrayDeque<>();
    private final Alarm turn = new Alarm(host.clock(), this::takeNext);

    Parts(Fleet fleet) {
      ledger = new Ledger(host, siteIn(fleet), keepersIn(fleet), this::collectTraffic, this::retry);
      traffic = new TrafficCollector(host.clock(), genesis, fleet, ledger);
      discloser =
          new Discloser(
              host,
              line,
              cipher.map(TokenCipher::copy),
              fleet,
              ledger,
              (change, done) -> node.clock().after(0, () -> propose(change, done)));
    }

    void follow(Fleet fleet) {
      ledger.follow(siteIn(fleet), keepersIn(fleet));
      traffic.follow(fleet);
      discloser.follow(fleet);
    }

    void putOff(Consumer<Parts> task) {
      putOff.add(task);
      turn.within(0);
    }

    private void takeNext() {
      putOff.remove().accept(this);
      if (!putOff.isEmpty()) {
        turn.within(0);
      }
    }

    private void collectTraffic() {
      traffic.collect();
    }

    private void retry() {
      hasLedger = ledger.isCaughtUp();
      discloser.retry();
    }

    /** With no key, nothing is ever disclosed. */
    private List<String> keepersIn(Fleet fleet) {
      return cipher.isPresent() ? fleet.tallies() : List.of();
    }

    private Site siteIn(Fleet fleet) {
      return requireNonNull(fleet.sites().get(depot));
    }
  }
}
