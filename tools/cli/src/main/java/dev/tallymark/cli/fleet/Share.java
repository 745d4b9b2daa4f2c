package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.PermitFile;
import dev.tallymark.server.config.Presence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * This machine's part of a fleet. It is remembered, so that an {@code up} that leaves out {@code
 * --data} does not start the nodes on empty disks.
 *
 * @param host empty if the whole fleet is here
 * @param data where the nodes' data directories are, if not in the fleet's own
 * @param otherHosts those that were started from this directory before
 */
record Share(
    Optional<String> host,
    Optional<String> data,
    Optional<String> depotHeap,
    Optional<String> tallyHeap,
    Optional<Boolean> busyDepots,
    Optional<List<String>> otherHosts) {
  private static final Share ALL =
      new Share(
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty());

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
    List<String> others =
        Stream.concat(last.otherHosts.orElse(List.of()).stream(), last.host.stream())
            .filter(name -> !host.or(last::host).equals(Optional.of(name)))
            .toList();
    var share =
        new Share(
            host.or(last::host),
            data.or(last::data),
            depotHeap.or(last::depotHeap),
            tallyHeap.or(last::tallyHeap),
            busyDepots.or(last::busyDepots),
            Optional.of(others).filter(names -> !names.isEmpty()));
    var hosts = config.nodes().stream().map(Endpoint::host).distinct().toList();
    if (share.host.map(name -> !hosts.contains(name)).orElse(hosts.size() > 1)) {
      throw new BadConfig(
          "Say which of the fleet's hosts this is, with --host: " + String.join(", ", hosts) + ".");
    }
    if (!Files.exists(file(dir))) {
      for (Endpoint node : config.nodes()) {
        if (share.has(node)) {
          share.takeOverStore(dir, node.name());
        }
      }
    }
    FleetDir.writeJson(file(dir), share);
    return share;
  }

  /**
   * Before the first {@code up}, {@code restore} cannot know of its {@code --data}. What it has put
   * in the default place is moved, or else the node would start on an empty disk.
   */
  private void takeOverStore(FleetDir dir, String name) throws IOException {
    Path from = ALL.dataOf(dir, name);
    Path to = dataOf(dir, name);
    Path copied = from.resolve(RestoreCommand.DRAFT);
    if (Files.exists(to) && Files.exists(from) && Files.isSameFile(from, to)) {
      return;
    }
    if (!Files.isDirectory(Backup.storeIn(from))) {
      if (Files.isDirectory(Backup.storeIn(to))) {
        // An earlier move may have been cut short at its last step.
        Folders.delete(copied);
      }
      return;
    }
    if (new Presence(dir, name).isRunning()) {
      throw new BadConfig("%s is running with its data in %s.".formatted(name, from));
    }
    boolean arrived = Files.exists(Backup.storeIn(to));
    if (arrived && !Folders.areCopies(Backup.storeIn(from), Backup.storeIn(to))) {
      throw new BadConfig(
          "%s has a store in %s, and another in %s. Move the one that it must not use aside."
              .formatted(name, from, to));
    }
    // The node never sees half a store, wherever this is cut short.
    Path draft = to.resolve(RestoreCommand.DRAFT);
    if (arrived) {
      // An operator's own copy may not be durable yet.
      for (Path file : Folders.list(Backup.storeIn(to))) {
        Folders.sync(file);
      }
      Folders.sync(Backup.storeIn(to));
    } else {
      Folders.delete(draft);
      Backup.copyStore(from, draft);
      Files.move(Backup.storeIn(draft), Backup.storeIn(to), StandardCopyOption.ATOMIC_MOVE);
    }
    Folders.delete(draft);
    Folders.sync(to);
    Folders.sync(dataRoot(dir));
    Folders.delete(copied);
    Files.move(Backup.storeIn(from), copied, StandardCopyOption.ATOMIC_MOVE);
    Folders.delete(copied);
    System.out.printf("Moved the store of %s from %s to %s.%n", name, from, to);
  }

  /**
   * Gives their permits to the nodes that are new here. Such a node would adopt a store with no
   * stamp, if an earlier build placed it, and the permit that it finds is the last sign of whose
   * that store is.
   */
  void admit(FleetDir dir, FleetConfig config, List<Endpoint> nodes, boolean areNew)
      throws IOException {
    for (Endpoint node : nodes) {
      PermitFile permit = PermitFile.of(dir, config, node.name());
      Path store = Backup.storeIn(dataOf(dir, node.name()));
      if (node.mayHaveUnstampedData()
          && Files.exists(store)
          && PermitFile.isGivenAtFirstStart(dir, config, node)
          && permit.isOfAnotherFleet()) {
        throw new BadConfig(
            "%s last ran here for another fleet. Move %s away. If you have put this fleet's store there, delete %s instead."
                .formatted(node.name(), dataOf(dir, node.name()), permit.file()));
      }
    }
    PermitFile.grantAtFirstStart(dir, config, nodes, areNew, System.currentTimeMillis());
  }

  static Path file(FleetDir dir) {
    return dir.shareFile();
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
