package dev.tallymark.bench.run;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.programs.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * One run on a {@link Rival}, with the history, timetable, waits and check of a {@link Bench}. The
 * programs run while the history is loaded, and owe the answers that come after it.
 */
public final class RivalBench {
  private static final long POLL_MILLIS = 50;

  private final Settings settings;
  private final Rival rival;
  private final Sample sample;
  private final Loader.Loaded history;
  private final Timetable timetable;
  private final Run run;
  private final WaitRecorder waits;
  private final List<Analyst> everyone = new ArrayList<>();

  /** Loads the history. {@code records} is an empty directory, for the facts that were sent. */
  public RivalBench(Settings settings, Rival rival, Path home, Path records) throws IOException {
    this.settings = settings;
    this.rival = rival;
    sample = new Sample(settings);
    List<Program> crowd = crowdOf(settings);
    try (var loader = new Loader(settings, rival.destination())) {
      history = loader.load();
    }
    timetable = new Timetable(settings, history.until() + 1, new ClockOffsets());
    var pauses = new Pauses(settings.pauses(), settings.seed(), rival.cluster());
    run =
        new Run(
            settings,
            rival.cluster(),
            timetable,
            pauses,
            new Ledger(records),
            new Totals(),
            sample);
    waits = new WaitRecorder(run);
    crowd.forEach(program -> listen(program, Analyst.Role.CROWD));
    for (String name : settings.programs()) {
      listen(Workload.program(name, home), Analyst.Role.NAMED);
    }
  }

  /** The analysts' programs of a run. None is replaced. */
  public static List<Program> crowdOf(Settings settings) {
    return settings
        .crowd()
        .map(crowd -> new Programs(settings.profile(), crowd.shapes()).take(crowd.programs()))
        .orElse(List.of());
  }

  public Report run() throws IOException, InterruptedException, ExecutionException, SQLException {
    timetable.warmUp();
    long through = timetable.through(timetable.lastClose());
    Future<Rival.Tiers<Report.Cost>> costs;
    Future<Double> clientCores;
    long end;
    try (var beside = Executors.newCachedThreadPool()) {
      costs = beside.submit(() -> rival.meter(timetable.meteredFrom(), timetable.measuredUntil()));
      clientCores = beside.submit(run::clientCores);
      List<Future<Incident>> incidents = run.startFaults(beside);
      new Scanners(history.rest(), timetable, rival.uplinks(run)).play(() -> false);
      end = timetable.eventTime(Math.min(Timetable.now(), timetable.lastUpload()));
      long deadline = Timetable.now() + Bench.DRAIN;
      while (Timetable.now() < deadline
          && (run.totals().open().sum() > 0 || !behind(through).isEmpty())) {
        Thread.sleep(POLL_MILLIS);
      }
      for (Future<Incident> incident : incidents) {
        incident.get();
      }
    }
    List<String> behind = behind(through);
    Rival.Tiers<Footprint.Role> footprint = rival.footprint();
    var judge = new CrowdJudge(run, everyone, waits);
    everyone.forEach(waits::finish);
    judge.check(sample, history, end);
    long from = settings.history().from();
    var fleet =
        new FleetReport(
            rival.census(end - from),
            Optional.empty(),
            Map.of(),
            Optional.empty(),
            waits.progress(),
            List.of(),
            behind,
            judge.crowd(everyone.size(), 0),
            Optional.empty(),
            clientCores.get(),
            Footprint.of(end - from, footprint.ingest(), footprint.evaluation()),
            List.of(),
            Optional.empty(),
            List.of(),
            sample.text());
    return run.report(judge.named(), costs.get().ingest(), costs.get().evaluation(), fleet);
  }

  private void listen(Program program, Analyst.Role role) {
    var analyst = new Analyst(program, role, timetable, sample, waits);
    analyst.accepted(new Deployer.Terms(0, history.until(), "watermark"));
    everyone.add(analyst);
    rival.listen(program.name(), analyst);
  }

  private List<String> behind(long through) {
    return everyone.stream()
        .filter(one -> one.mayStillHear(through))
        .map(one -> one.program().name())
        .toList();
  }
}
