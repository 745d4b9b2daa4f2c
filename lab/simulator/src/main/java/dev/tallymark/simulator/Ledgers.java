package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.disclose.LedgerTotals;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.node.link.DisclosureReplies;
import dev.tallymark.node.link.DisclosureRequests;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Notes the values that each site sends to the tally nodes, and holds its ledger to them. */
final class Ledgers {
  private final Cluster cluster;
  private final Map<Long, Account> requests = new HashMap<>();

  /** By depot. */
  private final Map<String, Map<Account, Set<ByteBuffer>>> disclosed = new TreeMap<>();

  private final Set<String> unread = new TreeSet<>();
  private final Set<String> asked = new TreeSet<>();

  Ledgers(Cluster cluster) {
    this.cluster = cluster;
    cluster.world().network().tap(this::watch);
  }

  /** The depots whose ledgers it has yet to check. It asks them again. */
  Stream<String> unchecked() {
    disclosed.keySet().stream().filter(asked::add).forEach(unread::add);
    List.copyOf(unread).forEach(this::ask);
    return List.copyOf(unread).stream();
  }

  /** A ledger is lost with both disks of its site. */
  void forget(DepotRecord depot) {
    disclosed.remove(depot.name());
  }

  private void watch(Envelope message) {
    if (message.topic() != Topic.DISCLOSURE) {
      return;
    }
    if (!(cluster.depotOf(message.from()).orElse(null) instanceof DepotRecord site)) {
      DisclosureRequests.decode(message.body())
          .requests()
          .forEach(one -> requests.put(one.id(), Account.of(one.program(), one.author())));
      return;
    }
    for (DisclosureReplies.Reply reply : DisclosureReplies.decode(message.body()).replies()) {
      if (reply instanceof DisclosureReplies.Values(long request, List<byte[]> values)) {
        disclosed
            .computeIfAbsent(site.name(), _ -> new TreeMap<>())
            .computeIfAbsent(requireNonNull(requests.get(request)), _ -> new HashSet<>())
            .addAll(values.stream().map(ByteBuffer::wrap).toList());
      }
    }
  }

  private void ask(String depot) {
    var least = new TreeMap<Account, Integer>();
    requireNonNull(disclosed.get(depot))
        .forEach((account, values) -> least.put(account, values.size()));
    for (Machine<Node.AtDepot> machine : requireNonNull(cluster.depots().get(depot)).machines()) {
      machine.call(
          node ->
              node.depot().ledger(read -> read.ifPresent(ledger -> check(depot, least, ledger))));
    }
  }

  private void check(String depot, Map<Account, Integer> least, Map<Account, LedgerTotals> ledger) {
    unread.remove(depot);
    least.forEach(
        (account, values) ->
            Violation.check(
                ledger.get(account) instanceof LedgerTotals totals && totals.values() >= values,
                "a ledger counts every value that its depot has disclosed",
                depot,
                account,
                values,
                ledger));
  }
}
