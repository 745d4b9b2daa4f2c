package dev.tallymark.workbench.bench;

import dev.tallymark.bench.chaos.Chaos;
import dev.tallymark.bench.chaos.Checker;
import dev.tallymark.bench.chaos.Scenario;
import dev.tallymark.bench.chaos.Verdict;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.TrafficFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/** {@code tallymark chaos}. */
@Command(
    name = "chaos",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Runs a fleet under load and faults, and checks what clients saw against each promise. Exits 1 if one is broken.")
public final class ChaosCommand implements Callable<Integer> {
  private static final long USUAL_SPEED = 3_600;

  @ParentCommand private ToIntFunction<String[]> tallymark;

  @Option(names = "--seconds", description = "How long traffic is sent.")
  private int seconds = 120;

  @Option(
      names = "--calm",
      paramLabel = "SECONDS",
      description = "Faults are over this long before the end.")
  private int calm;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "What has not caught up this long after the faults is stuck.")
  private int patience = 120;

  @Option(names = "--depots", description = "How many depots.")
  private int depots = 6;

  @Option(names = "--tallies", description = "How many tally nodes.")
  private int tallies = 3;

  @Option(names = "--shards", description = "How many shards.")
  private int shards = 2;

  // Lets the run test a spare's taking over. It is off, as it is in `up`; no other reason is
  // recorded. Turn it on to check a fleet that has spares. The gain was not measured. See
  // journal/chaos-keeps-a-record-and-judges-it-afterwards.md.
  @Option(
      names = "--spares",
      arity = "0..1",
      fallbackValue = "1",
      description = "Warm spares at each depot.")
  private int spares;

  @Option(names = "--rate", description = "Facts a second, over the whole fleet.")
  private long rate = 1_000;

  // Lets the run test expiry under faults. With it off, the audit must have every acknowledged
  // fact, however old (docs/testing.md). Turn it on to check a fleet that has a retention. The gain
  // was not measured, and no journal entry covers this switch.
  @Option(
      names = "--retain",
      paramLabel = "HOURS",
      description = "Facts expire after so many hours of event time (default: never).")
  private @Nullable Integer retainHours;

  // Lets the checker judge faults that something else causes. It is off because the run then causes
  // none itself. Turn it on when you cause them from outside. The gain was not measured, and no
  // journal entry covers this switch.
  @Option(
      names = "--no-faults",
      description = "Only acts as a client: faults, if any, are caused from outside.")
  private boolean noFaults;

  @Option(
      names = "--record",
      paramLabel = "DIR",
      description =
          "Keeps the record in this new directory (default: only if a promise is broken).")
  private @Nullable Path record;

  @Option(
      names = "--check",
      paramLabel = "DIR",
      description = "Only checks a record that was kept.")
  private @Nullable Path kept;

  @Mixin private LoadOptions load = new LoadOptions();

  @Override
  public Integer call() throws InterruptedException, SQLException {
    Path home = Path.of(System.getProperty("tallymark.home"));
    try {
      if (kept != null) {
        return tell(Checker.check(kept, home));
      }
      require(
          depots > 0 && rate > 0 && load.speedOr(USUAL_SPEED) > 0 && patience > 0,
          "--depots, --rate, --speed and --patience must be positive");
      require(0 <= calm && calm < seconds, "--calm must be less than --seconds");
      require(
          load.seed != null || (load.statics == null && load.existing == null),
          "--write-statics and --cluster need the same --seed");
      if (load.statics != null) {
        writeStatics(load.statics, scenario(depots));
        return ExitCode.OK;
      }
      return run(home);
    } catch (IllegalArgumentException e) {
      System.err.println(e.getMessage());
      return ExitCode.USAGE;
    } catch (IOException e) {
      System.err.println("The run could not go on: " + e);
      return ExitCode.SOFTWARE;
    }
  }

  private int run(Path home) throws IOException, InterruptedException, SQLException {
    Optional<Cluster> given = Optional.ofNullable(load.existing).map(Cluster::read);
    require(
        noFaults || given.stream().allMatch(ChaosCommand::isWithinReach),
        "Faults need a fleet on this machine, with --proxy. Add --no-faults.");
    Scenario scenario = scenario(given.map(cluster -> cluster.depots().size()).orElse(depots));
    System.out.println("Seed " + scenario.seed());
    try (var scratch = new ScratchFleet(tallymark, "chaos")) {
      Path directory = record == null ? scratch.directory("record") : Files.createDirectory(record);
      Cluster cluster = given.isPresent() ? given.get() : found(scratch, scenario, home);
      int status = ExitCode.SOFTWARE;
      try {
        new Chaos(scenario, cluster, home, directory).run(scratch.directory("old-disks"));
        status = tell(Checker.check(directory, home));
        return status;
      } finally {
        if (status != ExitCode.OK) {
          scratch.keep();
        }
      }
    }
  }

  private Cluster found(ScratchFleet scratch, Scenario scenario, Path home) throws IOException {
    return Cluster.read(
        scratch.up(
            List.of(
                "--schema=" + home.resolve("examples/northgate/schema.dl"),
                "--static=" + writeStatics(scratch.directory("static"), scenario),
                "--clock=manual",
                "--proxy",
                "--depots=" + depots,
                "--tallies=" + tallies,
                "--shards=" + shards,
                "--spares=" + spares)));
  }

  private Scenario scenario(int fleetSize) {
    return new Scenario(
        load.seedOrNew(),
        fleetSize,
        rate,
        load.speedOr(USUAL_SPEED),
        Duration.ofSeconds(seconds),
        Duration.ofSeconds(calm),
        Duration.ofSeconds(patience),
        !noFaults,
        Optional.ofNullable(retainHours).map(Duration::ofHours));
  }

  private static boolean isWithinReach(Cluster cluster) {
    return cluster.proxy().isPresent()
        && cluster.nodes().stream().allMatch(node -> node.pidFile().isPresent());
  }

  private static Path writeStatics(Path directory, Scenario scenario) throws IOException {
    TrafficFiles.writeStatics(directory, new Traffic(scenario.profile()).geography());
    return directory;
  }

  private static int tell(Verdict verdict) {
    System.out.println(verdict.text());
    return verdict.promisesKept() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
