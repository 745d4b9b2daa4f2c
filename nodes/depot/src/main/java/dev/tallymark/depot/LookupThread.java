package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.disclose.DisclosureThread;
import dev.tallymark.depot.disclose.KeyCheck;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.LogFollower;
import dev.tallymark.depot.lookup.DepotLookups;
import dev.tallymark.depot.lookup.EntryFinder;
import dev.tallymark.depot.lookup.LogView;
import dev.tallymark.depot.lookup.LookupLimits;
import dev.tallymark.engine.HeapSize;
import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Line;
import dev.tallymark.node.Precedence;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.node.lookup.LookupOutcome;
import dev.tallymark.node.lookup.LookupOutcome.NotServed;
import dev.tallymark.node.lookup.LookupReply;
import dev.tallymark.node.lookup.LookupRequest;
import dev.tallymark.node.lookup.LookupRound;
import dev.tallymark.seal.Mark;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's {@link DepotLookups} on a thread of the background lane, so that no question delays
 * a fact, a close or a seal. Its methods are for the node's first thread.
 *
 * <p>There is no thread and no index until the site gets its first lookup, or a long backfill that
 * wants only certain symbols.
 */
final class LookupThread implements EntryFinder {
  private static final long FOLLOW_MILLIS = 5_000;
  private static final int MAX_PENDING_ROUNDS = 64;

  /** Below the time after which a tally node takes a depot for silent. */
  private static final long OVERDUE_MILLIS = 2_000;

  /** From an owner to the site's other nodes: keep an index too, ready for a take-over. */
  private static final byte[] KEEP_AN_INDEX = {};

  /**
   * @param isHeld whether the site may send nothing just now
   */
  record Site(
      String depot,
      Log log,
      CommittedLog committed,
      Optional<TokenCipher> cipher,
      DisclosureThread disclosure,
      BooleanSupplier mayTakeOver,
      BooleanSupplier isHeld,
      Line line) {}

  private final Host node;
  private final Genesis genesis;
  private final Catalog catalog;
  private final Site site;

  /** When each round came that has no reply yet. The thread that removes one replies to it. */
  private final Map<Long, Long> pending = new ConcurrentHashMap<>();

  private final Map<String, Line.Channel> channels = new ConcurrentHashMap<>();
  private @Nullable Worker worker;

  LookupThread(Host node, Genesis genesis, Catalog catalog, Site site) {
    this.node = node;
    this.genesis = genesis;
    this.catalog = catalog;
    this.site = site;
    node.network().listen(Topic.LOOKUP, this::receive);
    if (DepotLookups.hasIndex(node)) {
      var _ = worker();
    }
  }

  @Override
  public void find(List<Facts> wanted, Consumer<Found> reply) {
    node.clock()
        .after(
            0,
            () -> {
              if (site.committed.leads() || site.mayTakeOver.getAsBoolean()) {
                LogFollower.Head head = site.log.head();
                Worker other = worker();
                other.host.clock().after(0, () -> other.find(wanted, head).ifPresent(reply));
              }
            });
  }

  private void receive(String from, byte[] body) {
    if (catalog.current().tallies().contains(from)) {
      if (site.committed.leads()) {
        take(from, LookupRound.decode(body));
      }
    } else if (siteNodes().contains(from)) {
      var _ = worker();
    }
  }

  private Line.Channel channelTo(String tally) {
    return channels.computeIfAbsent(
        tally, _ -> site.line.channel(tally, Topic.LOOKUP, Precedence.REPLIES));
  }

  private void take(String from, LookupRound round) {
    if (channelTo(from).isAnswering(round.name())) {
      return;
    }
    long now = node.clock().steadyMillis();
    Long since = pending.get(round.name());
    if (since != null && (now - since < OVERDUE_MILLIS || pending.remove(round.name()) == null)) {
      return;
    }
    LogEnd end = LogEndReplies.endOf(site.committed, round.name());
    List<String> joiners =
        site.committed.prefix(end.position()).joins().stream().map(Entry.Join::depot).toList();
    Function<List<LookupOutcome>, byte[]> reply =
        all -> new LookupReply(end, joiners, all).encode();
    boolean isBusy = since != null || pending.size() >= MAX_PENDING_ROUNDS;
    if (isBusy || !mayServe(round)) {
      LookupOutcome outcome = isBusy ? NotServed.LATER : NotServed.DECLINED;
      channelTo(from)
          .sendReply(List.of(round.name()), reply.apply(DepotLookups.all(outcome, round)));
      return;
    }
    pending.put(round.name(), now);
    LogFollower.Head head = site.log.head();
    Worker other = worker();
    other.host.clock().after(0, () -> other.serve(from, round, head, end, reply));
  }

  private boolean mayServe(LookupRound round) {
    return !site.isHeld.getAsBoolean()
        && !site.disclosure.hasWrongKey()
        && KeyCheck.passes(site.cipher, Blinding.of(round.keyFingerprint()), genesis.schema())
        && genesis.schema().revision() >= round.schemaDigests().size()
        && genesis.schemas().disputedWith(round.schemaDigests()).isEmpty();
  }

  private Worker worker() {
    if (worker == null) {
      worker = new Worker(node.threads().start("lookups", Priority.BACKGROUND));
      node.clock().after(FOLLOW_MILLIS, this::follow);
    }
    return worker;
  }

  /** So that a lookup after a quiet hour finds the index current. */
  private void follow() {
    boolean leads = site.committed.leads();
    if (leads || site.mayTakeOver.getAsBoolean()) {
      LogFollower.Head head = site.log.head();
      List<String> partners = leads ? siteNodes() : List.of();
      Worker other = worker();
      other.host.clock().after(0, () -> other.keepUp(head, partners));
    }
    node.clock().after(FOLLOW_MILLIS + node.clock().millisToMidSecond(), this::follow);
  }

  private List<String> siteNodes() {
    return requireNonNull(catalog.current().sites().get(site.depot)).nodes().stream()
        .filter(name -> !name.equals(node.name()))
        .toList();
  }

  /** Its methods are for the other thread. */
  private final class Worker implements LogView {
    final Host host;
    private final DepotLookups lookups;
    private final Alarm indexing;
    private @Nullable LogFollower follower;

    Worker(Host host) {
      this.host = host;
      LookupLimits limits = LookupLimits.forHeap(HeapSize.BYTES);
      lookups = new DepotLookups(host, genesis, site.depot, site.cipher, limits);
      indexing = new Alarm(host.clock(), this::indexSome);
    }

    void serve(
        String to,
        LookupRound round,
        LogFollower.Head head,
        LogEnd end,
        Function<List<LookupOutcome>, byte[]> reply) {
      moveTo(head);
      if (!pending.containsKey(round.name())) {
        return;
      }
      List<LookupOutcome> outcomes;
      try {
        outcomes = lookups.serve(round, this, end);
      } catch (LogFollower.Overtaken _) {
        outcomes = DepotLookups.all(NotServed.LATER, round);
      }
      if (outcomes.contains(NotServed.LATER)) {
        indexing.within(0);
      }
      if (pending.remove(round.name()) != null) {
        for (int i = 0; i < outcomes.size(); i++) {
          charge(round.requests().get(i), outcomes.get(i));
        }
        channelTo(to).sendReply(List.of(round.name()), reply.apply(outcomes));
      }
    }

    Optional<Found> find(List<Facts> wanted, LogFollower.Head head) {
      moveTo(head);
      indexing.within(0);
      try {
        return lookups.findEntries(wanted, this);
      } catch (LogFollower.Overtaken _) {
        return Optional.empty();
      }
    }

    void keepUp(LogFollower.Head head, List<String> partners) {
      moveTo(head);
      if (!indexSome()) {
        partners.forEach(partner -> host.network().send(partner, Topic.LOOKUP, KEEP_AN_INDEX));
      }
    }

    /** Says whether it has more to do. */
    private boolean indexSome() {
      try {
        boolean isBehind = lookups.indexSome(this);
        if (isBehind) {
          indexing.within(0);
        }
        return isBehind;
      } catch (LogFollower.Overtaken _) {
        return true; // The next head lets it go on.
      }
    }

    private void charge(LookupRequest request, LookupOutcome outcome) {
      List<byte[]> tuples = outcome.leaving();
      if (!tuples.isEmpty()) {
        long bytes = tuples.stream().mapToLong(values -> values.length).sum();
        site.disclosure.countTraffic(
            new Account(request.account(), request.author()), tuples.size(), bytes);
      }
    }

    /** A committed entry never changes while the node runs, so one follower serves every term. */
    private void moveTo(LogFollower.Head head) {
      if (follower == null) {
        follower = new LogFollower(host.disk(), site.log, head).fork(); // It caches few entries.
      }
      follower.follow(head);
    }

    private LogFollower log() {
      return requireNonNull(follower);
    }

    @Override
    public long start() {
      return log().start();
    }

    @Override
    public long length() {
      return log().length();
    }

    @Override
    public long digest(long position) {
      return log().prefix(position).digest();
    }

    @Override
    public long facts() {
      return log().prefix(length()).marks().stream().mapToLong(Mark::count).sum();
    }

    @Override
    public boolean hasAllSince(long since) {
      return log().base().hasAllSince(since);
    }

    @Override
    public int read(long position, FactReader reader) {
      if (!(Entry.Carried.unwrap(log().read(position)) instanceof Entry.Facts facts)) {
        return 0;
      }
      FactBatch rows = FactBatch.of(facts.rows());
      for (int row = 0; row < rows.size(); row++) {
        reader.read(facts.stream(), rows.buffer(), rows.from(row), rows.to(row));
      }
      return rows.size();
    }
  }
}
