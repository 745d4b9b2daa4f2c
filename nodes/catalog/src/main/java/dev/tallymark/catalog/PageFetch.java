package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches large news from one of the nodes that {@linkplain Offers offer} it, one page at a time.
 * Nothing of it is believed until all has come.
 */
final class PageFetch {
  private static final long FIRST_PATIENCE_MILLIS = 500;
  private static final long MAX_PATIENCE_MILLIS = 8_000;

  /**
   * While nothing of a page comes, it asks so often, with twice the patience, and then gives up.
   */
  private static final int TRIES = 3;

  private static final class Fetch {
    private final String sender;
    private final Message.Offer offer;
    private final Delta news;
    private int next;
    private long bytes;

    Fetch(String sender, Message.Offer offer) {
      this.sender = sender;
      this.offer = offer;
      news = new Delta(offer.from(), offer.to(), new TreeMap<>());
    }
  }

  private final Host host;
  private final CatalogTransport transport;
  private final Copy copy;
  private @Nullable Fetch current;

  /** It grows with each fetch that is given up, since the line may only be slow. */
  private long patienceMillis = FIRST_PATIENCE_MILLIS;

  PageFetch(Host host, CatalogTransport transport, Copy copy) {
    this.transport = transport;
    this.host = host;
    this.copy = copy;
  }

  boolean isUnderWay() {
    return current != null;
  }

  /** Gives the whole news in place of its last page, and any other message as it is. */
  Message assemble(String from, Message message, Predicate<String> believed) {
    if (current != null && current.offer.to() <= copy.version()) {
      current = null;
    }
    if (message instanceof Message.Offer offer && current == null) {
      boolean fits = offer.from() <= copy.version() && copy.version() < offer.to();
      if (fits && offer.pages() > 0 && believed.test(from)) {
        current = new Fetch(from, offer);
        ask(current, 0);
      }
    } else if (message instanceof Message.Page page
        && current instanceof Fetch fetch
        && fetch.sender.equals(from)
        && fetch.offer.name() == page.name()
        && fetch.next == page.number()) {
      fetch.news.items().putAll(page.part().items());
      fetch.bytes += Math.max(page.part().bytes(), Offers.PAGE_BYTES);
      if (++fetch.next == fetch.offer.pages()) {
        current = null;
        patienceMillis = FIRST_PATIENCE_MILLIS;
        return new Message.News(fetch.news);
      }
      if (fetch.bytes > Network.MAX_BODY_BYTES) {
        current = null; // no catalog is so large
      } else {
        ask(fetch, 0);
      }
    }
    return message;
  }

  private void ask(Fetch fetch, int tried) {
    var pull = new Message.PullPage(fetch.offer.name(), fetch.next);
    host.network().send(fetch.sender, Topic.CATALOG, pull.encode());
    host.clock().after(patienceMillis << tried, () -> check(pull, tried + 1));
  }

  private void check(Message.PullPage pull, int tried) {
    if (current instanceof Fetch fetch
        && fetch.offer.name() == pull.name()
        && fetch.next == pull.number()) {
      if (transport.isArriving(fetch.sender, Topic.CATALOG)) {
        host.clock().after(FIRST_PATIENCE_MILLIS, () -> check(pull, 1));
      } else if (tried < TRIES) {
        ask(fetch, tried);
      } else {
        current = null;
        patienceMillis = Math.min(2 * patienceMillis, MAX_PATIENCE_MILLIS);
      }
    }
  }
}
