package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.twin.Lacks;
import dev.tallymark.tally.view.TwinView;
import dev.tallymark.tally.view.View;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed: a cluster under load and faults, then healed, closed and judged. */
public final class Simulation {
  private static final long UNCONFIRMED_START_MILLIS = 20_000;

  /** How long a healed cluster may take over anything. */
  private static final long PATIENCE_MILLIS = 60_000;

  private static final long CALM_LINE_MILLIS = 15_000;
  private static final long LOOK_MILLIS = 100;
  private static final long STRANDED_MILLIS = 15_000;

  /** The busiest of 8,500 seeds with up to six depots took 430,000 in all. */
  private static final long MAX_STEPS_A_DEPOT = 1_000_000;

  private static final long MAX_OTHER_STEPS = 10_000_000;

  private final long seed;
  private final Consumer<String> out;
  private final World world;
  private final Dice dice;
  private final Shape shape;
  private final Workload workload;
  private final Cluster cluster;
  private final Operator operator;
  private final Sharing sharing;
  private final Moves moves;
  private Map<String, Long> fileCounts = Map.of();
  private final Priorities priorities;
  private final Upgrades upgrades;
  private final SchemaGrowth growth;
  private final NewVersions versions;
  private final Turnover turnover;
  private final Reshardings reshardings;
  private final Drills drills;
  private final Lines lines;
  private final Map<String, Scanner> scanners = new TreeMap<>();
  private final List<Script> scripts = new ArrayList<>();
  private final List<Judge> judges = new ArrayList<>();
  private final Map<Long, Long> strandedLooks = new TreeMap<>();
  private final Set<Long> stranded = new TreeSet<>();
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final SortedMap<String, Long> seen = new TreeMap<>();

  private Simulation(long seed, OptionalInt depots, Consumer<String> out) {
    this.seed = seed;
    this.out = out;
    world = new World(seed);
    dice = new Dice(world.random());
    shape = Shape.draw(dice.split(), depots);
    world.limitSteps(MAX_OTHER_STEPS + MAX_STEPS_A_DEPOT * shape.depots());
    workload = new Workload(shape, dice.split(), Drills.isBlinded(seed), seed);
    cluster = new Cluster(world, workload.genesis(Expiries.draw(seed, shape)));
    operator = new Operator(cluster, dice.split());
    sharing = new Sharing(cluster);
    moves = new Moves(cluster);
    upgrades =
        new Upgrades(
            seed,
            operator,
            shape,
            workload.schema(),
            cluster.genesis().fleet().retention().isReplayable());
    growth =
        new SchemaGrowth(seed, cluster, shape, operator, scanners.values(), this::addUnlessTooLate);
    turnover = new Turnover(seed, cluster, shape, operator, this::tell);
    reshardings = new Reshardings(seed, cluster, shape, operator, this::tell);
    drills = new Drills(seed, cluster, shape, this::tell);
    lines = new Lines(seed, cluster, judges, this::tell);
    priorities =
        new Priorities(seed, cluster, operator, shape, judges, this::tell, this::stillRunning);
    versions = new NewVersions(seed, cluster, workload, operator, shape, judges, this::tell);
  }

  /**
   * @param depots how many found the fleet, if the seed is not to say
   * @param story is told what happens, line by line
   */
  public static Report run(long seed, OptionalInt depots, Consumer<String> story) {
    var simulation = new Simulation(seed, depots, story);
    try {
      simulation.play();
      return simulation.report(Optional.empty());
    } catch (AssertionError | RuntimeException | StackOverflowError failure) {
      simulation.tell("failed: " + failure);
      simulation
          .cluster
          .depots()
          .values()
          .forEach(depot -> simulation.tell(depot.name() + " holds " + depot.facts()));
      return simulation.report(Optional.of(failure));
    }
  }

  /** For a seed that is still running on another thread, so that nothing of it can be read. */
  static Report givenUp(long seed, OptionalInt depots, Throwable failure) {
    return new Simulation(seed, depots, _ -> {}).report(Optional.of(failure));
  }

  private void play() {
    tell(shape + ", " + cluster.genesis().fleet().retention());
    OrderedRows orderedRows = Residency.watch(cluster);
    var ledgers = new Ledgers(cluster);
    cluster.machines().forEach(machine -> world.after(dice.upToOneOf(0, 300), machine::start));
    cluster.depots().values().forEach(this::open);

    IntStream.range(0, shape.programs())
        .forEach(i -> addProgram("p" + i, workload::program, i > 0 && dice.percent(40)));
    var losses = new Losses(cluster, depot -> requireNonNull(scanners.get(depot.name())));
    var fileFaults = new FileFaults(seed, cluster, shape, losses, this::tell);
    fileCounts = fileFaults.counts();
    var nemesis = new Nemesis(cluster, dice.split(), shape, losses, this::tell);
    IntStream.range(0, shape.newcomers())
        .forEach(i -> addDepot(SmallFleet.depot(shape.depots() + i), nemesis));
    addFamilies();
    addLateStarters();
    addOffloaded();
    addShrinking();
    if (workload.isBlinded()) {
      BlindedValues.watch(cluster, seen);
      if (isCapped()) {
        // It is never reached, but the depots have to draw on it under the faults.
        var cap = new Change.CapDisclosures(DisclosureCap.FLEET, OptionalLong.of(1L << 40));
        operator.after(0, cap, _ -> tell("capped disclosures"));
      }
    } else {
      growth.start();
    }
    versions.scheduleTables();
    turnover.start();
    reshardings.start();
    IntStream.range(0, shape.newTallies()).forEach(i -> addTally("t" + (shape.tallies() + i)));
    drills.start(workload, depot -> requireNonNull(scanners.get(depot)), losses, ledgers);
    world.run(shape.millis());
    seen.put(
        "answers during faults", subscribers.stream().mapToLong(one -> one.rows().size()).sum());

    tell("healing");
    nemesis.heal();
    fileFaults.heal();
    drills.healed();
    lines.healed();
    await("what the operator has begun comes to an end", 3L * shape.millis(), drills::underWay);
    drills.silence().ifPresent(this::demandAnswersDuring);
    drills.rollback().ifPresent(rollback -> loseChanges(rollback, losses));
    drills.oldMachines().ifPresent(this::putSiteBack);
    awaitEveryCall();
    await("a resharding moves every run that can move", 0, () -> reshardings.leftOver(false));
    orderedRows.noteCalm();
    recover();
    losses.checkNothingElseWasLost();
    fileFaults.checkNoOtherFileWasMissed();
    closeAndAwaitProgress();
    await("only the values that a program reads leave a depot", 0, orderedRows::unneeded);
    tell("closing for ever");
    loseTheLastSeals();
    closeAll(Time.FOR_EVER);
    judge();
    if (dice.percent(30)) {
      await("moves end, and what all have saved is dropped", 60_000, moves::leftOver);
      await("every tally node is a copy again", 0, cluster.copies()::notWhole);
    }
    await(
        "a question leaves the catalog",
        0,
        () -> cluster.newestFleet().programs().keySet().stream().filter(QuestionName::isQuestion));
    await("the runs of earlier versions end", 0, versions::leftOver);
    await("a resharding ends", 0, () -> reshardings.leftOver(true));
    await("the old shards are deleted", 0, reshardings::remains);
    scanners.values().forEach(Scanner::checkClock);
    await("every depot says how it closes", 0, this::busyScanners);
    var auditor = new Auditor();
    cluster.depots().values().forEach(auditor::ask);
    await("every depot counts its facts again", 0, auditor::unanswered);
    await("every depot shows its ledger", 0, ledgers::unchecked);
    await(
        "every node has the same answers",
        0,
        () ->
            judges.stream()
                .filter(judge -> !judge.isRemoved())
                .flatMap(judge -> Comparison.differences(cluster, judge)));
  }

  private boolean isCapped() {
    return workload.isBlinded() && seed % 4 == 3;
  }

  private void open(DepotRecord depot) {
    lines.connect(depot);
    var scanner = new Scanner(world, dice.split(), depot);
    scanners.put(depot.name(), scanner);
    scripts.add(new Script(world, dice.split(), shape, workload, scanner));
    changeClock(scanner);
  }

  /** In some runs each depot is set to close manually, and later to the fleet's mode again. */
  private void changeClock(Scanner scanner) {
    var own = new Dice(new SplittableRandom(seed ^ 0xC10C));
    if (own.percent(20)) {
      var last = shape.wallClock() ? OptionalLong.of(own.between(0, 5_000)) : OptionalLong.empty();
      scanner.setClock(
          own.between(0, shape.millis() / 3),
          OptionalLong.empty(),
          () -> scanner.setClock(own.between(0, shape.millis() / 3), last, () -> {}));
    }
  }

  private void addDepot(String depot, Nemesis nemesis) {
    long at = dice.between(0, shape.millis() * 2 / 3);
    world.after(at, nemesis::ambushNewDepot);
    List<String> nodes = SmallFleet.nodes(depot, shape.spares());
    operator.after(
        at,
        new Change.AddSite(depot, nodes, "hash of " + depot),
        _ -> {
          tell(depot + " is added");
          DepotRecord record = cluster.addSite(depot, nodes);
          long delay = dice.upToOneOf(0, shape.millis() / 3);
          record.machines().forEach(machine -> world.after(delay, machine::start));
          open(record);
        });
  }

  /** In addition to the random programs, which seldom share an extract. */
  private void addFamilies() {
    var own = new Dice(new SplittableRandom(~seed));
    if (own.percent(25)) {
      var families = new Families(own.split(), workload);
      IntStream.range(0, own.between(3, 6))
          .forEach(i -> addProgram("f" + i, families::member, own.percent(25)));
    }
  }

  /** In some runs there are programs that give only the answers after a {@code start}. */
  private void addLateStarters() {
    var own = new Dice(new SplittableRandom(seed ^ 0x57A27));
    for (int i = own.percent(25) ? own.between(1, 3) : 0; i > 0; i--) {
      addProgram("s" + i, name -> workload.startingLater(name, own), own.percent(20));
    }
  }

  /** In some runs there are programs whose local work is on the shards. */
  private void addOffloaded() {
    var own = new Dice(new SplittableRandom(seed ^ 0x0FF10AD));
    boolean hasAny = own.percent(15) || seed >= Workload.FIRST_SHARES_SEED;
    for (int i = hasAny ? own.between(1, 3) : 0; i > 0; i--) {
      addProgram("o" + i, name -> workload.offloaded(name, own), own.percent(20));
    }
  }

  /** Other replacements seldom leave a row between two versions. */
  private void addShrinking() {
    if (seed >= Drills.FIRST_LATER_SEED && dice.percent(50)) {
      addProgram(NewVersions.SHRINKING, versions::withLongWindows, false);
    }
  }

  /** If its facts have expired it is left out. */
  private void addUnlessTooLate(Change.AddProgram add) {
    operator.after(
        dice.upToOneOf(0, shape.millis() / 5),
        priorities.draw(add),
        fleet -> {
          Deployment program = requireNonNull(fleet.programs().get(add.name()));
          tell("added " + program);
          var judge = new Judge(cluster, workload, program);
          judges.add(judge);
          subscribers.add(new Subscriber(world, dice.split(), judge, cluster.tallies()));
          priorities.perhapsChange(program);
        },
        _ -> {});
  }

  private void addTally(String name) {
    // Voters that have all restarted wait for every listed tally node, and so cannot confirm this
    // change. A real node is configured first, and once the faults have ended, `up` starts it.
    world.after(
        shape.millis() + UNCONFIRMED_START_MILLIS,
        () -> {
          if (world.machine(name) == null
              && cluster.tallies().stream()
                  .filter(Machine::isUp)
                  .anyMatch(one -> one.node().catalog().current().tallies().contains(name))) {
            tell(name + " is started, though its addition was not confirmed");
            cluster.addTally(name).start();
          }
        });
    operator.after(
        dice.between(0, shape.millis() * 2 / 3),
        new Change.AddTally(name),
        fleet -> {
          tell(name + " is added");
          if (world.machine(name) == null) {
            world.after(dice.upToOneOf(0, shape.millis() / 3), cluster.addTally(name)::start);
          }
          int shard = dice.between(0, fleet.shards().size() - 1);
          var move =
              new Change.PlaceShard(
                  fleet.generation(), shard, List.of(fleet.shards().get(shard).getFirst(), name));
          dice.among(cluster.tallies()).call(node -> node.catalog().propose(move, _ -> {}));
        });
  }

  private void addProgram(
      String name, Function<String, Change.AddProgram> draw, boolean toBeRemoved) {
    addProgram(
        dice.upToOneOf(0, shape.millis() / 3, shape.millis()), draw.apply(name), draw, toBeRemoved);
  }

  private void addProgram(
      long delay,
      Change.AddProgram add,
      Function<String, Change.AddProgram> draw,
      boolean toBeRemoved) {
    String name = add.name();
    operator.after(
        delay,
        priorities.draw(upgrades.draw(workload.compiled(add))),
        fleet -> {
          Deployment program = requireNonNull(fleet.programs().get(name));
          tell("added " + program);
          var judge = new Judge(cluster, workload, program);
          judges.add(judge);
          upgrades.added(program, judge);
          versions.perhapsReplace(program);
          for (int i = dice.between(1, 3); i > 0; i--) {
            subscribers.add(new Subscriber(world, dice.split(), judge, cluster.tallies()));
          }
          if (toBeRemoved) {
            operator.after(
                dice.upToOneOf(100, shape.millis() / 2),
                new Change.RemoveProgram(program.origin()),
                _ -> {
                  tell("removed " + name);
                  if (dice.percent(50)) {
                    seen.merge("names used again", 1L, Long::sum);
                    addProgram(name, draw, false);
                  }
                });
          } else if (dice.percent(25)) {
            suspendAndResume(judge);
          } else {
            priorities.perhapsChange(program);
          }
        },
        fleet -> {
          tell(name + " comes too late for its facts");
          long since = fleet.retention().expiredThrough() + 1;
          addProgram(0, new Change.AddProgram(name, add.source(), since, true), draw, toBeRemoved);
        });
  }

  /** With no quotas at all it is suspended wherever it first does some work. */
  private void suspendAndResume(Judge judge) {
    String name = judge.program().name();
    long delay = dice.upToOneOf(100, shape.millis() / 2);
    judge.expectSuspensionIn(delay);
    setQuotas(
        delay,
        judge.program(),
        0,
        starved -> {
          tell("took the quotas of " + name);
          setQuotas(
              dice.upToOneOf(100, shape.millis() / 2), starved, 1, _ -> tell("resumed " + name));
        });
  }

  /** A tally node may give the program another id meanwhile, and then the call is made again. */
  private void setQuotas(long delay, Deployment program, int quotas, Consumer<Deployment> then) {
    operator.restart(
        delay,
        program,
        later -> new Change.ResumeProgram(program.id(), quotas, later),
        fleet -> {
          if (!(stillRunning(program, fleet) instanceof Deployment now)) {
            return;
          }
          now.versionRuns().stream()
              .filter(run -> run.quotas() != quotas)
              .findFirst()
              .ifPresentOrElse(run -> setQuotas(0, run, quotas, then), () -> then.accept(now));
        },
        fleet -> {
          tell(program.name() + " cannot be resumed, for its facts have expired");
          if (stillRunning(program, fleet) instanceof Deployment now
              && (now.runs().anyMatch(run -> run.quotas() == 0) || quotas > 0)) {
            operator.after(0, new Change.RemoveProgram(program.origin()), _ -> {});
          }
        });
  }

  /** A program whose quotas or lane are changed is removed only if it is stranded. */
  private @Nullable Deployment stillRunning(Deployment program, Fleet fleet) {
    Deployment now = fleet.programs().get(program.name());
    Violation.check(
        now != null || stranded.contains(program.origin()),
        "the catalog has the programs that were added and not removed",
        program.name());
    return now;
  }

  private void demandAnswersDuring(Silence silence) {
    // A newcomer may have to wait for the silent depot, if that is its sponsor.
    List<DepotRecord> others =
        cluster.genesis().fleet().sites().keySet().stream()
            .map(depot -> requireNonNull(cluster.depots().get(depot)))
            .filter(depot -> !depot.equals(silence.depot()))
            .toList();
    await(
        "a silent depot holds up no call at the others",
        3L * shape.millis(),
        () ->
            Stream.concat(
                busyOperator()
                    .filter(_ -> !(silence.isAtTheOnlyOpenSite() && operator.waitsOnlyForNames())),
                scripts.stream()
                    .filter(script -> others.contains(script.depot()) && !script.isDone())
                    .map(script -> script.depot().name())));
    if (!shape.wallClock()) {
      List<Scanner> closing =
          scanners.values().stream()
              .filter(
                  one ->
                      !one.depot().equals(silence.depot())
                          && cluster.isAdmitted(one.depot().name()))
              .toList();
      closing.forEach(scanner -> scanner.close(Workload.LAST, Scanner.ALL_STREAMS, () -> {}));
      await(
          "a silent depot holds up no call at the others",
          0,
          () -> closing.stream().filter(one -> !one.isIdle()).map(one -> one.depot().name()));
    }
    tell("demanding answers");
    List<Subscriber> atEveryNode = subscribeAtEveryNode();
    Silence.Demand demand = silence.demand();
    await(
        "a silent depot delays only the answers that need it",
        0,
        () ->
            atEveryNode.stream()
                .filter(one -> one.isAtOneOf(cluster.tallies()))
                .flatMap(demand::unmetFor));
    await(
        "a silent depot keeps no tally node from serving",
        0,
        () -> cluster.tallies().stream().filter(one -> !Cluster.serves(one)).map(Machine::name));
    atEveryNode.forEach(Subscriber::leave);
    subscribers.removeAll(atEveryNode);
    silence.end();
  }

  private List<Subscriber> subscribeAtEveryNode() {
    var added = new ArrayList<Subscriber>();
    for (Judge judge : judges.stream().filter(judge -> !judge.isRemoved()).toList()) {
      cluster
          .tallies()
          .forEach(
              machine -> added.add(new Subscriber(world, dice.split(), judge, List.of(machine))));
    }
    added.forEach(Subscriber::settleDown);
    subscribers.addAll(added);
    return added;
  }

  /** The voters lose changes that they have confirmed, and then make others. */
  private void loseChanges(Rollback rollback, Losses losses) {
    awaitCalm();
    if (!rollback.isPossible()) {
      return;
    }
    rollback.deafenAllButTheWitness();
    addUnlessTooLate(workload.compiled(workload.program(Rollback.PROGRAM)));
    rollback.change(operator, priorities);
    await(
        "depots that do not hear the catalog hold up no change",
        3L * shape.millis(),
        this::busyOperator);
    world.run(dice.upToOneOf(0, 3_000, 15_000));
    // A program whose removal is lost has to be subscribed to again.
    subscribers.stream().filter(one -> one.judge().isRemoved()).forEach(Subscriber::leave);
    long lost = rollback.putBack(losses);
    await(
        "voters on old disks go on without a silent depot",
        0,
        () -> Stream.of("the catalog").filter(_ -> cluster.newestFleet().version() == lost));
    subscribers.removeIf(one -> one.hasLeft() && !one.judge().isRemoved());
    // News that was on its way can have saved it.
    if (!cluster.newestFleet().programs().containsKey(Rollback.PROGRAM)) {
      addUnlessTooLate(workload.compiled(workload.program(Rollback.PROGRAM)));
    }
    await("a silent depot holds up no call at the others", 3L * shape.millis(), this::busyOperator);
    world.run(dice.upToOneOf(0, 3_000, 15_000));
    rollback.end();
    subscribeAtEveryNode();
    seen.put("confirmed changes lost", rollback.changesLost());
  }

  private void putSiteBack(OldMachines old) {
    awaitCalm();
    if (old.putBack()) {
      world.run(10_000);
      await("a site on old machines stops once it hears a tally node", 0, old::unnoticed);
      world.run(dice.upToOneOf(0, 15_000));
      if (old.bringNewerDisks()) {
        seen.put("sites on old machines", 1L);
      }
    }
  }

  private void awaitCalm() {
    awaitEveryCall();
    await("a resharding moves every run that can move", 0, () -> reshardings.leftOver(false));
    world.run(10_000);
    await("every node serves again", 0, this::unwell);
    await("every tally node is a copy again", 0, cluster.copies()::notWhole);
  }

  private Stream<String> busyOperator() {
    return Stream.of("the operator").filter(_ -> !operator.hasMadeItsChanges());
  }

  private void awaitEveryCall() {
    // The scripts and the operator may have as much of their day left as a day is long.
    await(
        "every call succeeds in the end",
        3L * shape.millis(),
        () ->
            Stream.of(
                    Stream.of("the operator").filter(_ -> !operator.isIdle()),
                    Stream.of("a script").filter(_ -> !scripts.stream().allMatch(Script::isDone)),
                    busyScanners())
                .flatMap(names -> names));
  }

  private void recover() {
    awaitEveryCall();
    long idle = world.steps();
    LongSupplier onLines = lines.stopwatch();
    subscribers.forEach(Subscriber::settleDown);
    // Stragglers arrive, and a failover that had begun runs its course.
    world.run(10_000);
    await("every node serves again", 0, this::unwell);
    scanners.values().forEach(scanner -> scanner.depot().machines().forEach(scanner::probeAt));
    await("every call is answered", 0, this::busyScanners);
    askEveryTallyNode();
    if (cluster.hasLostSite() && cluster.copies().wasAnyLostBeforeWriteOff()) {
      // Labeled answers have taken the place of the lost ones, below every subscriber's cursor.
      List<Subscriber> earlier = List.copyOf(subscribers);
      subscribeAtEveryNode().forEach(one -> one.lookBelow(earlier));
    }
    world.run(5_000);
    awaitRoomOnLines(onLines);
    judges.stream()
        .filter(judge -> !judge.isRemoved())
        .forEach(judge -> judge.expectNoMoreFrom(idle));
  }

  /** An answer cannot come before its rows have crossed. */
  private void awaitRoomOnLines(LongSupplier ofLate) {
    while (ofLate.getAsLong() > CALM_LINE_MILLIS / 5) {
      ofLate = lines.stopwatch();
      world.run(CALM_LINE_MILLIS);
    }
  }

  private void askEveryTallyNode() {
    var open = new TreeSet<String>();
    for (Machine<Node.AtTally> machine : cluster.tallies()) {
      String read = machine.name() + " reads the catalog";
      open.add(read);
      machine.call(
          node ->
              node.catalog()
                  .refresh(
                      fresh ->
                          Violation.check(
                              fresh && open.remove(read), "a healed catalog answers", read)));
      String looked = machine.name() + " looks at the fleet";
      open.add(looked);
      machine.call(node -> node.tally().look(view -> checkView(view, open.remove(looked))));
      for (Deployment program : cluster.newestFleet().programs().values()) {
        String asked = machine.name() + " asks who holds back " + program.name();
        open.add(asked);
        // A preview must change nothing, which the judges see afterwards.
        machine.call(node -> node.tally().held(program, held -> held.ifPresent(this::checkHeld)));
        machine.call(node -> node.tally().usage(program, usage -> checkStops(usage, program)));
        machine.call(
            node ->
                node.tally()
                    .waiting(
                        program,
                        waiting -> {
                          Violation.check(
                              waiting.isPresent() && open.remove(asked),
                              "a healed cluster says who is waited for",
                              asked);
                          waiting.orElseThrow().forEach(this::checkWaiting);
                        }));
      }
    }
    await("every call is answered", 0, open::stream);
  }

  private void checkView(View view, boolean first) {
    Violation.check(first, "a look at the fleet is answered once", view.nodes());
    for (Map<String, TwinView> twins : view.shards()) {
      Violation.check(!twins.isEmpty(), "a healed cluster shows every shard", view.nodes());
      twins.values().forEach(twin -> twin.depots().forEach(this::checkShown));
    }
  }

  private void checkShown(TwinView.Depot shown) {
    DepotRecord depot = cluster.depots().get(shown.name());
    for (int stream = 0; stream < shown.closes().size(); stream++) {
      long through = shown.closes().get(stream).mark().through();
      Violation.check(
          depot != null
              && (through <= depot.closed(stream)
                  || (through == Time.FOR_EVER && cluster.isWrittenOff(depot.name()))),
          "a close that is shown was made",
          shown);
    }
  }

  /** Subscribers hear nothing while the other twin goes on. */
  private void checkStops(Tally.Usage usage, Deployment program) {
    usage.stops().stream()
        .filter(stop -> Lacks.isLoss(stop.reason()))
        .forEach(stop -> cluster.copies().checkLoss(stop.toString(), program));
  }

  private void checkHeld(Tally.Held held) {
    seen.merge("rows shown as held", (long) held.rows().size(), Long::sum);
    held.rows()
        .forEach(row -> Violation.check(!row.awaits().isEmpty(), "a held row awaits a depot", row));
  }

  private void checkWaiting(Tally.Waiting waiting) {
    DepotRecord depot = cluster.depots().get(waiting.depot());
    if (waiting.stream().equals(Tally.Waiting.DISCLOSURE)) {
      // Every other site serves by now, and would have replied.
      Violation.check(
          depot != null && depot.isLost(),
          "no disclosure is overdue in a healed cluster, but at a site that is lost",
          waiting);
      return;
    }
    Violation.check(
        depot != null
            && waiting.through() <= depot.closed(Revisions.NEWEST.streamNumber(waiting.stream()))
            && waiting.through() < waiting.needed(),
        "a depot that is waited for is behind",
        waiting);
  }

  private void closeAndAwaitProgress() {
    // A cap is drawn on in the catalog, which may have no quorum without that node.
    Optional<SilentTally> silent = isCapped() ? Optional.empty() : drills.silentTally();
    if (silent.isPresent()) {
      // That needs the quorum too.
      await(
          "a program that a write-off has stranded goes on or is removed",
          0,
          () -> judges.stream().filter(Simulation::isStranded).map(Judge::program));
      await("every tally node is a copy again", 0, cluster.copies()::notWhole);

      silent.get().begin();
    }
    long through = shape.wallClock() ? world.wallMillis() : Workload.LAST + dice.between(1, 5);
    tell("closing through " + through);

    if (!shape.wallClock()) {
      closeAll(through);
    }
    silent.ifPresent(one -> awaitProgressBeside(one, through));
    await("every seal closes", 0, () -> subscribers.stream().filter(one -> one.awaits(through)));
  }

  private void awaitProgressBeside(SilentTally silent, long through) {
    List<Subscriber> atEveryNode = subscribeAtEveryNode();
    await(
        "a silent tally node delays no answer at the others",
        0,
        () ->
            atEveryNode.stream()
                .filter(one -> one.isAtOneOf(silent.others()) && one.awaits(through)));
    silent.end();
    await("every node serves again", 0, this::unwell);
    seen.put("tally nodes silent while depots closed", 1L);
  }

  /** No later seal can make up for these. */
  private void loseTheLastSeals() {
    if (seed % 4 == 3) {
      world.after(
          1_000, world.network().lose(message -> LinkText.isSeal(message.topic(), message.body())));
    }
  }

  private void closeAll(long through) {
    scanners.values().forEach(scanner -> scanner.close(through, Scanner.ALL_STREAMS, () -> {}));
    await("every depot closes", 0, this::busyScanners);
  }

  private void judge() {
    scanners.values().forEach(Scanner::checkNothingMadeUp);
    List<Judge> running = judges.stream().filter(judge -> !judge.isRemoved()).toList();
    Violation.check(
        running.size()
            == cluster.newestFleet().programs().keySet().stream()
                .filter(name -> !QuestionName.isQuestion(name))
                .count(),
        "the catalog has the programs that were added and not removed");
    running.stream().filter(Judge::mayHaveLostAnswers).forEach(judge -> judge.seals().forget());
    subscribeAtEveryNode();
    subscribers.forEach(Subscriber::settleDown);
    judges.forEach(Judge::checkWhatCame);
    await(
        "every answer comes at every node",
        0,
        () ->
            subscribers.stream()
                .filter(one -> !one.judge().isRemoved())
                .flatMap(
                    one ->
                        Stream.concat(
                                one.judge().model().stream(), one.judge().delivered().stream())
                            .filter(one::lacks)
                            .map(row -> row + " is missing for " + one)));
    for (Subscriber one : subscribers) {
      List<Judge.Row> lacking = one.judge().isRemoved() ? one.lacking().toList() : List.of();
      Violation.check(lacking.isEmpty(), "progress is honest", lacking, one);
    }
    // Time for an answer too many.
    world.run(2_000);
    judges.forEach(Judge::checkWhatCame);
    await(
        "every seal's evidence is at every node",
        0,
        () ->
            cluster.tallies().stream()
                .filter(
                    machine ->
                        !running.stream()
                            .allMatch(judge -> judge.seals().areAllAt(machine.node().tally())))
                .map(Machine::name));
    seen.put(
        "answers on part of the history", running.stream().mapToLong(Judge::answersOnPart).sum());
    seen.put(
        "answers that caught up", running.stream().mapToLong(Judge::answersThatCaughtUp).sum());
    seen.put("answers", running.stream().mapToLong(judge -> judge.model().size()).sum());
  }

  private Stream<String> busyScanners() {
    return scanners.values().stream()
        .filter(scanner -> !scanner.isIdle())
        .map(scanner -> scanner.depot().name());
  }

  private Stream<String> unwell() {
    return cluster.machines().stream()
        .filter(machine -> !Cluster.serves(machine))
        .map(
            machine ->
                machine.name() + " " + (machine.isUp() ? machine.node().health() : "is down"));
  }

  /** Runs until nothing is left over. */
  private void await(String promise, long extraMillis, Supplier<Stream<?>> leftOver) {
    long end = world.now() + PATIENCE_MILLIS + extraMillis;
    LongSupplier onLines = lines.stopwatch();
    while (leftOver.get().findAny().isPresent()) {
      if (world.now() >= end + onLines.getAsLong()) {
        throw new Violation(
            promise, Stream.concat(leftOver.get().limit(4), unwell().limit(4)).toArray());
      }
      removeStrandedPrograms();
      world.run(LOOK_MILLIS);
    }
  }

  /** As the runbook says, once a program has had ample time to go on by itself. */
  private void removeStrandedPrograms() {
    for (Deployment program : cluster.newestFleet().programs().values()) {
      if (program.isStranded() && stranded.add(program.origin())) {
        seen.merge("programs stranded by a table", 1L, Long::sum);
        operator.after(0, new Change.RemoveProgram(program.origin()), _ -> {});
      }
    }
    for (Judge judge : judges) {
      if (!isStranded(judge)) {
        strandedLooks.remove(judge.program().origin());
      } else if (strandedLooks.merge(judge.program().origin(), 1L, Long::sum)
          == STRANDED_MILLIS / LOOK_MILLIS) {
        tell(judge.program().name() + " cannot be rebuilt without the site that is written off");
        seen.merge("programs stranded by a write-off", 1L, Long::sum);
        Deployment run = judge.strandedRuns().getFirst();
        operator.<Long>call(
            0,
            (node, done) -> node.tally().savedProgress(run, done),
            _ -> true,
            progress -> {
              judge.checkCannotGoOn(run, progress);
              stranded.add(run.origin());
              operator.after(0, new Change.RemoveProgram(run.origin()), _ -> {});
            });
      }
    }
  }

  private static boolean isStranded(Judge judge) {
    return (judge.mayHaveLostAnswers() || judge.hasMissedASite())
        && !judge.strandedRuns().isEmpty();
  }

  private void tell(String what) {
    out.accept("%7d %s".formatted(world.now(), what));
  }

  private Report report(Optional<Throwable> failure) {
    Fleet fleet = cluster.newestFleet();
    Collection<DepotRecord> depots = cluster.depots().values();
    seen.put("steps", world.steps());
    seen.put("seconds", world.now() / 1000);
    seen.put("messages", world.network().messages());
    seen.put("facts", depots.stream().mapToLong(depot -> depot.facts().size()).sum());
    seen.put("seals", judges.stream().mapToLong(judge -> judge.seals().count()).sum());
    seen.put("programs added", (long) judges.size());
    seen.put("programs removed", judges.stream().filter(Judge::isRemoved).count());
    seen.put("suspensions told", judges.stream().mapToLong(Judge::suspensions).sum());

    seen.put("expiries told", judges.stream().mapToLong(Judge::expiries).sum());
    seen.put(
        "tally nodes joined",
        fleet.tallies().stream()
            .filter(node -> !cluster.genesis().fleet().tallies().contains(node))
            .count());
    seen.putAll(moves.counts());
    seen.putAll(fileCounts);
    seen.put("tally disks lost in turn while facts expire", cluster.copies().lostInTurn());
    seen.putAll(cluster.expiries().counts());
    seen.put("depots joined", (long) fleet.sites().size() - shape.depots());
    seen.put("pairs changed", fleet.sites().values().stream().mapToLong(Site::epoch).sum());
    seen.put(
        "twins replaced",
        cluster.fleets().values().stream().map(Fleet::shards).distinct().count() - 1);
    sharing.report(seen);
    priorities.report(seen);
    upgrades.report(seen);
    growth.report(seen);
    versions.report(seen);
    seen.put(
        "answers of later versions",
        judges.stream().mapToLong(Judge::answersOfLaterVersions).sum());
    turnover.report(seen);
    reshardings.report(seen);
    drills.report(seen);
    if (cluster.hasLostSite()) {
      seen.put("answers labeled", judges.stream().mapToLong(Judge::labeledAnswers).sum());
    }
    seen.put("catalogs salvaged", Losses.salvages(fleet));
    var fired = new TreeMap<String, Long>();
    world
        .fired()
        .forEach(
            (fault, count) ->
                fired.put(fault.name().toLowerCase(Locale.ROOT).replace('_', ' '), count));
    return new Report(seed, shape, failure, fired, seen, world.trace());
  }
}
