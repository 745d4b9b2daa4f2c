package dev.tallymark.depot.pair;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Point;
import dev.tallymark.depot.pair.RestoreCheck.Scope;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.PairOrigin;
import dev.tallymark.seal.Invariant;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The opening of a session, which ends with two equal and durable logs.
 *
 * <p>An owner learns its replica's claim, takes the log that {@link CopyChoice} names for its own,
 * and has the replica adopt that under a new term. A survivor that recruits a spare has it adopt
 * log and claim as they are.
 */
final class Reconcile extends Session {
  static final String NO_LOG = "neither member has the depot's log";

  static final String FORKED =
      "its members' logs are of two histories, and nothing shows which is the live one";

  /** A new site must be able to start while a spare is down. */
  private static final long SPARE_PATIENCE_MILLIS = 2_000;

  interface Listener {
    void reconciled(Reconcile session);

    /** Neither disk is known to have all that was committed. */
    void lost(String reason);

    /** The catalog or the twins have told of the log, so the two claims are to be weighed again. */
    void weighAgain();
  }

  private enum Phase {
    GREETING,
    PREPARING,
    OFFERING,
    FINISHING
  }

  private final Message.Invitation invitation;
  private final Peers peers;
  private final NewLogGuard newLog;
  private final Listener listener;
  private final long began;
  private Phase phase = Phase.GREETING;
  private long term;
  private Ancestry ancestry = Ancestry.NONE;
  private @Nullable CatchUp catchUp;
  private @Nullable RestoreCheck restoreCheck;
  private boolean choosesACopy;

  Reconcile(Self self, String peer, Peers peers, NewLogGuard newLog, Listener listener) {
    super(self, peer, Message.NO_SESSION);
    this.peers = peers;
    this.newLog = newLog;
    this.listener = listener;
    began = self.host.clock().steadyMillis();
    invitation = self.nextInvitation();
  }

  boolean recruits() {
    return !self.pair().has(peer);
  }

  /** Present while a log that may be old waits for the word of the tally nodes. */
  Optional<RestoreCheck> restoreCheck() {
    return Optional.ofNullable(restoreCheck);
  }

  /** Whether it waits for their word to choose between two copies that have parted. */
  boolean choosesACopy() {
    return choosesACopy;
  }

  void start() {
    repeat(
        Phase.GREETING,
        new Message.Hello(
            invitation,
            self.pair(),
            self.oldCopies.required(),
            self.log.end(),
            self.log.lastCommit()));
  }

  void receive(Message.State state) {
    if (phase != Phase.GREETING || !state.invitation().equals(invitation)) {
      return;
    }
    if (!recruits()
        && (awaitsWordOfEarlierLog(state)
            || (!state.claim().registered() && newLog.awaitsPermit()))) {
      return; // the next hello brings the state again
    }
    name = state.session();
    phase = Phase.PREPARING;
    if (recruits()) {
      term = self.standing().synced();
      ancestry = self.standing().ancestry();
      offer();
    } else {
      weigh(state);
    }
  }

  @Override
  void receive(Message.InSession message) {
    switch (message) {
      case Message.Rebase rebase when catchUp != null -> catchUp.receive(rebase.base());
      case Message.Chunk chunk when catchUp != null -> catchUp.receive(chunk);
      case Message.Fetch fetch -> CatchUp.serve(self, peer, fetch, self.log.length());
      case Message.Ack ack when phase == Phase.OFFERING -> adopted(ack);
      default -> {}
    }
  }

  private void weigh(Message.State state) {
    OptionalLong registered = self.site().log();
    Claim mine = self.claim().given(registered);
    Claim theirs = state.claim().given(registered);
    var choice =
        new CopyChoice(
            new CopyChoice.Copy(
                mine,
                self.log.start(),
                self.holds(theirs.end()),
                self.lacksCommit(theirs.end(), state.lastCommit()),
                self.oldCopies.lacking().isPresent(),
                self.isRestored()),
            new CopyChoice.Copy(
                theirs,
                state.start(),
                state.holdsEnd(),
                state.lacksLastCommit(),
                state.lacking().isPresent(),
                state.restored()));
    Optional<PairOrigin> origin = self.site().status().history().pairOrigin();
    switch (choice.verdict(self.hasAskedTwinsAbout(theirs.end()), self.site().epoch(), origin)) {
      case MINE -> goOnFrom(choice, false, state);
      case THEIRS -> goOnFrom(choice, true, state);
      case ASK_TWINS_BRIEFLY -> askTwins(theirs.end(), Scope.FIRST_TWIN);
      case ASK_EVERY_TWIN -> askTwins(theirs.end(), Scope.EVERY_NODE);
      case FORKED -> listener.lost(FORKED);
    }
  }

  private void goOnFrom(CopyChoice choice, boolean theirsIsBest, Message.State state) {
    OptionalLong registered = self.site().log();
    Claim mine = choice.mine().claim();
    Claim theirs = choice.theirs().claim();
    Claim best = theirsIsBest ? theirs : mine;
    if (registered.isPresent() && best.log() != registered.getAsLong()) {
      listener.lost(NO_LOG);
      return;
    }
    if (!best.registered() && (self.hasHadALog() || peers.anyHadLog())) {
      // The catalog may have been lost with the stores, and would then register an empty log.
      listener.lost(NO_LOG);
      return;
    }
    state.lacking().ifPresent(self.oldCopies::learn);
    if ((theirsIsBest ? state.lacking() : self.oldCopies.lacking()).isPresent()) {
      self.oldCopies.report();
      listener.lost(OldCopyGuard.REASON);
      return;
    }
    if (choice.mayHaveParted() && best.end().position() < state.start()) {
      peers.disregard(theirs.ancestry().lastTermId());
    }
    if ((best.registered() && best.synced() == 0) || best.end().position() < peers.committed()) {
      listener.lost("neither member has all of the depot's log");
      return;
    }
    // A member that was not restored vouches for a copy that is no stronger than its own, unless
    // its own is given up for that one.
    boolean vouchedFor =
        ((!self.isRestored() && Claim.STRENGTH.compare(theirs, mine) <= 0)
                || (!state.restored() && Claim.STRENGTH.compare(theirs, mine) >= 0))
            && !(choice.mayHaveParted() && (theirsIsBest ? state.restored() : self.isRestored()));
    if (!vouchedFor && theirsIsBest) {
      self.markRestored(true);
    }
    boolean creating = best.log() == Log.UNNAMED;
    self.belongTo(creating ? self.createLog() : best.log(), best.registered());
    Point target = creating ? self.log.end() : best.end();
    term = 1 + Math.max(self.pair().termZero(), Math.max(self.standing().term(), state.term()));
    // The session's random name is the id of its term.
    ancestry = best.ancestry().followedBy(name, (theirsIsBest ? mine : theirs).ancestry());
    self.save(self.standing().entering(term));
    // Machines that were both rolled back whole bear no mark, but both have then just started.
    boolean bothNew = self.hasJustStarted() && state.justStarted();
    boolean maybeOld = bothNew && best.registered() && !self.hasCreated(best.log());
    boolean bothRebooted = self.mayBeRolledBack() && state.mayBeRolledBack();
    Scope unmarked = bothRebooted ? Scope.EVERY_NODE_UNLESS_CUT_OFF : Scope.FIRST_TWIN;
    Scope scope = vouchedFor ? unmarked : Scope.EVERY_NODE;
    catchUp =
        new CatchUp(
            this,
            target,
            self::abandonLog,
            onceLedgerIsCopied(
                () -> {
                  self.log.truncate(target.position());
                  // The term is on this disk before the other claims it, so it is never drawn
                  // twice.
                  afterSync(vouchedFor && !maybeOld ? this::offer : () -> checkLog(scope));
                }));
    catchUp.proceed();
  }

  /** The next hello has the replica hold its copy against what they have seen. */
  private void askTwins(Point theirEnd, Scope scope) {
    choosesACopy = true;
    restoreCheck =
        new RestoreCheck(
            this,
            scope,
            lacking -> {
              lacking
                  .or(() -> restoreCheck().flatMap(RestoreCheck::furthestSeen))
                  .ifPresent(self.oldCopies::learn);
              self.askedTwinsAbout(theirEnd);
              after(0, listener::weighAgain);
            });
    restoreCheck.ask();
  }

  /** Before a log is begun, each node of the site may say that there has been one. */
  private boolean awaitsWordOfEarlierLog(Message.State state) {
    boolean seemsNew =
        self.site().log().isEmpty() && !self.standing().registered() && !state.claim().registered();
    boolean waitsForSpares = self.host.clock().steadyMillis() - began < SPARE_PATIENCE_MILLIS;
    return seemsNew
        && peers.all().stream()
            .anyMatch(node -> !node.answered && (waitsForSpares || node.name.equals(peer)));
  }

  private void checkLog(Scope scope) {
    restoreCheck =
        new RestoreCheck(
            this,
            scope,
            lacking -> {
              if (lacking.isPresent()) {
                self.oldCopies.learn(lacking.get()); // the next weighing tells the catalog
                listener.lost(OldCopyGuard.REASON);
              } else if (scope == Scope.EVERY_NODE) {
                restoreCheck().flatMap(RestoreCheck::furthestSeen).ifPresent(self.oldCopies::learn);
                offerInANewEpoch();
              } else {
                offer();
              }
            });
    restoreCheck.ask();
  }

  /**
   * A restored log has forgotten the terms since its backup. An old disk may still have one of
   * them, which is then no ancestor of what is committed from now on. A new epoch refutes it. It
   * ends this session, and the next one offers the log.
   */
  private void offerInANewEpoch() {
    self.restoreConfirmed();
    if (self.isPastForgottenTerms()) {
      offer();
      return;
    }
    if (self.site().status().history().restoredBefore() <= self.lastForgottenEpoch()) {
      self.catalog.propose(
          new Change.ReportRestore(self.depot, self.lastForgottenEpoch()),
          outcome ->
              after(
                  outcome == Catalog.Outcome.CHANGED ? 0 : RESEND_MILLIS, this::offerInANewEpoch));
      return;
    }
    // The catalog may have lost epochs too, and takes only the next one.
    long epoch = Math.min(self.site().epoch(), self.pair().epoch());
    self.catalog.propose(
        self.pairChange(epoch, self.name(), peer),
        _ -> after(RESEND_MILLIS, this::offerInANewEpoch));
  }

  private void offer() {
    restoreCheck = null;
    phase = Phase.OFFERING;
    var claim =
        new Claim(self.log.name(), self.standing().registered(), term, ancestry, self.log.end());
    repeat(Phase.OFFERING, new Message.Adopt(name, claim));
  }

  private void adopted(Message.Ack ack) {
    Invariant.check(ack.durable() == self.log.length(), "the peer has adopted the whole log");
    phase = Phase.FINISHING;
    if (recruits()) {
      listener.reconciled(this);
      return;
    }
    self.time.heard(ack.wallMillis());
    self.save(self.standing().syncedIn(term, ancestry));
    self.markRestored(false);
    afterSync(self.standing().registered() ? () -> listener.reconciled(this) : this::register);
  }

  /** Only now that it is on both disks: a log that the catalog knows must be findable. */
  private void register() {
    self.catalog.propose(
        new Change.CreateLog(self.depot, self.log.name(), newLog.pairsPermit()),
        outcome -> {
          if (outcome == Catalog.Outcome.UNKNOWN) {
            after(RESEND_MILLIS, this::register);
          } else {
            after(0, listener::weighAgain);
          }
        });
  }

  private void repeat(Phase during, Message message) {
    if (phase == during) {
      send(message);
      after(RESEND_MILLIS, () -> repeat(during, message));
    }
  }
}
