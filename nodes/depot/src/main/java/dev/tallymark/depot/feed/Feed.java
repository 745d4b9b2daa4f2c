package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Readers;
import dev.tallymark.depot.disclose.FlowTraffic;
import dev.tallymark.depot.disclose.KeyCheck;
import dev.tallymark.depot.lookup.EntryFinder;
import dev.tallymark.engine.token.Blinder;
import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Line;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.Amendment;
import dev.tallymark.node.link.Link;
import dev.tallymark.node.link.LostLog;
import dev.tallymark.node.link.NewestFacts;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Outlink;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Reigns;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that leaves a depot in one lane. It lives while this member leads or may take over, runs the
 * depot's part of each plan over the committed log, and serves a flow to each twin of each shard.
 */
final class Feed {
  /** What stays the same from one life of the feed to the next. */
  record Setup(
      Genesis genesis,
      String depot,
      Lane lane,
      MemoryPool pool,
      Optional<TokenCipher> cipher,
      Function<Order, FlowTraffic> traffic,
      EntryFinder finder,
      Line line) {}

  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);

  private static final long FILL_MILLIS = 1;

  private final Host host;
  private final FeedLine line;

  private final List<Host> historyThreads;
  private final String depot;
  private final Lane lane;
  private final MemoryPool pool;
  private final Function<Order, FlowTraffic> traffic;
  private final EntryFinder finder;
  private final Optional<TokenCipher> cipher;
  private final CommittedLog log;
  private final Alarm turn;
  private final BackfillFlows backfills;
  private final HandOvers handOvers;
  private final Genesis genesis;
  private final Map<TwinName, Outlink> links = new LinkedHashMap<>();

  private final Map<TwinName, LogReader> readers = new LinkedHashMap<>();

  /**
   * For each flow, the programs that did not run here when they were ordered from an expired log.
   */
  private final Map<TwinName, List<Long>> unjudged = new LinkedHashMap<>();

  /** Where the log started when the parts last looked. */
  private long start;

  /** Null until the next turn makes them. */
  private @Nullable Parts parts;

  /** The version of the catalog that parts and links follow, if they follow any yet. */
  private OptionalLong following = OptionalLong.empty();

  /** What each twin last ordered. */
  private final Map<TwinName, Order> orders = new HashMap<>();

  /** The fleet that the parts are of, which for a moment is older than the catalog's. */
  private Fleet followed;

  private List<Reigns.Span> spans;

  /** Every twin orders the same programs, nearly always, so they are decoded once. */
  private ProgramSet lastOrdered = ProgramSet.NONE;

  /** The newest version of the catalog, with the programs of every lane. */
  private Fleet catalog;

  /** The last inquiry about what may expire. */
  private @Nullable Tenants tenants;

  /** While it stands by, it keeps the programs' state current, and has no flow to any twin. */
  private boolean standsBy;

  private int nextLink = -1;
  private LogPoint logEnd = LogPoint.START;
  private NewestFacts newestFacts = new NewestFacts();

  /** Whether a flow has run out of time, with more to send, since the last turn began. */
  private boolean flowsAreBusy;

  Feed(Host host, List<Host> historyThreads, Setup setup, Fleet catalog, CommittedLog log) {
    line = new FeedLine(setup.line);
    this.host = host;
    this.historyThreads = historyThreads;
    this.catalog = catalog;
    this.log = log;
    genesis = setup.genesis.snapshot();
    depot = setup.depot;
    lane = setup.lane;
    pool = setup.pool;
    traffic = setup.traffic;
    finder = setup.finder;
    cipher = setup.cipher;
    followed = genesis.fleet();
    spans = Reigns.Span.of(followed);
    turn = new Alarm(host.clock(), this::turn);
    backfills =
        new BackfillFlows(
            host, line, lane, this::openBackfill, this::encodedLogEnd, this::isFirstTwin);
    handOvers = new HandOvers(host.clock());
    log.watch(this::logChanged);
  }

  /** A feed reads by one revision of the schema, and another feed takes over for the next. */
  int schemaRevision() {
    return genesis.schema().revision();
  }

  OptionalInt disputedRevision() {
    return genesis.schemas().disputed();
  }

  void follow(Fleet newer) {
    catalog = newer;
    turn.within(0);
  }

  void standBy(boolean next) {
    if (next != standsBy) {
      standsBy = next;
      tenants = null;
      backfills.restartAll();
      if (following.isPresent()) {
        followTwins(followed);
      }
    }
  }

  /** Asks the twins what they have saved. The listener is told now, and as they answer. */
  void inquire(Consumer<Tenants.Report> listener) {
    // The news that lets facts expire has mostly just come, and the turn for it is still due.
    followCatalog();
    tenants = parts().isReady() ? new Tenants(links.values(), parts(), listener) : null;
    Optional.ofNullable(tenants).ifPresent(Tenants::report);
  }

  Optional<Readers.Snapshot> snapshot(long program) {
    return Optional.ofNullable(parts).filter(Parts::isReady).flatMap(all -> all.snapshot(program));
  }

  /** Gives its memory back. Its host runs none of its timers after this. */
  void stop() {
    links.values().forEach(Outlink::stop);
    backfills.stop();
    dropParts();
  }

  private void logChanged() {
    if (parts != null && log.start() != start) {
      start = log.start();
      List.copyOf(links.keySet()).forEach(this::restart);
      backfills.restartAll();
      if (!parts.outlastExpiry()) {
        dropParts();
      }
    }
    turn.within(0);
  }

  private void dropParts() {
    if (parts != null) {
      parts.stop();
      parts = null;
    }
    tenants = null;
    following = OptionalLong.empty();
  }

  /** The twin will open another flow, and its order will be judged anew. */
  private void restart(TwinName twin) {
    readers.remove(twin);
    unjudged.remove(twin);
    if (links.get(twin) instanceof Outlink link) {
      link.restart();
    }
  }

  void receive(String from, Route route, Reply reply, long cameAt) {
    var twin = new TwinName(route.to(), from);
    if (!(links.get(twin) instanceof Outlink link)) {
      return;
    }
    if (route.isBackfill()) {
      backfills.receive(twin, route.cohort(), reply);
    } else {
      link.receive(reply, cameAt);
    }
    if (reply instanceof Reply.Durable && tenants != null) {
      tenants.report();
    }
  }

  private void followCatalog() {
    if (!following.equals(OptionalLong.of(catalog.version()))) {
      Fleet fleet = catalog.inLane(lane);
      following = OptionalLong.of(fleet.version());
      parts().follow(fleet);
      followTwins(fleet);
      followed = fleet;
      spans = Reigns.Span.of(fleet);
      orders.keySet().retainAll(links.keySet());
      links.forEach(
          (twin, link) -> {
            if (orders.get(twin) instanceof Order order && clashes(twin, order)) {
              link.restart();
              backfills.restartAll();
            }
          });
    }
  }

  private void turn() {
    followCatalog();
    parts().dispatcher().yieldToFlows(flowsAreBusy);
    flowsAreBusy = false;
    parts().work();
    unjudged.entrySet().stream()
        .filter(flow -> !admitLate(flow.getKey(), flow.getValue()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::restart);
    boolean linksHaveMore = line.gather(this::fillLinks);
    if (backfills.fill() || linksHaveMore) {
      fillAgain(0);
    }
  }

  /**
   * Judges those of a flow's programs that have begun to run, and says whether all can be served.
   */
  private boolean admitLate(TwinName twin, List<Long> programs) {
    LogReader reader = Objects.requireNonNull(readers.get(twin));
    for (long id : programs) {
      if (parts().running(id) instanceof Program program && !reader.admitLate(program)) {
        return false;
      }
    }
    programs.removeIf(id -> parts().running(id) != null);
    return true;
  }

  private void fillAgain(long millis) {
    flowsAreBusy |= millis == 0;
    turn.within(millis);
  }

  /** In turn, since every twin may be catching up at once. Says whether some are still to come. */
  private boolean fillLinks() {
    List<Outlink> all = List.copyOf(links.values());
    long until = host.clock().steadyMillis() + FILL_MILLIS;
    for (int left = all.size(); left > 0; left--) {
      nextLink = (nextLink + 1) % all.size();
      all.get(nextLink).fill();
      if (left > 1 && host.clock().steadyMillis() > until) {
        return true;
      }
    }
    return false;
  }

  private Parts parts() {
    if (parts == null) {
      start = log.start();
      var workers = new HistoryWorkers(host.clock(), historyThreads, log, () -> turn.within(0));
      parts =
          new Parts(
              Works.of(
                  host,
                  genesis,
                  depot,
                  lane,
                  log,
                  links::size,
                  workers,
                  new Blinder(cipher),
                  finder),
              pool,
              () -> turn.within(0),
              this::lose);
    }
    return parts;
  }

  private void lose(long program) {
    readers.values().forEach(reader -> reader.lose(program));
    backfills.lose(program);
  }

  private Optional<BackfillReader> openBackfill(TwinName twin, Order order) {
    if (!parts().isReady() || !mayServe(twin, order)) {
      return Optional.empty();
    }
    Admission admission = Admission.of(order, log, parts());
    return admission.servable()
        ? Optional.of(
            new BackfillReader(
                    log, parts(), twin.shard(), order.having(admission.have()), this::fillAgain)
                .whenEnded(handOvers::passEnded)
                .countingIn(traffic.apply(order)))
        : Optional.empty();
  }

  private boolean mayServe(TwinName twin, Order order) {
    Optional<LogPoint> lacking = order.points().filter(point -> !isOfThisLog(point)).findFirst();
    if (lacking.isPresent()) {
      log.contradictedBy(lacking.get());
      return false;
    }
    OptionalInt disputed = genesis.schemas().disputedWith(order.schemaDigests());
    Schema shared =
        disputed.isPresent() ? genesis.schemas().before(disputed.getAsInt()) : genesis.schema();
    // A twin may have heard of a stream or a column before this node has. It will ask again.
    return !clashes(twin, order)
        && KeyCheck.passes(cipher, Blinding.of(order.fingerprint()), genesis.schema())
        && order.rows().arrangements().stream().allMatch(one -> one.isAllowedBy(shared));
  }

  private byte[] encodedLogEnd() {
    if (logEnd.position() != log.length()) {
      CommittedLog.Prefix all = log.prefix(log.length());
      logEnd = new LogPoint(log.length(), all.digest());
      newestFacts = NewestFacts.of(log.newestClocks(), all.marks());
    }
    var out = new Out();
    logEnd.write(out);
    newestFacts.write(out);
    return out.toBytes();
  }

  private boolean isOfThisLog(LogPoint point) {
    return point.position() == 0
        || point.position() < log.start()
        || (point.position() <= log.length()
            && log.prefix(point.position()).digest() == point.digest());
  }

  /** Every depot must favor the same, since an answer needs one twin that has heard them all. */
  private boolean isFirstTwin(TwinName twin) {
    return twin.shard() < followed.shards().size()
        && followed.shards().get(twin.shard()).indexOf(twin.node()) == 0;
  }

  private void followTwins(Fleet fleet) {
    var twins = new ArrayList<TwinName>();

    for (int shard = 0; !standsBy && shard < fleet.shards().size(); shard++) {
      for (String node : fleet.shards().get(shard)) {
        twins.add(new TwinName(shard, node));
      }
    }
    readers.keySet().retainAll(twins);
    unjudged.keySet().retainAll(twins);
    Link.keepOnly(
        links,
        twins,
        twin ->
            new Outlink(
                host,
                line,
                twin.node(),
                new Route(lane, Route.DEPOT, twin.shard()),
                new Source(twin)));
  }

  /** Only if the catalog has lost a change that this node had heard of. */
  private boolean clashes(TwinName twin, Order order) {
    Optional<Deployment> program =
        order.mayClashWith(spans) ? order.clashWith(followed) : Optional.empty();
    program.ifPresent(
        own ->
            LOG.error(
                "{} sends {} nothing, since the catalog has lost {} and given its id to another program: remove the program with id {}, and add it again",
                depot,
                twin.node(),
                own.name(),
                own.id()));
    return program.isPresent();
  }

  private final class Source implements Outlink.Sender {
    private final TwinName twin;

    Source(TwinName twin) {
      this.twin = twin;
    }

    @Override
    public Optional<Outlink.Cursor> open(byte[] have) {
      Order order = Order.decode(have, lastOrdered);
      lastOrdered = ProgramSet.of(order.programs());
      if (!mayServe(twin, order)) {
        return Optional.empty();
      }
      Admission admission = Admission.of(order, log, parts());
      if (!admission.servable()) {
        return Optional.empty();
      }
      orders.put(twin, order);
      unjudged.put(twin, new ArrayList<>(admission.unknown()));
      var reader =
          new LogReader(
                  log, parts(), twin.shard(), order.having(admission.have()), Feed.this::fillAgain)
              .takingOverAt(handOvers.earliestIn(admission.have()), host.clock().steadyMillis())
              .countingIn(traffic.apply(order));
      readers.put(twin, reader);
      return Optional.of(reader);
    }

    @Override
    public boolean amend(byte[] change) {
      Amendment sent = Amendment.decode(change);
      if (!(readers.get(twin) instanceof LogReader reader)) {
        return false;
      }
      Order joining = reader.complete(sent.joining());
      var amendment = new Amendment(joining, sent.leavingPrograms(), sent.leavingRows());
      if (!mayServe(twin, joining)) {
        return false;
      }
      Admission admission = Admission.of(joining, log, parts());
      if (!admission.servable()) {
        return false;
      }
      Order order = amendment.applyTo(Objects.requireNonNull(orders.get(twin)));
      orders.put(twin, order);
      List<Long> unknown = Objects.requireNonNull(unjudged.get(twin));
      unknown.removeAll(amendment.leavingPrograms());
      unknown.addAll(admission.unknown());
      long now = host.clock().steadyMillis();
      reader.amend(
          new Amendment(
              joining.having(admission.have()),
              amendment.leavingPrograms(),
              amendment.leavingRows()),
          ProgramSet.of(order.programs()),
          now);
      reader
          .takingOverAt(handOvers.earliestIn(admission.have().withUsual(Reach.START)), now)
          .countingIn(traffic.apply(order));
      turn.within(0);
      return true;
    }

    @Override
    public List<Long> expired(byte[] have) {
      return log.start() == 0 || !parts().isReady()
          ? List.of()
          : Admission.of(Order.decode(have), log, parts()).expired();
    }

    @Override
    public byte[] logEnd() {
      return encodedLogEnd();
    }

    @Override
    public byte[] restart() {
      var out = new Out();
      if (LostLog.isFreshStart(log.start())) {
        Sealer.reach(log, log.wholeFrom()).write(out);
      }
      return out.toBytes();
    }

    @Override
    public long keptFrom() {
      return RowFeed.keptFrom(log);
    }

    @Override
    public long rank() {
      return catalog.sites().get(depot) instanceof Site site ? site.epoch() : 0;
    }
  }
}
