package dev.tallymark.flink;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code bin/versus-flink}. Every run has fresh processes, its clients included. */
@Command(
    name = "versus-flink",
    showDefaultValues = true,
    sortOptions = false,
    mixinStandardHelpOptions = true,
    subcommands = {FlinkCommand.class, Crowds.class},
    description =
        "Runs Tallymark and Flink in turn on the same new traffic, checks every answer, and prints one table. Exits 1 if a run failed.")
public final class Versus implements Callable<Integer> {
  @Option(names = "--depots", description = "How many depots.")
  private int depots = 100;

  @Option(names = "--rate", description = "Facts a second, over the whole fleet.")
  private long rate = 11_112;

  @Option(names = "--peak-rate", description = "Facts a second in the scenario `peak`.")
  private long peakRate = 300_000;

  @Option(
      names = "--peak-depots",
      description = "Depots in `peak`: few, so that each is as busy as a hub.")
  private int peakDepots = 20;

  @Option(names = "--rounds", description = "How often each scenario is run on each side.")
  private int rounds = 3;

  @Option(names = "--only", split = ",", description = "Which scenarios.")
  private List<Scenario> scenarios = List.of(Scenario.values());

  @Option(
      names = "--reports",
      paramLabel = "DIR",
      description = "Keeps each run's JSON there. Runs that it holds already are in the table too.")
  private @Nullable Path reports;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Versus()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    var table =
        new Table(
            reports == null
                ? Files.createTempDirectory("versus-flink-")
                : Files.createDirectories(reports));
    boolean right = true;
    for (int round = 0; round < rounds; round++) {
      for (Scenario scenario : scenarios) {
        int seed = new Random().nextInt(1_000_000);
        for (Side side : scenario.sides()) {
          right &= run(scenario, side, seed, table.newFile(scenario, side));
        }
      }
    }
    System.out.println(table.text());
    return right ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private boolean run(Scenario scenario, Side side, int seed, Path report)
      throws IOException, InterruptedException {
    var command =
        new ArrayList<>(scenario.command(side, Path.of(System.getProperty("tallymark.home"))));
    command.addAll(
        List.of(
            "--depots=" + (scenario == Scenario.PEAK ? peakDepots : depots),
            "--rate=" + (scenario == Scenario.PEAK ? peakRate : rate),
            "--seed=" + seed,
            "--json=" + report));
    System.err.println(String.join(" ", command));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    process.getInputStream().transferTo(System.err);
    return process.waitFor() == 0;
  }
}
