package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import java.util.List;

/**
 * Gives a depot node that has lost its disk the copy of the catalog that another node of its site
 * holds, if no tally node has sent one. Without a copy it could not tell which tokens are valid.
 * The nodes of a site already trust each other with its facts.
 */
final class SiteLoan {
  private static final long ASK_MILLIS = 2_000;

  private final Host host;
  private final Copy copy;
  private final Offers offers;

  SiteLoan(Host host, Copy copy, Offers offers) {
    this.offers = offers;
    this.host = host;
    this.copy = copy;
    askLater();
  }

  void receive(String from, Message message) {
    switch (message) {
      case Message.Pull pull when copy.version() > 0 && isOfThisSite(from) ->
          send(from, offers.answer(pull));
      case Message.News(Delta delta) when borrowsFrom(from) -> copy.learn(delta);
      default -> {}
    }
  }

  boolean borrowsFrom(String node) {
    return copy.version() == 0 && isOfThisSite(node);
  }

  private void askLater() {
    if (copy.version() == 0) {
      host.clock().after(ASK_MILLIS, this::ask);
    }
  }

  private void ask() {
    if (copy.version() == 0) {
      others(copy.fleet()).forEach(node -> send(node, new Message.Pull(0, true)));
      askLater();
    }
  }

  private boolean isOfThisSite(String node) {
    return others(copy.fleet()).contains(node);
  }

  private List<String> others(Fleet fleet) {
    return fleet.sites().values().stream()
        .map(Site::nodes)
        .filter(nodes -> nodes.contains(host.name()))
        .flatMap(List::stream)
        .filter(node -> !node.equals(host.name()))
        .toList();
  }

  private void send(String to, Message message) {
    host.network().send(to, Topic.CATALOG, message.encode());
  }
}
