package dev.tallymark.depot.pair;

import static dev.tallymark.depot.pair.SiteTimes.TIMES;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.MissedCall;
import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Point;
import dev.tallymark.node.Build;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.LogTail;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.SeenPoints;
import dev.tallymark.node.link.SiteHealth;
import dev.tallymark.node.link.SlowMachine;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One node's place in its site, as owner, replica or spare. It decides which session the node is
 * in, and hands each message to the part that it is for. docs/protocols.md has the protocol.
 */
public final class Member {
  public interface Listener {
    /** A session began to serve or ended, or the pair changed. */
    void changed();

    void committed();

    /** This node will probably own the pair of this epoch, a round trip to the catalog from now. */
    void expectsToLead(long epoch);

    void secondPassed();

    void called(String from, long id, byte[] request);

    void answered(long id, byte[] result);

    void peerHasFactsUnderWay(String from, OptionalLong ageMillis);

    void peerMissedFacts(MissedCall call);

    /** Whether any of this node's clients waits for an answer. */
    boolean holdsCalls();

    /** Whether values may have been disclosed that this node's ledger does not count yet. */
    boolean lacksLedger();
  }

  public static final String NOT_ADMITTED = "waiting to be admitted to the roster";

  private static final String SPARE_OF_ANOTHER_HISTORY =
      "a spare whose log is of another history than the owner's; back it up, and then empty its disk";

  private static final long FAST_TICK_MILLIS = 200;
  private static final long HEAVY_WEIGHT = 1 << 20;

  /** Spares are told to fetch once a second, and whenever this much more has been committed. */
  private static final long SPARE_LAG_WEIGHT = 64 << 10;

  private final Self self;
  private final Peers peers;
  private final Silence outOfStep;
  private final Orientation orientation;
  private final LostPairChanges lostChanges;
  private final Failover failover;
  private final Patience patience;
  private final PartnerWatch watch;
  private final Mending mending;
  private final SlowMachines slowMachines;
  private final NewLogGuard newLog;
  private final LostOffice lostOffice;
  private final Listener listener;
  private final Steps steps = new Steps();
  private final Map<String, SpareFeed> feeds = new HashMap<>();
  private @Nullable Session session;
  private @Nullable String lost;

  /** As a spare: what the owner has sent just ahead of its beat. */
  private Message.@Nullable Chunk unasked;

  /** As a spare, it has found that its log cannot follow the serving owner's. */
  private boolean ofAnotherHistory;

  private long sinceBeatMillis = TIMES.beatMillis();
  private long inStepAt;

  /** From then on it knows of every commit that an earlier process on its disk knew of. */
  private boolean hasBeenInStep;

  private long spareLagWeight;

  public Member(Host host, Catalog catalog, Site site, Log log, Listener listener) {
    this.listener = listener;
    self = new Self(host, catalog, site, log, listener::lacksLedger);
    peers = new Peers(host);
    peers.follow(site, self.pair());
    outOfStep = new Silence(host.clock());
    orientation = new Orientation(self, peers, this::catalogChanged);
    mending = new Mending(self, peers, () -> enter(null));
    slowMachines = new SlowMachines(self, peers);
    newLog = new NewLogGuard(self, peers);
    lostOffice =
        new LostOffice(
            self,
            () -> {
              lost = null;
              enter(null);
            });
    lostChanges = new LostPairChanges(self, peers);
    patience = new Patience(host.clock());
    watch = new PartnerWatch(host.clock(), patience, steps);
    failover = new Failover(self, peers, outOfStep, watch, lostChanges, steps);
    inStepAt = host.clock().steadyMillis() - Integer.MAX_VALUE;
  }

  public void start() {
    outOfStep.broken();
    learn(Pair.of(self.site()));
    tick(0);
  }

  public void catalogChanged() {
    learn(Pair.of(self.site()));
    peers.follow(self.site(), self.pair());
    stopIfOldCopy();
    takeTailFromCatalog();
    if (self.site().isWrittenOff()) {
      enter(null);
    }
    open();
  }

  /** A tally node has seen a committed point that this owner's log lacks. */
  public void contradictedBy(LogPoint point) {
    // An owner that has been replaced lacks such points too, but its replica would not confirm it.
    lead()
        .ifPresent(
            lead ->
                lead.whenConfirmed(
                    () -> {
                      self.oldCopies.learn(point);
                      stopIfOldCopy();
                    }));
  }

  /** A twin has said something about a flow, whether or not this node serves any. */
  public void heardFromTwin(String from, Route route, Reply reply) {
    restoreCheck().ifPresent(check -> check.receive(from, route, reply));
    if (hasNoCopyThatWillDo()) {
      lostOffice.receive(from, route, reply);
    }
  }

  public void heardFromTally(String from, SeenPoints seen) {
    restoreCheck().ifPresent(check -> check.receive(from, seen));
    lostOffice.receive(from, seen);
    LogPoint point = seen.of(self.depot);
    if (point.position() > 0 && self.oldCopies.isLacking(point)) {
      contradictedBy(point);
    }
  }

  private Optional<RestoreCheck> restoreCheck() {
    return session instanceof Reconcile opening ? opening.restoreCheck() : Optional.empty();
  }

  public SiteClock time() {
    return self.time;
  }

  public void heardTally(String node) {
    self.fitness.heardTally(node);
  }

  public Optional<String> unfinishedSearch() {
    return mending.warning();
  }

  public Optional<String> warning() {
    if (self.fitness.isCutOff()) {
      return Optional.of("it reaches no tally node, so answers that need this depot wait");
    } else if (self.fitness.lacksAShard()) {
      return Optional.of("it reaches no twin of some shard, so answers that need this depot wait");
    } else if (self.fitness.hasSlowDisk()) {
      return Optional.of("its disk is too slow for a member");
    }
    return inStep() ? self.time.warning(self.partner()) : Optional.empty();
  }

  /** Of a member, or of this node. */
  public Optional<String> slowness() {
    return slowMachines.list().stream()
        .filter(slow -> slow.isMember() || slow.node().equals(self.name()))
        .map(SlowMachine::describe)
        .findFirst();
  }

  public String owner() {
    return self.pair().owner();
  }

  /** For an owner to report. */
  public SiteHealth siteHealth() {
    var nodes = new ArrayList<>(List.of(new SiteHealth.Node(self.name(), Build.NAME)));
    peers.all().stream()
        .filter(peer -> !peer.build.isEmpty())
        .forEach(peer -> nodes.add(new SiteHealth.Node(peer.name, peer.build)));
    return new SiteHealth(
        lead().filter(Lead::canCommit).isPresent(),
        failover.hasWarmSpare(),
        nodes,
        slowMachines.list());
  }

  /** Whether it could go on with a spare, if its partner were lost. */
  public boolean mayTakeOver() {
    return hasBeenInStep
        && failover.isWhole()
        && peers.includeSpares()
        && !isRetired()
        && self.oldCopies.lacking().isEmpty();
  }

  public boolean isSpare() {
    return !self.isMember();
  }

  public Optional<Lead> lead() {
    return session instanceof Lead lead ? Optional.of(lead) : Optional.empty();
  }

  /** Tells the site, if a call is heavy enough to keep a member from answering for a while. */
  public void announce(long weight) {
    if (weight >= HEAVY_WEIGHT && peers.includeSpares()) {
      failover.expectHeavyCall(weight);
      peers.all().forEach(peer -> self.send(peer.name, new Message.Heavy(weight)));
    }
  }

  /** Carries out a call. If that takes long, the site learns that the silence was a false alarm. */
  public void work(Runnable call) {
    long began = self.host.clock().steadyMillis();
    call.run();
    long millis = self.host.clock().steadyMillis() - began;
    if (millis >= TIMES.leastPatienceMillis() && peers.includeSpares()) {
      allowForCallsOf(millis);
      peers.all().forEach(peer -> self.send(peer.name, new Message.WasBusy(millis)));
    }
  }

  private void allowForCallsOf(long millis) {
    patience.noteDelay(millis);
    if (millis >= TIMES.mostPatienceMillis() / 2) {
      failover.expectLongCall(millis);
    }
  }

  public void call(long id, byte[] request) {
    self.send(owner(), new Message.Call(id, request));
    expectWordIn(0);
  }

  public void reportFactsUnderWay(OptionalLong ageMillis) {
    tellOwnerIfHeard(new Message.FactsUnderWay(ageMillis));
  }

  public void reportFactsMissed(MissedCall call) {
    tellOwnerIfHeard(new Message.FactsMissed(call));
  }

  /** A node that can send but not receive fails every call, and must not stop the closes. */
  private void tellOwnerIfHeard(Message message) {
    if (peers.has(owner())
        && peers.get(owner()).heardAt > self.host.clock().steadyMillis() - TIMES.inStepMillis()) {
      self.send(owner(), message);
    }
  }

  /** The socket of another node has closed. */
  public void hungUp(String node) {
    if (peers.has(node) && peers.includeSpares() && !isRetired()) {
      peers.get(node).hungUp = true;
      if (node.equals(watched())) {
        watch.hungUp();
      }
    }
  }

  /** Tells the site that this process is about to stop, so that a spare takes its place. */
  public void leave() {
    self.leave();
    peers.all().forEach(this::beat);
  }

  /** Whether it is a member, and both its partner and a spare are there to go on without it. */
  public boolean canBeReplaced() {
    return self.isMember()
        && !isRetired()
        && !watch.isSilent()
        && !peers.get(self.partner()).leaving
        && failover.hasWarmSpare();
  }

  public void answer(String to, long id, byte[] result) {
    self.send(to, new Message.Answer(id, result));
  }

  /** Why the depot cannot be served through this node, if it cannot. */
  public Optional<String> trouble() {
    if (self.site().isWrittenOff()) {
      return Optional.of("the depot has been written off");
    } else if (foreign()) {
      return Optional.of("this disk holds another log than the depot's; move it away");
    } else if (!self.isMember()) {
      return spareTrouble();
    } else if (inStep()) {
      return lead()
          .filter(Lead::isTooSlow)
          .map(
              lead ->
                  self.fitness.hasSlowDisk()
                      ? "its disk is too slow for calls to be answered in time"
                      : "commits take too long: a member's disk, or the line to %s, is slow"
                          .formatted(lead.peer));
    } else if (self.oldCopies.lacking().isPresent()) {
      return Optional.of(
          OldCopyGuard.REASON
              + "; bring back a newer disk, or "
              + (self.site().isOffice() ? lostOffice.remedy() : "write " + self.depot + " off"));
    } else if (restoreCheck().filter(RestoreCheck::needsEveryTwin).isPresent()) {
      String wait =
          session instanceof Reconcile opening && opening.choosesACopy()
              ? "its members' logs end differently, and it waits for the catalog and the tally nodes %s to tell which is the live one"
              : "its log was restored, and it waits for the catalog and the tally nodes %s to confirm that nothing is missing";
      return Optional.of(wait.formatted(restoreCheck().get().awaited()));
    } else if (restoreCheck().filter(RestoreCheck::awaitsSilentNodes).isPresent()) {
      return Optional.of(
          "both members have rebooted, and it waits for the tally nodes %s to confirm that they were not rolled back; start those nodes, or move or remove any that is lost"
              .formatted(restoreCheck().get().awaited()));
    } else if (Reconcile.FORKED.equals(lost)) {
      return Optional.of(
          lost
              + "; stop the member whose disk was put back, back it up, and start it on an empty disk");
    } else if (lost != null || neitherHasTheLog()) {
      String reason = lost == null ? Reconcile.NO_LOG : lost;
      boolean mayGoOn = self.site().isOffice() && self.site().log().isPresent();
      return Optional.of(
          reason
              + "; every copy is lost unless a disk is brought back"
              + (mayGoOn ? "; restore a backup, or " + lostOffice.remedy() : ""));
    } else if (self.fencedOff()) {
      return Optional.of("waiting for the catalog to change the pair");
    } else if (peers.get(self.partner()).silence.lasted(TIMES.inStepMillis())) {
      return Optional.of("waiting for its partner " + self.partner());
    } else if (!orientation.done()) {
      return Optional.of("waiting for the catalog, or all nodes of the site, to confirm the pair");
    } else if (newLog.awaitsPermit()) {
      return Optional.of(newLog.reason());
    } else if (!self.standing().registered() && self.standing().synced() > 0) {
      return Optional.of("waiting for the catalog to register the depot's log");
    } else if (self.awaitsAdmission()) {
      return Optional.of(NOT_ADMITTED);
    }
    return Optional.of("reconciling with " + self.partner());
  }

  /** What it has long failed to do, though it takes calls. */
  public Optional<String> overdue() {
    if (self.fitness.isLongCutOff()) {
      return warning();
    }
    boolean behind =
        session instanceof Warm warm && !warm.isStale() && warm.ageMillis() >= TIMES.inStepMillis();
    return behind
        ? Optional.of("a spare that is too far behind %s to step in at once".formatted(owner()))
        : Optional.empty();
  }

  /** Whether it has been unable to serve for so long that a call should not wait for it. */
  public boolean longOutOfStep() {
    return self.isMember() && outOfStep.lasted(TIMES.inStepMillis());
  }

  public void receive(String from, byte[] bytes) {
    if (peers.has(from) && !isRetired()) {
      Wire.decode(bytes).ifPresent(message -> receive(peers.get(from), message));
    }
  }

  private void receive(Peers.Peer from, Message message) {
    from.silence.broken();
    from.hungUp = false;
    from.heardAt = self.host.clock().steadyMillis();
    boolean isWatched = from.name.equals(watched());
    if (isWatched) {
      failover.partnerHeard();
    }
    dispatch(from, message);
    if (isWatched) {
      expectNextWord();
    }
  }

  /** Words are also due at mid-second, so a member that stops before then delays no close. */
  private void expectNextWord() {
    if (session instanceof Lead lead ? lead.awaitsReply() : listener.holdsCalls()) {
      expectWordIn(0);
    } else if (session instanceof Lead) {
      // The replica speaks at each of its ticks. What has just been heard may be that word.
      long toTick =
          (self.time.millisToPartnersSecond() + TIMES.beatMillis() / 2) % TIMES.beatMillis();
      expectWordIn(toTick < PartnerWatch.LEEWAY_MILLIS ? toTick + TIMES.beatMillis() : toTick);
    } else if (session instanceof Follow follow && follow.streaming()) {
      expectWordIn(follow.millisToNextWord());
    } else if (!self.isMember() && peers.get(owner()).serving) {
      long sinceBeat = self.host.clock().steadyMillis() - peers.get(owner()).beatAt;
      expectWordIn(TIMES.beatMillis() - sinceBeat % TIMES.beatMillis());
    }
  }

  /** A member watches its partner, and a spare the owner. */
  private String watched() {
    return self.partner();
  }

  /** Without a spare nothing could be done about a partner that has stopped. */
  private void expectWordIn(long millis) {
    if (peers.includeSpares() && !isRetired()) {
      watch.expectWordIn(millis);
    }
  }

  private void dispatch(Peers.Peer from, Message message) {
    switch (message) {
      case Message.Ping() -> {
        self.send(from.name, new Message.Pong());
        if (self.isMember() && !self.pair().has(from.name)) {
          expectWordIn(-PartnerWatch.LEEWAY_MILLIS); // the spare has waited already
        }
      }
      case Message.Pong() -> failover.tick();
      case Message.Beat beat -> onBeat(from, beat);
      case Message.Hello hello -> onHello(from.name, hello);
      case Message.State state -> {
        if (session instanceof Reconcile opening && opening.peer.equals(from.name)) {
          opening.receive(state);
        }
      }
      case Message.Gone(long name) -> {
        if (session != null && session.is(from.name, name)) {
          steps.reset();
        }
      }
      case Message.Want want -> mending.receive(from.name, want);
      case Message.Offer offer -> mending.receive(from.name, offer);
      case Message.Consent() -> mending.spareHasConsent();
      case Message.Search order -> mending.receive(from.name, order);
      case Message.Searches reply -> mending.receive(from.name, reply);
      case Message.FactsUnderWay(OptionalLong age) -> listener.peerHasFactsUnderWay(from.name, age);
      case Message.FactsMissed(MissedCall call) -> listener.peerMissedFacts(call);
      case Message.WasBusy(long millis) -> allowForCallsOf(millis);
      case Message.Heavy(long weight) -> failover.expectHeavyCall(weight);
      case Message.Call(long id, byte[] request) -> listener.called(from.name, id, request);
      case Message.Answer(long id, byte[] result) -> listener.answered(id, result);
      case Message.Fetch fetch when fetch.session() == Message.NO_SESSION ->
          serveSpare(from, fetch);
      case Message.InSession inSession -> onSessionMessage(from.name, inSession);
    }
  }

  private void serveSpare(Peers.Peer spare, Message.Fetch fetch) {
    if (session instanceof Lead) {
      feedOf(spare).fetched(fetch);
    } else {
      CatchUp.serve(self, spare.name, fetch, self.log.committed());
    }
  }

  private SpareFeed feedOf(Peers.Peer spare) {
    return feeds.computeIfAbsent(
        spare.name, name -> new SpareFeed(self, name, () -> beat(peers.get(name))));
  }

  private void onSessionMessage(String from, Message.InSession message) {
    if (session != null && session.is(from, message.session())) {
      boolean wasInStep = inStep();
      session.receive(message);
      if (streaming()) {
        inStepAt = self.host.clock().steadyMillis();
        hasBeenInStep = true;
        outOfStep.broken();
        lostChanges.ruleOut();
        if (!wasInStep) {
          listener.changed();
        }
      }
    } else if (message.session() != Message.NO_SESSION) {
      self.send(from, new Message.Gone(message.session()));
    } else if (message instanceof Message.Chunk chunk && from.equals(owner())) {
      unasked = chunk;
    }
  }

  private void onBeat(Peers.Peer from, Message.Beat beat) {
    boolean strangers = beat.incarnation() != from.incarnation || beat.echo() != self.incarnation;
    boolean beginsToServe = beat.serving() && !(from.serving && beat.pair().equals(from.pair));
    peers.heard(from, beat, self.incarnation);
    from.beatAt = from.heardAt;
    from.lag.heard(beat.length(), self.log.committed(), from.beatAt);
    learn(beat.pair());
    if (strangers) {
      beat(from);
      if (session instanceof Lead lead && lead.peer.equals(from.name)) {
        lead.probe(); // if the replica has restarted, this brings a Gone at once
      } else if (session instanceof Follow follow && follow.streaming() && peers.includeSpares()) {
        follow.probe();
      }
    }
    open();
    if (beat.serving() && beat.pair().equals(self.pair())) {
      warm(from.name, beat);
      if (beginsToServe && !self.isMember()) {
        listener.changed(); // the calls that it holds can go on
      }
    }
    if (beat.unfit() && self.isMember() && from.name.equals(owner())) {
      self.fitness.testLines();
    }
    if (beat.leaving() || beat.unfit() || beat.speed().isWorthTelling() || hasSlowPartner()) {
      failover.tick();
    }
  }

  private boolean hasSlowPartner() {
    return self.isMember() && peers.speedOf(peers.get(self.partner())).isWorthTelling();
  }

  private void onHello(String from, Message.Hello hello) {
    learn(hello.pair());
    hello.required().ifPresent(self.oldCopies::learn);
    boolean mayInvite = self.isMember() ? from.equals(owner()) : self.pair().has(from);
    boolean free = orientation.done() && !self.fencedOff() && steps.recruiting() == null;
    if (!hello.pair().equals(self.pair()) || !mayInvite || !free) {
      return;
    }
    if (session instanceof Follow follow) {
      if (follow.invitation().incarnation() == hello.invitation().incarnation()
          && follow.invitation().attempt() >= hello.invitation().attempt()) {
        follow.greet();
        return;
      }
      // Two survivors that took a spare from each other in turn would never finish.
      if (!from.equals(owner()) && adoptingFrom(owner())) {
        follow.probe(); // the owner may have left this session, and be waiting for the sender
        return;
      }
    }
    var follow = new Follow(self, from, hello, steps::adopted);
    enter(follow);
    follow.greet();
  }

  /** A spare copies what a serving owner has committed. */
  private void warm(String owner, Message.Beat beat) {
    boolean busy =
        (session instanceof Warm earlier && !earlier.isStale())
            || adoptingFrom(self.pair().replica());
    if (busy && session instanceof Follow recruited) {
      recruited.probe(); // the replica may have gone back to its owner without a word
    }
    if (orientation.done() && !self.isMember() && !busy) {
      self.belongTo(beat.log(), true);
      self.markRestored(false);
      var warm = new Warm(self, owner, beat, this::warmed);
      enter(warm);
      warm.start(Optional.ofNullable(unasked));
    }
    unasked = null;
  }

  private void warmed(Warm.Outcome outcome) {
    mending.useUpConsent();
    boolean known = ofAnotherHistory;
    ofAnotherHistory = outcome == Warm.Outcome.OF_ANOTHER_HISTORY;
    if (ofAnotherHistory && !known) {
      self.warn("is " + SPARE_OF_ANOTHER_HISTORY);
    }
    enter(null);
  }

  private void learn(Pair pair) {
    Pair old = self.pair();
    if (pair.epoch() > old.epoch()) {
      self.save(self.standing().in(pair));
      peers.follow(self.site(), pair);
      self.note("learns that the pair is " + pair.owner() + " and " + pair.replica());
      boolean isRelieved = old.has(self.name()) && !self.isMember();
      if (isRelieved) {
        self.meter.becameSpare();
      }
      failover.pairChanged(old, pair);
      watch.reset();
      outOfStep.broken();
      peers.all().forEach(peer -> peer.serving &= pair.equals(peer.pair));
      steps.reset();
      if (isRelieved) {
        peers.all().forEach(this::beat); // every close waits, if a slow spare has its place
      }
    }
  }

  private void stopIfOldCopy() {
    if (session instanceof Lead && self.oldCopies.lacking().isPresent()) {
      steps.reset();
    }
  }

  /**
   * A copy that may be old takes the entries that the catalog has of the log's end. Each was
   * committed after just the history that this log has, as its digest shows.
   */
  private void takeTailFromCatalog() {
    boolean mayBeOld = self.isRestored() || self.oldCopies.lacking().isPresent();
    if (!mayBeOld
        || streaming()
        || isRetired()
        || !self.isMember()
        || self.standing().synced() == 0) {
      return;
    }
    // In one write, since a part of a purge's stand-ins must never be taken alone.
    var lacking = new ArrayList<Entry>();
    Point end = self.log.end();
    for (LogTail.Step step : self.site().status().tail().steps()) {
      if (lacking.isEmpty()
          ? end.equals(new Point(step.from().position(), step.from().digest()))
          : step.from().position() == end.position() + lacking.size()) {
        lacking.add(Entries.read(new In(step.entryBytes())));
      }
    }
    if (!lacking.isEmpty()) {
      enter(null); // a session counts on the log standing still
      self.log.append(lacking);
      self.note("takes %d entries that its copy lacked from the catalog".formatted(lacking.size()));
    }
  }

  /** An owner with no session opens one. */
  private void open() {
    boolean may = orientation.done() && !self.fencedOff() && !isRetired();
    if (session == null && may && owner().equals(self.name())) {
      reconcileWith(self.partner());
    }
  }

  private void reconcileWith(String peer) {
    var opening = new Reconcile(self, peer, peers, newLog, steps);
    enter(opening);
    opening.start();
  }

  private void enter(@Nullable Session next) {
    boolean served = streaming();
    if (session != null) {
      session.end();
    }
    session = next;
    feeds.clear();
    if (served || streaming()) {
      listener.changed();
    }
  }

  private void tick(long passedMillis) {
    peers.passed(passedMillis);
    outOfStep.tick(passedMillis);
    self.fitness.tick(passedMillis, hasBeenInStep && !isRetired() && owner().equals(self.name()));
    sinceBeatMillis += passedMillis;
    boolean everyone =
        sinceBeatMillis > TIMES.beatMillis() - FAST_TICK_MILLIS / 2 || !orientation.done();
    sinceBeatMillis = everyone ? 0 : sinceBeatMillis;
    if (everyone) {
      self.meter.secondPassed();
      slowMachines.secondPassed();
    }
    boolean hasNews =
        self.isLeaving()
            || self.fitness.isUnfit()
            || (everyone && self.meter.speed().isWorthTelling());
    for (Peers.Peer peer : peers.all()) {
      boolean partner = self.isMember() && peer.name.equals(self.partner());
      if (partner ? !inStep() || hasNews : everyone) {
        if (!partner && session instanceof Lead && peer.runs()) {
          feedOf(peer).sendWithBeat(peer.length);
        }
        beat(peer);
      } else if (partner && session instanceof Follow && peers.includeSpares()) {
        self.send(peer.name, new Message.Pong());
      }
    }
    if (everyone) {
      self.log.tick();
      listener.secondPassed();
    }
    if (inStep()) {
      peers.forgetCommits();
    } else if (self.isMember()) {
      expectWordIn(FAST_TICK_MILLIS);
    }
    if (session instanceof Lead lead) {

      lostChanges.mendCatalog();
      self.oldCopies.clear();
    }
    if (session instanceof Warm warm && peers.get(warm.peer).silence.lasted(TIMES.inStepMillis())) {
      warm.ownerFellSilent();
    }
    if (!isRetired()) {
      mending.tick(lost != null);
    } else if (self.site().isWrittenOff()) {
      mending.useUpConsent();
    }
    takeTailFromCatalog();
    newLog.tick(passedMillis);
    if (hasNoCopyThatWillDo()) {
      lostOffice.tick();
    }
    orientation.tick();
    open();
    failover.tick();

    // Half-way between two closes, so that the beats and a spare's copying delay none.
    boolean watchful =
        !orientation.done() || (self.isMember() && (watch.isDoubted() || !streaming()));
    long period = watchful ? FAST_TICK_MILLIS : TIMES.beatMillis();
    long wall = self.host.clock().wallMillis() + (watchful ? 0 : period / 2);
    long delay = period - Math.floorMod(wall + period / 2, period) + period / 2;
    long due = self.host.clock().steadyMillis() + delay;
    self.host
        .clock()
        .after(
            delay,
            () -> {
              patience.noteDelay(self.host.clock().steadyMillis() - due);
              self.meter.timerCame(self.host.clock().steadyMillis() - due);
              tick(delay);
            });
  }

  private void committed(long weight) {
    listener.committed();

    spareLagWeight += weight;
    if (spareLagWeight >= SPARE_LAG_WEIGHT) {
      beatSpares();
    }
  }

  private void beatSpares() {
    spareLagWeight = 0;
    peers.all().stream()
        .filter(peer -> !self.pair().has(peer.name))
        .forEach(spare -> feedOf(spare).offer());
  }

  private void beat(Peers.Peer to) {
    Log log = self.log;
    boolean serving = session instanceof Lead && inStep() && !watch.isSilent();
    Point committed = ofAnotherHistory ? new Point(0, log.name()) : log.point(log.committed());
    if (!isRetired()) {
      self.send(
          to.name,
          new Message.Beat(
              self.incarnation,
              to.incarnation,
              self.pair(),
              self.standing().fenced(),
              serving,
              self.isLeaving(),
              self.fitness.isUnfit(),
              !to.silence.lasted(TIMES.freshBeatMillis()),
              self.meter.speed(),
              log.name(),
              ofAnotherHistory ? 0 : log.length(),
              committed,
              self.standing().ancestry().lastTermId(),
              hasNoEntries(to) && self.hasHadALog(),
              newLog.ownPermit(),
              Build.NAME));
    }
  }

  private static boolean hasNoEntries(Peers.Peer peer) {
    return peer.pair != null && peer.length == 0;
  }

  private boolean adoptingFrom(String survivor) {
    return session instanceof Follow follow
        && follow.peer.equals(survivor)
        && !follow.adopted()
        && !peers.get(survivor).silence.lasted(TIMES.beatMillis());
  }

  private boolean streaming() {
    return session instanceof Lead || (session instanceof Follow follow && follow.streaming());
  }

  private boolean inStep() {
    return streaming() && !outOfStep.lasted(TIMES.inStepMillis());
  }

  /** Whether it takes part in nothing. */
  private boolean isRetired() {
    return foreign() || self.site().isWrittenOff();
  }

  private boolean foreign() {
    long name = self.log.name();
    return self.standing().registered() && self.site().log().orElse(name) != name;
  }

  private boolean hasNoCopyThatWillDo() {
    return self.isMember()
        && !streaming()
        && !isRetired()
        && (self.oldCopies.lacking().isPresent()
            || (lost != null ? !lost.equals(Reconcile.FORKED) : neitherHasTheLog()));
  }

  /** What the owner finds by reconciling, the replica can tell from its beats. */
  private boolean neitherHasTheLog() {
    Peers.Peer partner = peers.get(self.partner());
    if (self.site().log().isEmpty()) {
      return partner.answered
          && hasNoEntries(partner)
          && self.log.length() == 0
          && !self.standing().registered()
          && (self.hasHadALog() || peers.anyHadLog());
    }
    return partner.answered
        && self.site().log().stream().anyMatch(log -> log != self.log.name() && log != partner.log);
  }

  private Optional<String> spareTrouble() {
    if (ofAnotherHistory) {
      return Optional.of(SPARE_OF_ANOTHER_HISTORY);
    }
    Peers.Peer owner = peers.get(owner());
    if (!owner.serving || owner.silence.lasted(TIMES.inStepMillis())) {
      return Optional.of("a spare, waiting for the owner " + owner.name);
    }
    boolean warm = self.log.committed() > self.log.start() || peers.committed() == 0;
    return warm ? Optional.empty() : Optional.of("a spare, catching up with " + owner.name);
  }

  /** Where sessions and the failover report back. */
  private final class Steps
      implements Reconcile.Listener, Failover.Sessions, PartnerWatch.Listener {
    @Override
    public void ping() {
      self.send(watched(), new Message.Ping());
    }

    /** A partner that is not in step yet may be busy with a copy. */
    @Override
    public long patienceMillis() {
      return streaming() || !self.isMember() ? patience.millis() : TIMES.mostPatienceMillis();
    }

    @Override
    public void worsened() {
      if (self.isMember()) {
        failover.tick();
      } else {
        self.send(self.pair().replica(), new Message.Ping());
      }
    }

    @Override
    public boolean inStep() {
      return Member.this.inStep();
    }

    @Override
    public void expectToLead(long epoch) {
      listener.expectsToLead(epoch);
    }

    @Override
    public void reconciled(Reconcile opening) {
      if (opening.recruits()) {
        failover.recruited(opening);
        return;
      }
      if (self.oldCopies.lacking().isPresent()) {
        reset(); // the news came while the two logs were made equal
        return;
      }
      adopted();
      self.note("leads, with " + opening.peer);
      outOfStep.broken();
      long outage = self.host.clock().steadyMillis() - inStepAt;
      var lead = new Lead(opening, outage, Member.this::committed, () -> expectWordIn(0));
      enter(lead);
      lead.start();
      beatSpares();
    }

    void adopted() {
      lost = null;
      ofAnotherHistory = false;
      self.reconciled();
      newLog.usePermitIfLogExists();
      lostOffice.forget();
      mending.reconciled();
      failover.reconciled();
    }

    @Override
    public void lost(String reason) {
      if (!reason.equals(lost)) {
        self.warn("will not serve: " + reason);
      }
      lost = reason;
      enter(null); // the next tick looks again, since a disk may be brought back
    }

    @Override
    public void weighAgain() {
      reset();
    }

    @Override
    public void recruit(String spare) {
      self.note("copies its log to the spare " + spare);
      reconcileWith(spare);
    }

    @Override
    public void reset() {
      enter(null);
      open();
    }

    @Override
    public @Nullable Reconcile recruiting() {
      return session instanceof Reconcile opening && opening.recruits() ? opening : null;
    }
  }
}
