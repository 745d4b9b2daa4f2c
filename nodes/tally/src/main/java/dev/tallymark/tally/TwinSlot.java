package dev.tallymark.tally;

import static dev.tallymark.tally.times.TallyTimes.TIMES;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Blob;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.PurgedRead;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Link;
import dev.tallymark.node.link.Outlink;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.tally.TwinState.Copying;
import dev.tallymark.tally.TwinState.Damaged;
import dev.tallymark.tally.TwinState.Running;
import dev.tallymark.tally.TwinState.Searching;
import dev.tallymark.tally.TwinState.Unplaced;
import dev.tallymark.tally.TwinState.Unreadable;
import dev.tallymark.tally.copy.CopyLimits;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.Patience;
import dev.tallymark.tally.copy.Search;
import dev.tallymark.tally.copy.TwinFetch;
import dev.tallymark.tally.copy.TwinStore;
import dev.tallymark.tally.exchange.Verdict;
import dev.tallymark.tally.twin.DiskRoom;
import dev.tallymark.tally.twin.Lacks;
import dev.tallymark.tally.twin.Twin;
import dev.tallymark.tally.view.TwinCondition.Hindrance;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The place on this node for the twin of one lane of a shard. It starts the twin from its own
 * checkpoint, from another node's, or from nothing; lends what it has; and sees a move of the shard
 * through. {@link TwinState} lists the steps of its life.
 */
final class TwinSlot {
  private static final Logger LOG = LoggerFactory.getLogger(TwinSlot.class);

  /** How long an empty slot waits for offers, before it has the depots replay their logs. */
  private static final long PATIENCE_MILLIS = 2_000;

  /** By then a sender within reach has refused a twin that is too far behind. */
  private static final long REFUSAL_MILLIS = 15_000;

  /** A file that has failed every check for so long is taken to be lost. */
  private static final long LASTING_DAMAGE_MILLIS = 180_000;

  private static final long EAGER_MILLIS = 200;
  private static final int LOOKS_A_WARNING = 30;

  private final Host host;
  private final LaneShard shard;
  private final BiFunction<Fleet, TwinStore, Twin> start;
  private final Consumer<Change> propose;
  private final Consumer<Deployment> resume;
  private final Consumer<List<String>> maySettle;
  private final Consumer<Lacks.Lasting> proveNeedless;
  private final TwinStore store;
  private final Search search;
  private final TwinFetch.Context copying;
  private final Placement placement;
  private final TwinElection election;
  private final TwinRepair repair;
  private final Alarm look;
  private final NoRoomPause noRoom = new NoRoomPause();

  /** Says that the node is alive while it has no twin, or a long copy would get it replaced. */
  private final Map<String, Outlink> greetings = new LinkedHashMap<>();

  private Fleet fleet;
  private TwinState state = new Unplaced();
  private long lastUndamagedAt;
  private long warnings;

  private volatile boolean wasGood;
  private volatile boolean wasOutOfRoom;
  private volatile Hindrance hindrance = Hindrance.NONE;
  private volatile long bytes;
  private volatile boolean holdsACopy = true;
  private volatile long purgedThrough = Time.NEVER;
  private final AwaitedStep awaited;
  private volatile Optional<String> awaitedCopy = Optional.empty();

  /** {@code maySettle} is told of a placement whose first two twins are good in this lane. */
  TwinSlot(
      Host host,
      LaneShard shard,
      Fleet fleet,
      BiFunction<Fleet, TwinStore, Twin> start,
      Consumer<Change> propose,
      Consumer<Deployment> resume,
      Consumer<List<String>> maySettle,
      Consumer<Lacks.Lasting> proveNeedless) {
    this.host = host;
    this.shard = shard;
    this.fleet = fleet;
    this.start = start;
    this.propose = propose;
    this.resume = resume;
    this.maySettle = maySettle;
    this.proveNeedless = proveNeedless;
    store = new TwinStore(host, shard);
    search = new Search(host, shard);
    copying =
        new TwinFetch.Context(host, shard, store, new Patience(host.clock()), CopyLimits.DEFAULT);
    placement = new Placement(host, shard);
    election = new TwinElection(host, shard, propose);
    repair = new TwinRepair(copying, this::startFromStaged);
    look = new Alarm(host.clock(), this::look);
    awaited = new AwaitedStep(host.clock(), shard);
    lastUndamagedAt = host.clock().steadyMillis();
    store.dropUnusable();
  }

  Optional<Twin> twin() {
    return state instanceof Running running ? Optional.of(running.twin) : Optional.empty();
  }

  /** See {@link Twin#couldServeAlone}. As of a second ago at most. Any thread may ask. */
  boolean wasGood() {
    return wasGood;
  }

  /** Likewise: what it waited for, if it was not good. */
  String awaited() {
    return awaited.text();
  }

  /** Likewise. */
  boolean wasOutOfRoom() {
    return wasOutOfRoom;
  }

  /** Likewise. */
  Hindrance hindrance() {
    return hindrance;
  }

  /** Likewise: about what a copy of it takes on a disk. */
  long bytes() {
    return bytes;
  }

  /** Likewise. It keeps the copy of a shard that has left until both new twins are good. */
  boolean holdsACopy() {
    return holdsACopy;
  }

  /** Likewise: it has deleted every reference's row that ended by this time. */
  long purgedThrough() {
    return purgedThrough;
  }

  /** What to do, while its checkpoint is of no use and no other has come. Any thread may ask. */
  Optional<String> awaitedCopy() {
    return awaitedCopy;
  }

  void follow(Fleet newer) {
    fleet = newer;
    if (!twins().contains(host.name())) {
      stop(new Unplaced());
    } else if (state instanceof Running running) {
      running.twin.follow(fleet);
      if (!running.twin.isSettled()) {
        repair.stop(); // the write-off may choose this twin's state
      }
    } else if (state instanceof Unplaced) {
      enter(new Searching());
      if (store.holdings().isPresent()) {
        start();
      } else {
        search.restart();
        look.within(0);
      }
    }
    holdsACopy = isPlaced() || (holdsACopy && !store.isEmpty());
    look.within(isUnsettled() ? 0 : TIMES.lookMillis());
  }

  /** Its generation has ended. */
  void retire() {
    stop(new Unplaced());
    look.stop();
    greet();
  }

  void receive(String from, Note note) {
    switch (note) {
      case Note.Ask(long name) when store.isDamaged() ->
          new Note.Damaged(name).send(host, from, shard);
      case Note.Damaged reply -> search.heard(from, reply);
      case Note.Ask(long name) -> offer(name).send(host, from, shard);
      case Note.Offer offer -> {
        placement.heard(from, offer);
        election.heard(from, offer);
        repair.heard(from, offer);
        if (state instanceof Running running
            && running.goingBack instanceof TurnToGoBack turn
            && turn.heard(from, offer)) {
          goBackFor(running, turn.programs());
        }
        if (search.heard(from, offer) && isPlaced() && !(state instanceof Copying)) {
          consider(from, offer);
        }
      }
      case Note.Pull pull -> store.lend(from, pull).send(host, from, shard);
      case Note.Piece _, Note.Withdrawn _, Note.FileList _, Note.Bytes _ -> {
        copying.patience().heard(note);
        fetch().ifPresent(it -> it.receive(note));
      }
      case Note.AboutFiles request -> store.lend(request, reply -> reply.send(host, from, shard));
    }
  }

  private Note.Offer offer(long name) {
    Running running = state instanceof Running it ? it : null;
    return new Note.Offer(
        name,
        fleet.version(),
        isGood(),
        store.holdings().orElse(new byte[0]),
        running != null && !running.twin.refusesSomebody(),
        running != null && running.goingBack != null && running.goingBack.isClaimed(),
        running != null
            && !running.twin.lacks().any()
            && host.clock().steadyMillis() - running.startedAt >= REFUSAL_MILLIS,
        running == null ? List.of() : running.twin.straining());
  }

  /** The twin has met a damaged file in the middle of its work, so it must do no more. */
  void metDamage(Error thrown) {
    LOG.error("{} stops, and checks its files: {}", shard, thrown.toString());
    if (thrown instanceof DamagedFile one) {
      store.files().accuse(one.file());
    }
    store.files().checkAll();
    stopForDamage();
  }

  private void stopForDamage() {
    stop(isPlaced() ? new Damaged() : state);
    search.restart();
    look.within(EAGER_MILLIS);
  }

  private Optional<TwinFetch> fetch() {
    return state instanceof Copying(TwinFetch fetch) ? Optional.of(fetch) : repair.fetch();
  }

  private void look() {
    tendFiles();
    if (!isPlaced() && !store.isEmpty() && placement.isSound(fleet, false)) {
      LOG.info("{} is safe on {}: erasing what is left of it here", shard, twins());
      store.erase();
    }
    if (isPlaced() && twins().size() > 2 && placement.isSound(fleet, isGood())) {
      maySettle.accept(twins());
    }
    switch (state) {
      case Searching _ -> startIfDue();
      case Unreadable _ -> replaceUnreadable();
      case Damaged _ -> recoverFromDamage();
      case Unplaced _, Copying _, Running _ -> {}
    }
    if (state instanceof Running running && !running.twin.isSettled()) {
      election.look(fleet, running.twin.durablyFenced()).ifPresent(this::copyFrom);
    }
    if (state instanceof Running running) {
      mend(running);
    }
    wasGood = twin().filter(Twin::couldServeAlone).isPresent();
    if (wasGood || !isPlaced()) {
      awaited.end();
    } else {
      awaited.is(describeState());
    }
    if (!holdsUselessCheckpoint()) {
      awaitedCopy = Optional.empty();
    }
    purgedThrough = store.files().purgedThrough(savedPurge(), this::filesInUse);
    wasOutOfRoom = twin().filter(Twin::isOutOfRoom).isPresent();
    bytes = StoredFile.bytesOf(store.savedFiles()) + twin().map(Twin::savedBytes).orElse(0L);
    hindrance = findHindrance();
    holdsACopy = isPlaced() || !store.isEmpty();
    greet();
    if (isPlaced() || !store.isEmpty() || !store.files().folder().list().isEmpty()) {
      long usual = twins().size() > 2 ? TIMES.movingLookMillis() : TIMES.lookMillis();
      look.within(lacksItsTwin() || isUnsettled() ? EAGER_MILLIS : usual);
    }
  }

  private Hindrance findHindrance() {
    if (wasOutOfRoom || (lacksItsTwin() && noRoom.isWanting())) {
      return Hindrance.DISK;
    }
    if (twin().map(Twin::suspendedAlone).orElse(List.of()).isEmpty()) {
      return Hindrance.NONE;
    }
    return DiskRoom.isShort(freeBytes(), shard.lane().priority())
        ? Hindrance.DISK
        : Hindrance.MEMORY;
  }

  /** Nothing is known of a checkpoint that it keeps, copies, or does not run. */
  private long savedPurge() {
    if (state instanceof Running running) {
      long saved = running.twin.purgedThrough();
      return store.mayHaveKept() || fetch().isPresent() ? Time.NEVER : saved;
    }
    return !isPlaced() && store.isEmpty() ? Time.FOR_EVER : Time.NEVER;
  }

  private String describeState() {
    return switch (state) {
      case Running running -> running.twin.awaited();
      case Copying(TwinFetch fetch) ->
          "copying from %s, %d MiB so far".formatted(fetch.lender(), fetch.bytes() >> 20);
      case Damaged _ -> "a file is damaged";
      case Unreadable _ -> "this build cannot read its checkpoint";
      case Searching _ when noRoom.isWanting() -> "the disk has no room for a copy";
      case Searching _, Unplaced _ -> "asking the other tally nodes for a copy";
    };
  }

  private void tendFiles() {
    // A checkpoint that is being copied names files that are still to come.
    if (!(state instanceof Copying) || store.files().hasDamage()) {
      store.files().scrubIfDue();
    }
    if (state instanceof Running running
        && (store.isDamaged()
            || (store.files().hasDamage()
                && store.files().hasDamageIn(running.twin.filesInUse())))) {
      stopForDamage();
    }
    if (!store.isDamaged()) {
      lastUndamagedAt = host.clock().steadyMillis();
    } else if (!isPlaced() && (irreplaceable().isEmpty() || hasDamageLasted())) {
      store.erase();
    }
    // An empty slot keeps its files, since the next copy may have the same ones.
    if (!(state instanceof Searching) && !holdsUselessCheckpoint()) {
      store.files().sweep(this::filesInUse);
    }
  }

  private Set<StoredFile> filesInUse() {
    var files = new HashSet<StoredFile>();
    twin().map(Twin::filesInUse).ifPresent(files::addAll);
    fetch().map(TwinFetch::wanted).ifPresent(files::addAll);
    return files;
  }

  /**
   * The twin starts again from its checkpoint if that is whole after all. Otherwise the checkpoint
   * is kept only while it may be the last copy of something, and may yet be read again.
   */
  private void recoverFromDamage() {
    if (store.files().isChecking() || repair.isFillingALack()) {
      return;
    }
    if (store.holdings().isPresent() && !store.isDamaged()) {
      enter(new Searching());
      start();
    } else if (store.holdings().isEmpty()
        || irreplaceable().isEmpty()
        || (hasDamageLasted() && search.haveReplied(fleet.tallies()))) {
      enter(new Searching());
      store.erase();
      search.restart();
    } else {
      resumeWhatNobodyCanLend();
      awaitCopy("Bring back the other twin or the damaged file");
    }
  }

  private boolean hasDamageLasted() {
    return host.clock().steadyMillis() - lastUndamagedAt >= LASTING_DAMAGE_MILLIS;
  }

  /** The catalog refuses that for a program whose look-back is gone. */
  private void resumeWhatNobodyCanLend() {
    if (!search.haveReplied(fleet.tallies())) {
      return;
    }
    var onlyHere = new HashSet<>(Holdings.decode(store.holdings().orElseThrow()).programs());
    search.offers().values().stream()
        .filter(TwinSlot::hasPrograms)
        .forEach(offer -> onlyHere.removeAll(holdingsOf(offer).programs()));
    Losses.withMissingFacts(fleet, onlyHere).forEach(resume);
  }

  private void startIfDue() {
    if (!search.hasHeard(fleet.tallies()) && search.millis() < PATIENCE_MILLIS) {
      search.ask(fleet.tallies());
      return;
    }
    Optional<String> best =
        search.offers().entrySet().stream()
            .filter(offer -> offer.getValue().summary().length > 0)
            .max(Comparator.comparingLong(offer -> holdingsOf(offer.getValue()).weight()))
            .map(Map.Entry::getKey);
    if (best.isPresent()) {
      copyFrom(best.get());
    } else {
      start();
      if (state instanceof Running running) {
        running.hasty = true;
      }
    }
  }

  private void mend(Running running) {
    Twin twin = running.twin;
    if (repair.isFillingALack()) {
      search.restart(); // nothing is given up on the word of earlier offers
      return;
    }
    Lacks lacks = twin.lacks();
    boolean nothingToCopy =
        search.hasHeard(twins())
            && search.offers().values().stream().noneMatch(TwinSlot::hasPrograms);
    running.hasty &= !nothingToCopy && !twin.hasRebuiltItsState();
    if (lacks.any()) {
      search.restartUnlessFor(lacks.news());
      Verdict verdict = search.verdict(fleet);
      lacks.giveUp(verdict, fleet.isReplayable());
      if (verdict != Verdict.OPEN && lacks.any() && warnings++ % LOOKS_A_WARNING == 0) {
        LOG.warn(
            "{} needs a copy, and of {} only {} have said that they have none",
            shard,
            fleet.tallies(),
            search.offers().keySet());
      }
    }
    if (running.hasty || lacks.any()) {
      search.ask(fleet.tallies());
    }
    lacks.lasting(host.clock().steadyMillis()).ifPresent(proveNeedless);
    Losses.cures(fleet, lacks.lost()).forEach(propose);
    Losses.withMissingFacts(fleet, lacks.lost()).stream()
        .filter(
            run ->
                MissingFacts.ofRun(fleet, run).orElseThrow().areWrittenOff()
                    || PurgedRead.of(fleet, run.firstRead()).isPresent())
        .forEach(resume);
    repair.look(
        twin.isSettled() ? twin.suspendedAlone() : List.of(),
        twin.isSettled() && twin.refusesSomebody(),
        twins());
    List<Long> overdue = repair.takeOverdue();
    Losses.cures(fleet, overdue).forEach(propose);
    Losses.withMissingFacts(fleet, overdue).forEach(resume);
    List<Long> kept = twin.keptInCheckpoint();
    List<Long> wanted = kept.stream().filter(overdue::contains).toList();
    if (!wanted.isEmpty()) {
      running.goingBack =
          new TurnToGoBack(host, shard, wanted, Holdings.decode(store.holdings().orElseThrow()));
    }
    if (running.goingBack instanceof TurnToGoBack turn
        && turn.programs().stream().anyMatch(kept::contains)) {
      turn.ask(twins());
    } else {
      running.goingBack = null;
    }
  }

  /** Starts the twin again from its kept checkpoint, which still has these programs. */
  private void goBackFor(Running running, List<Long> wanted) {
    running.goingBack = null;
    if (!running.twin.mayGoBack() || store.isLent() || repair.fetch().isPresent()) {
      return;
    }
    List<Long> programs =
        running.twin.keptInCheckpoint().stream().filter(wanted::contains).toList();
    if (liftVerdicts(programs)) {
      LOG.warn("{} goes back to its checkpoint, to run {} again", shard, programs);
      stop(new Searching());
      store.installKept();
      start();
    }
  }

  /** The other twin has gone on with these programs. Says whether any of them may now run here. */
  private boolean liftVerdicts(List<Long> programs) {
    boolean any = false;
    for (Deployment program : fleet.programs().values()) {
      if (programs.contains(program.id())) {
        host.watchdog().reconsider(program.mark());
        any |= host.watchdog().verdict(program.mark()).isEmpty();
      }
    }
    return any;
  }

  private void consider(String from, Note.Offer offer) {
    if (offer.summary().length > 0 && isWorthCopying(offer)) {
      if ((state instanceof Damaged || mayCopyThisTwin(from, offer))
          && repair.fillALackFrom(from)) {
        LOG.info("copying {} from {}, beside the twin's own state", shard, from);
        search.restart();
      } else {
        copyFrom(from);
      }
    } else if (state instanceof Searching && search.hasHeard(fleet.tallies())) {
      startIfDue();
    }
  }

  /** Whether both might erase what cannot be had again, each for the sake of the other's copy. */
  private boolean mayCopyThisTwin(String lender, Note.Offer offer) {
    return twin().filter(Twin::isSettled).isPresent()
        && !offer.good()
        && twins().contains(lender)
        && !irreplaceable().isEmpty();
  }

  private boolean isWorthCopying(Note.Offer offer) {
    if (!(state instanceof Running running)) {
      return offer.good() || (state instanceof Damaged && mayReplaceDamaged(offer));
    }
    if (running.twin.lacks().any()) {
      return running.twin.lacks().areEasedBy(holdingsOf(offer));
    }
    // Two hasty twins may copy each other at once, so neither gives up what cannot be had again.
    boolean hasNothingToLose =
        irreplaceable().isEmpty()
            || store.holdings().map(Holdings::decode).stream()
                .allMatch(own -> own.programs().isEmpty());
    return running.hasty && offer.good() && hasPrograms(offer) && hasNothingToLose;
  }

  /** The other twin may be good only after a write-off or a restore, which wait for this one. */
  private boolean mayReplaceDamaged(Note.Offer offer) {
    Set<Long> own = store.holdings().map(Holdings::decode).map(Holdings::programs).orElse(Set.of());
    Set<Long> offered = holdingsOf(offer).programs();
    return offer.lacksNothing()
        && fleet
            .restartable()
            .filter(run -> own.contains(run.id()) && !offered.contains(run.id()))
            .allMatch(run -> MissingFacts.ofRun(fleet, run).isEmpty());
  }

  private void copyFrom(String lender) {
    if (!(state instanceof Running) && noRoom.lasts(host.clock().steadyMillis(), freeBytes())) {
      return;
    }
    noRoom.tryAgain(freeBytes());
    LOG.info("copying {} from {}", shard, lender);
    stop(new Searching());
    store.beginCopy();
    enter(new Copying(new TwinFetch(copying, lender, new Installer())));
  }

  private long freeBytes() {
    return store.files().folder().room();
  }

  private void startFromStaged() {
    twin().map(Twin::suspendedAlone).ifPresent(this::liftVerdicts);
    stop(new Searching());
    store.installStaged();
    start();
  }

  private void start() {
    try {
      enter(new Running(start.apply(fleet, store), host.clock().steadyMillis()));
    } catch (Blob.Unreadable e) {
      LOG.error("this build cannot read the checkpoint of {}", shard, e);
      enter(new Unreadable());
      search.restart();
      look.within(0);
    } catch (DamagedFile e) {
      metDamage(e);
    }
    greet();
  }

  /**
   * A checkpoint that cannot be read gives way to a good twin's copy, or to a replay of the depots'
   * logs. If neither can be had it is kept, since the build that wrote it may be put back.
   */
  private void replaceUnreadable() {
    if (irreplaceable().isEmpty()) {
      store.erase();
      enter(new Searching());
      start();
      return;
    }
    awaitCopy("Run the build that wrote its checkpoint");
  }

  private void awaitCopy(String advice) {
    String warning =
        "%s waits for a copy that it can read. %s, or resume or remove the programs whose facts are gone: %s"
            .formatted(shard, advice, irreplaceable());
    awaitedCopy = Optional.of(warning);
    if (warnings++ % (LOOKS_A_WARNING * TIMES.lookMillis() / EAGER_MILLIS) == 0) {
      LOG.error("{}", warning);
    }
    search.ask(fleet.tallies());
  }

  /** The programs whose state the depots' logs can no longer give. */
  private List<String> irreplaceable() {
    return fleet.programs().values().stream()
        .filter(program -> MissingFacts.ofRun(fleet, program).isPresent())
        .map(Deployment::name)
        .toList();
  }

  /** Ends the twin or the copy, if there is one. Part of a copy is of no use. */
  private void stop(TwinState next) {
    repair.stop();
    twin().ifPresent(Twin::stop);
    if (state instanceof Copying(TwinFetch fetch)) {
      fetch.stop();
      store.erase();
    }
    wasGood = false;
    enter(next);
  }

  private void enter(TwinState next) {
    Invariant.check(state.mayBecome(next), "a twin's life has only the listed transitions");
    state = next;
  }

  private boolean isPlaced() {
    return !(state instanceof Unplaced);
  }

  private boolean lacksItsTwin() {
    return isPlaced() && !(state instanceof Running);
  }

  private boolean holdsUselessCheckpoint() {
    return state instanceof Damaged || state instanceof Unreadable;
  }

  private void greet() {
    Link.keepOnly(
        greetings,
        lacksItsTwin() ? fleet.tallies() : List.of(),
        node -> new Outlink(host, node, shard.to(Route.ANSWERS), new NothingYet()));
  }

  private boolean isUnsettled() {
    return state instanceof Running running && !running.twin.isSettled();
  }

  private boolean isGood() {
    return twin().filter(Twin::isGood).isPresent();
  }

  private List<String> twins() {
    return fleet.shards().get(shard.shard());
  }

  private static boolean hasPrograms(Note.Offer offer) {
    return offer.summary().length > 0 && !holdingsOf(offer).programs().isEmpty();
  }

  private static Holdings holdingsOf(Note.Offer offer) {
    return Holdings.decode(offer.summary());
  }

  private final class Installer implements TwinFetch.Taker {
    private final long since = host.clock().steadyMillis();
    private final long freeAtFirst = freeBytes();
    private long copiedBytes;

    @Override
    public boolean take(byte[] piece) {
      copiedBytes += piece.length;
      if (DiskRoom.isUsedUpBy(copiedBytes, host.disk().scratch())) {
        lacksRoom();
        return false;
      }
      store.install(piece);
      return true;
    }

    @Override
    public void lacksRoom() {
      LOG.warn("the disk has no room for a copy of {}", shard);
      noRoom.begin(host.clock().steadyMillis(), freeAtFirst);
      search.restart();
      stop(new Searching());
      store.files().sweep(TwinSlot.this::filesInUse);
    }

    @Override
    public void ended(boolean whole) {
      TwinFetch done = ((Copying) state).fetch();
      enter(new Searching());
      search.restart();
      if (whole) {
        long millis = host.clock().steadyMillis() - since;
        LOG.info(
            "copied {} from {}: {} bytes in {} ms", shard, done.lender(), done.bytes(), millis);
        store.finishCopy();
        noRoom.copied();
        start();
      } else {
        LOG.warn("the copy of {} from {} broke off", shard, done.lender());
        store.erase();
      }
    }
  }

  private static final class NothingYet implements Outlink.Sender {
    @Override
    public Optional<Outlink.Cursor> open(byte[] have) {
      return Optional.empty();
    }

    @Override
    public long rank() {
      return 0;
    }
  }
}
