package dev.tallymark.workbench;

import dev.tallymark.simulator.Campaign;
import dev.tallymark.simulator.Report;
import dev.tallymark.simulator.Simulation;
import java.io.PrintWriter;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    description = "Runs whole clusters in virtual time, under faults, and checks every promise.")
final class SimulateCommand implements Callable<Integer> {
  private static final int MAX_LINE = 300;

  @Spec private CommandSpec spec;

  @Option(
      names = "--seed",
      description = "The first seed. Without --seeds: replay it, and tell its story.")
  private @Nullable Long seed;

  @Option(names = "--seeds", description = "How many seeds to run (default: 200).")
  private @Nullable Long seeds;

  @Option(names = "--depots", description = "How many depots found each fleet (default: 1 to 6).")
  private @Nullable Integer depots;

  @Option(names = "--threads", description = "How many seeds run at once (default: one a core).")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Override
  public Integer call() throws InterruptedException {
    if (threads < 1 || (depots != null && depots < 1) || (seeds != null && seeds < 1)) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "--seeds, --depots and --threads must be at least 1");
    }
    // The nodes would report every fault that they are put through.
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
    System.setProperty("org.slf4j.simpleLogger.log.io.microraft", "off");
    PrintWriter out = spec.commandLine().getOut();
    OptionalInt founders = depots == null ? OptionalInt.empty() : OptionalInt.of(depots);
    if (seed != null && seeds == null) {
      Report report = Simulation.run(seed, founders, out::println);
      report.failure().ifPresent(failure -> failure.printStackTrace(out));
      out.printf("fired %s%nseen %s%ntrace %016x%n", report.fired(), report.seen(), report.trace());
      return report.failure().isEmpty() ? 0 : 1;
    }
    Campaign campaign =
        Campaign.run(
            seed == null ? 0 : seed,
            seeds == null ? 200 : seeds,
            founders,
            threads,
            report ->
                report
                    .failure()
                    .ifPresent(
                        failure ->
                            out.println("seed " + report.seed() + " failed: " + oneLine(failure))));
    out.print(campaign.summary());
    if (!campaign.failures().isEmpty()) {
      out.printf(
          "%nTo replay one: tallymark simulate --seed %d%s%n",
          campaign.failures().getFirst().seed(), depots == null ? "" : " --depots " + depots);
    }
    out.flush();
    return campaign.failures().isEmpty() ? 0 : 1;
  }

  private static String oneLine(Throwable failure) {
    String text = failure.toString().replace('\n', ' ');
    return text.substring(0, Math.min(text.length(), MAX_LINE));
  }
}
