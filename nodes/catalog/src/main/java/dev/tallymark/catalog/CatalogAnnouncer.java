package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Brings every node up to this tally node's version, and is silent once they are. Each node has one
 * announcer that sends it news at once. The others ask a little later, each in turn, whether that
 * worked.
 *
 * <p>Most programs need nothing new of a depot. So a large fleet's depots hear only now and then of
 * programs that keep coming and going, unless they ask because a twin has named one.
 */
final class CatalogAnnouncer {
  static final long UNHEARD = -1;

  /** Changes that come faster than this go out together. */
  private static final long ROUND_MILLIS = 50;

  private static final long TURN_MILLIS = 300;
  private static final long MAX_RETRY_MILLIS = 2_000;
  private static final int FAREWELLS = 10;

  // While programs are only added, each depot's node hears of them less and less often, down to
  // this.
  private static final long OWNER_REST_MILLIS = 250;
  private static final long STANDBY_REST_MILLIS = 2_000;

  /** A burst has ended if no change comes for this long after a rest. */
  private static final long QUIET_MILLIS = 500;

  private static final int NODES_PER_DEFERRED_SECOND = 100;

  private static final long NEVER = Long.MAX_VALUE;

  /** Nodes with the same need are sent the same message. */
  private record Need(long has, boolean isTally, boolean inPages) {}

  private static final class Hearer {
    private final int turn;
    private long has = UNHEARD;
    private long offered = UNHEARD;
    private long due = NEVER;
    private int unanswered;
    private boolean takesPages;
    private long longestRest;
    private long rest;
    private long restsUntil = Long.MIN_VALUE;

    /** The newest version that it has asked for. */
    private long expects = UNHEARD;

    /** When it is to hear of programs, though it has not asked. */
    private long deferredUntil = NEVER;

    Hearer(int turn) {
      this.turn = turn;
    }

    /** It has been told of new programs, and of nothing else. */
    void beginRest(long now) {
      rest =
          now - QUIET_MILLIS > restsUntil + turn * TURN_MILLIS
              ? 0
              : Math.min(2 * rest + ROUND_MILLIS, longestRest);
      restsUntil = now + rest * (1 + turn);
    }

    /** Otherwise it is only asked: it may have the news from elsewhere, or be down. */
    boolean isSentNews() {
      return has != UNHEARD && unanswered == 0 && (turn == 0 || has < Math.max(offered, expects));
    }
  }

  private final Host host;
  private final CatalogTransport transport;
  private final Copy copy;
  private final Offers offers;
  private final Map<String, Hearer> audience = new LinkedHashMap<>();
  private Map<String, Site> sitesKnown = Map.of();
  private List<String> talliesKnown = List.of();
  private Fleet known;

  /** The last version that did more than add programs. */
  private long urgentVersion;

  /** The last version that came after a calm, or did more than add or remove programs. */
  private long versionForAll;

  private long changesGoOnUntil = Long.MIN_VALUE;
  private long lastRound;
  private long nextRound = NEVER;

  CatalogAnnouncer(Host host, CatalogTransport transport, Copy copy, Offers offers) {
    this.transport = transport;
    this.offers = offers;
    this.host = host;
    this.copy = copy;
    known = copy.fleet();
    lastRound = now() - ROUND_MILLIS;
    copy.watch(_ -> changed());
    changed();
  }

  /** What the node last said that it has, or {@link #UNHEARD}. */
  long versionAt(String node) {
    Hearer hearer = audience.get(node);
    return hearer == null ? UNHEARD : hearer.has;
  }

  Set<String> audience() {
    return audience.keySet();
  }

  /**
   * The news that goes with a reply. If it is large, a depot is offered it in pages, and the reply
   * names only its version. The depot asks again, and believes a reply once it has that version.
   */
  Delta forReply(String node, long has, long version, Supplier<Delta> news) {
    Hearer hearer = audience.get(node);
    if (hearer == null || copy.isTally(node) || (hearer.has == has && !hearer.takesPages)) {
      return news.get();
    }
    Message made = offers.newsOrOffer(has, version, news);
    if (made instanceof Message.News(Delta small)) {
      return small;
    }
    if (hearer.takesPages) {
      host.network().send(node, Topic.CATALOG, made.encode());
    }
    return new Delta(version, version, new TreeMap<>());
  }

  void heard(String from, Message.Have have) {
    long version = have.version();
    if (copy.fleet().membership().removed().contains(from)) {
      include(from); // it has missed its farewell
    }
    Hearer hearer = audience.get(from);
    if (hearer != null) {
      hearer.has = version;
      hearer.takesPages = have.takesPages() || (hearer.takesPages && version >= hearer.offered);
      hearer.unanswered = 0;
      hearer.due = NEVER;
      if (version < copy.version()) {
        roundAt(now());
      } else {
        hearer.deferredUntil = NEVER;
      }
    }
  }

  /** A depot's node needs this version for its work. */
  void hurry(String node, long version) {
    if (audience.get(node) instanceof Hearer hearer) {
      hearer.expects = Math.max(hearer.expects, version);
      roundAt(now());
    }
  }

  @SuppressWarnings("ReferenceEquality") // most changes leave the very same map of sites
  private void changed() {
    Fleet fleet = copy.fleet();
    urgentVersion = fleet.onlyAddsProgramsTo(known) ? urgentVersion : fleet.version();
    versionForAll =
        mayBeDeferred(fleet) && now() < changesGoOnUntil ? versionForAll : fleet.version();
    changesGoOnUntil = now() + deferralMillis();
    known = fleet;
    if (fleet.sites() != sitesKnown || !fleet.tallies().equals(talliesKnown)) {
      sitesKnown = fleet.sites();
      talliesKnown = fleet.tallies();
      fleet.tallies().forEach(this::include);
      fleet.sites().values().forEach(this::includeSite);
    }
    roundAt(now());
  }

  /** A depot hears no twin of a lane that it takes to be empty, and so would not know to ask. */
  private boolean mayBeDeferred(Fleet next) {
    return (next.onlyAddsProgramsTo(known) || next.onlyRemovesProgramsOf(known))
        && next.lanes().stream().filter(next::hasRunsIn).allMatch(known::hasRunsIn);
  }

  private void includeSite(Site site) {
    for (String node : site.nodes()) {
      include(node);
      if (audience.get(node) instanceof Hearer hearer) {
        hearer.longestRest = node.equals(site.owner()) ? OWNER_REST_MILLIS : STANDBY_REST_MILLIS;
      }
    }
  }

  private void include(String node) {
    if (!node.equals(host.name()) && !audience.containsKey(node)) {
      List<String> announcers =
          copy.genesis().tallies().stream().filter(name -> !name.equals(node)).toList();
      int place = announcers.indexOf(host.name());
      // A tally node that has joined comes after all the founders.
      audience.put(
          node,
          new Hearer(
              place < 0
                  ? announcers.size()
                  : Math.floorMod(place - (long) node.hashCode(), announcers.size())));
    }
  }

  private void roundAt(long wanted) {
    long at = Math.max(wanted, lastRound + ROUND_MILLIS);
    if (at < nextRound) {
      nextRound = at;
      host.clock()
          .after(
              Math.max(0, at - now()),
              () -> {
                if (nextRound == at) {
                  round();
                }
              });
    }
  }

  private void round() {
    long now = now();
    lastRound = now;
    nextRound = NEVER;
    // A node that has been removed is told so, if it can be reached, and then forgotten.
    for (String node : copy.fleet().membership().removed()) {
      audience.computeIfPresent(
          node, (_, it) -> it.has >= copy.version() || it.unanswered > FAREWELLS ? null : it);
    }
    long soonest = NEVER;
    var news = new HashMap<Need, byte[]>();
    for (var entry : audience.entrySet()) {
      Hearer hearer = entry.getValue();
      if (hearer.has >= copy.version()) {
        continue;
      }
      if (isDeferred(entry.getKey(), hearer, now)) {
        soonest = Math.min(soonest, hearer.deferredUntil);
        continue;
      }
      if (hearer.due == NEVER) {
        hearer.due =
            hearer.has == UNHEARD || hearer.isSentNews() ? now : now + hearer.turn * TURN_MILLIS;
      }
      boolean mayRest = hearer.has >= urgentVersion && hearer.unanswered == 0;
      if (mayRest && now < hearer.restsUntil) {
        soonest = Math.min(soonest, hearer.restsUntil);
        continue;
      }
      if (hearer.due <= now) {
        if (mayRest) {
          hearer.beginRest(now);
        }
        String node = entry.getKey();
        boolean isTally = copy.isTally(node);
        if (hearer.isSentNews()) {
          var need = new Need(hearer.has, isTally, hearer.takesPages && !isTally);
          transport.send(
              node,
              Topic.CATALOG,
              Message.News.class,
              () -> news.computeIfAbsent(need, _ -> newsFor(node, need).encode()));
        } else {
          host.network().send(node, Topic.CATALOG, new Message.Notice(copy.version()).encode());
        }
        hearer.offered = copy.version();
        hearer.deferredUntil = NEVER;
        hearer.due = now + Math.min(TURN_MILLIS * ++hearer.unanswered, MAX_RETRY_MILLIS);
      }
      soonest = Math.min(soonest, hearer.due);
    }
    roundAt(soonest);
  }

  private boolean isDeferred(String node, Hearer hearer, long now) {
    if (hearer.has < Math.max(versionForAll, hearer.expects)
        || hearer.unanswered > 0
        || copy.isTally(node)) {
      return false;
    }
    if (hearer.deferredUntil == NEVER) {
      hearer.deferredUntil =
          now + deferralMillis() * (1 + hearer.turn) + host.clock().millisToMidSecond();
    }
    return now < hearer.deferredUntil;
  }

  private long deferralMillis() {
    return 1_000L * (audience.size() / NODES_PER_DEFERRED_SECOND);
  }

  private Message newsFor(String node, Need need) {
    return need.inPages
        ? offers.newsOrOffer(need.has, copy.version(), () -> copy.since(need.has, node))
        : new Message.News(copy.since(need.has, node));
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
