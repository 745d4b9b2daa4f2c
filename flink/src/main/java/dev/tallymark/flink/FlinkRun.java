package dev.tallymark.flink;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.Incident;
import dev.tallymark.bench.run.Ledger;
import dev.tallymark.bench.run.Pauses;
import dev.tallymark.bench.run.Report;
import dev.tallymark.bench.run.Run;
import dev.tallymark.bench.run.Settings;
import dev.tallymark.bench.run.Timetable;
import dev.tallymark.bench.run.Totals;
import dev.tallymark.bench.run.Uplink;
import dev.tallymark.bench.run.Workload;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.flink.job.Job;
import dev.tallymark.flink.job.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.flink.core.execution.JobClient;
import org.apache.kafka.clients.producer.Producer;

/** The benchmark's run, against Kafka and Flink. In its report the brokers stand for the depots. */
record FlinkRun(
    Settings settings, List<Program> analysts, Tuning tuning, Brokers brokers, Session session) {
  private static final long DRAIN = 120 * Timetable.SECOND;

  Report run(Path home, Path records) throws Exception {
    var traffic = new Traffic(settings.profile());
    List<String> depots = traffic.geography().depots();
    var cluster =
        new Cluster(
            "",
            "",
            Optional.empty(),
            Stream.concat(session.nodes().stream(), depots.stream().map(FlinkRun::site)).toList(),
            tuning.parallelism(),
            Optional.empty());
    Run run;
    Future<Report.Cost> ingest;
    Future<Report.Cost> evaluation;
    try (var ledger = new Ledger(records);
        var subscriber = new Subscriber(ledger);
        var unread = new Ledger(Files.createDirectory(records.resolve("rehearsal")));
        var understudy = new Subscriber(unread);
        var beside = Executors.newCachedThreadPool()) {
      brokers.createTopics(depots.size());
      session.awaitWorkers(1);
      Function<List<Program>, Job> job =
          some ->
              new Job(brokers.addresses(), traffic.geography(), subscriber.port(), tuning, some);
      session.submit(job.apply(tuning.oneJob() ? analysts : List.of()), settings.programs());
      for (Program program : tuning.oneJob() ? List.<Program>of() : analysts) {
        session.submit(job.apply(List.of(program)), List.of());
      }
      session.awaitSlotsTaken();
      session.startSpare();
      List<Producer<byte[], byte[]>> producers =
          depots.parallelStream().map(_ -> DepotProducer.connect(brokers)).toList();
      int sinks = tuning.parallelism() * (settings.programs().size() + analysts.size());
      Patience.until("the sinks", () -> subscriber.sinksThrough(Long.MIN_VALUE) == sinks);
      session.awaitWorkers(2);
      // A spare that has never run the job would spend the failover loading classes.
      Optional<JobClient> rehearsal =
          settings.incidents().isEmpty()
              ? Optional.empty()
              : Optional.of(
                  session.submit(
                      new Job(
                          brokers.addresses(),
                          traffic.geography(),
                          understudy.port(),
                          tuning,
                          List.of()),
                      settings.programs()));
      if (rehearsal.isPresent()) {
        session.awaitSlotsTaken();
      }
      traffic.peek();

      var timetable = new Timetable(settings);
      run =
          new Run(
              settings,
              cluster,
              timetable,
              new Pauses(settings.pauses(), settings.seed(), cluster),
              ledger,
              new Totals());
      rehearsal.ifPresent(
          client ->
              beside.submit(() -> cancel(client, timetable.measuredFrom() - Timetable.SECOND)));
      ingest = beside.submit(() -> meter(brokers.nodes(), timetable));
      evaluation = beside.submit(() -> meter(session.nodes(), timetable));
      List<Future<Incident>> incidents = run.play(traffic, uplinks(run, depots, producers), beside);
      long last = timetable.through(timetable.lastClose());
      long deadline = Timetable.now() + DRAIN;
      while (Timetable.now() < deadline
          && (run.totals().open().sum() > 0 || subscriber.sinksThrough(last) < sinks)) {
        Thread.sleep(50);
      }
      for (Future<Incident> incident : incidents) {
        incident.get();
      }
    }
    var workloads = new ArrayList<Workload>();
    for (String program : settings.programs()) {
      workloads.add(Workload.named(program, home));
    }
    var coordination = new HashMap<>(Map.of("missing", "fleet", "scans_per_region", "group"));
    for (Program program : analysts) {
      workloads.add(Workload.of(program));
      coordination.put(program.name(), program.shape().family().isMonotone() ? "none" : "fleet");
    }
    return run.report(workloads, coordination, ingest.get(), evaluation.get());
  }

  /** A depot has no process here. It is in the cluster to be given its pauses. */
  private static Cluster.Node site(String depot) {
    return new Cluster.Node(
        depot, Optional.of(depot), false, "", "", Optional.empty(), Optional.empty(), List.of());
  }

  private Map<String, Uplink> uplinks(
      Run run, List<String> depots, List<Producer<byte[], byte[]>> producers) {
    List<ScheduledExecutorService> threads =
        Stream.generate(
                () ->
                    Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().factory()))
            .limit(settings.senders())
            .toList();
    var uplinks = new LinkedHashMap<String, Uplink>();
    for (int i = 0; i < depots.size(); i++) {
      uplinks.put(
          depots.get(i),
          new DepotProducer(
              producers.get(i),
              i,
              run.cluster().site(depots.get(i)),
              threads.get(i % threads.size()),
              run));
    }
    return uplinks;
  }

  private static JobClient cancel(JobClient job, long moment) throws InterruptedException {
    Timetable.sleepUntil(moment);
    job.cancel().join();
    return job;
  }

  /** Over the same seconds as for our nodes. */
  private static Report.Cost meter(List<Cluster.Node> nodes, Timetable timetable)
      throws InterruptedException, IOException {
    Timetable.sleepUntil(timetable.meteredFrom());
    Processes.Usage first = Processes.usage(nodes);
    Timetable.sleepUntil(timetable.measuredUntil());
    return Processes.cost(first, Processes.usage(nodes));
  }
}
