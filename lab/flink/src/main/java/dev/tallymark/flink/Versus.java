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
    subcommands = FlinkCommand.class,
    description =
        "Runs Tallymark and Flink in turn on the same new traffic, checks every answer, and prints one table. Exits 1 if a run failed.")
public final class Versus implements Callable<Integer> {
  @Option(
      names = "--depots",
      description = "How many depots. Each has 1.6 million facts in the window.")
  private int depots = 64;

  @Option(
      names = "--seconds",
      description = "How long a full window is measured, after a warm-up of half that.")
  private int seconds = 60;

  @Option(names = "--sides", split = ",", description = "Which sides.")
  private List<Side> sides = List.of(Side.values());

  @Option(names = "--seed", description = "Of the first round. Each later one has the next.")
  private int seed = new Random().nextInt(1_000_000);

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
        for (Side side : scenario.sides()) {
          if (sides.contains(side)) {
            right &= run(scenario, side, seed + round, table.newFile(scenario, side));
          }
        }
      }
    }
    System.out.println(table.text());
    return right ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private boolean run(Scenario scenario, Side side, int seed, Path report)
      throws IOException, InterruptedException {
    var command =
        new ArrayList<>(
            scenario.command(side, depots, seconds, Path.of(System.getProperty("tallymark.home"))));
    command.addAll(List.of("--seed=" + seed, "--json=" + report));
    System.err.println(String.join(" ", command));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    process.getInputStream().transferTo(System.err);
    return process.waitFor() == 0;
  }
}
