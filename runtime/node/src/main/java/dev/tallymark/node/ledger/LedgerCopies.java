package dev.tallymark.node.ledger;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A tally node's copies of what the depots have reserved in their ledgers. A site whose disks have
 * all gone back finds its counts here (I4).
 */
public final class LedgerCopies {
  private final Host host;
  private final Supplier<Fleet> fleet;

  public LedgerCopies(Host host, Supplier<Fleet> fleet) {
    this.host = host;
    this.fleet = fleet;
  }

  /** Throws {@link In.Malformed} for anything but a {@link LedgerMessage}. */
  public void receive(String from, byte[] body) {
    LedgerMessage message = LedgerMessage.decode(body);
    Optional<String> depot =
        fleet.get().sites().values().stream()
            .filter(site -> site.nodes().contains(from))
            .map(Site::depot)
            .findAny();
    if (depot.isEmpty()) {
      return;
    }
    var store = new LedgerStore(host.disk(), depot);
    switch (message.kind()) {
      case PUSH -> {
        store.merge(message.entries());
        host.disk().sync(() -> reply(from, message, LedgerMessage.Kind.SAVED, List.of()));
      }
      case PULL ->
          reply(
              from,
              message,
              LedgerMessage.Kind.PAGE,
              store.pageAfter(message.entries().stream().findFirst()));
      case SAVED, PAGE -> {}
    }
  }

  private void reply(
      String to, LedgerMessage request, LedgerMessage.Kind kind, List<LedgerEntry> entries) {
    var reply = new LedgerMessage(kind, request.id(), request.epoch(), entries);
    host.network().send(to, Topic.LEDGER, reply.encode());
  }
}
