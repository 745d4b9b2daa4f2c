package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallymark certify}. */
@Command(
    name = "certify",
    description = "Gives nodes new keys and certificates, which they take up with no restart.")
public final class CertifyCommand extends FleetCommand {
  @Parameters(paramLabel = "NODE", description = "Such as d007-a (default: all).")
  private List<String> names = List.of();

  // Shuts out whoever holds the node's earlier certificates. It is off because it cannot be undone,
  // and shuts the node out too until it has the new file. Turn it on when a key may have been
  // stolen. The gain was not measured. See journal/nodes-come-and-go-under-fixed-names.md.
  @Option(
      names = "--revoke",
      description =
          "Also revokes the earlier certificates of one node, which shuts it out until it has the new one.")
  private boolean revoke;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    if (revoke && names.size() != 1) {
      throw new BadConfig(
          "--revoke takes one node, since nodes that are shut out together can stop the fleet.");
    }
    if (revoke) {
      revoke(dir, names.getFirst());
      return;
    }
    FleetConfig config = dir.config();
    var authority = new Authority(new Keys(dir));
    List<Endpoint> processes =
        names.isEmpty() ? config.processes() : names.stream().map(config::process).toList();
    for (Endpoint process : processes) {
      authority.certify(process.host(), process.name());
    }
    System.out.printf(
        "%s certificates are new. Copy keys/HOST to each host. Its nodes take them up within seconds.%n",
        processes.size());
  }

  private static void revoke(FleetDir dir, String name) throws IOException, InterruptedException {
    var admin = new Admin(dir);
    var keys = new Keys(dir);
    var authority = new Authority(keys);
    if (dir.config().changes().removed().contains(name)) {
      admin.revoke(name, System.currentTimeMillis());
      System.out.println("The certificates of " + name + " are revoked.");
      return;
    }
    Endpoint node = dir.config().process(name);
    authority.certifyAnew(node);
    admin.revoke(name, admin.certifiedAt(node));
    System.out.printf(
        "The earlier certificates of %s are revoked. To let it in again, copy %s to its host.%n",
        name, keys.fileOf(node.host(), name));
  }
}
