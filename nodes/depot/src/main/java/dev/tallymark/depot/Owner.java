package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.CloseTrace;
import dev.tallymark.node.FullLine;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.JoinOffer;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.SiteHealth;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries out the depot's calls, for as long as one session leads. */
final class Owner {
  private static final long MAX_WEIGHT_IN_FLIGHT = 16 << 20;

  /**
   * Under this load a call of any size is taken, or a trickle would keep the biggest out for ever.
   */
  private static final long LIGHT_LOAD = 1 << 20;

  private static final int MAX_WAITERS = 16_384;

  private final Host host;
  private final Genesis genesis;
  private final Log log;
  private final Streams streams;
  private final Lead lead;
  private final Intake intake;
  private final Sponsor sponsor;
  private final QuorumPromise quorum;
  private final Reaper reaper;
  private final ReferencePurger purger;
  private final ReferenceReleases releases;
  private final ReferenceSnapshots snapshots;
  private final SiteReporter reporter;
  private final LatenessMeter lateness;
  private final AheadCloses aheadCloses;
  private final PausePromise pause;
  private final ClockReporter clockReporter;
  private final ClosesReporter closesReporter;
  private final TailReporter tailReporter;
  private final TimeLimits limits;
  private final Catalog catalog;
  private final String depot;

  /** The office sponsors no newcomer, has no say in the fleet's time, and purges by key. */
  private final boolean isOffice;

  /** Only with a wall clock. */
  private @Nullable Closer closer;

  /** The newest revision of the schema that this session has put in the log. */
  private int recordedRevision;

  /** One that the log had before. */
  private final int recordedEarlier;

  Owner(
      Host host,
      Genesis genesis,
      Catalog catalog,
      Site site,
      Log log,
      Lead lead,
      Supplier<SiteHealth> health,
      Supplier<Optional<FullLine>> line,
      Function<Lane, Readers> readers,
      Runnable releaseFeeds) {
    this.host = host;
    this.genesis = genesis;
    this.log = log;
    this.lead = lead;
    streams = log.streams();
    recordedEarlier = log.recordedSchemaRevision();
    isOffice = site.isOffice();
    var references = new ReferenceIntake(log, () -> closer != null);
    intake =
        new Intake(
            log,
            host.random(),
            Optional.of(references).filter(_ -> isOffice),
            new SalvagedFacts(genesis, catalog));
    releases = new ReferenceReleases(log, lead, host.random());
    snapshots = new ReferenceSnapshots(host, log, lead, references, this::record);
    lateness = new LatenessMeter(host, streams);
    reporter =
        new SiteReporter(
            host,
            catalog,
            site.depot(),
            lead,
            () -> clockSetting(log, genesis).allowanceMillis(),
            health,
            line,
            lateness,
            new TrafficSampler(genesis, log, streams));
    pause =
        new PausePromise(
            site.depot(),
            catalog,
            host.disk(),
            new LoggedPause(log, lead, host.random()),
            releaseFeeds);
    aheadCloses = new AheadCloses(site.depot(), catalog, log, streams, lead, readers, pause);
    clockReporter = new ClockReporter(site.depot(), catalog, log, lead);
    tailReporter = new TailReporter(site.depot(), catalog, log, lead, pause, () -> closer != null);
    this.catalog = catalog;
    depot = site.depot();
    closesReporter = new ClosesReporter(depot, catalog, log, lead);
    limits = new TimeLimits(genesis, catalog, log, lead, () -> closer != null);
    quorum =
        new QuorumPromise(genesis, catalog, log, lead, pause::hasTakenNothingSinceItsCloseAhead);
    sponsor = new Sponsor(depot, catalog, log, lead, limits);
    reaper =
        new Reaper(
            host, catalog, log, streams, lead, readers, limits, closesReporter, pause::isResting);
    purger = new ReferencePurger(host, catalog, log, lead, reaper, limits, tailReporter);
  }

  /** The last setting in the log, committed or not, or else the configured one as revision 0. */
  static Entry.ClockSetting clockSetting(Log log, Genesis genesis) {
    return log.clockSetting(log.length())
        .orElseGet(() -> new Entry.ClockSetting(0, genesis.closeAllowanceMillis()));
  }

  /** A depot that joined starts closed through that time, before any fact or news of its own. */
  void start(long joinedAt) {
    if (log.length() == 0 && genesis.awaitsHistory()) {
      awaitHistory();
    }
    if (genesis.isClosedByClients()) {
      followListing();
    } else if (log.length() == 0 && !genesis.fleet().sites().containsKey(depot)) {
      adoptFleetsClock();
    }
    closeAll(joinedAt);
    if (isOffice) {
      releases.proceed();
    }
    followClockSetting(
        isOffice ? log.horizon(log.length()) : closesReporter.leastFinite(log.marks()));
    pause.start();
    reporter.report();
    lead.whenCommitted(clockReporter::report);
    lead.whenCommitted(this::reportEnds);
    catalogChanged();
  }

  /** Neither a source nor the clock may close over a history, even before its load has begun. */
  private void awaitHistory() {
    var entries = new ArrayList<>(intake.changeSources(SourceState.claimingHistory()).entries());
    if (genesis.closeAllowanceMillis().isPresent()) {
      entries.add(new Entry.ClockSetting(1, OptionalLong.empty()));
    }
    lead.append(entries);
  }

  private boolean hasLeft() {
    List<Mark> marks = log.prefix(log.length()).marks();
    return !marks.isEmpty() && marks.stream().allMatch(mark -> mark.through() == Time.FOR_EVER);
  }

  /** A depot that rests or has left adds nothing needless, so that its last backup stays good. */
  private void followListing() {
    Entry.ClockSetting present = clockSetting(log, genesis);
    if (hasLeft()) {
      return;
    }
    if (present.allowanceMillis().isPresent()) {
      lead.append(List.of(new Entry.ClockSetting(present.revision() + 1, OptionalLong.empty())));
    } else if (!pause.hasTakenNothingSinceItsCloseAhead()) {
      recordListing();
    }
  }

  /**
   * A later owner may be on a host that lacks the list. The setting keeps revision 0, which the
   * catalog is not told of, so a listed depot has no more say in the fleet's clock than before.
   */
  private void recordListing() {
    if (genesis.isClosedByClients()
        && genesis.foundingAllowanceMillis().isPresent()
        && log.clockSetting(log.length()).isEmpty()) {
      lead.append(List.of(clockSetting(log, genesis)));
    }
  }

  /** The fleet may have left its founding clock. */
  private void adoptFleetsClock() {
    OptionalLong present = ClosingClock.allowanceForNewcomer(catalog.current(), genesis);
    if (!present.equals(genesis.closeAllowanceMillis())) {
      lead.append(List.of(new Entry.ClockSetting(1, present)));
    }
  }

  boolean uses(Lead session) {
    return lead == session;
  }

  void catalogChanged() {
    recordSchemaUnlessResting();
    closeAsAdmitted();
    endStreamsAsAdmitted();
    if (isOffice) {
      purger.catalogChanged();
    } else {
      reaper.catalogChanged();
      if (!hasLeft()) {
        quorum.renew();
      }
      sponsor.lookForNewcomers();
    }
    pause.report();
    tailReporter.report();
  }

  void logCommitted() {
    pause.report();
    if (!isOffice) {
      reaper.logCommitted();
    }
    tailReporter.report();
  }

  Optional<String> trouble() {
    return closer == null ? Optional.empty() : closer.trouble();
  }

  Optional<String> warning() {
    return Optional.ofNullable(closer).flatMap(Closer::warning).or(purger::warning);
  }

  boolean holdsFeeds() {
    return pause.holdsFeeds();
  }

  private void reportEnds() {
    if (!isOffice) {
      aheadCloses.recordDeparture();
      closesReporter.reportEnds();
    }
  }

  /** A depot that the catalog had lost already serves when it is admitted again, and later. */
  private void closeAsAdmitted() {
    long joinedAt =
        requireNonNull(catalog.current().sites().get(depot)).joinedAt().orElse(Time.NEVER);
    if (log.marks().stream().anyMatch(mark -> mark.through() < joinedAt)) {
      closeAll(joinedAt);
    }
  }

  /** Answers that knew nothing of a newcomer may have relied on these closes for ever (I7). */
  private void endStreamsAsAdmitted() {
    List<Integer> open =
        closesReporter.known().endedStreams().stream()
            .filter(stream -> stream < streams.count())
            .filter(stream -> Mark.of(log.marks(), stream).through() != Time.FOR_EVER)
            .toList();
    if (!open.isEmpty() && !genesis.fleet().sites().containsKey(depot)) {
      record(intake.close(Time.FOR_EVER, open));
    }
    Site site = requireNonNull(catalog.current().sites().get(depot));
    if (site.takenOffer().orElse(null)
        instanceof JoinOffer(_, long through, List<Integer> covered)) {
      List<Integer> behind =
          covered.stream()
              .filter(stream -> stream < streams.count())
              .filter(stream -> Mark.of(log.marks(), stream).through() < through)
              .toList();
      if (!behind.isEmpty()) {
        record(intake.close(through, behind));
      }
    }
  }

  void factsMissed(MissedCall call) {
    if (closer != null) {
      closer.factsMissed(call);
    }
  }

  void factsUnderWay(String node, OptionalLong ageMillis) {
    if (closer != null) {
      closer.factsUnderWay(node, ageMillis);
    }
  }

  /** Calls back once, or never if the session ends first. */
  void carryOut(Request request, Consumer<Response> done) {
    if (!hasRoomFor(request.weight())) {
      done.accept(new Response.Replied(new Depot.Overloaded()));
      return;
    }
    recordSchemaUnlessResting();
    switch (request) {
      case Request.UnderSchema(SchemaChanges changes, Request inner) -> {
        streams.known().learn(changes);
        carryOut(inner, done);
      }
      case Request.Append append -> replyWhenCommitted(take(append, false), done);
      case Request.Close(long through, _) when inTheFuture(through) -> refuseFuture(through, done);
      case Request.FromSource(_, Request.Close(long through, _), _) when inTheFuture(through) ->
          refuseFuture(through, done);
      case Request.Close(long through, List<Integer> closing) ->
          replyWhenCommitted(plain(intake.close(through, closing)), done);
      case Request.CloseAhead close -> closeAhead(close, done);
      case Request.ReadClock() -> lead.whenConfirmed(() -> replyWithClock(done));
      case Request.SetClock(Entry.ClockSetting wanted) -> setClock(wanted, done);
      case Request.FromSource call -> replyWhenCommitted(take(call), done);
      case Request.ChangeSources(SourceState change) ->
          lead.whenConfirmed(() -> changeSources(change, done));
      case Request.Snapshot _ when !isOffice ->
          done.accept(new Response.Replied(new Depot.Refused("only the office takes snapshots")));
      case Request.Snapshot step ->
          lead.whenConfirmed(
              () ->
                  snapshots.take(
                      step,
                      reply -> lead.whenCommitted(() -> done.accept(new Response.Replied(reply)))));
      case Request.Audit(int stream, byte[] cursor) when isOffice && streams.isReference(stream) ->
          replyWithPage(() -> ReferenceAudit.page(log, stream, cursor), done);
      case Request.Audit audit -> lead.whenConfirmed(() -> done.accept(Audit.page(log, audit)));
      case Request.CurrentRows rows -> replyWithPage(() -> CurrentRows.page(log, rows), done);
      case Request.Count count ->
          lead.whenConfirmed(() -> done.accept(Recount.step(log, streams, count)));
    }
  }

  /** For a page of the office's index, which is ahead of what is committed. */
  private void replyWithPage(Supplier<Response> read, Consumer<Response> done) {
    lead.whenConfirmed(
        () -> {
          Response page = read.get();
          lead.whenCommitted(() -> done.accept(page));
        });
  }

  private void refuseFuture(long through, Consumer<Response> done) {
    done.accept(
        new Response.Replied(
            new Depot.Refused(
                "%d is in the future: the depot's time is %d. Only the admin may close ahead, with `\"ahead\": true`"
                    .formatted(through, lead.now()))));
  }

  private void closeAhead(Request.CloseAhead close, Consumer<Response> done) {
    if (close.through() != Time.FOR_EVER && close.through() > limits.latestCloseAhead()) {
      done.accept(
          new Response.Replied(
              new Depot.Refused(
                  "%d is more than %s ahead: the depot's time is %d"
                      .formatted(
                          close.through(),
                          limits.followsTimeOfDay() ? "92 days" : "1,000 years",
                          lead.now()))));
      return;
    }
    Intake.Decision decision = intake.close(close.through(), close.streams());
    if (isOffice) {
      // The fleet keeps no copy of its closes, so its readers would wait if it were switched off.
      var closed = (Depot.Closed) decision.reply();
      replyWhenCommitted(
          new Intake.Decision(decision.entries(), new Depot.ClosedAheadReply(closed, true, false)),
          done);
      return;
    }
    record(decision);
    boolean every =
        Mark.ofStreams(log.marks(), streams.count()).stream()
            .allMatch(mark -> mark.through() >= close.through());
    lead.whenCommitted(
        () ->
            aheadCloses.publish(
                close.through(),
                saved ->
                    done.accept(
                        new Response.Replied(
                            new Depot.ClosedAheadReply(
                                (Depot.Closed) decision.reply(), saved, every)))));
  }

  private void setClock(Entry.ClockSetting wanted, Consumer<Response> done) {
    if (wanted.revision() == clockSetting(log, genesis).revision() + 1) {
      lead.append(List.of(wanted));
      followClockSetting(Time.NEVER); // an old close is no sign of an outage here
    }
    replyWithClock(reply -> clockReporter.report(() -> done.accept(reply)));
  }

  private void changeSources(SourceState change, Consumer<Response> done) {
    Intake.Decision decision = intake.changeSources(change);
    if (!decision.entries().isEmpty()) {
      lead.append(decision.entries());
      if (change.releasesHistory()) {
        record(plain(intake.closeAsClaimed()));
      }
    }
    lead.whenCommitted(() -> done.accept(new Response.Replied(decision.reply())));
  }

  private void replyWithClock(Consumer<Response> done) {
    var state = new Depot.ClockState(clockSetting(log, genesis), lead.now());
    replyWhenCommitted(new Intake.Decision(List.of(), state), done);
  }

  /** The closes that follow come after the setting in the log, so none is committed without it. */
  private void followClockSetting(long lastClose) {
    OptionalLong allowance = clockSetting(log, genesis).allowanceMillis();
    if (allowance.isPresent() && closer != null) {
      closer.setAllowance(allowance.getAsLong());
    } else if (allowance.isPresent()) {
      closer = new Closer(host.clock(), lead, allowance.getAsLong(), this::closeAll);
      closer.start(lastClose);
    } else if (closer != null) {
      closer.stop();
      closer = null;
    }
  }

  private boolean hasRoomFor(long weight) {
    long inFlight = lead.weightInFlight();
    return lead.waiters() < MAX_WAITERS
        && (weight == 0 || inFlight <= LIGHT_LOAD || inFlight + weight <= MAX_WEIGHT_IN_FLIGHT);
  }

  /** A depot that rests or has left stores no offsets without facts, so its backup stays good. */
  private Intake.Decision take(Request.FromSource call) {
    return switch (call.request()) {
      case Request.Close(long through, List<Integer> closing) ->
          intake.fromSource(
              call.step(), () -> plain(intake.closeFromSource(call.step(), through, closing)));
      case Request.Append append -> {
        boolean needless = append.rows().isEmpty() && (pause.isResting() || hasLeft());
        SourceStep step = needless ? new SourceStep(call.step().after(), Map.of()) : call.step();
        yield call.isRepeat()
            ? intake.againFromSource(step, () -> take(append, true))
            : intake.fromSource(step, () -> take(append, true));
      }
    };
  }

  private Intake.Decision take(Request.Append append, boolean isFromSource) {
    if (closer == null) {
      return intake.append(
          append, isFromSource, isOffice ? lead.now() : Time.NEVER, limits.latestFact());
    }
    Intake.Decision decision = intake.append(append, isFromSource, lead.now(), limits.latestFact());
    closer.answered(append.origin());
    if (isOffice) {
      return decision;
    }
    lateness.measure(append, decision, lead.now());
    if (!decision.entries().isEmpty()
        && decision.entries().getFirst() instanceof Entry.Facts(int stream, List<byte[]> rows)) {
      closer.took(
          () -> rows.stream().mapToLong(row -> streams.clock(stream, row)).min().orElseThrow());
    }
    return decision;
  }

  private Intake.Decision plain(Intake.Decision close) {
    for (Entry entry : close.entries()) {
      if (!isOffice && entry instanceof Entry.Close(List<Mark> marks)) {
        closesReporter.notePlainClose(marks);
      }
    }
    return close;
  }

  /** No clock shows the end of time by mistake, so a close for ever is always meant. */
  private boolean inTheFuture(long through) {
    return through != Time.FOR_EVER && through > limits.latestClose();
  }

  /** Comes before any entry that a member could not read without it. */
  private void recordSchema() {
    SchemaChanges known = streams.known().changes();
    if (known.revision() > recordedRevision) {
      recordedRevision = known.revision();
      lead.append(List.of(new Entry.SchemaNews(known)));
    }
  }

  /**
   * A depot that rests or has left records it only before its next fact or close. So does one whose
   * log has it already, so that a restart does not make its backups old.
   */
  private void recordSchemaUnlessResting() {
    boolean isInLog =
        recordedEarlier >= streams.known().changes().revision()
            && streams.known().disputed().isEmpty();
    boolean isNew = streams.known().changes().revision() > recordedRevision;
    if (!pause.isResting() && !isInLog && isNew && !hasLeft()) {
      recordSchema();
    }
  }

  private void closeAll(long through) {
    recordSchemaUnlessResting();
    if (through > log.horizon(log.length())) {
      host.trace().passed(CloseTrace.Step.BEGUN, through);
    }
    record(intake.close(through, Depot.ALL_STREAMS));
  }

  private void replyWhenCommitted(Intake.Decision decision, Consumer<Response> done) {
    record(decision);
    var response = new Response.Replied(decision.reply());
    lead.whenCommitted(() -> done.accept(response));
  }

  private void record(Intake.Decision decision) {
    record(decision.entries());
    if (!decision.entries().isEmpty()
        && decision.reply() instanceof Depot.Closed closed
        && closed.through() == Time.FOR_EVER) {
      lead.whenCommitted(this::reportEnds);
    }
  }

  private void record(List<Entry> entries) {
    if (!entries.isEmpty()) {
      recordSchema();
      recordListing();
      lead.append(entries);
      if (isOffice && entries.stream().anyMatch(Entry.Freeze.class::isInstance)) {
        releases.proceed();
      }
    }
  }
}
