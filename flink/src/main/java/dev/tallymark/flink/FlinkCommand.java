package dev.tallymark.flink;

import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.run.Incident;
import dev.tallymark.bench.run.Pauses;
import dev.tallymark.bench.run.Report;
import dev.tallymark.bench.run.Settings;
import dev.tallymark.flink.job.Questions;
import dev.tallymark.flink.job.Tuning;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.flink.util.FileUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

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
  private long speed = 3_600;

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
  private int parallelism = 1;

  @Option(names = "--buffer-ms", description = "The network buffers' timeout.")
  private int bufferMillis = 1;

  @Option(names = "--eager-timers", description = "Moves a parcel's timer with each scan.")
  private boolean eagerTimers;

  @Option(
      names = "--closes-as-data",
      description = "The regional count tracks its own depots' closes, by hand.")
  private boolean closesAsData;

  @Option(names = "--checkpoint-seconds", description = "Between checkpoints.")
  private int checkpointSeconds = 10;

  @Option(
      names = "--heartbeat-timeout-ms",
      description = "After this silence a TaskManager is given up.")
  private int heartbeatTimeout = 3_000;

  @Option(
      names = "--fsync",
      description = "The brokers sync each record to disk, as our depots do.")
  private boolean fsync;

  @Option(names = "--jvm", split = ",", description = "The TaskManagers' options.")
  private List<String> jvm =
      List.of("-XX:+UseParallelGC", "-XX:+UseTransparentHugePages", "-XX:+AlwaysPreTouch");

  @Option(names = "--analysts", description = "Also runs this many analysts' programs, a job each.")
  private int analysts;

  @Option(names = "--one-job", description = "Puts those in the main job, to share its source.")
  private boolean oneJob;

  @Option(names = "--fetch-ms", description = "How long a broker gathers records for one fetch.")
  private int fetchMillis;

  @Override
  public Integer call() throws Exception {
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
            Pauses.Mode.valueOf(pauses.toUpperCase(Locale.ROOT)),
            incidents.stream().map(Incident::parse).toList());
    Path directory = Files.createTempDirectory("tallymark-flink-");
    boolean right = false;
    try (var processes = new Processes(directory)) {
      List<String> options =
          Stream.concat(Stream.of("-Xms8g", "-Xmx8g", "-XX:ParallelGCThreads=4"), jvm.stream())
              .toList();
      var session =
          new Session(
              processes, parallelism * (oneJob ? 1 : 1 + analysts), heartbeatTimeout, options);
      var run =
          new FlinkRun(
              settings,
              new Programs(settings.profile(), Questions.SHAPES).take(analysts),
              new Tuning(
                  parallelism,
                  bufferMillis,
                  eagerTimers,
                  closesAsData,
                  checkpointSeconds,
                  fetchMillis,
                  oneJob),
              Brokers.start(processes, fsync),
              session);
      Report report =
          run.run(
              Path.of(System.getProperty("tallymark.home")),
              Files.createDirectory(directory.resolve("records")));
      if (json != null) {
        Files.writeString(json, report.json() + "\n");
      }
      System.out.println(report.text());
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
