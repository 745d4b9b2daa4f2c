package dev.tallymark.flink;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.run.Census;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.Footprint;
import dev.tallymark.bench.run.Listener;
import dev.tallymark.bench.run.Loader;
import dev.tallymark.bench.run.Report;
import dev.tallymark.bench.run.Rival;
import dev.tallymark.bench.run.RivalBench;
import dev.tallymark.bench.run.Run;
import dev.tallymark.bench.run.Settings;
import dev.tallymark.bench.run.Timetable;
import dev.tallymark.bench.run.Uplink;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Geography;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.flink.job.Job;
import dev.tallymark.flink.job.Tuning;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.core.execution.JobClient;

/** Kafka and one Flink job, under the benchmark. In its report the brokers stand for the depots. */
final class FlinkRival implements Rival {
  /** A backlog in Kafka would let partitions drift apart, and Flink's state grow with the gap. */
  private static final long LOADING_LEAD = Duration.ofMinutes(20).toMillis();

  private final Brokers brokers;
  private final Session session;
  private final Subscriber subscriber = new Subscriber();
  private final Map<String, DepotProducer> depots = new LinkedHashMap<>();
  private final Cluster cluster;
  private final JobClient job;
  private final Optional<JobClient> rehearsal;
  private double checkpointCpuSeconds;

  /** Returns when the job runs. */
  FlinkRival(Settings settings, Tuning tuning, Brokers brokers, Session session) throws Exception {
    this.brokers = brokers;
    this.session = session;
    Geography geography = new Traffic(settings.profile()).geography();
    List<String> names = geography.depots();
    cluster =
        new Cluster(
            "",
            "",
            Optional.empty(),
            Stream.concat(session.nodes().stream(), names.stream().map(FlinkRival::site)).toList(),
            tuning.parallelism(),
            Optional.empty());
    brokers.createTopics(names.size());
    session.awaitWorkers(1);
    List<Program> analysts = RivalBench.crowdOf(settings);
    job =
        session.submit(
            new Job(brokers.addresses(), geography, subscriber.port(), tuning, analysts),
            settings.programs());
    session.awaitSlotsTaken();
    session.startSpare();
    List<ScheduledExecutorService> threads =
        Stream.generate(
                () ->
                    Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().factory()))
            .limit(Math.max(2, settings.senders()))
            .toList();
    for (int i = 0; i < names.size(); i++) {
      depots.put(names.get(i), new DepotProducer(brokers, i, threads.get(i % threads.size())));
    }
    int sinks = tuning.parallelism() * (settings.programs().size() + analysts.size());
    Patience.until("the sinks", () -> subscriber.sinks() == sinks);
    session.awaitWorkers(2);
    // A spare that has never run the job would spend the failover loading classes.
    rehearsal =
        settings.incidents().isEmpty()
            ? Optional.empty()
            : Optional.of(
                session.submit(
                    new Job(
                        brokers.addresses(), geography, new Subscriber().port(), tuning, List.of()),
                    settings.programs()));
    if (rehearsal.isPresent()) {
      session.awaitSlotsTaken();
    }
  }

  /** What one checkpoint of the whole state cost, after the measured seconds. */
  double checkpointCpuSeconds() {
    return checkpointCpuSeconds;
  }

  @Override
  public Cluster cluster() {
    return cluster;
  }

  @Override
  public Loader.Destination destination() {
    return new Loader.Destination() {
      private final AtomicLong lastClose = new AtomicLong(Long.MIN_VALUE);

      @Override
      public Map<String, Long> closeAtLeast(long through) {
        depots.values().forEach(depot -> depot.close(through).join());
        return depots.keySet().stream().collect(Collectors.toMap(name -> name, _ -> through));
      }

      @Override
      public CompletableFuture<?> upload(String depot, List<Fact> facts) {
        return requireNonNull(depots.get(depot)).upload(facts);
      }

      @Override
      public CompletableFuture<?> closeDepot(String depot, long through) {
        lastClose.accumulateAndGet(through, Math::max);
        return requireNonNull(depots.get(depot))
            .close(through)
            .thenCompose(_ -> subscriber.reaches(through - LOADING_LEAD));
      }

      @Override
      public String describe() {
        return "the brokers have " + brokers.diskMib() + " MiB on disk";
      }

      @Override
      public void close() {
        subscriber.reaches(lastClose.get()).join();
      }
    };
  }

  @Override
  public Map<String, Uplink> uplinks(Run run) {
    long untilCancel = run.timetable().measuredFrom() - Timetable.SECOND - Timetable.now();
    rehearsal.ifPresent(
        client ->
            CompletableFuture.delayedExecutor(untilCancel, TimeUnit.MICROSECONDS)
                .execute(() -> client.cancel().join()));
    var uplinks = new LinkedHashMap<String, Uplink>();
    depots.forEach(
        (name, producer) -> uplinks.put(name, new DepotUplink(producer, cluster.site(name), run)));
    return uplinks;
  }

  @Override
  public void listen(String program, Listener.Ear ear) {
    subscriber.listen(program, ear);
  }

  @Override
  public Tiers<Report.Cost> meter(long from, long until) throws IOException, InterruptedException {
    Timetable.sleepUntil(from);
    Processes.Usage ingest = Processes.usage(brokers.nodes());
    Processes.Usage evaluation = Processes.usage(session.nodes());
    Timetable.sleepUntil(until);
    Processes.Usage ingestAfter = Processes.usage(brokers.nodes());
    Processes.Usage evaluationAfter = Processes.usage(session.nodes());
    return new Tiers<>(
        Processes.cost(ingest, ingestAfter), Processes.cost(evaluation, evaluationAfter));
  }

  @Override
  public Tiers<Footprint.Role> footprint() throws IOException, InterruptedException {
    Processes.Usage before = Processes.usage(session.nodes());
    session.checkpoint(job);
    checkpointCpuSeconds = Processes.usage(session.nodes()).secondsSince(before);
    return new Tiers<>(
        Processes.footprint(brokers.nodes(), brokers.diskMib()),
        Processes.footprint(session.nodes(), session.diskMib()));
  }

  @Override
  public Census census(long spanMillis) {
    List<Long> counts = depots.values().stream().map(DepotProducer::facts).toList();
    return Census.of(
        counts.stream().mapToLong(Long::longValue).sum(), counts.getFirst(), spanMillis, 0);
  }

  /** A depot has no process here. It is in the cluster to be given its pauses. */
  private static Cluster.Node site(String depot) {
    return new Cluster.Node(
        depot, Optional.of(depot), false, "", "", Optional.empty(), Optional.empty(), List.of());
  }
}
