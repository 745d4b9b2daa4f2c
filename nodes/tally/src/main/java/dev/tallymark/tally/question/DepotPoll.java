package dev.tallymark.tally.question;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.LineLimits;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.SiteRoster;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Asks depots where its log ends. What the twins have heard would not do: it can be older than a
 * close or a fact that the caller has just had acknowledged.
 *
 * @param <Q> what else each asker has the depots do
 * @param <R> a depot's reply to one round
 */
final class DepotPoll<Q, R> {
  interface Protocol<Q, R> {
    /** All who ask within this time after a round has begun share the next. */
    long spacingMillis(int depotCount);

    /** How many of the waiting requests the next round takes. It is at least one. */
    default int roundSize(List<Q> waiting, int depotCount) {
      return waiting.size();
    }

    /** How much longer a round waits that would begin at this time of day. */
    default long delayAt(long wallMillis) {
      return 0;
    }

    /** If not, the asker hears nothing of the office, and has no reference closed. */
    default boolean asksOffice(Q request) {
      return false;
    }

    byte[] encode(long round, Fleet fleet, List<Q> requests);

    R decode(byte[] body);

    LogEnd endOf(R reply);
  }

  /**
   * @param fleet the version of the catalog whose depots were asked
   * @param replies in the order of the depots' names
   * @param place of this asker's request among those of the round
   */
  record Polled<R>(Fleet fleet, DepotLogs logs, List<R> replies, int place) {}

  /** Asks for nothing but the ends. */
  enum Ends implements Protocol<Ends, LogEnd> {
    ALONE,
    WITH_OLDEST,
    WITH_OFFICE;

    private static final long SPACING_MILLIS = 25;

    @Override
    public long spacingMillis(int depotCount) {
      return SPACING_MILLIS;
    }

    @Override
    public byte[] encode(long round, Fleet fleet, List<Ends> requests) {
      return new LogEnd.Request(round, requests.contains(WITH_OLDEST)).encode();
    }

    @Override
    public boolean asksOffice(Ends request) {
      return request == WITH_OFFICE;
    }

    @Override
    public LogEnd decode(byte[] body) {
      return LogEnd.decode(body);
    }

    @Override
    public LogEnd endOf(LogEnd reply) {
      return reply;
    }
  }

  private static final long RETRY_MILLIS = 200;
  private static final long PATIENCE_MILLIS = LineLimits.USUAL.replyMillis();

  /** For depots that let the last round pass, so that a silent site does not slow each question. */
  private static final long SHORT_PATIENCE_MILLIS = 800;

  private record Asker<Q, R>(Q request, Depots depots, Consumer<Polled<R>> done) {
    boolean asks(String site) {
      return !(depots instanceof Depots.Named(List<String> names)) || names.contains(site);
    }
  }

  private record Round<Q, R>(
      long startedAt,
      Fleet fleet,
      SortedMap<String, Site> missing,
      SortedMap<String, R> replies,
      List<Site> sites,
      List<Asker<Q, R>> askers,
      BitSet served) {}

  private final Host host;
  private final Genesis genesis;
  private final Catalog catalog;
  private final Topic topic;
  private final Protocol<Q, R> protocol;
  private final Alarm start;
  private final PolledCloses closes;
  private final List<Asker<Q, R>> queued = new ArrayList<>();
  private final Map<Long, Round<Q, R>> rounds = new LinkedHashMap<>();
  private final Map<String, String> depotOfOwner = new HashMap<>();
  private final Set<String> silentBefore = new HashSet<>();
  private long nextStart = Long.MIN_VALUE;

  DepotPoll(Host host, Genesis genesis, Catalog catalog, Topic topic, Protocol<Q, R> protocol) {
    this.topic = topic;
    this.protocol = protocol;
    this.host = host;
    this.genesis = genesis;
    this.catalog = catalog;
    closes = new PolledCloses(host.network());
    start = new Alarm(host.clock(), this::start);
    host.network().listen(topic, this::receive);
  }

  /**
   * Calls back once, within a few seconds. Other depots have closed nothing, and are not silent.
   */
  void ask(Q request, Depots depots, Consumer<Polled<R>> done) {
    queued.add(new Asker<>(request, depots, done));
    schedule();
  }

  private void schedule() {
    long wait = Math.max(now(), nextStart) - now();
    start.within(wait + protocol.delayAt(host.clock().wallMillis() + wait));
  }

  private void start() {
    Fleet fleet = catalog.current();
    nextStart = now() + protocol.spacingMillis(fleet.sites().size());
    List<Q> waiting = queued.stream().map(Asker::request).toList();
    boolean asksOffice = waiting.stream().anyMatch(protocol::asksOffice);
    List<Site> sites =
        fleet.sites().values().stream()
            .filter(site -> site.joinedAt().isPresent() && (asksOffice || !site.isOffice()))
            .toList();
    List<Asker<Q, R>> taken = queued.subList(0, protocol.roundSize(waiting, sites.size()));
    var round =
        new Round<Q, R>(
            now(),
            fleet,
            new TreeMap<>(),
            new TreeMap<>(),
            sites,
            List.copyOf(taken),
            new BitSet());
    taken.clear();
    if (!queued.isEmpty()) {
      schedule();
    }
    sites.stream()
        .filter(site -> !site.isWrittenOff())
        .filter(site -> round.askers.stream().anyMatch(asker -> asker.asks(site.depot())))
        .forEach(site -> round.missing.put(site.depot(), site));
    long name = host.random().nextLong();
    rounds.put(name, round);
    send(name);
  }

  private void send(long name) {
    if (!(rounds.get(name) instanceof Round<Q, R> round)) {
      return;
    }
    long patience =
        silentBefore.containsAll(round.missing.keySet()) ? SHORT_PATIENCE_MILLIS : PATIENCE_MILLIS;
    if (round.missing.isEmpty() || now() - round.startedAt >= patience) {
      finish(name, round);
      return;
    }
    byte[] body =
        protocol.encode(name, round.fleet, round.askers.stream().map(Asker::request).toList());
    for (Site asked : round.missing.values()) {
      // Only the owner of the newest pair is believed, since an earlier one may lack entries.
      String owner = catalog.current().sites().getOrDefault(asked.depot(), asked).owner();
      depotOfOwner.put(owner, asked.depot());
      host.network().send(owner, topic, body);
    }
    host.clock().after(RETRY_MILLIS, () -> send(name));
  }

  private void receive(String from, byte[] body) {
    R reply = protocol.decode(body);
    LogEnd end = protocol.endOf(reply);
    if (depotOfOwner.get(from) instanceof String depot && !isWrittenOff(depot)) {
      silentBefore.remove(depot);
      if (rounds.get(end.round()) instanceof Round<Q, R> round
          && round.missing.remove(depot) != null) {
        round.replies.put(depot, reply);
        closes.heard(depot, end);
        if (round.missing.isEmpty()) {
          finish(end.round(), round);
        } else {
          serveThoseWhoNamedDepots(round, false);
        }
      }
    }
  }

  private boolean isWrittenOff(String depot) {
    return catalog.current().sites().get(depot) instanceof Site site && site.isWrittenOff();
  }

  private void finish(long name, Round<Q, R> round) {
    rounds.remove(name);
    silentBefore.addAll(round.missing.keySet());
    serveThoseWhoNamedDepots(round, true);
    var views = new HashMap<Boolean, DepotLogs>();
    List<R> replies = List.copyOf(round.replies.values());
    for (int place = 0; place < round.askers.size(); place++) {
      Asker<Q, R> asker = round.askers.get(place);
      if (!round.served.get(place)) {
        DepotLogs logs =
            views.computeIfAbsent(protocol.asksOffice(asker.request), _ -> logsOf(round, asker));
        asker.done.accept(new Polled<>(round.fleet, logs, replies, place));
      }
    }
  }

  private void serveThoseWhoNamedDepots(Round<Q, R> round, boolean isOver) {
    for (int place = 0; place < round.askers.size(); place++) {
      Asker<Q, R> asker = round.askers.get(place);
      if (asker.depots instanceof Depots.Named(List<String> names)
          && !round.served.get(place)
          && (isOver || names.stream().noneMatch(round.missing::containsKey))) {
        round.served.set(place);
        List<R> replies =
            names.stream().filter(round.replies::containsKey).map(round.replies::get).toList();
        asker.done.accept(new Polled<>(round.fleet, logsOf(round, asker), replies, place));
      }
    }
  }

  private DepotLogs logsOf(Round<Q, R> round, Asker<Q, R> asker) {
    closes.tell(round.fleet.tallies());
    var sites = new HashMap<String, Site>();
    round.sites.stream()
        .filter(site -> protocol.asksOffice(asker.request) || !site.isOffice())
        .forEach(site -> sites.put(site.depot(), site));
    var lengths = new TreeMap<String, Long>();
    var ends = new TreeMap<String, LogEnd>();
    round.replies.forEach((depot, reply) -> ends.put(depot, protocol.endOf(reply)));
    ends.keySet().removeIf(site -> !sites.containsKey(site) || !asker.asks(site));
    ends.forEach((depot, end) -> lengths.put(depot, end.position()));
    Schema schema = genesis.schema();
    Cut cut =
        SiteRoster.of(sites.values(), schema)
            .cutByName(
                schema.streams().size(),
                site -> ends.get(site) instanceof LogEnd end ? end.horizon() : Time.NEVER,
                site -> stream -> closeOf(ends, requireNonNull(sites.get(site)), stream));
    List<String> silent =
        round.missing.keySet().stream().filter(sites::containsKey).filter(asker::asks).toList();
    return new DepotLogs(cut, lengths, silent, ends);
  }

  private static long closeOf(Map<String, LogEnd> ends, Site site, int stream) {
    if (ends.get(site.depot()) instanceof LogEnd end) {
      // A newcomer may reply before its first closes are committed.
      return Math.max(end.closeOf(stream), site.firstClose(stream));
    }
    return site.isWrittenOff() && !site.awaitsSuccessor() ? Time.FOR_EVER : Time.NEVER;
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
