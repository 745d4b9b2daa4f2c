package dev.tallymark.bench.run;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Selection;
import dev.tallymark.bench.traffic.Traffic;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;

/**
 * One run of {@code missing} on a fleet that a {@link Loader} has filled up to the settings'
 * origin: first the backfill, and then the wait. It can be run again on the same fleet.
 *
 * <p>Nobody could keep a ledger of two billion facts. So the facts of a random sample of bags are
 * made again from the seed, and every answer about their parcels is checked.
 */
public final class HistoryBench implements Listener.Ear {
  private static final String PROGRAM = "missing";
  private static final long BETWEEN_LINES = 10 * Timetable.SECOND;

  private final Settings settings;
  private final Cluster cluster;
  private final int oneBagIn;
  private final Workload workload;
  private final Ledger ledger;
  private final long closed;
  private final List<Http> threads = new ArrayList<>();
  private final Set<String> sampled = new HashSet<>();
  private final Map<String, Heard> sinceOrigin = new HashMap<>();
  private final LongAdder heard = new LongAdder();
  private volatile long progress = Long.MIN_VALUE;
  private volatile Optional<String> suspension = Optional.empty();

  /** {@code records} is an empty directory. */
  public HistoryBench(Settings settings, Cluster cluster, int oneBagIn, Path home, Path records)
      throws IOException {
    this.settings = settings;
    this.cluster = cluster;
    this.oneBagIn = oneBagIn;
    workload = Workload.named(PROGRAM, home);
    ledger = new Ledger(records);
    closed = settings.profile().closableAt(settings.origin());
  }

  public Report run() throws IOException, InterruptedException, ExecutionException, SQLException {
    sample();
    var traffic = new Traffic(settings.profile(), Selection.after(settings.origin()));
    traffic.peek();
    Http control = thread(2);
    long start = Timetable.now();
    boolean added =
        control
                .insist(
                    HttpMethod.PUT,
                    cluster.tallies(),
                    "/v1/programs/" + PROGRAM + "?since=0",
                    workload.source())
                .join()
                .status()
            == 201;
    List<Listener> listeners =
        cluster.tallies().stream()
            .limit(settings.attach())
            .map(node -> new Listener(thread(1), List.of(node), PROGRAM, this))
            .toList();
    await(closed, Long.MAX_VALUE);
    double backfill = (Timetable.now() - start) / 1e6;
    System.err.printf(Locale.ROOT, "%s is current after %.1f s%n", PROGRAM, backfill);

    var timetable = new Timetable(settings);
    var run =
        new Run(
            settings,
            cluster,
            timetable,
            new Pauses(settings.pauses(), settings.seed(), cluster),
            ledger,
            new Totals());
    long through = timetable.through(timetable.lastClose());
    Meter first;
    Meter last;
    long facts;
    try (ledger;
        var beside = Executors.newCachedThreadPool()) {
      Future<Meter> before =
          beside.submit(() -> Meter.readAt(timetable.meteredFrom(), control, cluster));
      Future<Meter> after =
          beside.submit(
              () ->
                  Meter.readAt(timetable.measuredUntil() + Timetable.SECOND / 4, control, cluster));
      run.play(traffic, new LinkedHashMap<>(Gateway.forEachDepot(run, this::thread)), beside);
      long deadline = Timetable.now() + Bench.DRAIN;
      await(through, deadline);
      while (run.totals().open().sum() > 0 && Timetable.now() < deadline) {
        Thread.sleep(50);
      }
      listeners.forEach(Listener::stop);
      first = before.get();
      last = after.get();
      facts = progress < through ? 0 : Census.facts(control, cluster.tallies(), through);
      threads.forEach(Http::close);
    }
    try (Judge judge = run.judge()) {
      Report.Outcome outcome = outcome(run, judge);
      long copies =
          last.readings().keySet().stream()
              .filter(node -> node.isAtDepot() && !node.spare())
              .count();
      double bytes =
          last.total("disk_bytes", node -> node.isAtDepot() && !node.spare())
              * (double) settings.depots()
              / copies;
      return run.report(
              judge,
              List.of(),
              Map.of(),
              last.since(first, Cluster.Node::isAtDepot),
              last.since(first, Cluster.Node::isTally),
              _ -> {})
          .with(
              new HistoryReport(
                  settings.origin() / 3.6e6,
                  facts,
                  bytes / facts,
                  Footprint.of(through, last),
                  added,
                  backfill,
                  heard.sum() / listeners.size(),
                  oneBagIn,
                  sampled.size(),
                  outcome));
    }
  }

  @Override
  public void answer(Heard answer) {
    heard.increment();
    if (sampled.contains(answer.row().substring(0, answer.row().indexOf(' ')))) {
      ledger.add(Ledger.answersOf(PROGRAM), answer.line());
    }
    if (answer.need().orElseThrow() > closed) {
      synchronized (sinceOrigin) {
        sinceOrigin.putIfAbsent(answer.row(), answer);
      }
    }
  }

  @Override
  public synchronized void progress(long through) {
    progress = Math.max(progress, through);
  }

  @Override
  public void suspended(String reason) {
    suspension = Optional.of(reason);
  }

  /** The run's own facts go into the ledger as they are acknowledged, all of them. */
  private void sample() {
    var lines = new StringBuilder();
    new Traffic(settings.profile(), Selection.sample(oneBagIn))
        .until(
            settings.origin(),
            upload -> {
              for (Fact fact : upload.facts()) {
                if (fact instanceof Fact.Scan scan) {
                  sampled.add(scan.parcel());
                  scan.appendLine(lines.append("0\t"));
                }
              }
              ledger.add("scan", lines);
              lines.setLength(0);
            });
  }

  private void await(long through, long deadline) throws InterruptedException {
    long line = Timetable.now() + BETWEEN_LINES;
    while (progress < through && Timetable.now() < deadline) {
      if (suspension.isPresent()) {
        throw new IllegalStateException(PROGRAM + " was suspended: " + suspension.get());
      }
      if (Timetable.now() >= line) {
        line += BETWEEN_LINES;
        System.err.printf(
            Locale.ROOT,
            "%s is at hour %.1f, with %d answers%n",
            PROGRAM,
            Math.max(0, progress) / 3.6e6,
            heard.sum());
      }
      Thread.sleep(20);
    }
  }

  private Report.Outcome outcome(Run run, Judge judge) throws SQLException {
    var waits = new Waits(run.timetable(), run.pauses(), cluster, run.totals().timeline());
    sinceOrigin
        .values()
        .forEach(
            answer ->
                waits.add(
                    new Judge.Expected(
                        answer.need(), 0, OptionalLong.of(answer.arrival()), answer.depots())));
    return new Report.Outcome(
        "fleet", judge.check(workload, _ -> {}).withEarly(waits.early()), waits.summary());
  }

  private Http thread(int connections) {
    threads.add(new Http(cluster, connections));
    return threads.getLast();
  }
}
