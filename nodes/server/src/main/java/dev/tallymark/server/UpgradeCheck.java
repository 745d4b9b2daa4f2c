package dev.tallymark.server;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.node.Disk;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.tally.upgrade.Version1Programs;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;

/**
 * Stops an upgrade that would cost programs their state. Every node checks, so that the first one
 * which the operator restarts says so while the old build can still be put back.
 */
record UpgradeCheck(FleetDir dir, Genesis genesis) {
  private static final int MOST_NAMED = 20;

  Optional<String> objection(Disk oldStore) {
    if (Files.exists(dir.stateLossAcceptedFile())) {
      return Optional.empty();
    }
    Fleet fleet = Catalogs.savedOn(oldStore, genesis);
    List<String> losing = new Version1Programs(fleet).losingTheirState();
    if (losing.isEmpty()) {
      return Optional.empty();
    }
    String names =
        String.join(", ", losing.stream().limit(MOST_NAMED).toList())
            + (losing.size() > MOST_NAMED ? " and " + (losing.size() - MOST_NAMED) + " more" : "");
    return Optional.of(
        "This build cannot read the state that the old one saved, and these programs need facts that have expired to rebuild it: "
            + names
            + ". Nothing has been changed. Either go on with the old build, or delete those programs with it, or run `tallymark up --accept-state-loss`. They then keep their answers and are suspended.");
  }
}
