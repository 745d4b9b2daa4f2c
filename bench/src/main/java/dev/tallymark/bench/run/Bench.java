package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.traffic.Traffic;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** One run, against a fleet that is up, has a manual clock, and has never been given a fact. */
public final class Bench {

  static final long DRAIN = 120 * Timetable.SECOND;

  private final Settings settings;
  private final Cluster cluster;
  private final Pauses pauses;
  private final Ledger ledger;
  private final List<Workload> workloads = new ArrayList<>();
  private final Map<String, String> coordination = new HashMap<>();
  private final Totals totals = new Totals();
  private final List<Http> threads = new ArrayList<>();

  /** {@code records} is an empty directory, for what was sent and heard. */
  public Bench(Settings settings, Cluster cluster, Path home, Path records) throws IOException {
    this.settings = settings;
    this.cluster = cluster;
    pauses = new Pauses(settings.pauses(), settings.seed(), cluster);
    ledger = new Ledger(records);
    for (String name : settings.programs()) {
      workloads.add(Workload.named(name, home));
    }
  }

  public Report run() throws IOException, InterruptedException, ExecutionException, SQLException {
    var traffic = new Traffic(settings.profile());
    Run run;
    Future<Meter> first;
    Future<Meter> last;
    Optional<Recovery> recovery = Optional.empty();
    Optional<Analysts> analysts =
        settings.crowd().map(crowd -> new Analysts(crowd, settings, cluster, this::thread));
    Future<List<Footprint>> growth;
    try (ledger;
        var beside = Executors.newCachedThreadPool()) {
      Http control = thread(1);
      workloads.forEach(workload -> deploy(control, workload));
      Map<String, List<Listener>> listeners = listen();
      analysts.ifPresent(Analysts::deploy);
      traffic.peek();
      var timetable = new Timetable(settings);
      run = new Run(settings, cluster, timetable, pauses, ledger, totals);
      // A reading costs each node more than a close does, so neither falls in the measured time.
      first = beside.submit(() -> Meter.readAt(timetable.meteredFrom(), control, cluster));
      last = beside.submit(() -> Meter.readAt(timetable.measuredUntil(), control, cluster));
      growth = beside.submit(() -> Footprint.watch(control, run));
      Optional<Future<?>> changing =
          analysts.map(crowd -> beside.submit(() -> crowd.comeAndGo(timetable)));
      Map<String, Gateway> gateways = Gateway.forEachDepot(run, this::thread);
      var uplinks = new LinkedHashMap<String, Uplink>(gateways);
      Optional<Future<Recovery>> recovering = Optional.empty();
      if (settings.outage().isPresent()) {
        Outage outage = settings.outage().get();
        var backlog = new Backlog(requireNonNull(gateways.get(outage.depot())), outage, run);
        uplinks.put(outage.depot(), backlog);
        var watch = new OutageWatch(outage, run, control, () -> progress(listeners));
        recovering =
            Optional.of(beside.submit(() -> watch.follow(beside.submit(backlog::release))));
      }
      List<Future<Incident>> incidents = run.play(traffic, uplinks, beside);
      drain(listeners, timetable.through(timetable.lastClose()));
      if (analysts.isPresent()) {
        changing.orElseThrow().get();
        analysts.get().drain(timetable.through(timetable.lastClose()));
      }
      for (Future<Incident> incident : incidents) {
        incident.get();
      }
      if (recovering.isPresent()) {
        recovery = Optional.of(recovering.get().get());
      }
      // A large fleet takes longer to ask than to drain, and a closed client never replies.
      last.get();
      growth.get();
      threads.forEach(Http::close);
    }
    try (Judge judge = run.judge()) {
      Optional<CrowdJudge> crowd = analysts.map(all -> new CrowdJudge(run, all));
      Report report =
          run.report(
              judge,
              workloads,
              coordination,
              last.get().since(first.get(), Cluster.Node::isAtDepot),
              last.get().since(first.get(), Cluster.Node::isTally),
              answer -> crowd.ifPresent(one -> one.ofMainJob(answer)));
      return report.with(
          recovery,
          crowd.isPresent() ? Optional.of(crowd.get().check(judge)) : Optional.empty(),
          growth.get());
    }
  }

  private Http thread(int connections) {
    threads.add(new Http(cluster, connections));
    return threads.getLast();
  }

  private void deploy(Http http, Workload workload) {
    String url =
        cluster.tallies().getFirst().url() + "/v1/programs/" + workload.name() + "?since=0";
    Http.Reply reply = http.ask(HttpMethod.PUT, url, workload.source()).join();
    if (reply.status() / 100 != 2) {
      throw new IllegalStateException(
          workload.name() + " could not be added: " + reply.status() + " " + reply.body());
    }
    coordination.put(
        workload.name(), reply.json().findValue("outputs").findValue("coordination").asString());
  }

  private Map<String, List<Listener>> listen() {
    var listeners = new HashMap<String, List<Listener>>();
    for (Cluster.Node node : cluster.tallies().stream().limit(settings.attach()).toList()) {
      for (Workload workload : workloads) {
        // A thread each, so that reading one program's answers is not another's wait.
        var listener =
            new Listener(
                thread(1),
                List.of(node),
                workload.name(),
                answer -> ledger.add(Ledger.answersOf(workload.name()), answer.line()));
        listeners.computeIfAbsent(workload.name(), _ -> new ArrayList<>()).add(listener);
      }
    }
    return listeners;
  }

  /** How far every program has said that there is nothing more, at one node at least. */
  private static long progress(Map<String, List<Listener>> listeners) {
    return listeners.values().stream()
        .mapToLong(
            ofProgram -> ofProgram.stream().mapToLong(Listener::progress).max().orElseThrow())
        .min()
        .orElseThrow();
  }

  /** Waits until each program has said that there is nothing more, at one node at least. */
  private void drain(Map<String, List<Listener>> listeners, long through)
      throws InterruptedException {
    long deadline = Timetable.now() + DRAIN;
    while (Timetable.now() < deadline
        && (totals.open().sum() > 0 || progress(listeners) < through)) {
      Thread.sleep(50);
    }
    listeners.values().forEach(ofProgram -> ofProgram.forEach(Listener::stop));
  }
}
