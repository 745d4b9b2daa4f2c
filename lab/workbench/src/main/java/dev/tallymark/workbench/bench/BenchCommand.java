package dev.tallymark.workbench.bench;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.run.Bench;
import dev.tallymark.bench.run.CallCentre;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.Conditions;
import dev.tallymark.bench.run.Incident;
import dev.tallymark.bench.run.Loader;
import dev.tallymark.bench.run.Outage;
import dev.tallymark.bench.run.Pauses;
import dev.tallymark.bench.run.Peak;
import dev.tallymark.bench.run.Report;
import dev.tallymark.bench.run.Room;
import dev.tallymark.bench.run.Settings;
import dev.tallymark.bench.run.Surroundings;
import dev.tallymark.bench.run.Workload;
import dev.tallymark.bench.traffic.Hot;
import dev.tallymark.bench.traffic.NorthgateSchema;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.TrafficFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/** {@code tallymark bench}. docs/performance.md describes a run. */
@Command(
    name = "bench",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Loads a history, runs Northgate's programs and the analysts' in real time, and measures and checks their answers. Exits 1 if one is wrong, or a program did not keep up.")
public final class BenchCommand implements Callable<Integer> {
  /** Northgate has 40 million facts an hour at 600 depots. */
  private static final double RATE_FOR_EACH_DEPOT = 11_112 / 600.0;

  private static final int MAX_PEAK = 16;

  @ParentCommand private ToIntFunction<String[]> tallymark;

  @Option(names = "--depots", description = "How many depots.")
  private int depots = 12;

  @Option(names = "--tallies", description = "How many tally nodes.")
  private int tallies = 2;

  @Option(names = "--shards", description = "How many shards.")
  private int shards = 1;

  // Without blinding, a depot's backfill took 487 ns a fact in place of 783, and sent 16.3 bytes a
  // fact in place of 27.6. It is off because parcel numbers then leave the depots in the clear.
  // Turn it on only to measure what blinding costs. See
  // journal/blinded-values-are-replaced-as-they-leave.md.
  @Option(
      names = "--no-blinding",
      description = "The fleet that it starts sends parcel numbers in the clear, for comparison.")
  private boolean inTheClear;

  @Option(
      names = "--rate",
      description =
          "Facts a second, over the whole fleet (default: its share of 11,112 at 600 depots).")
  private @Nullable Long rate;

  @Option(names = "--peak", description = "From the warm-up on, there are this many times as many.")
  private int peak = 1;

  @Option(
      names = "--peak-after",
      paramLabel = "SECONDS",
      description = "The peak begins at this measured second, and its waits are reported apart.")
  private int peakAfter;

  @Option(
      names = "--patience",
      description = "Seconds to wait for all programs to be live, before measuring anyway.")
  private int patience = 1_800;

  @Option(
      names = "--warmup",
      description = "Seconds after that which are checked but not measured.")
  private int warmup = 30;

  @Option(names = "--seconds", description = "Seconds that are measured.")
  private int seconds = 60;

  @Option(
      names = "--programs",
      split = ",",
      description =
          "Programs by name, `none`, or `all` for Northgate's eleven, the default. There are also the twenty `variants` of missing, steps1, steps2, steps4, steps8, lulls, scans_per_region and heavy. `alert` is the complete alert. It needs --office, adds bookings to the traffic, and must be named to --write-statics and --only-load too.")
  private @Nullable List<String> programs;

  // With 2, a stall at one tally node costs a subscriber nothing (docs/clients.md). The default is
  // 1, as each answer is otherwise sent twice. Raise it for runs that pause or kill a tally node.
  // The gain was not measured alone; journal/an-overloaded-twin-slows-the-pack.md has a run with
  // it.
  @Option(
      names = "--attach",
      description = "Subscribes at this many tally nodes, and takes the first copy.")
  private int attach = 1;

  // Raise it for runs that kill a tally node, where the alert's wait is otherwise that of its
  // subscriber's new connection. It is 1 so that runs compare with earlier ones. See
  // journal/a-returning-tally-node-says-what-it-awaits.md.
  @Option(
      names = "--attach-missing",
      paramLabel = "N",
      description = "Subscribes to `missing` at this many, if that is more than --attach.")
  private int attachMissing = 1;

  @Option(
      names = "--incident",
      description =
          "Such as kill:t0@20+5 or pause:d003-a@10+2: the node, the measured second, and for how long. Without the last, it is lost for good.")
  private List<String> incidents = List.of();

  @Option(names = "--hot", description = "Puts a tenth of all facts on one `parcel` or `route`.")
  private String hot = "none";

  @Option(names = "--hub-share", description = "The part of all facts that is the hub's, d000.")
  private double hubShare = Profile.HUB_SHARE;

  @Option(
      names = "--outage",
      description =
          "Such as d007@10+180: the depot whose scanners cannot reach it, from which measured second, and for how long.")
  private @Nullable String outage;

  @Option(
      names = "--questions",
      description = "Asks about this many parcels a second, in every other ten seconds.")
  private int questions;

  @Option(names = "--json", paramLabel = "FILE", description = "Also writes the figures there.")
  private @Nullable Path json;

  @Option(
      names = "--up",
      paramLabel = "OPTION",
      description = "Passed on to `up`, as in --up=--proxy.")
  private List<String> upOptions = List.of();

  @Option(
      names = "--only-pauses",
      description =
          "Only carries out --pauses, on this machine's nodes of --cluster, for --seconds.")
  private boolean onlyPauses;

  @Mixin private LoadOptions load = new LoadOptions();

  @Mixin private ConditionOptions site = new ConditionOptions();

  @Mixin private CrowdOptions analysts = new CrowdOptions();

  @Mixin private HistoryOptions history = new HistoryOptions();

  // Shows whether memory and disk stay level. It is off because tally nodes collect their garbage
  // before each reading, which pauses them (docs/performance.md). Turn it on for long runs whose
  // waits do not matter. It has no gain to measure; journal/an-expired-answer-may-leave-its-name.md
  // has a run with it.
  @Option(
      names = "--watch",
      paramLabel = "SECONDS",
      description = "Reads the memory and disk of each role this often.")
  private int watch;

  @Override
  public Integer call() throws Exception {
    Settings settings;
    Conditions conditions;
    try {
      conditions = site.conditions(load.existing == null);
      settings = settings();
    } catch (IllegalArgumentException e) {
      System.err.println(e.getMessage());
      return ExitCode.USAGE;
    }
    if (load.statics != null) {
      var _ = writeSchemaAndStatics(load.statics, settings);
      return ExitCode.OK;
    }
    if (analysts.writePrograms(settings.profile())) {
      return ExitCode.OK;
    }
    if (onlyPauses && load.existing != null) {
      new Pauses(settings.pauses(), settings.seed(), Cluster.read(load.existing)).carryOut(seconds);
      return ExitCode.OK;
    }
    if (history.host != null && load.existing != null) {
      try (var loader =
          new Loader(settings, Cluster.read(load.existing), Optional.of(history.host))) {
        loader.load();
      }
      return ExitCode.OK;
    }
    var callCentre = new CallCentre(settings, questions);
    int status = tell(run(settings, conditions, callCentre));
    callCentre.lines().forEach(System.out::println);
    return callCentre.isRight() ? status : ExitCode.SOFTWARE;
  }

  private int tell(Report report) throws IOException {
    if (json != null) {
      Files.writeString(json, report.json() + "\n");
    }
    System.out.println(report.text());
    return report.isRight() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private Report run(Settings settings, Conditions conditions, CallCentre callCentre)
      throws Exception {
    Path home = Path.of(System.getProperty("tallymark.home"));
    try (var scratch = new ScratchFleet(tallymark, "bench")) {
      var surroundings = new Surroundings(conditions, scratch.directory("conditions"));
      Path cluster = load.existing;
      if (cluster == null) {
        Path written = scratch.directory("static");
        var options =
            new ArrayList<>(
                List.of(
                    "--schema=" + writeSchemaAndStatics(written, settings),
                    "--static=" + written,
                    "--depots=" + depots,
                    "--tallies=" + tallies,
                    "--shards=" + shards));
        // Programs should start now by default, but no depot may close the history before it has
        // it.
        options.add(settings.wallClock() ? "--allowance=3650d" : "--clock=manual");
        options.addAll(upOptions);
        site.upOptions(conditions).stream()
            .filter(one -> !upOptions.contains(one))
            .forEach(options::add);
        cluster = scratch.up(options, surroundings.environment());
      }
      Path records = scratch.directory("records");
      Report report = new Bench(settings, cluster, home, records, surroundings).run(callCentre);
      surroundings.description().forEach(System.out::println);
      if (!report.answersAreRight()) {
        scratch.keep();
      }
      return report;
    }
  }

  /** Returns the schema's file. */
  private Path writeSchemaAndStatics(Path directory, Settings settings) throws IOException {
    Path home = Path.of(System.getProperty("tallymark.home"));
    TrafficFiles.writeStatics(directory, new Traffic(settings.profile()).geography());
    String schema = Files.readString(NorthgateSchema.file(home));
    Path file =
        settings.profile().room()
            ? new Room(settings).writeSchemaAndTable(directory, schema)
            : Files.writeString(directory.resolve("schema.dl"), schema);
    return inTheClear
        ? Files.writeString(file, NorthgateSchema.withoutBlinding(Files.readString(file)))
        : file;
  }

  private Settings settings() {
    long speed = load.speedOr(1);
    long facts = rate == null ? Math.round(RATE_FOR_EACH_DEPOT * depots) : rate;
    if (depots < 1 || facts < 1 || speed < 1 || warmup < 0 || seconds < 3 || attach < 1) {
      throw new IllegalArgumentException(
          "--depots, --rate, --speed and --attach must be positive, and --seconds at least 3");
    }
    if (questions < 0 || (questions > 0 && speed != 1)) {
      throw new IllegalArgumentException("--questions is a rate, for a run in real time");
    }
    if (peak < 1 || peak > MAX_PEAK) {
      throw new IllegalArgumentException("--peak is from 1 to " + MAX_PEAK);
    }
    if (peakAfter < 0 || peakAfter >= seconds) {
      throw new IllegalArgumentException("--peak-after is one of the measured --seconds");
    }
    return new Settings(
        load.seedOrNew(),
        depots,
        facts,
        speed,
        warmup,
        seconds,
        Objects.requireNonNullElse(programs, List.of("all")).stream()
            .flatMap(BenchCommand::programsNamed)
            .distinct()
            .toList(),
        attach,
        Math.max(attach, attachMissing),
        site.pauses(),
        incidents.stream().map(Incident::parse).toList(),
        Hot.valueOf(hot.toUpperCase(Locale.ROOT)),
        hubShare,
        Optional.ofNullable(outage).map(text -> Outage.parse(text, depots, seconds)),
        analysts.crowd(depots, seconds),
        watch,
        history.history(speed == 1, load.existing != null && !onlyPauses),
        speed == 1,
        new Peak(peak, peakAfter),
        patience);
  }

  private static Stream<String> programsNamed(String name) {
    return switch (name) {
      case "all" -> Workload.NORTHGATE.stream();
      case "none" -> Stream.empty();
      case "variants" -> Programs.missingVariants().stream().map(Program::name);
      default -> Stream.of(name);
    };
  }
}
