package dev.tallymark.depot;

import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Resharding;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.RetentionTime;
import dev.tallymark.node.fleet.SiteCloses;
import dev.tallymark.node.link.Saved;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets old facts go, once their effects are durable on two nodes (I8). It runs at the owner, and
 * all it does is append entries: first the states of programs, and then an {@link Entry.Expire}.
 */
final class Reaper {
  /** A prefix of the log that is to go. */
  interface Ripe {
    /** Every reader must have come this far. */
    long end();

    /** Whether the program may need something of it. */
    boolean concerns(Deployment program, Readers readers);
  }

  private static final long TICK_MILLIS = 1000;

  /** How often it looks for the twins' first answers, until a tick has passed. */
  private static final long ANSWERS_MILLIS = 100;

  /** Facts go in steps of this part of the retention, so that few changes reach the catalog. */
  private static final int STEPS = 16;

  /** All depots are due at once, and one proposal is enough. About so many make it in a tick. */
  private static final int PROPOSERS = 8;

  private static final long LONG_STRETCH_WEIGHT = 256 << 10;

  private final Host host;
  private final Catalog catalog;
  private final Log log;
  private final Streams streams;
  private final Lead lead;
  private final Function<Lane, Readers> lanes;
  private final TimeLimits limits;
  private final ClosesReporter closes;
  private final BooleanSupplier isResting;
  private final DeadlineSurvey survey;
  private boolean surveyIsDue;
  private @Nullable AgedPrefix aged;
  private long lookedAtLength = -1;
  private long lookedThrough = Time.NEVER;
  private long lastDue = Time.NEVER;
  private long lastAgreed = Time.NEVER;
  private long lastExpired = Time.NEVER;
  private boolean ticking;
  private final Set<Class<?>> proposing = new HashSet<>();
  private boolean writing;

  /** How far it has read the log for a reason to begin expiry, and what it has found. */
  private long searchedTo;

  private long oldestClock = Time.FOR_EVER;
  private long weightWithoutFacts;
  private boolean searchIsDue;

  Reaper(
      Host host,
      Catalog catalog,
      Log log,
      Streams streams,
      Lead lead,
      Function<Lane, Readers> lanes,
      TimeLimits limits,
      ClosesReporter closes,
      BooleanSupplier isResting) {
    this.isResting = isResting;
    this.limits = limits;
    this.closes = closes;
    this.host = host;
    this.catalog = catalog;
    this.log = log;
    this.streams = streams;
    this.lead = lead;
    this.lanes = lanes;
    survey = new DeadlineSurvey(closes.depot(), log, streams);
  }

  /** It costs nothing while facts are kept for ever. */
  void catalogChanged() {
    keepTicking();
    Fleet fleet = catalog.current();
    if (fleet.retention().factsMillis().isPresent() && !limits.fleetIsOnWallClock()) {
      long agreed = agreedDue(fleet, fleet.retention().factsMillis().getAsLong());
      long expired = fleet.retention().expiredThrough();
      // Each round through the catalog would otherwise wait for a tick as well.
      if (agreed > lastAgreed || expired > lastExpired) {
        lastAgreed = agreed;
        lastExpired = expired;
        lead.later(0, this::step);
      }
    }
  }

  /** Under a manual clock a close begins the depots' agreement, which need not wait for a tick. */
  void logCommitted() {
    Retention retention = catalog.current().retention();
    if (retention.factsMillis().isPresent() && !limits.fleetIsOnWallClock()) {
      long due = due(retention.factsMillis().getAsLong(), retention.expiredThrough());
      if (due > lastDue) {
        lastDue = due;
        lead.later(0, this::step);
      }
    }
  }

  long agreedDue(Fleet fleet, long millis) {
    return dueAt(RetentionTime.of(fleet, limits.fleetIsOnWallClock(), lead.now()), millis);
  }

  private void keepTicking() {
    if (!ticking && catalog.current().retention().spans().findAny().isPresent()) {
      ticking = true;
      lead.later(TICK_MILLIS / 2 + host.random().nextLong(TICK_MILLIS), this::tick);
    }
  }

  private void tick() {
    ticking = false;
    keepTicking();
    step();
  }

  private void step() {
    Fleet fleet = catalog.current();
    reportCloses(fleet);
    if (fleet.retention().factsMillis().isEmpty() || writing) {
      return;
    }
    long millis = fleet.retention().factsMillis().getAsLong();
    surveyDeadlines();
    long due = due(millis, fleet.retention().expiredThrough());
    // The catalog hears first, so that it takes no program that would need what goes.
    long wanted = limits.closesByClock() ? due : Math.min(due, pastAllFacts(millis));
    wanted = Math.min(wanted, agreedDue(fleet, millis));
    if (wanted > fleet.retention().expiredThrough() && hasUseFor(wanted, fleet)) {
      propose(new Change.Expire(wanted, millis), fleet.sites().size());
    }
    if (isResting.getAsBoolean()) {
      return;
    }
    long through = Math.min(due, fleet.retention().expiredThrough());
    if (aged == null || aged.through() > through) {
      look(through);
    } else if (aged.isDone() && survey.isReportedThrough(aged.through(), fleet)) {
      reap(aged, fleet);
    }
  }

  private void surveyDeadlines() {
    Fleet fleet = catalog.current();
    if (surveyIsDue || fleet.retention().factsMillis().isEmpty()) {
      return;
    }
    if (survey.proceed(fleet, fleet.retention().factsMillis().getAsLong())) {
      long now = limits.followsTimeOfDay() ? lead.now() : Time.FOR_EVER - 1;
      survey.report(fleet, now).ifPresent(report -> propose(report, fleet.sites().size()));
      return;
    }
    surveyIsDue = true;
    lead.later(
        1,
        () -> {
          surveyIsDue = false;
          surveyDeadlines();
        });
  }

  /** Tells the catalog whatever could move the {@link RetentionTime} by a step. */
  private void reportCloses(Fleet fleet) {
    if (limits.fleetIsOnWallClock()) {
      return;
    }
    Change.ReportCloses report = closes.report();
    SiteCloses now = report.closes();
    SiteCloses known = closes.known();
    Predicate<ToLongFunction<SiteCloses>> hasStepped =
        time ->
            fleet
                .retention()
                .spans()
                .anyMatch(
                    span ->
                        dueAt(time.applyAsLong(now), span) > dueAt(time.applyAsLong(known), span));
    if (!known.reported()
        || (known.through() == Time.NEVER && now.through() != Time.NEVER)
        || hasStepped.test(SiteCloses::through)
        || hasStepped.test(SiteCloses::plain)
        || hasStepped.test(SiteCloses::played)
        || (hasStepped.test(SiteCloses::latestFact) && RetentionTime.isDecidedByOne(fleet))) {
      propose(report, fleet.sites().size());
    }
  }

  /**
   * The first step of expiry bars every new program that reads all facts. So it waits until there
   * is a fact to drop, or a long stretch of log without facts. A depot that has left cannot ask for
   * itself.
   */
  private boolean hasUseFor(long floor, Fleet fleet) {
    if (fleet.retention().expiredThrough() != Time.NEVER
        || fleet.sites().values().stream()
            .anyMatch(site -> site.status().closes().through() == Time.FOR_EVER)) {
      return true;
    }
    searchedTo = Math.max(searchedTo, log.start());
    long weight = 0;
    while (oldestClock > floor && weightWithoutFacts <= LONG_STRETCH_WEIGHT) {
      if (searchedTo >= log.committed() || log.horizon(searchedTo + 1) > floor) {
        return false;
      }
      if (weight > LONG_STRETCH_WEIGHT) {
        searchOnSoon();
        return false;
      }
      Entry entry = log.read(searchedTo++);
      weight += Entries.weight(entry);
      if (entry instanceof Entry.Facts(int stream, List<byte[]> rows)) {
        rows.forEach(row -> oldestClock = Math.min(oldestClock, streams.clock(stream, row)));
      } else {
        weightWithoutFacts += Entries.weight(entry);
      }
    }
    return true;
  }

  private void searchOnSoon() {
    if (!searchIsDue) {
      searchIsDue = true;
      lead.later(
          1,
          () -> {
            searchIsDue = false;
            step();
          });
    }
  }

  /** Facts up to this time are older than the retention, by this depot's closes. */
  private long due(long millis, long elsewhere) {
    List<Mark> marks = log.prefix(log.committed()).marks();
    if (marks.stream().allMatch(mark -> mark.through() == Time.FOR_EVER)) {
      return elsewhere; // its time stands still, so it goes by the fleet's
    }
    long closed = closes.leastFinite(marks);
    return dueAt(limits.followsTimeOfDay() ? Math.min(closed, lead.now()) : closed, millis);
  }

  static long dueAt(long closed, long millis) {
    return closed <= SiteCloses.ONLY_FACTS ? Time.NEVER : floorToStep(closed - millis, millis);
  }

  /**
   * The first step that covers all this depot's facts. No clock checks a manual close, and the
   * fleet's expiry never falls again, so a depot asks for no more than its facts need.
   */
  long pastAllFacts(long millis) {
    long newest = log.index().newestClock();
    return newest == Time.NEVER
        ? newest
        : floorToStep(Saturating.add(newest, step(millis) - 1), millis);
  }

  static long floorToStep(long time, long millis) {
    return time - Math.floorMod(time, step(millis));
  }

  static long step(long millis) {
    return Math.max(1, millis / STEPS);
  }

  void propose(Change change, int depots) {
    if (change instanceof Change.Expire expiry
        && Resharding.isHinderedBy(expiry, catalog.current())) {
      return;
    }
    if (host.random().nextInt(depots) < PROPOSERS && proposing.add(change.getClass())) {
      catalog.propose(change, _ -> proposing.remove(change.getClass()));
    }
  }

  private void look(long through) {
    aged = null;
    boolean news = through != lookedThrough || (log.committed() != lookedAtLength && isQuiet());
    if (news && through != Time.NEVER && through >= log.base().through()) {
      lookedThrough = through;
      lookedAtLength = log.committed();
      aged = new AgedPrefix(log, streams, through);
      proceed(aged);
    }
  }

  /** Whether no close stands in the way, so that a longer log may have more to give. */
  private boolean isQuiet() {
    return log.prefix(log.start()).horizon() == log.prefix(log.committed()).horizon();
  }

  private void proceed(AgedPrefix mine) {
    if (mine.equals(aged)) {
      mine.proceed();
      if (!mine.isDone()) {
        lead.later(1, () -> proceed(mine));
      } else if (mine.isWorthwhile()) {
        inquire();
        awaitAnswers(mine, TICK_MILLIS);
      } else {
        aged = null;
      }
    }
  }

  /** Mostly the twins have saved long ago, and their first answers are enough. */
  private void awaitAnswers(AgedPrefix ripe, long millisLeft) {
    if (ripe.equals(aged) && !writing && millisLeft > 0) {
      if (isSafe(ripe, catalog.current(), new ArrayDeque<>())) {
        step();
      } else {
        lead.later(ANSWERS_MILLIS, () -> awaitAnswers(ripe, millisLeft - ANSWERS_MILLIS));
      }
    }
  }

  private void reap(AgedPrefix ripe, Fleet fleet) {
    if (ripe.isOvertaken()) {
      aged = null;
      lookedThrough = Time.NEVER;
      return;
    }
    if (prepareToDrop(ripe, fleet)) {
      aged = null;
      writing = true;
      // The rest is due already, and must not wait for the next step.
      lookedThrough = ripe.isFull() ? Time.NEVER : lookedThrough;
      new LoggedSources(log).carriedPast(ripe.end()).map(List::of).ifPresent(lead::append);
      lead.append(ripe.entries(host.random().nextLong()));
      lead.whenCommitted(() -> writing = false);
    }
  }

  private boolean isSafe(Ripe ripe, Fleet fleet, Deque<Deployment> unsaved) {
    boolean safe = host.disk().isChecked();
    for (Lane lane : fleet.lanes()) {
      Fleet own = fleet.inLane(lane);
      if (!own.programs().isEmpty()) {
        safe &= isSafeFor(lanes.apply(lane), own, ripe, unsaved);
      }
    }
    return safe;
  }

  /** Whether one lane can do without the prefix. Adds the programs whose states the log lacks. */
  private boolean isSafeFor(Readers readers, Fleet fleet, Ripe ripe, Deque<Deployment> unsaved) {
    // The others read nothing that goes. So neither does a program that is newer than this fleet.
    List<Deployment> touched =
        fleet.programs().values().stream().filter(one -> ripe.concerns(one, readers)).toList();
    Saved saved = readers.saved();
    boolean safe =
        saved.position() >= ripe.end()
            && touched.stream().allMatch(program -> program.id() <= saved.version())
            && readers.position() >= ripe.end();
    for (Deployment program : touched) {
      if (readers.keepsState(program.id())) {
        Optional<Entry.State> state = log.state(program.mark(), ripe.end());
        // A member that starts from this state can serve only the twins that are past it.
        safe &= state.isPresent() && state.get().position() <= saved.position();
        if (state.isEmpty()) {
          unsaved.add(program);
        }
      }
    }
    return safe;
  }

  /**
   * Says whether the prefix may go now. If not, it asks the twins again, and writes the states that
   * the log lacks.
   */
  boolean prepareToDrop(Ripe ripe, Fleet fleet) {
    var unsaved = new ArrayDeque<Deployment>();
    if (writing || isSafe(ripe, fleet, unsaved)) {
      return !writing;
    }
    inquire();
    saveNext(unsaved, ripe.end());
    return false;
  }

  private void inquire() {
    catalog.current().lanes().forEach(lane -> lanes.apply(lane).inquire());
  }

  private void saveNext(Deque<Deployment> programs, long atLeast) {
    writing = !programs.isEmpty();
    if (writing && closes.report().closes().through() == Time.FOR_EVER) {
      lead.append(
          List.of(
              new Entry.State(
                  Entry.State.EVERY_PROGRAM,
                  log.committed(),
                  true,
                  List.of(),
                  new byte[0],
                  host.random().nextLong())));
      lead.whenCommitted(() -> writing = false);
    } else if (programs.poll() instanceof Deployment program) {
      Runnable next = () -> saveNext(programs, atLeast);
      lanes
          .apply(program.lane())
          .snapshot(
              program.id(),
              made ->
                  lead.later(
                      0,
                      () ->
                          made.filter(snapshot -> snapshot.position() >= atLeast)
                              .ifPresentOrElse(
                                  snapshot ->
                                      saveState(program, snapshot, programs.isEmpty(), next),
                                  next)));
    }
  }

  /** Most programs have no state at all, and those share a commit. */
  private void saveState(
      Deployment program, Readers.Snapshot snapshot, boolean last, Runnable next) {
    boolean waits = last || snapshot.pieces() > 0;
    save(program.mark(), snapshot, new ArrayList<>(), waits ? next : () -> {});
    if (!waits) {
      next.run();
    }
  }

  /** One piece at a time, so that facts are never far behind one. */
  private void save(long program, Readers.Snapshot snapshot, List<Long> written, Runnable done) {
    boolean last = written.size() + 1 >= snapshot.pieces();
    byte[] piece = snapshot.piece().apply(written.size()).orElse(null);
    if (piece == null || isResting.getAsBoolean()) {
      done.run(); // Without their last, the pieces in the log are no state.
      return;
    }
    List<Long> earlier = last ? List.copyOf(written) : List.of();
    written.add(log.length());
    long salt = host.random().nextLong();
    lead.append(List.of(new Entry.State(program, snapshot.position(), last, earlier, piece, salt)));
    lead.whenCommitted(
        last ? done : () -> lead.later(0, () -> save(program, snapshot, written, done)));
  }
}
