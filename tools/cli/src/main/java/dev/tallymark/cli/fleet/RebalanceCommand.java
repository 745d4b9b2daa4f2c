package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import picocli.CommandLine.Command;

/**
 * {@code tallymark rebalance}. The fleet sees each move through, whatever becomes of this command.
 */
@Command(
    name = "rebalance",
    description = "Moves twins until the tally nodes that serve run about as many each.")
public final class RebalanceCommand extends FleetCommand {
  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    new ShardMover(new Admin(dir)).balance();
    System.out.println("No move would spread the twins more evenly.");
  }
}
