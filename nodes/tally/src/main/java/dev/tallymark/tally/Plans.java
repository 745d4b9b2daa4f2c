package dev.tallymark.tally;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.EarlierFaults;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.TableBounds;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.Replacements;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The plans of a node's programs. New ones are loaded on a thread of their own before the twins
 * hear of them, so that no answer waits for that, or for the compiler if a plan has to be made
 * again.
 */
final class Plans {
  /** So many at once, as after a restart, are shared out among more threads. */
  private static final int MANY = 32;

  private static final int HELPERS = 3;

  private final Host host;
  private final Genesis genesis;
  private final TableBounds tableBounds;
  private final Consumer<Map<Long, Optional<CompiledProgram>>> replacing;
  private final CappedRules cappedRules;
  private final Consumer<CappedRules.Findings> forbidding;
  private final Clock node;
  private final Clock compiler;
  private final List<Clock> helpers = new ArrayList<>();
  private final AtomicInteger helping = new AtomicInteger();
  private final Map<Long, Planned> plans = new ConcurrentHashMap<>();
  private final BorrowedOutputs borrowed;
  private final KeyKeepers keyKeepers = new KeyKeepers();
  private final AtomicReference<@Nullable Fleet> newest = new AtomicReference<>();

  private volatile @Nullable Fleet latest;

  // Touched on the compiler's thread only.
  private @Nullable Fleet loaded;
  private final RestartPlans restarts;

  /** The names of the programs whose plans are still to be loaded, or cannot all run. */
  private final Set<String> unsettled = new TreeSet<>();

  /**
   * {@code replacing} is given new plans, by id, for all programs whose stored ones cannot run.
   * {@code forbidding} is given all runs that a cap forbids, just after the twins hear of them.
   */
  Plans(
      Host host,
      Genesis genesis,
      Consumer<Map<Long, Optional<CompiledProgram>>> replacing,
      Consumer<CappedRules.Findings> forbidding) {
    this.forbidding = forbidding;
    cappedRules = new CappedRules(genesis);
    this.replacing = replacing;
    this.host = host;
    this.genesis = genesis;
    restarts = new RestartPlans(genesis);
    tableBounds = new TableBounds(genesis);
    borrowed = new BorrowedOutputs(host, plans);
    node = host.clock();
    compiler = host.threads().start("plans").clock();
  }

  /** From any thread. */
  Planned of(Deployment program) {
    Planned known = plans.get(program.id());
    if (known != null
        && known.unusable().isPresent()
        && known.program().planBytes() < program.planBytes()) {
      // A twin's checkpoint has the plan that a salvaged catalog lacks.
      Planned whole = Planned.of(program, genesis);
      plans.put(program.id(), whole);
      return whole;
    }
    return known != null
        ? known
        : plans.computeIfAbsent(program.id(), _ -> Planned.of(withItsPlan(program), genesis));
  }

  /** Whether the run, if it has to start again, cannot just get another plan. */
  boolean needsANewVersion(Deployment run) {
    return !run.canBePlannedAgain()
        || of(run).isDelayedWrongly()
        || of(run).unusable().filter(Planned.Unusable::needsANewVersion).isPresent();
  }

  /** It may go wrong, but is left to run unless it gets a new version. */
  private boolean isOutdated(Deployment run) {
    return of(run).isDelayedWrongly() || EarlierFaults.hasAChangeUnderWay(run);
  }

  /** A salvaged catalog has only the digest of a catch-up, which its own text does not give. */
  private Deployment withItsPlan(Deployment run) {
    Fleet fleet = latest;
    return run.isCatchUp() && run.planBytes() == Long.BYTES && fleet != null
        ? Replacements.withPlanMadeAgain(run, fleet, genesis)
        : run;
  }

  /** Calls back on the node's thread, in order, but not for a version that is overtaken first. */
  void follow(Fleet fleet, Consumer<Fleet> compiled) {
    hasten(fleet);
    if (newest.getAndSet(fleet) == null) {
      compiler.after(0, () -> compile(requireNonNull(newest.getAndSet(null)), compiled));
    }
  }

  /** For the version that the node starts with. {@link #follow} does this for all later ones. */
  void replanWhereNeeded(Fleet fleet) {
    latest = fleet;
    compiler.after(0, () -> compile(fleet, _ -> {}));
  }

  /** On the node's thread. Nobody waits for this: whoever needs a plan first compiles it. */
  void hasten(Fleet fleet) {
    latest = fleet;
    if (fleet.programs().size() - plans.size() < MANY || !helping.compareAndSet(0, HELPERS)) {
      return;
    }
    Queue<Deployment> wanted =
        fleet.programs().values().stream()
            .filter(program -> !plans.containsKey(program.id()))
            .sorted(Comparator.comparingLong(Deployment::id))
            .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    while (helpers.size() < HELPERS) {
      helpers.add(host.threads().start("plans-" + helpers.size()).clock());
    }
    helpers.forEach(helper -> helper.after(0, () -> help(helper, wanted)));
  }

  /** Plans the program to go on from a progress, and calls back on the node's thread. */
  void compile(
      Deployment program, long progress, Fleet fleet, Consumer<Optional<CompiledProgram>> done) {
    compiler.after(
        0,
        () -> {
          Optional<CompiledProgram> compiled =
              restarts.of(program, tableBounds.startAfter(program, progress, fleet));
          node.after(0, () -> done.accept(compiled));
        });
  }

  KeyKeepers keyKeepers() {
    return keyKeepers;
  }

  private void help(Clock helper, Queue<Deployment> wanted) {
    if (wanted.poll() instanceof Deployment program) {
      var _ = of(program);
      helper.after(0, () -> help(helper, wanted));
    } else {
      helping.decrementAndGet();
    }
  }

  /** Loads the plans that are new, and returns the programs that have one which cannot run. */
  private List<Deployment> load(Fleet fleet) {
    (loaded == null ? fleet.programs().values() : fleet.programsNotIn(loaded))
        .forEach(program -> unsettled.add(program.name()));
    loaded = fleet;
    unsettled.removeIf(
        name ->
            !(fleet.programs().get(name) instanceof Deployment program)
                || (program
                        .runs()
                        .map(this::of)
                        .filter(run -> run.unusable().isPresent() || run.isDelayedWrongly())
                        .toList()
                        .isEmpty()
                    && !isOutdated(program)));
    return unsettled.stream().map(name -> requireNonNull(fleet.programs().get(name))).toList();
  }

  private void compile(Fleet fleet, Consumer<Fleet> compiled) {
    if (loaded == null || !fleet.onlyAddsProgramsTo(loaded)) {
      plans.keySet().removeIf(fleet.removed()::test);
    }
    List<Deployment> troubled = load(fleet);
    var replacements = new TreeMap<Long, Optional<CompiledProgram>>();
    for (Deployment program : troubled.stream().flatMap(Deployment::restartable).toList()) {
      if (program.tenure().until() == Time.FOR_EVER
          && !program.isCatchUp()
          && isOutdated(program)) {
        replacements.put(program.id(), Optional.empty());
      }
      of(program)
          .unusable()
          .filter(one -> one.replacement().isPresent() || needsANewVersion(program))
          .ifPresent(one -> replacements.put(program.id(), one.replacement()));
    }
    boolean someAreUnusable =
        troubled.stream().flatMap(Deployment::runs).anyMatch(run -> !of(run).knowsOutputs());
    keyKeepers.follow(fleet, this::of);
    CappedRules.Findings forbidden = cappedRules.in(fleet);
    node.after(
        0,
        () -> {
          compiled.accept(fleet);
          forbidding.accept(forbidden);
          if (someAreUnusable) {
            borrowed.ask(fleet.tallies());
          }
          replacing.accept(replacements);
        });
  }
}
