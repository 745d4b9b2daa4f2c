package dev.tallymark.workbench.bench;

import dev.tallymark.bench.contrast.Contrasts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallymark contrast}. */
@Command(
    name = "contrast",
    showDefaultValues = true,
    sortOptions = false,
    description = "Runs the fleet beside a global barrier or a naive recursion, in virtual time.")
public final class ContrastCommand implements Callable<Integer> {
  @Parameters(
      description =
          "`traffic`: tuples that recursions send. `barrier`: waits while nodes pause. `flood`: waits on slow lines. `skew`: work with a hot key.")
  private String experiment = "traffic";

  @Option(
      names = "--depots",
      description = "How many depots. The naive recursion grows with its cube.")
  private int depots = 100;

  @Option(names = "--shards", description = "How many shards, each on two tally nodes.")
  private int shards = 2;

  @Option(names = "--seconds", description = "For `barrier`: how long the traffic lasts.")
  private int seconds = 180;

  @Option(names = "--kbits", description = "For `flood`: the speed of a depot's line.")
  private long kilobits = 1_000;

  @Option(names = "--rate", description = "For `skew`: facts between two closes.")
  private long rate = 11_112;

  @Option(names = "--seed", description = "Chooses the traffic and the pauses.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException {
    if (depots < 2 || shards < 1 || seconds < 3 || kilobits < 1 || rate < 1) {
      System.err.println(
          "it takes two depots, a shard, three seconds, a kilobit and a fact at least");
      return ExitCode.USAGE;
    }
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
    var contrasts =
        new Contrasts(
            Path.of(System.getProperty("tallymark.home")),
            seed,
            depots,
            shards,
            System.out::println);
    switch (experiment) {
      case "traffic" -> contrasts.traffic();
      case "barrier" -> contrasts.barrier(seconds);
      case "skew" -> contrasts.skew(rate);
      case "flood" -> contrasts.flood(1_000 * kilobits);
      default -> {
        System.err.println("the experiments are traffic, barrier, flood and skew");
        return ExitCode.USAGE;
      }
    }
    return ExitCode.OK;
  }
}
