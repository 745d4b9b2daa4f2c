package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Readers;
import dev.tallymark.depot.disclose.FlowTraffic;
import dev.tallymark.depot.disclose.KeyCheck;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.lookup.EntryFinder;
import dev.tallymark.engine.HeapSize;
import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.Line;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.Scratch;
import dev.tallymark.node.Space;
import dev.tallymark.node.ThreadLease;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.Inlink;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Reply;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A depot's feeds, one for each lane. They share only the log that they read, and the site's line.
 *
 * <p>All depots close at one instant, and each tally node reads their seals on one thread. So the
 * critical lane hears of a close first, and the others when its seals have had time to pass.
 */
public final class LaneFeeds {
  /** Hears what twins say, even while this member does not lead. */
  @FunctionalInterface
  public interface ReplyListener {
    void heard(String from, Route route, Reply reply);
  }

  private static final int DEPOTS_PER_MILLI = 10;
  private static final long MAX_HEAD_START_MILLIS = 60;
  private static final long LEAST_HEAD_START_MILLIS = 10;

  /** A member that stands by reads its log this seldom, since it is waking up that costs. */
  private static final long STANDBY_MILLIS = 3000;

  private final Host host;
  private final Clock clock;
  private final Catalog catalog;
  private final Log log;
  private final CommittedLog committed;
  private final Function<Lane, Feed.Setup> setups;
  private final ThreadLease.Spares spares;
  private final Map<Generation, ThreadLease> leases = new LinkedHashMap<>();

  /** Each generation's, from the highest priority to the lowest. */
  private final Map<Lane, FeedThread> feeds = new LinkedHashMap<>();

  /** The lanes that have programs, as of one version of the catalog. */
  private final Set<Lane> busy = new TreeSet<>();

  /** The lanes that will be told of the log's growth when their alarm rings. */
  private final Set<Lane> postponed = new TreeSet<>();

  private final Map<Lane, Alarm> alarms = new TreeMap<>();

  private final EarlyOpenings earlyOpenings;
  private final Predicate<Fleet> hasKey;
  private ReplyListener overhearing = (_, _, _) -> {};
  private BooleanSupplier held = () -> false;
  private BooleanSupplier mayTakeOver = () -> false;
  private Fleet fleet;

  private long version = -1;
  private long closeEnd;
  private long term;
  private boolean leading;
  private boolean standingBy;
  private long toldThrough;

  /** {@code committed} says when the log has grown, and whether this member leads. */
  public LaneFeeds(
      Host host,
      Genesis genesis,
      Catalog catalog,
      String depot,
      Log log,
      CommittedLog committed,
      Optional<TokenCipher> cipher,
      Function<Order, FlowTraffic> traffic,
      EntryFinder finder,
      Line line) {
    this.catalog = catalog;
    this.log = log;
    clock = host.clock();
    earlyOpenings = new EarlyOpenings(host);
    this.committed = committed;
    hasKey = known -> KeyCheck.passes(cipher, known.blinding(), genesis.schema());
    this.host = host;
    spares = new ThreadLease.Spares(host.threads());
    Map<Priority, MemoryPool> pools =
        MemoryPool.forLanes(
            genesis.quotas().atDepot(), HeapSize.BYTES, Scratch.NONE, host.watchdog());
    setups =
        lane ->
            new Feed.Setup(
                genesis,
                depot,
                lane,
                requireNonNull(pools.get(lane.priority())),
                cipher.map(TokenCipher::copy),
                traffic,
                finder,
                line);
    fleet = catalog.current();
    Space.FEED.endedIn(host.disk(), fleet).stream()
        .flatMap(ended -> ended.lanes().stream())
        .forEach(lane -> Space.FEED.deleteIn(lane, host.disk()));
    followGenerations();

    host.network().listen(Topic.FLOW_REPLY, this::receive);
    catalog.watch(_ -> followCatalog());
    committed.watch(this::changed);
  }

  public void overhear(ReplyListener listener) {
    overhearing = listener;
  }

  /** The feeds stop meanwhile. It is asked again when the log grows or the catalog changes. */
  public void holdWhile(BooleanSupplier condition) {
    held = condition;
  }

  /**
   * A member that does not lead keeps the programs' state current meanwhile, and sends nothing. So
   * it need not read its whole log when it takes over.
   */
  public void standByWhile(BooleanSupplier condition) {
    mayTakeOver = condition;
  }

  /** This member has asked the catalog to make it the owner, in this epoch. */
  public void expectToLead(long epoch) {
    if (catalog.current().lanes().stream()
        .filter(Lane::isCritical)
        .anyMatch(catalog.current()::hasRunsIn)) {
      earlyOpenings.askFor(catalog.current(), epoch);
    }
  }

  /** To be called about once a second. */
  public void tick() {
    if (!leading && (standingBy != mayTakeOver.getAsBoolean() || toldThrough != log.committed())) {
      toldThrough = log.committed();
      changed();
    }
  }

  /** Those who read the log in one lane, for expiry. */
  public Readers readers(Lane lane) {
    followCatalog();
    catchUp(lane);
    return feeds.get(lane) instanceof FeedThread feed ? feed : Readers.NONE;
  }

  private void followCatalog() {
    if (catalog.current().version() != fleet.version()) {
      follow(catalog.current());

      changed();
    }
  }

  private void followGenerations() {
    for (Generation ended :
        leases.keySet().stream().filter(one -> !fleet.generations().has(one)).toList()) {
      for (Lane lane : ended.lanes()) {
        requireNonNull(feeds.remove(lane)).retire(fleet);
        requireNonNull(alarms.remove(lane)).stop();
        postponed.remove(lane);
      }
      requireNonNull(leases.remove(ended)).end();
    }
    for (Generation generation : fleet.generations().all()) {
      if (!leases.containsKey(generation)) {
        ThreadLease threads = spares.lease();
        leases.put(generation, threads);
        for (Lane lane : generation.lanes()) {
          feeds.put(
              lane,
              new FeedThread(
                  host.withThreads(threads), setups.apply(lane), log, committed::contradictedBy));
          alarms.put(lane, new Alarm(clock, () -> tell(lane)));
        }
      }
    }
  }

  private void follow(Fleet newer) {
    fleet = newer;
    followGenerations();
  }

  private void changed() {
    if (committed.leads() != leading) {
      follow(catalog.current());
    }
    boolean leads = committed.leads();
    boolean standsBy = !leads && mayTakeOver.getAsBoolean();
    boolean wasOn = leading || standingBy;
    if (!leads && !standsBy && !wasOn) {
      return;
    }
    boolean onlyGrown = leads == leading && standsBy == standingBy && fleet.version() == version;
    boolean beginsToLead = leads && !leading;
    term += wasOn == (leads || standsBy) ? 0 : 1;
    leading = leads;
    standingBy = standsBy;
    if (fleet.version() != version) {
      version = fleet.version();
      busy.clear();
      fleet.lanes().stream().filter(fleet::hasRunsIn).forEach(busy::add);
    }
    boolean closed = log.lastCloseEnd() != closeEnd && log.lastCloseEnd() <= log.committed();
    closeEnd = closed ? log.lastCloseEnd() : closeEnd;
    boolean criticalFirst = closed && busy.stream().anyMatch(Lane::isCritical);
    for (Lane lane : feeds.keySet()) {
      if (!onlyGrown) {
        tell(lane);
      } else if (standingBy) {
        postpone(lane, STANDBY_MILLIS + clock.millisToMidSecond());
      } else if (!busy.contains(lane)) {
        if (lane.isAlwaysConnected()) {
          postpone(lane, clock.millisToMidSecond());
        }
      } else if (criticalFirst && !lane.isCritical()) {
        postpone(lane, headStartLeftMillis());
      } else if (!postponed.contains(lane)) {
        tell(lane);
      }
    }
    if (beginsToLead) {
      earlyOpenings.handTo(
          (from, route, open) ->
              Optional.ofNullable(feeds.get(route.lane()))
                  .ifPresent(feed -> feed.receive(from, route, open)));
    }
  }

  /** It counts from when closes are due, so the slowest depot, which all wait for, adds little. */
  private long headStartLeftMillis() {
    long whole =
        Math.min(Math.ceilDiv(fleet.sites().size(), DEPOTS_PER_MILLI), MAX_HEAD_START_MILLIS);
    return Math.max(
        whole - Math.floorMod(clock.wallMillis(), 1000), Math.min(whole, LEAST_HEAD_START_MILLIS));
  }

  private void postpone(Lane lane, long millis) {
    if (postponed.add(lane)) {
      requireNonNull(alarms.get(lane)).within(millis);
    }
  }

  private void catchUp(Lane lane) {
    if (postponed.contains(lane)) {
      tell(lane);
    }
  }

  private void tell(Lane lane) {
    postponed.remove(lane);
    requireNonNull(alarms.get(lane)).cancel();
    boolean runs =
        (busy.contains(lane) ? leading || standingBy : leading && lane.isAlwaysConnected())
            && hasKey.test(fleet)
            && !held.getAsBoolean();
    of(lane).follow(term, leading, runs ? Optional.of(log.head()) : Optional.empty(), fleet);
  }

  private void receive(String from, byte[] body) {
    var in = new In(body);
    Route route = Route.read(in);
    Reply reply = Reply.read(in);
    overhearing.heard(from, route, reply);
    if (!feeds.containsKey(route.lane())) {
      return; // its twin asks again, if its generation has not ended
    }
    if (reply instanceof Reply.Open open) {
      if (!leading) {
        earlyOpenings.keep(from, route, open);
      }
      catchUp(route.lane()); // the twin may have seen more of the log in another lane
    }
    if (reply instanceof Reply.Ack ack && Inlink.wasRoutine(in) && !route.isBackfill()) {
      of(route.lane()).receiveRoutine(from, route, ack);
    } else {
      of(route.lane()).receive(from, route, reply);
    }
  }

  private FeedThread of(Lane lane) {
    return requireNonNull(feeds.get(lane));
  }
}
