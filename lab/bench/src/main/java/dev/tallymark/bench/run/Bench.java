package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * One run. It loads what the fleet lacks of the history, and plays the traffic on from there. While
 * that goes on it deploys the programs, waits until they are live, warms up and measures.
 */
public final class Bench {
  /** How long after the last close its answers are waited for. */
  static final long DRAIN = 120 * Timetable.SECOND;

  /** A lost machine may cost a figure, but it must not keep the answers from being checked. */
  private static final long READINGS = 60 * Timetable.SECOND;

  private static final long POLL_MILLIS = 100;
  private static final long BETWEEN_LINES = 15 * Timetable.SECOND;

  /** By this second the depots close by their own clocks, if they are to. */
  private static final long HANDED_OVER = 6;

  /** The check of more can take minutes, so their figures are also printed before it. */
  private static final int PROGRAMS_OF_A_QUICK_CHECK = 100;

  private final Settings settings;
  private final Cluster cluster;
  private final EarlierRuns earlierRuns;
  private final Sample sample;
  private final List<Program> named = new ArrayList<>();
  private final List<Http> threads = new CopyOnWriteArrayList<>();
  private final ExecutorService beside =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final Http control;
  private final Loader.Loaded history;
  private final Timetable timetable;
  private final Run run;
  private final WaitRecorder waits;
  private final Analysts analysts;
  private final Map<String, Gateway> gateways;
  private final Optional<Backlog> backlog;
  private final Scanners scanners;
  private volatile boolean over;
  private long nextLine = Timetable.now() + BETWEEN_LINES;

  /** Loads the history. {@code records} is an empty directory, for the facts that were sent. */
  public Bench(
      Settings settings, Path clusterFile, Path home, Path records, Surroundings surroundings)
      throws IOException, InterruptedException {
    this.settings = settings;
    cluster = Cluster.read(clusterFile).startingWith(surroundings.environment());
    earlierRuns = new EarlierRuns(clusterFile);
    sample = new Sample(settings, earlierRuns.read());
    for (String name : settings.programs()) {
      named.add(Workload.program(name, home));
    }
    control = thread(4);
    Analysts.clear(control, cluster, settings.programs());
    var offsets = new ClockOffsets();
    if (settings.wallClock()) {
      offsets.measure(control, cluster.sites());
    }
    if (settings.profile().room()) {
      new Room(settings).load(control, cluster, settings.wallClock());
    }
    try (var loader = new Loader(settings, cluster, Optional.empty())) {
      history = loader.load();
    }
    surroundings.impose(cluster, settings.seed());
    timetable = new Timetable(settings, history.until() + 1, offsets);
    var pauses = new Pauses(settings.pauses(), settings.seed(), cluster);
    run = new Run(settings, cluster, timetable, pauses, new Ledger(records), new Totals(), sample);
    waits = new WaitRecorder(run);
    gateways = Gateway.forEachDepot(run, this::thread);
    var uplinks = new LinkedHashMap<String, Uplink>(gateways);
    backlog =
        settings
            .outage()
            .map(outage -> new Backlog(requireNonNull(gateways.get(outage.depot())), outage, run));
    backlog.ifPresent(held -> uplinks.put(settings.outage().orElseThrow().depot(), held));
    scanners = new Scanners(history.rest(), timetable, uplinks);
    analysts = new Analysts(run, sample, waits, this::thread);
  }

  public Report run(CallCentre callCentre)
      throws IOException, InterruptedException, ExecutionException, SQLException {
    // A depot that went on closing with no scanners would leave a hole in the history.
    var onExit = new Thread(this::stopClocks);
    Runtime.getRuntime().addShutdownHook(onExit);
    Future<?> playing = start(() -> scanners.play(() -> settings.wallClock() && !over));
    Future<List<Footprint>> growth = beside.submit(() -> Footprint.watch(control, run));
    if (settings.wallClock()) {
      var _ = start(() -> timetable.offsets().follow(control, cluster.sites(), () -> over));
      Timetable.sleepUntil(timetable.second(HANDED_OVER));
    }
    BurstReport burst = deployAndBackfill(playing);
    timetable.warmUp();
    Future<List<EarlierRuns.Layer>> peak = beside.submit(this::addPeak);
    System.err.println("measuring from " + Instant.ofEpochMilli(timetable.measuredFrom() / 1000));

    // A reading costs each node more than a close does, so neither falls in the measured time.
    Future<Meter> first =
        beside.submit(() -> Meter.readAt(timetable.meteredFrom(), control, cluster));
    Future<Meter> last =
        beside.submit(
            () -> Meter.readAt(timetable.measuredUntil() + Timetable.SECOND / 4, control, cluster));
    Future<Double> clientCores = beside.submit(run::clientCores);
    var pending = new ArrayList<Future<?>>(run.startFaults(beside));
    pending.add(beside.submit(analysts::comeAndGo));
    Http telephones = thread(CallCentre.connectionsToANode());
    pending.add(start(() -> callCentre.ask(run, telephones, history.until())));
    Optional<Future<Recovery>> recovering = backlog.map(this::watchOutage);
    await("measuring", timetable.second(timetable.lastClose()), playing::isDone);
    long endOfCalls = Timetable.now() + DRAIN;
    List<String> behind = new ArrayList<>();
    for (Future<?> task : pending) {
      if (awaited("a fault or a call", task, endOfCalls).isEmpty()) {
        behind.add("a fault or a call did not end");
      }
    }
    long through = timetable.through(timetable.lastClose());
    await("draining", Timetable.now() + DRAIN, () -> analysts.behind(through).isEmpty());
    analysts.behind(through).stream().map(this::lagOf).forEach(behind::add);
    analysts.everyone().forEach(Analyst::stopListening);
    stopClocks();
    Runtime.getRuntime().removeShutdownHook(onExit);
    over = true;
    playing.get();
    long end = timetable.eventTime(Math.min(Timetable.now(), timetable.lastUpload()));
    earlierRuns.add(
        new EarlierRuns.Played(
            peak.get().stream().map(layer -> layer.endingAt(end)).toList(),
            end,
            through + settings.profile().disorder() + 1));
    await("last acks", Timetable.now() + DRAIN, () -> run.totals().open().sum() == 0);
    long span = through - settings.history().from();
    long endOfReadings = Timetable.now() + READINGS;
    Future<List<CloseSteps.Row>> steps =
        beside.submit(() -> settings.wallClock() ? CloseSteps.read(control, run) : List.of());
    Future<Census> census = beside.submit(() -> Census.take(control, cluster, span));
    Future<Footprint> footprint =
        beside.submit(() -> Footprint.read(end - settings.history().from(), control, cluster));
    var measured =
        new Measured(
            burst,
            awaited("the first costs", first, endOfReadings).orElse(Meter.NONE),
            awaited("the last costs", last, endOfReadings).orElse(Meter.NONE),
            clientCores.get(),
            awaited("the growth", growth, endOfReadings).orElse(List.of()),
            awaited("the footprint", footprint, endOfReadings).orElse(Footprint.NONE),
            awaited("the count of facts", census, endOfReadings)
                .orElse(Census.of(0, 0, span, cluster.depots().size())),
            recovering.isEmpty()
                ? Optional.empty()
                : awaited("the recovery", recovering.get(), Timetable.now() + 10 * READINGS),
            awaited("the steps of closes", steps, endOfReadings).orElse(List.of()),
            behind);
    run.wakeLostNodes();
    beside.shutdown();
    // The last pause must end.
    var _ = beside.awaitTermination(10, TimeUnit.SECONDS);
    threads.forEach(Http::close);
    Report report = judge(measured, end);
    callCentre.finish(run);
    return report;
  }

  private static <T> Optional<T> awaited(String what, Future<T> task, long deadline)
      throws InterruptedException {
    try {
      return Optional.of(task.get(deadline - Timetable.now(), TimeUnit.MICROSECONDS));
    } catch (ExecutionException | TimeoutException e) {
      System.err.println("going on without " + what + ": " + e);
      return Optional.empty();
    }
  }

  private BurstReport deployAndBackfill(Future<?> playing) throws InterruptedException {
    Meter before = Meter.read(control, cluster);
    long begun = Timetable.now();
    analysts.deploy(named);
    tell("deployed");
    await(
        "backfill",
        Timetable.now() + settings.patienceSeconds() * Timetable.SECOND,
        () ->
            playing.isDone()
                || analysts.everyone().stream()
                    .allMatch(one -> one.live().isPresent() || one.stopped().isPresent()));
    long ended = Timetable.now();
    BurstReport burst =
        BurstReport.of(
            begun, ended, analysts.everyone(), before, Meter.read(control, cluster), this::isAtHub);
    System.err.println(burst.text());
    return burst;
  }

  private boolean isAtHub(Cluster.Node node) {
    return node.depot().equals(Optional.of(cluster.depots().getFirst()));
  }

  private record Measured(
      BurstReport burst,
      Meter first,
      Meter last,
      double clientCores,
      List<Footprint> growth,
      Footprint footprint,
      Census census,
      Optional<Recovery> recovery,
      List<CloseSteps.Row> closeSteps,
      List<String> behind) {
    Report.Cost costOf(Predicate<Cluster.Node> nodes) {
      return last.since(first, nodes);
    }
  }

  private Report judge(Measured measured, long end)
      throws IOException, InterruptedException, ExecutionException, SQLException {
    var judge = new CrowdJudge(run, analysts.everyone(), waits);
    analysts.everyone().forEach(waits::finish);
    if (analysts.everyone().size() > PROGRAMS_OF_A_QUICK_CHECK) {
      report(measured, judge).figures().forEach(line -> System.err.println("unchecked | " + line));
    }
    judge.check(sample, history, end);
    return report(measured, judge);
  }

  private Report report(Measured measured, CrowdJudge judge) {
    var fleet =
        new FleetReport(
            measured.census,
            settings.wallClock() ? Optional.of(timetable.offsets().text()) : Optional.empty(),
            judge.backfills(),
            Optional.of(measured.burst),
            waits.progress(),
            judge.stopped(),
            measured.behind,
            judge.crowd(settings.crowd().map(Crowd::programs).orElse(0), analysts.deploying()),
            Optional.of(measured.costOf(this::isAtHub)),
            measured.clientCores,
            measured.footprint,
            measured.growth,
            measured.recovery,
            measured.closeSteps,
            sample.text());
    return run.report(
        judge.named(),
        measured.costOf(Cluster.Node::isAtDepot),
        measured.costOf(Cluster.Node::isTally),
        fleet);
  }

  private List<EarlierRuns.Layer> addPeak() throws InterruptedException {
    Timetable.sleepUntil(settings.peak().start(timetable));
    var layers = new ArrayList<EarlierRuns.Layer>();
    for (int number = 1; number < settings.peak().times(); number++) {
      long from = timetable.eventTime(Timetable.now() + 3 * Timetable.SECOND);
      layers.add(new EarlierRuns.Layer(number, from, Long.MAX_VALUE));
      Traffic more = layers.getLast().traffic(settings.profile());
      more.peek();
      scanners.addLayer(more);
    }
    return layers;
  }

  private Future<Recovery> watchOutage(Backlog held) {
    LongSupplier slowest =
        () ->
            analysts.with(Analyst.Role.NAMED).stream()
                .mapToLong(Analyst::promised)
                .min()
                .orElse(Long.MAX_VALUE);
    var watch = new OutageWatch(settings.outage().orElseThrow(), run, control, slowest);
    return beside.submit(() -> watch.follow(beside.submit(held::release)));
  }

  private void stopClocks() {
    if (settings.wallClock()) {
      CompletableFuture.allOf(
              gateways.values().stream()
                  .map(Gateway::stopClock)
                  .toArray(CompletableFuture<?>[]::new))
          .orTimeout(30, TimeUnit.SECONDS)
          .handle((_, _) -> true)
          .join();
    }
  }

  /** Waits for a condition or a deadline, and says now and then how the programs are doing. */
  private void await(String phase, long deadline, BooleanSupplier done)
      throws InterruptedException {
    while (Timetable.now() < deadline && !done.getAsBoolean()) {
      boolean backfill =
          settings.crowd().flatMap(Crowd::intruder).filter(Crowd.Intruder::isBackfill).isPresent();
      for (Analyst intruder : analysts.with(Analyst.Role.INTRUDER)) {
        (backfill && intruder.stopped().isEmpty() ? intruder.live() : intruder.stopped())
            .ifPresent(waits::endIntrusion);
      }
      if (Timetable.now() >= nextLine) {
        nextLine = Timetable.now() + BETWEEN_LINES;
        tell(phase);
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void tell(String phase) {
    long now = Timetable.now();
    List<Analyst> lagging = analysts.behind(timetable.through(timetable.closeDueBy(now) - 2));
    System.err.printf(
        Locale.ROOT,
        "%d s, %s: %d programs, %d suspended or refused, %d behind; %d answers; %d retries; %s%n",
        (now - timetable.second(0)) / Timetable.SECOND,
        phase,
        analysts.everyone().size(),
        analysts.everyone().stream().filter(one -> one.stopped().isPresent()).count(),
        lagging.size(),
        waits.answersSoFar(),
        run.totals().retries().sum(),
        lagging.stream()
            .filter(one -> one.role() == Analyst.Role.NAMED)
            .map(this::lagOf)
            .collect(Collectors.joining(", ")));
    if (!lagging.isEmpty()) {
      System.err.println("  behind: " + BurstReport.countByShape(lagging.stream()));
    }
    waits
        .progress()
        .forEach(
            (group, spread) ->
                System.err.println(Report.row("  so far, progress: " + group, spread)));
    waits
        .takeRecentProgress()
        .forEach((group, spread) -> System.err.println(Report.row("  lately: " + group, spread)));
  }

  private String lagOf(Analyst analyst) {
    long lag = timetable.through(timetable.closeDueBy(Timetable.now())) - analyst.promised();
    return analyst.program().name()
        + (analyst.promised() < settings.history().from()
            ? " has no progress"
            : lag < 3_600_000
                ? " by " + lag / 1000 + " s"
                : String.format(Locale.ROOT, " by %.1f h", lag / 3.6e6));
  }

  private interface Task {
    void run() throws InterruptedException;
  }

  private Future<?> start(Task task) {
    return beside.submit(
        () -> {
          task.run();
          return true;
        });
  }

  private Http thread(int connections) {
    var http = new Http(cluster, connections);
    threads.add(http);
    return http;
  }
}
