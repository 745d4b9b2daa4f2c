package dev.tallymark.cli.fleet;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.Permit;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.PermitFile;
import dev.tallymark.server.config.Presence;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * {@code tallymark accept-loss}. It writes a file, since no token can be checked without a catalog.
 */
@Command(
    name = Permit.COMMAND,
    description =
        "Lets the catalog, the office, or a site whose log the catalog has lost too, go on after all its disks were lost.",
    footer =
        "%nRun it on the node's machine, and only if there is no backup to restore. Read docs/runbook.md first.%nExample: tallymark accept-loss --dir fleet t0")
public final class AcceptLossCommand extends FleetCommand {
  /** A node that has just started must hear its peers before it knows that it waits. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final Duration POLL = Duration.ofMillis(100);
  private static final String SERVING = "serving";

  @Parameters(
      paramLabel = "NODE",
      arity = "1..*",
      description =
          "Any one voter, for the catalog to go on from the newest copy that a node has. Either member of a site, for it to begin an empty log.")
  private List<String> names;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    FleetConfig config = dir.config();
    List<Endpoint> nodes = names.stream().map(config::process).toList();
    var lostOffice = new HashSet<Endpoint>();
    for (Endpoint node : nodes) {
      if (!PermitFile.isHeededBy(config, node)) {
        throw new BadConfig(
            "%s does not vote in the catalog. Name one of %s."
                .formatted(node.name(), String.join(", ", Catalogs.voters(config.founding()))));
      }
      if (new Presence(dir, node.name()).isRunning()) {
        if (requireWaiting(dir, node).contains(Permit.GIVES_UP_REFERENCES)) {
          lostOffice.add(node);
        }
      } else if (node.depot().equals(Optional.of(Reference.OFFICE))) {
        throw new BadConfig(
            node.name() + " is not running here. Start it first, so that it can say what is lost.");
      } else if (!Files.exists(dir.log(node.name()))
          && !(Files.exists(Share.file(dir)) && Share.remembered(dir).has(node))) {
        throw new BadConfig(
            "%s does not run from this directory. Run this on %s."
                .formatted(node.name(), node.host()));
      }
    }
    for (Endpoint node : nodes) {
      if (lostOffice.contains(node)) {
        PermitFile.of(dir, config, node.name()).write(Permit.REFERENCES_LOST);
        awaitRestart(dir, node);
        continue;
      }
      PermitFile.of(dir, config, node.name()).write(Permit.LOSS_ACCEPTED);
      System.out.println(
          node.depot()
              .map(
                  depot ->
                      depot + " may begin an empty log, unless some node knows of an earlier one.")
              .orElse(
                  "The catalog may go on from the newest copy that any node has. Later changes are lost."));
    }
  }

  private static void awaitRestart(FleetDir dir, Endpoint node)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    String said = health(dir, node);
    for (; !said.equals(SERVING) && System.nanoTime() - deadline < 0; said = health(dir, node)) {
      Thread.sleep(POLL);
    }
    System.out.println(
        "The office gives up the references' rows. It closes each again once you have sent it a snapshot, with `tallymark reference`.");
    if (!said.equals(SERVING)) {
      System.out.printf("It does not serve yet. The health of %s says: %s%n", node.name(), said);
    }
  }

  private static String health(FleetDir dir, Endpoint node)
      throws IOException, InterruptedException {
    return Admin.health(dir, node)
        .map(health -> health.path("detail").asString(SERVING))
        .orElse("no reply");
  }

  /**
   * Gives what its health says. A permit that nothing waits for would lie there until the next
   * loss, which nobody has accepted.
   */
  private static String requireWaiting(FleetDir dir, Endpoint node)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      String said = health(dir, node);
      if (said.contains(Permit.COMMAND)) {
        return said;
      }
      if (said.equals(SERVING) || System.nanoTime() - deadline > 0) {
        throw new BadConfig(
            "%s is not waiting for this command. Its health says: %s".formatted(node.name(), said));
      }
      Thread.sleep(POLL);
    }
  }
}
