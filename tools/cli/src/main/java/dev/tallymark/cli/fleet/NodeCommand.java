package dev.tallymark.cli.fleet;

import dev.tallymark.server.NodeMain;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tallymark node}. */
@Command(
    name = "node",
    description =
        "Runs one node in the foreground, in this JVM. `start` in cluster.json does so in a JVM tuned for its role.")
public final class NodeCommand extends FleetCommand {
  @Parameters(paramLabel = "NAME", description = "Such as d000-a or t0.")
  private String name;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    FleetConfig config = dir.config();
    if (StartLines.role(config.process(name)).equals("proxy")) {
      throw new BadConfig("The proxy is no node. Run it with `tallymark proxy`.");
    }
    Share.remembered(dir).admit(dir, config, List.of(config.process(name)), false);
    System.out.println(name + " logs to " + dir.log(name));
    NodeMain.run(dir, name, Share.remembered(dir).dataOf(dir, name));
  }
}
