package dev.tallymark.flink;

import dev.tallymark.bench.run.Crowd;
import dev.tallymark.bench.run.History;
import dev.tallymark.bench.run.Incident;
import dev.tallymark.bench.run.Pauses;
import dev.tallymark.bench.run.Peak;
import dev.tallymark.bench.run.Report;
import dev.tallymark.bench.run.RivalBench;
import dev.tallymark.bench.run.Settings;
import dev.tallymark.bench.traffic.Hot;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.flink.job.Questions;
import dev.tallymark.flink.job.Tuning;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.flink.util.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Flink's side alone. The options that it shares with {@code tallymark bench} mean the same. */
@Command(
    name = "flink",
    showDefaultValues = true,
    sortOptions = false,
    mixinStandardHelpOptions = true,
    description =
        "One run of Flink and Kafka, with the options of `tallymark bench`, and Flink's own.")
final class FlinkCommand implements Callable<Integer> {
  @Option(names = "--depots")
  private int depots = 12;

  @Option(names = "--rate")
  private long rate = 11_112;

  @Option(names = "--speed")
  private long speed = 1;

  @Option(names = "--history", paramLabel = "HOURS")
  private int history;

  @Option(names = "--sample")
  private int sample;

  @Option(names = "--warmup")
  private int warmup = 30;

  @Option(names = "--seconds")
  private int seconds = 60;

  @Option(names = "--programs", split = ",")
  private List<String> programs = List.of("missing", "scans_per_region");

  @Option(names = "--pauses")
  private String pauses = "none";

  @Option(names = "--incident")
  private List<String> incidents = List.of();

  @Option(names = "--seed")
  private long seed = new Random().nextInt(1_000_000);

  @Option(names = "--json", paramLabel = "FILE")
  private @Nullable Path json;

  @Option(
      names = "--parallelism",
      description = "Of every operator; also the slots of each TaskManager.")
  private int parallelism = 2;

  // Lets network buffers fill, to save CPU. The gain was slight: 3.3 CPU-s for a million facts with
  // 100 ms, and 3.4 with 0, in single runs. It is off because the p99 wait rose from 366 to 445 ms.
  // Turn it on when tuning for CPU at the peak. See journal/against-flink.md.
  @Option(names = "--buffer-ms", description = "The network buffers' timeout.")
  private int bufferMillis;

  // The best wait at 11,112 facts a second, a p99 of 24 ms, was with this and parallelism 4; its
  // own gain was not measured alone. It is off because it took 3.7 CPU-s for a million facts at the
  // peak, against 3.3. Turn it on when tuning for the wait. See journal/against-flink.md.
  @Option(names = "--eager-timers", description = "Moves a parcel's timer with each scan.")
  private boolean eagerTimers;

  // While depots paused, this cut the p99 wait of the other regions from 1,986 to 37 ms. It is off
  // because it gives up Flink's watermarks for a copy of our seal logic. Turn it on to compare
  // with such a job. See journal/against-flink.md.
  @Option(
      names = "--closes-as-data",
      description = "The regional count tracks its own depots' closes, itself.")
  private boolean closesAsData;

  @Option(
      names = "--checkpoint-seconds",
      description = "Between checkpoints. One more is taken and metered at the end.")
  private int checkpointSeconds = 3_600;

  @Option(
      names = "--heartbeat-timeout-ms",
      description = "After this silence a TaskManager is given up.")
  private int heartbeatTimeout = 50_000;

  @Option(names = "--jvm", split = ",", description = "The TaskManagers' options.")
  private List<String> jvm = List.of("-XX:+UseParallelGC", "-XX:+UseTransparentHugePages");

  @Option(names = "--analysts", description = "Puts this many analysts' programs in the job too.")
  private int analysts;

  // Lets a broker gather records, to save CPU. It is off because that time adds to the wait. Turn
  // it on when tuning for CPU, as with many programs. The gain was not measured. See
  // journal/benchmarking-many-programs.md.
  @Option(names = "--fetch-ms", description = "How long a broker gathers records for one fetch.")
  private int fetchMillis;

  @Override
  public Integer call() throws Exception {
    long millis = Duration.ofHours(history).toMillis();
    long from = speed == 1 ? System.currentTimeMillis() - millis : 0;
    var settings =
        new Settings(
            seed,
            depots,
            rate,
            speed,
            warmup,
            seconds,
            programs,
            1,
            1,
            Pauses.Mode.valueOf(pauses.toUpperCase(Locale.ROOT)),
            incidents.stream().map(Incident::parse).toList(),
            Hot.NONE,
            Profile.HUB_SHARE,
            Optional.empty(),
            Optional.of(new Crowd(analysts, Questions.SHAPES, 0, Optional.empty())),
            0,
            new History(from, millis, 0, sample),
            speed == 1,
            Peak.NONE,
            0);
    Path directory = Files.createTempDirectory("tallymark-flink-");
    boolean right = false;
    try (var processes = new Processes(directory)) {
      List<String> options =
          Stream.concat(
                  Stream.of("-Xms20g", "-Xmx20g", "-Xmn2g", "-XX:ParallelGCThreads=4"),
                  jvm.stream())
              .toList();
      var session = new Session(processes, parallelism, heartbeatTimeout, options);
      var tuning =
          new Tuning(
              parallelism, bufferMillis, eagerTimers, closesAsData, checkpointSeconds, fetchMillis);
      var flink = new FlinkRival(settings, tuning, Brokers.start(processes), session);
      Report report =
          new RivalBench(
                  settings,
                  flink,
                  Path.of(System.getProperty("tallymark.home")),
                  Files.createDirectory(directory.resolve("records")))
              .run();
      if (json != null) {
        var figures = (ObjectNode) JsonMapper.shared().readTree(report.json());
        figures.put("checkpoint_cpu_seconds", flink.checkpointCpuSeconds());
        Files.writeString(json, figures.toPrettyString() + "\n");
      }
      System.out.println(report.text());
      System.out.printf(
          Locale.ROOT, "a checkpoint took %.1f CPU-s%n", flink.checkpointCpuSeconds());
      right = report.isRight();
    } finally {
      if (right) {
        FileUtils.deleteDirectory(directory.toFile());
      } else {
        System.err.println("The logs and records are kept in " + directory);
      }
    }
    return right ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
