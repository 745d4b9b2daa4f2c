package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * This machine's part of a fleet. It is remembered, so that an {@code up} that leaves out {@code
 * --data} does not start the nodes on empty disks.
 *
 * @param host empty if the whole fleet is here
 * @param data where the nodes' data directories are, if not in the fleet's own
 */
record Share(
    Optional<String> host,
    Optional<String> data,
    Optional<String> depotHeap,
    Optional<String> tallyHeap,
    Optional<Boolean> busyDepots) {
  private static final Share ALL =
      new Share(
          Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty());

  static Share remembered(FleetDir dir) throws IOException {
    return Files.exists(file(dir)) ? FleetDir.read(file(dir), Share.class) : ALL;
  }

  /** This share, with what it leaves out taken from the last {@code up}. */
  Share remember(FleetDir dir, FleetConfig config) throws IOException {
    Share last = remembered(dir);
    if (Files.exists(file(dir)) && data.isPresent() && !dataRoot(dir).equals(last.dataRoot(dir))) {
      throw new BadConfig(
          "The nodes' data is in %s. If you have moved it, change %s."
              .formatted(last.dataRoot(dir), file(dir)));
    }
    var share =
        new Share(
            host.or(last::host),
            data.or(last::data),
            depotHeap.or(last::depotHeap),
            tallyHeap.or(last::tallyHeap),
            busyDepots.or(last::busyDepots));
    var hosts = config.nodes().stream().map(Endpoint::host).distinct().toList();
    if (share.host.map(name -> !hosts.contains(name)).orElse(hosts.size() > 1)) {
      throw new BadConfig(
          "Say which of the fleet's hosts this is, with --host: " + String.join(", ", hosts) + ".");
    }
    FleetDir.writeJson(file(dir), share);
    return share;
  }

  static Path file(FleetDir dir) {
    return dir.run("share.json");
  }

  boolean has(Endpoint process) {
    return host.map(process.host()::equals).orElse(true);
  }

  Path dataOf(FleetDir dir, String name) {
    return dataRoot(dir).resolve(name);
  }

  private Path dataRoot(FleetDir dir) {
    return data.map(Path::of).orElse(dir.defaultData());
  }
}
