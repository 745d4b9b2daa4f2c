package dev.tallymark.tally;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.SiteRoster;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.question.DepotLogs;
import dev.tallymark.tally.question.Questions;
import dev.tallymark.tally.replace.Replacements;
import dev.tallymark.tally.twin.Gauge;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells how far subscribers may have come that this node's logs know nothing of: those of its own
 * earlier lives, and those of tally nodes that have been removed. The disk mostly cannot say, since
 * it may be empty or an old copy. But whatever they had follows from the depots' logs as those are
 * at any later moment. So it asks each depot once, and vouches for a program that has given all of
 * that here again (I4).
 */
final class RestartRecovery {
  private static final long ASK_AGAIN_MILLIS = 1_000;

  /** Each drain repeats the closes of all depots to every twin. */
  private static final int MAX_DRAINS = 32;

  /** A drain that has lasted so long gives way to others, and is begun again if need be. */
  private static final long DRAIN_MILLIS = 6_000;

  /** A depot's promise ends by its own clock, which may be a little ahead. */
  private static final long CLOCK_MARGIN_MILLIS = 300_000;

  private final Clock clock;
  private final Catalog catalog;
  private final Genesis genesis;
  private final Supplier<Questions> questions;
  private final Supplier<Replacements> replacements;
  private final Function<Deployment, Planned> plans;
  private final Answers answers;
  private final IntactLogs intactLogs;

  /** Programs with later origins had no subscriber that is unknown here. */
  private long lastDoubtfulOrigin = Long.MAX_VALUE;

  private int removedNodes;
  private List<String> tallies;

  /** The first reply of each depot since then. */
  private SortedMap<String, LogEnd> ends = new TreeMap<>();

  /** The office's first reply. Only the readers of references wait for it. */
  private @Nullable LogEnd officeEnd;

  /** Those replies, once every open depot has given one. */
  private @Nullable DepotLogs logs;

  /** The origins of the programs that have given all that follows from those logs. */
  private final Set<Long> regained = new HashSet<>();

  /** By origin, for programs that have derived all that again, a bound on what they still owe. */
  private final Map<Long, Long> derivedAgainThrough = new HashMap<>();

  /**
   * By a program's id, the last time that it can wait for on those logs. For ever until that is
   * known.
   */
  private Map<Long, Long> lastWaits = new HashMap<>();

  // By the ids of their runs.
  private final Set<Long> drained = new HashSet<>();
  private final Map<Long, Runnable> draining = new TreeMap<>();

  /**
   * Of runs that have given all but the answers which twins held back, the latest stamp of those.
   */
  private final Map<Long, Long> heldThrough = new HashMap<>();

  RestartRecovery(
      Clock clock,
      Catalog catalog,
      Genesis genesis,
      Supplier<Questions> questions,
      Supplier<Replacements> replacements,
      Function<Deployment, Planned> plans,
      Answers answers,
      IntactLogs intactLogs) {
    this.intactLogs = intactLogs;
    this.clock = clock;
    this.catalog = catalog;
    this.genesis = genesis;
    this.questions = questions;
    this.replacements = replacements;
    this.plans = plans;
    this.answers = answers;
    tallies = catalog.current().tallies();
    removedNodes = catalog.current().membership().removed().size();
  }

  /**
   * To be called once a quorum has confirmed the catalog. The depots are asked now, and not when a
   * replacement comes, so that a later outage of one holds nothing up.
   */
  void begin() {
    lastDoubtfulOrigin = catalog.current().version();
    intactLogs.follow(catalog.current());
    ends = new TreeMap<>();
    logs = null;
    officeEnd = null;
    regained.clear();
    derivedAgainThrough.clear();
    lastWaits = new HashMap<>();
    drained.clear();
    heldThrough.clear();
    draining.values().forEach(Runnable::run);
    draining.clear();
    askDepots(ends);
  }

  /** A tally node that is removed takes with it the knowledge of what it has delivered. */
  void follow(Fleet fleet) {
    if (lastDoubtfulOrigin != Long.MAX_VALUE && hasLostTally(fleet)) {
      begin();
    } else if (lastDoubtfulOrigin != Long.MAX_VALUE) {
      intactLogs.follow(fleet);
    }
    // A site that replied, and was then written off, may never have sent all that it spoke of.
    if (logs instanceof DepotLogs known
        && WrittenOffSites.of(fleet).depots().stream().anyMatch(known.lengths()::containsKey)) {
      logs =
          logsOf(
              known.closes().roster().names().stream()
                  .map(depot -> requireNonNull(fleet.sites().get(depot)))
                  .toList());
    }
    fleet.sites().values().forEach(site -> allowForNewcomer(site, fleet));
    tallies = fleet.tallies();
    removedNodes = fleet.membership().removed().size();
  }

  /**
   * A depot may be admitted after the others have replied, at a time below the closes that they
   * spoke of. Those subscribers had nothing of it, so their progress stopped at that time (I7).
   */
  private void allowForNewcomer(Site site, Fleet fleet) {
    if (!(logs instanceof DepotLogs known)
        || site.joinedAt().isEmpty()
        || site.isOffice()
        || known.closes().roster().indexOf(site.depot()) >= 0) {
      return;
    }
    List<Long> others =
        IntStream.range(0, known.closes().streams()).mapToObj(known.closes()::through).toList();
    List<Long> closes =
        IntStream.range(0, others.size())
            .mapToObj(stream -> Math.min(others.get(stream), site.firstClose(stream)))
            .toList();
    if (!closes.equals(others)) {
      ends.putIfAbsent(site.depot(), new LogEnd(0, 0, closes, Time.NEVER, Time.NEVER));
      logs =
          logsOf(
              Stream.concat(known.closes().roster().names().stream(), Stream.of(site.depot()))
                  .map(depot -> requireNonNull(fleet.sites().get(depot)))
                  .toList());
    }
  }

  /**
   * A time that those subscribers have not passed, unless the program's log here has too. It is
   * empty while that is not known, and asking again may then help.
   *
   * @param bearable if all that the program could have given is no later than this, it need not
   *     have given it again. So a stalled one can be replaced. For ever says that the old rules are
   *     given up, and then only the progress of a suspended one needs a bound.
   */
  OptionalLong unknownHighWater(Deployment program, long bearable) {
    if (program.origin() > lastDoubtfulOrigin || regained.contains(program.origin())) {
      return OptionalLong.of(Time.NEVER);
    }
    if (!(logs instanceof DepotLogs known)) {
      return OptionalLong.empty();
    }
    long newest = ends.values().stream().mapToLong(LogEnd::newest).max().orElse(Time.NEVER);
    if (catalog.current().office().isPresent()
        && program.runs().map(plans).anyMatch(run -> run.plan().readsAReference())) {
      if (officeEnd == null) {
        return OptionalLong.empty();
      }
      // A row that is not closed gives no answer.
      newest = Math.max(newest, officeEnd.horizon());
    }
    boolean suspended = answers.suspended(program).isPresent();
    if (hasPassed(program, newest) || (!suspended && isDrained(program, known))) {
      regained.add(program.origin());
      return OptionalLong.of(Time.NEVER);
    }
    long latest =
        hasCloseForEver(known.closes())
            ? latestBesideEnds(program, known.closes(), newest)
            : newest;
    if (latest == Time.FOR_EVER) {
      latest = latestDerivedAgain(program, known.closes());
    }
    // The disk's word comes last, since a rollback that includes its witness would go unseen.
    if (suspended
        && latest > Math.max(bearable, known.closes().horizon())
        && intactLogs.haveAllOf(program)) {
      latest = Math.max(known.closes().horizon(), answers.highWater(program));
    }
    if (suspended && latest == Time.FOR_EVER && bearable == Time.FOR_EVER) {
      latest = Math.max(newest, target(program, known.closes()));
    }
    if (latest == Time.FOR_EVER) {
      return OptionalLong.empty();
    }
    // A suspended program comes no further, so all of that counts.
    long bound = answers.highWaterFrom(program, latest);
    return suspended || bound <= bearable ? OptionalLong.of(bound) : OptionalLong.empty();
  }

  /**
   * Whether the program may have delivered answers that a lost disk has taken from its log here.
   */
  boolean mayLackAnswers(Deployment program) {
    return program.origin() <= lastDoubtfulOrigin
        && !regained.contains(program.origin())
        && !intactLogs.haveAllOf(program);
  }

  /**
   * The latest stamp or progress that the program can have had, or for ever if that is not known. A
   * close for ever meets any wait that is for its depot alone, so unless every wait is for all
   * depots, the rules must bound them.
   */
  private long latestBesideEnds(Deployment program, Cut closes, long newestHeard) {
    long newest =
        closes.roster().names().stream()
            .filter(depot -> !ends.containsKey(depot))
            .mapToLong(this::newestOfDeparted)
            .reduce(newestHeard, Math::max);
    List<Planned> runs = program.runs().map(plans).toList();
    if (newest == Time.FOR_EVER
        || runs.stream()
            .anyMatch(run -> run.unusable().isPresent() || readsEndedStream(run, closes))) {
      return Time.FOR_EVER;
    }
    if (program.tenure().version() == 1
        && runs.stream().allMatch(run -> waitsOnlyForAll(run.plan()))) {
      return newest;
    }
    Map<Long, Long> found = lastWaits;
    if (found.putIfAbsent(program.id(), Time.FOR_EVER) == null) {
      replacements.get().findLastWait(program, newest, last -> found.put(program.id(), last));
    }
    return found.getOrDefault(program.id(), Time.FOR_EVER);
  }

  /**
   * The same for a program whose twins have derived all its answers again, though some cannot be
   * disclosed. The others are in its log here.
   */
  private long latestDerivedAgain(Deployment program, Cut closes) {
    long held = Time.NEVER;
    for (Deployment run : program.versionRuns()) {
      if (!drained.contains(run.id())) {
        held = Math.max(held, heldThrough.getOrDefault(run.id(), Time.FOR_EVER));
      }
    }
    if (held != Time.FOR_EVER
        && !answers.holdsBack(program)
        && answers.suspended(program).isEmpty()) {
      derivedAgainThrough.putIfAbsent(program.origin(), Math.max(held, target(program, closes)));
    }
    return derivedAgainThrough.getOrDefault(program.origin(), Time.FOR_EVER);
  }

  /** Nothing says what a site had that is written off, or that left under an earlier build. */
  private long newestOfDeparted(String depot) {
    return requireNonNull(catalog.current().sites().get(depot))
        .status()
        .closedAhead()
        .filter(log -> log.through() == Time.FOR_EVER)
        .map(log -> Math.max(log.latestFact(), log.horizon()))
        .orElse(Time.FOR_EVER);
  }

  private static boolean readsEndedStream(Planned run, Cut closes) {
    return IntStream.range(0, closes.streams())
        .filter(stream -> run.streams().isEmpty() || run.streams().contains(stream))
        .anyMatch(stream -> closes.through(stream) == Time.FOR_EVER);
  }

  private static boolean waitsOnlyForAll(Plan plan) {
    return plan.stages().stream()
        .flatMap(stage -> stage.strata().stream())
        .flatMap(List::stream)
        .flatMap(
            step -> step instanceof Step.Decide decide ? decide.need().stream() : Stream.empty())
        .allMatch(
            wait -> !(wait instanceof Wait.Close close) || close.owners() instanceof Wait.Every);
  }

  /** One may have come and gone between two versions that this node has seen. */
  private boolean hasLostTally(Fleet fleet) {
    return !fleet.tallies().containsAll(tallies)
        || fleet.membership().removed().size() > removedNodes;
  }

  /** Then each close that its progress rests on is later in its log than all that was there. */
  private boolean hasPassed(Deployment program, long newest) {
    long begins = Math.max(program.tenure().from(), program.requestedStart().start());
    return answers.progress(program) > Math.max(newest, begins);
  }

  private boolean isDrained(Deployment program, DepotLogs known) {
    List<Deployment> left =
        program.versionRuns().stream().filter(run -> !drained.contains(run.id())).toList();
    left.forEach(run -> drain(run, known));
    long progress = Math.max(answers.progress(program), program.requestedStart().start());
    return left.isEmpty()
        && !answers.holdsBack(program)
        && progress >= target(program, known.closes());
  }

  private void drain(Deployment run, DepotLogs known) {
    long id = run.id();
    if (draining.size() == MAX_DRAINS || draining.containsKey(id)) {
      return;
    }
    Runnable giveUp =
        questions
            .get()
            .drain(
                run,
                plans.apply(run).plan().stages().size(),
                known,
                !heldThrough.containsKey(id),
                held -> {
                  held.ifPresentOrElse(stamp -> heldThrough.put(id, stamp), () -> drained.add(id));
                  draining.remove(id);
                });
    if (!drained.contains(id)) {
      draining.put(id, giveUp);
      clock.after(
          DRAIN_MILLIS,
          () -> {
            giveUp.run();
            draining.remove(id, giveUp);
          });
    }
  }

  /** Each version reads its own streams, and holds progress back from its beginning to its end. */
  private long target(Deployment program, Cut closes) {
    long least = Time.FOR_EVER;
    long first = program.versionRuns().getFirst().id();
    for (Deployment run : program.versionRuns()) {
      long through = Gauge.of(plans.apply(run)).under(closes);
      if (through < run.tenure().until()) {
        least =
            Math.min(least, run.id() == first ? through : Math.max(through, run.tenure().from()));
      }
    }
    return least;
  }

  private static boolean hasCloseForEver(Cut closes) {
    for (int stream = 0; stream < closes.streams(); stream++) {
      for (String depot : closes.roster().names()) {
        if (closes.through(stream, depot) == Time.FOR_EVER) {
          return true;
        }
      }
    }
    return false;
  }

  @SuppressWarnings("ReferenceEquality") // each beginning has its own replies
  private void askDepots(SortedMap<String, LogEnd> heard) {
    Fleet fleet = catalog.current();
    if (heard != ends
        || fleet.programs().values().stream().allMatch(one -> one.origin() > lastDoubtfulOrigin)) {
      return;
    }
    questions
        .get()
        .pollDepots(
            polled -> {
              polled.ends().forEach(heard::putIfAbsent);
              List<Site> sites =
                  catalog.current().depots().stream()
                      .filter(site -> site.joinedAt().isPresent())
                      .toList();
              sites.forEach(
                  site -> endOfPause(site).ifPresent(end -> heard.putIfAbsent(site.depot(), end)));
              if (sites.stream().anyMatch(one -> one.isOpen() && !heard.containsKey(one.depot()))) {
                clock.after(ASK_AGAIN_MILLIS, () -> askDepots(heard));
              } else if (heard == ends) {
                logs = logsOf(sites);
                askOffice(heard);
              }
            });
  }

  @SuppressWarnings("ReferenceEquality") // each beginning has its own replies
  private void askOffice(SortedMap<String, LogEnd> heard) {
    if (heard != ends || catalog.current().office().isEmpty()) {
      return;
    }
    questions
        .get()
        .pollSites(
            true,
            polled -> {
              if (!(polled.ends().get(Reference.OFFICE) instanceof LogEnd end)) {
                clock.after(ASK_AGAIN_MILLIS, () -> askOffice(heard));
              } else if (heard == ends && logs instanceof DepotLogs known) {
                officeEnd = end;
                logs =
                    logsOf(
                        known.closes().roster().names().stream()
                            .map(depot -> requireNonNull(catalog.current().sites().get(depot)))
                            .toList());
              }
            });
  }

  /**
   * Stands in for the reply of a depot that has promised to send nothing later than its close
   * ahead. All its facts are closed, so a program that has those closes has the whole log.
   */
  private Optional<LogEnd> endOfPause(Site site) {
    int streams = genesis.schema().streams().size();
    return site.status()
        .promisedPause()
        .filter(_ -> answers.hasHeardTimeOfSites())
        .filter(log -> log.through() > answers.latestTimeOfDay() + CLOCK_MARGIN_MILLIS)
        .map(
            log ->
                new LogEnd(
                    0,
                    0,
                    Mark.ofStreams(log.marks(), streams).stream().map(Mark::through).toList(),
                    log.horizon(),
                    log.horizon()));
  }

  /** A depot that has left, or is written off, is closed for ever, and need not reply. */
  private DepotLogs logsOf(List<Site> depots) {
    List<Site> sites =
        Stream.concat(
                depots.stream(), catalog.current().office().filter(_ -> officeEnd != null).stream())
            .toList();
    var byName = new HashMap<String, Site>();
    sites.forEach(site -> byName.put(site.depot(), site));
    var lengths = new TreeMap<String, Long>();
    sites.stream()
        .filter(Site::isOpen)
        .forEach(
            site -> lengths.put(site.depot(), requireNonNull(ends.get(site.depot())).position()));
    if (officeEnd != null && byName.containsKey(Reference.OFFICE)) {
      lengths.put(Reference.OFFICE, officeEnd.position());
    }
    // The last closes of a site that is written off may have reached no twin, and never will.
    List<String> lost = WrittenOffSites.of(catalog.current()).depots();
    long horizon =
        ends.entrySet().stream()
            .filter(end -> !lost.contains(end.getKey()))
            .mapToLong(end -> end.getValue().horizon())
            .max()
            .orElse(Time.NEVER);
    Cut closes =
        SiteRoster.of(sites, genesis.schema())
            .cutByName(
                genesis.schema().streams().size(),
                _ -> horizon,
                site -> stream -> closeOf(requireNonNull(byName.get(site)), stream));
    return new DepotLogs(closes, lengths, List.of(), ends);
  }

  private long closeOf(Site site, int stream) {
    if (site.isOffice()) {
      return requireNonNull(officeEnd).closeOf(stream);
    }
    if (!site.isOpen()) {
      return Time.FOR_EVER;
    }
    LogEnd end = requireNonNull(ends.get(site.depot()));
    long logged = end.closeOf(stream);
    if (genesis.fleet().sites().containsKey(site.depot())) {
      return logged;
    }
    // A newcomer may reply before its first closes are committed. Progress came so far without it.
    long first = site.firstClose(stream);
    boolean hasClosed = end.closes().stream().anyMatch(close -> close != Time.NEVER);
    return hasClosed && first != Time.FOR_EVER ? logged : first;
  }
}
