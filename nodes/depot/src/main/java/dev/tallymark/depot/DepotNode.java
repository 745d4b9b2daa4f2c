package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.disclose.DisclosureThread;
import dev.tallymark.depot.disclose.LedgerTotals;
import dev.tallymark.depot.feed.LaneFeeds;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.StagedRows;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.depot.pair.Member;
import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Disk;
import dev.tallymark.node.FullLine;
import dev.tallymark.node.Health;
import dev.tallymark.node.Host;
import dev.tallymark.node.LineLimits;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.PurgeReporter;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.node.line.Uplink;
import dev.tallymark.node.link.RevisionReport;
import dev.tallymark.node.link.SeenPoints;
import dev.tallymark.node.link.SiteReport;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Any node of a depot's site: its owner, its replica or a spare. */
public final class DepotNode implements Depot {
  private static final String NOT_LISTED = "the catalog does not list this node in any site yet";

  private final Host host;
  private final Genesis genesis;
  private final Catalog catalog;
  private final Optional<TokenCipher> cipher;
  private final Streams streams;
  private final Log log;
  private final Committed committed;
  private final Calls calls;

  /** Null until the catalog says which site this node belongs to. */
  private @Nullable AtSite site;

  /** Null unless this node leads a depot that has been admitted. */
  private @Nullable Owner owner;

  /** A node that has no blinding key. */
  public DepotNode(Host host, Genesis genesis, Catalog catalog) {
    this(host, genesis, catalog, Optional.empty());
  }

  /** Each thread that needs the cipher makes its own copy. */
  public DepotNode(Host host, Genesis genesis, Catalog catalog, Optional<TokenCipher> cipher) {
    this.cipher = cipher;
    this.host = host;
    this.genesis = genesis;
    this.catalog = catalog;
    genesis.knownStatics().follow(catalog);
    streams = new Streams(genesis.schemas());
    log = new Log(host.disk(), streams);
    genesis.schemas().follow(catalog); // after the log, whose account of the schema comes first
    log.index().catchUp(); // now, since a long pause later would pass for a failure
    committed =
        new Committed(
            log, () -> owner != null, point -> requireNonNull(site).member.contradictedBy(point));
    calls = new Calls(host, new Routing());
    host.network().listen(Topic.PAIR, this::receive);
    host.network().listen(Topic.SITE, this::receiveTime);
    host.network().listen(Topic.SEEN, this::receiveSeen);
    host.network().watchHangUps(this::hungUp);
    LogEndReplies.serve(host, catalog, committed, log.index());
    RevisionReport.serve(
        host, catalog, () -> false, () -> false, genesis.schemas()::digests, (_, _) -> {});
    StagedRows.dropAll(host.disk());
    var purges =
        new PurgeReporter(
            host,
            catalog,
            () -> KeptRows.droppedThrough(log),
            this::isMended,
            () -> log.start() > 0);
    purges.follow(catalog.current());
    catalog.watch(purges::follow);
    catalog.watch(_ -> catalogChanged());
    catalogChanged();
  }

  /** The newest that this node has heard of. Rows must not have columns that it lacks. */
  public Schema schema() {
    return genesis.schema();
  }

  /** What this node knows to be committed. */
  public CommittedLog log() {
    return committed;
  }

  @Override
  public void append(
      Origin origin, int stream, List<byte[]> rows, boolean keepLate, Consumer<Reply> done) {
    FactBatch batch = FactBatch.of(rows);
    submitAppend(appendOf(origin, stream, batch, keepLate), stream, batch, done);
  }

  /** A call may be forwarded twice, and a repeat of a reference's line could undo a later one. */
  private Request.Append appendOf(Origin origin, int stream, FactBatch rows, boolean keepLate) {
    boolean needsNonce = exists(stream) && streams.isReference(stream) && origin.key().isEmpty();
    return new Request.Append(
        stream, rows, keepLate, origin, needsNonce ? host.random().nextLong() : 0);
  }

  private void submitAppend(Request request, int stream, FactBatch batch, Consumer<Reply> done) {
    if (!exists(stream)) {
      done.accept(new Refused("there is no stream number " + stream));
    } else if (Streams.isCompanion(stream)) {
      done.accept(new Refused("only the depot writes here: send late facts with ?late=keep"));
    } else if (batch.buffer().length > MAX_APPEND_BYTES) {
      done.accept(new Refused("the facts of one call may take " + MAX_APPEND_BYTES + " bytes"));
    } else {
      submit(request, replyTo(done));
    }
  }

  @Override
  public void close(long through, List<Integer> closing, Consumer<Reply> done) {
    submitClose(new Request.Close(through, closing), closing, done);
  }

  @Override
  public void closeAhead(long through, List<Integer> closing, Consumer<Reply> done) {
    submitClose(new Request.CloseAhead(through, closing), closing, done);
  }

  private void submitClose(Request request, List<Integer> closing, Consumer<Reply> done) {
    if (closing.equals(ALL_STREAMS) || closing.stream().allMatch(this::exists)) {
      submit(request, replyTo(done));
    } else {
      done.accept(new Refused("not all of these are streams: " + closing));
    }
  }

  @Override
  public void readClock(Consumer<Reply> done) {
    submit(new Request.ReadClock(), replyTo(done));
  }

  @Override
  public void setClock(OptionalLong allowanceMillis, Consumer<Reply> done) {
    readClock(
        reply -> {
          if (reply instanceof ClockState(Entry.ClockSetting current, _)) {
            var next = new Entry.ClockSetting(current.revision() + 1, allowanceMillis);
            compareAndSetClock(
                next,
                result ->
                    done.accept(
                        result instanceof ClockState state && !state.setting().equals(next)
                            ? new Unavailable("another call set the clock meanwhile")
                            : result));
          } else {
            done.accept(reply);
          }
        });
  }

  @Override
  public void compareAndSetClock(Entry.ClockSetting next, Consumer<Reply> done) {
    submit(new Request.SetClock(next), replyTo(done));
  }

  /** The greatest finite close in this node's copy of the log, committed or not. */
  public long greatestClose() {
    return log.horizon(log.length());
  }

  /** How the depot closes, as far as this node's copy of the log says. Empty means manually. */
  public OptionalLong closeAllowanceMillis() {
    return Owner.clockSetting(log, genesis).allowanceMillis();
  }

  @Override
  public void facts(int stream, Optional<byte[]> from, Consumer<Optional<Page>> done) {
    page(new Request.Audit(stream, from.orElse(new byte[0])), done);
  }

  @Override
  public void currentRows(int stream, Optional<byte[]> from, Consumer<Optional<Page>> done) {
    page(new Request.CurrentRows(stream, from.orElse(new byte[0])), done);
  }

  @Override
  public void snapshot(int stream, String id, SnapshotStep step, Consumer<Reply> done) {
    FactBatch rows = FactBatch.of(step instanceof SnapshotStep.Part part ? part.rows() : List.of());
    submitAppend(new Request.Snapshot(stream, id, step), stream, rows, done);
  }

  private void page(Request request, Consumer<Optional<Page>> done) {
    submit(
        request,
        response ->
            done.accept(
                response instanceof Response.Paged(Page page)
                    ? Optional.of(page)
                    : Optional.empty()));
  }

  @Override
  public void recount(
      int stream, long through, Optional<Recount> from, Consumer<Optional<Recount>> done) {
    submit(
        new Request.Count(stream, through, from),
        response ->
            done.accept(
                response instanceof Response.Counted(Recount recount)
                    ? Optional.of(recount)
                    : Optional.empty()));
  }

  @Override
  public void changeSources(SourceState change, Consumer<Reply> done) {
    submit(new Request.ChangeSources(change), replyTo(done));
  }

  @Override
  public void appendFromSource(
      Origin origin,
      SourceStep step,
      int stream,
      List<byte[]> rows,
      boolean keepLate,
      Consumer<Reply> done) {
    FactBatch batch = FactBatch.of(rows);
    var call = new Request.FromSource(step, appendOf(origin, stream, batch, keepLate), false);
    submitAppend(call, stream, batch, done);
  }

  @Override
  public void closeFromSource(
      SourceStep step, long through, List<Integer> closing, Consumer<Reply> done) {
    submitClose(
        new Request.FromSource(step, new Request.Close(through, closing), false), closing, done);
  }

  @Override
  public void handOver(Runnable done) {
    if (site == null) {
      done.run();
      return;
    }
    new HandOver(host.clock(), site.member, calls, done).begin(catalog.current(), site.depot);
  }

  @Override
  public boolean hasLedger() {
    return site != null && site.disclosure.hasLedger();
  }

  @Override
  public Health health() {
    return trouble()
        .or(() -> owner == null ? Optional.empty() : owner.trouble())
        .or(() -> site == null ? Optional.empty() : site.member.overdue())
        .map(reason -> reason + unfinishedSearch().map(search -> "; " + search).orElse(""))
        .<Health>map(Health.NotServing::new)
        .orElseGet(Health.Serving::new);
  }

  private boolean isMended() {
    return log.committed() > 0
        && health() instanceof Health.Serving
        && unfinishedSearch().isEmpty();
  }

  private Optional<String> unfinishedSearch() {
    return site == null ? Optional.empty() : site.member.unfinishedSearch();
  }

  @Override
  public Health readiness() {
    return trouble().<Health>map(Health.NotServing::new).orElseGet(Health.Serving::new);
  }

  @Override
  public Optional<String> warning() {
    if (site != null && site.disclosure.hasWrongKey()) {
      return Optional.of("it lacks the fleet's blinding key, so it sends no rows");
    }
    if (genesis.schemas().disputed().isPresent()) {
      return Optional.of(
          "its log has another revision %d of the schema than the catalog, so it sends nothing that was added from there on"
              .formatted(genesis.schemas().disputed().getAsInt()));
    }
    if (unfinishedSearch().isPresent()) {
      return unfinishedSearch();
    }
    if (owner != null && owner.warning().isPresent()) {
      return owner.warning();
    }
    return log.setAside()
        .warning(site == null ? 0 : site.listed().status().history().restoredBefore())
        .or(() -> site == null ? Optional.empty() : site.member.warning())
        .or(() -> site == null ? Optional.empty() : site.uplink.fullness().map(FullLine::describe))
        .or(() -> site == null ? Optional.empty() : site.member.slowness());
  }

  @Override
  public void ledger(Consumer<Optional<SortedMap<Account, LedgerTotals>>> done) {
    if (site == null) {
      done.accept(Optional.empty());
    } else {
      site.disclosure.readLedger(done);
    }
  }

  private Optional<String> trouble() {
    return site == null ? Optional.of(NOT_LISTED) : site.trouble();
  }

  /** The owner may be cut off from the catalog, and must not take a row that it cannot read. */
  private Request withSchemaIfNew(Request request) {
    SchemaChanges known = genesis.schemas().changes();
    return known.revision() > log.committedSchemaRevision()
        ? new Request.UnderSchema(known, request)
        : request;
  }

  private boolean exists(int stream) {
    return stream >= 0 && stream < streams.count();
  }

  private static Consumer<Response> replyTo(Consumer<Reply> done) {
    return response -> done.accept(((Response.Replied) response).reply());
  }

  private void submit(Request request, Consumer<Response> done) {
    long came = host.clock().steadyMillis();
    Consumer<Response> answer =
        response -> {
          if (response instanceof Response.Replied(Reply reply)
              && (reply instanceof Overloaded || reply instanceof Unavailable)) {
            long age = host.clock().steadyMillis() - came;
            request.sender().ifPresent(it -> factsMissed(new MissedCall(it, age, true)));
          }
          done.accept(response);
        };
    if (site != null && site.member.longOutOfStep()) {
      answer.accept(new Response.Replied(new Unavailable(trouble().orElseThrow())));
    } else if (!calls.submit(request, answer)) {
      answer.accept(new Response.Replied(new Overloaded()));
    }
  }

  @Override
  public Upload upload(Origin origin) {
    return calls.upload(origin);
  }

  private void factsMissed(MissedCall call) {
    if (owner != null) {
      owner.factsMissed(call);
    } else if (site != null) {
      site.member.reportFactsMissed(call);
    }
  }

  private void receive(String from, byte[] body) {
    if (site != null) {
      site.member.receive(from, body);
    }
  }

  private void hungUp(String node) {
    if (site != null) {
      site.member.hungUp(node);
    }
  }

  private void receiveSeen(String from, byte[] body) {
    if (site != null && catalog.current().tallies().contains(from)) {
      site.member.heardFromTally(from, SeenPoints.decode(body));
    }
  }

  private void receiveTime(String from, byte[] body) {
    List<String> tallies = catalog.current().tallies();
    if (site != null && tallies.contains(from)) {
      site.member.heardTally(from);
      if (body.length > 0) {
        site.member.time().witnessed(from, SiteReport.decodeTime(body), tallies.size());
      }
    }
  }

  private void catalogChanged() {
    if (site != null) {
      if (!catalog.current().sites().containsKey(site.depot)) {
        // Every part counts on the listing. The next start waits for it, as a new depot's does.
        throw new Disk.Failure(
            Disk.Failure.Kind.FORGOTTEN,
            "the catalog has lost the depot " + site.depot + "; add it again");
      }
      site.catalogChanged();
      return;
    }
    for (Site listed : catalog.current().sites().values()) {
      if (listed.nodes().contains(host.name())) {
        site = new AtSite(listed);

        site.member.start();
        return;
      }
    }
  }

  /** The parts that need to know the site. */
  private final class AtSite implements Member.Listener {
    final String depot;
    final Member member;
    final Forwarded forwarded;
    final DelayReports delays;
    final DisclosureThread disclosure;
    final LaneFeeds feeds;
    final Uplink uplink;

    AtSite(Site listed) {
      depot = listed.depot();
      member = new Member(host, catalog, listed, log, this);
      forwarded = new Forwarded(member);
      delays = new DelayReports(host.clock(), member);
      uplink = new Uplink(host, LineLimits.USUAL);
      disclosure = new DisclosureThread(host, genesis, catalog, depot, cipher, uplink);
      BooleanSupplier isHeld = () -> requireNonNull(owner).holdsFeeds();
      var parts =
          new LookupThread.Site(
              depot, log, committed, cipher, disclosure, member::mayTakeOver, isHeld, uplink);
      var lookups = new LookupThread(host, genesis, catalog, parts);
      feeds =
          new LaneFeeds(
              host,
              genesis,
              catalog,
              depot,
              log,
              committed,
              cipher,
              disclosure::trafficOf,
              lookups,
              uplink);
      feeds.overhear(member::heardFromTwin);
      feeds.standByWhile(member::mayTakeOver);
      feeds.holdWhile(() -> owner != null && owner.holdsFeeds());
    }

    Optional<String> trouble() {
      return member
          .trouble()
          .or(() -> admitted() ? Optional.empty() : Optional.of(Member.NOT_ADMITTED));
    }

    void catalogChanged() {
      member.catalogChanged();
      if (owner != null) {
        owner.catalogChanged();
      } else if (member.lead().isPresent()) {
        changed();
      }
    }

    @Override
    public void changed() {
      Lead lead = member.lead().filter(_ -> admitted()).orElse(null);
      if (owner != null && lead != null && owner.uses(lead)) {
        return;
      }
      boolean led = owner != null;
      if (led) {
        StagedRows.dropAll(host.disk());
      }
      forwarded.sessionEnded();
      owner =
          lead == null
              ? null
              : new Owner(
                  host,
                  genesis,
                  catalog,
                  listed(),
                  log,
                  lead,
                  member::siteHealth,
                  uplink::fullness,
                  feeds::readers,
                  committed::changed);
      if (owner != null) {
        owner.start(listed().joinedAt().orElse(Time.NEVER));
      }
      if (led || owner != null) {
        committed.changed();
      }
      calls.retryAll();
    }

    @Override
    public void committed() {
      committed.changed();
      if (owner != null) {
        owner.logCommitted();
      }
    }

    @Override
    public void called(String from, long id, byte[] request) {
      if (owner instanceof Owner serving) {
        member.work(() -> forwarded.receive(serving, from, id, request));
      }
    }

    @Override
    public void answered(long id, byte[] result) {
      calls.answer(id, Response.decode(result));
    }

    @Override
    public void peerHasFactsUnderWay(String from, OptionalLong ageMillis) {
      if (owner != null) {
        owner.factsUnderWay(from, ageMillis);
      }
    }

    @Override
    public void peerMissedFacts(MissedCall call) {
      if (owner != null) {
        owner.factsMissed(call);
      }
    }

    @Override
    public boolean holdsCalls() {
      return !calls.isEmpty();
    }

    @Override
    public void expectsToLead(long epoch) {
      feeds.expectToLead(epoch);
    }

    @Override
    public void secondPassed() {
      feeds.tick();
    }

    @Override
    public boolean lacksLedger() {
      return cipher.isPresent() && !disclosure.hasLedger();
    }

    /** Only an admitted depot writes, so entries prove it to a node whose catalog is behind. */
    private boolean admitted() {
      return log.length() > 0 || listed().joinedAt().isPresent();
    }

    private Site listed() {
      return requireNonNull(catalog.current().sites().get(depot));
    }
  }

  private final class Routing implements Calls.Route {
    @Override
    public boolean attempt(long id, Request request) {
      if (site != null) {
        site.member.announce(request.weight());
      }
      if (site != null && owner instanceof Owner serving) {
        site.member.work(() -> serving.carryOut(request, response -> calls.answer(id, response)));
        return true;
      }
      if (site != null && !site.member.owner().equals(host.name())) {
        site.member.call(id, withSchemaIfNew(request).encode());
      }
      return false;
    }

    @Override
    public void factsUnderWay(OptionalLong ageMillis) {
      if (owner != null) {
        owner.factsUnderWay(host.name(), ageMillis);
      } else if (site != null) {
        site.delays.factsUnderWay(ageMillis);
      }
    }

    @Override
    public void factsMissed(MissedCall call) {
      DepotNode.this.factsMissed(call);
    }

    @Override
    public String whyUnanswered() {
      return trouble().orElse("the depot's two members did not both answer in time");
    }
  }
}
