package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps large news for a while, so that its receivers can {@linkplain PageFetch fetch} it a page at
 * a time. A depot's heap has no room for a whole catalog from each of several senders.
 */
final class Offers {
  static final int PAGE_BYTES = 256 << 10;

  private static final int LARGE_BYTES = 4 * PAGE_BYTES;

  /** So long, news is offered again although the catalog has moved on. The rest follows it. */
  private static final long FRESH_MILLIS = 5_000;

  /** News that nobody has fetched from for so long is dropped, or sooner if its room is needed. */
  private static final long IDLE_MILLIS = 60_000;

  private final class Kept {
    private final long has;
    private final Message.Offer offer;
    private final List<Delta> pages;
    private final long bytes;
    private final long madeAt = now();
    private long usedAt = madeAt;
    private boolean wasFetchedFrom;

    Kept(long has, Delta news) {
      this.has = has;
      pages = news.inParts(PAGE_BYTES);
      bytes = news.bytes();
      offer = new Message.Offer(host.random().nextLong(), news.from(), news.to(), pages.size());
    }
  }

  private final Host host;
  private final Copy copy;
  private final long roomBytes;
  private final List<Kept> kept = new ArrayList<>();

  /** It may pass {@code roomBytes} by one offer. */
  Offers(Host host, Copy copy, long roomBytes) {
    this.host = host;
    this.copy = copy;
    this.roomBytes = roomBytes;
  }

  /** A depot keeps no recent changes, so it has the same to offer to all who pull. */
  Message answer(Message.Pull pull) {
    return pull.takesPages() && copy.isOfADepot() && pull.version() < copy.version()
        ? newsOrOffer(Delta.WHOLE, copy.version(), copy::asStored)
        : new Message.News(copy.since(pull.version()));
  }

  /**
   * What takes a node from the version that it has to that one. While there is no room for large
   * news, the offer has no pages. Whoever lacks news is told again, or asks again.
   */
  Message newsOrOffer(long has, long version, Supplier<Delta> news) {
    for (Kept one : kept.reversed()) {
      if (one.has == has && (one.offer.to() == version || now() - one.madeAt < FRESH_MILLIS)) {
        return one.offer;
      }
    }
    Delta made = news.get();
    if (made.bytes() <= LARGE_BYTES) {
      return new Message.News(made);
    }
    makeRoom();
    if (isFull()) {
      return new Message.Offer(0, made.from(), made.to(), 0);
    }
    kept.add(new Kept(has, made));
    dropWhenIdle(kept.getLast());
    return kept.getLast().offer;
  }

  void withdrawAll() {
    kept.clear();
  }

  /** Only a node that was made the offer knows its name. */
  void send(CatalogTransport transport, String to, Message.PullPage pull) {
    for (Kept one : kept) {
      if (one.offer.name() == pull.name() && pull.number() < one.pages.size()) {
        one.usedAt = now();
        one.wasFetchedFrom = true;
        var page = new Message.Page(pull.name(), pull.number(), one.pages.get(pull.number()));
        transport.reply(to, pull, page::encode);
      }
    }
  }

  /** A node that fetches slowly is made newer offers meanwhile, which must not push its own out. */
  private void makeRoom() {
    List<Kept> idle =
        kept.stream()
            .filter(one -> now() - one.usedAt > FRESH_MILLIS)
            .sorted(
                Comparator.comparing((Kept one) -> one.wasFetchedFrom)
                    .thenComparingLong(one -> one.usedAt))
            .toList();
    for (Kept one : idle) {
      if (isFull()) {
        kept.remove(one);
      }
    }
  }

  private boolean isFull() {
    return kept.stream().mapToLong(one -> one.bytes).sum() > roomBytes;
  }

  private void dropWhenIdle(Kept watched) {
    long name = watched.offer.name();
    host.clock()
        .after(
            IDLE_MILLIS,
            () -> {
              kept.removeIf(one -> now() - one.usedAt >= IDLE_MILLIS);
              kept.stream().filter(one -> one.offer.name() == name).forEach(this::dropWhenIdle);
            });
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
