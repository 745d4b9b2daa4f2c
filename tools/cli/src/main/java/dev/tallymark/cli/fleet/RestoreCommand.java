package dev.tallymark.cli.fleet;

import dev.tallymark.depot.pair.SiteBackup;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Permit;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.PermitFile;
import dev.tallymark.server.config.Presence;
import dev.tallymark.server.host.RocksPlace;
import dev.tallymark.server.host.RocksSettings;
import dev.tallymark.server.host.Store;
import dev.tallymark.server.host.StoreOwner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tallymark restore}. A site goes on from a backup only once the tally nodes confirm it. */
@Command(
    name = "restore",
    description = "Puts a backup into the data directory of a node that is stopped.",
    footer =
        "%nIt is needed only when every other copy is lost. Read docs/runbook.md first.%nExample: tallymark restore --dir fleet d017-a --from /backups/monday")
public final class RestoreCommand extends FleetCommand {
  /** Where a store lies in a data directory until it is whole. */
  static final String DRAFT = "restore-under-way";

  @Parameters(
      paramLabel = "NODE",
      description = "A member of the site that was backed up, or a tally node for the catalog.")
  private String name;

  @Option(names = "--from", paramLabel = "DIR", description = "What `backup` wrote.")
  private @Nullable Path from;

  // Brings back a site whose two damaged stores both hide where the log ended. It is off because
  // the last facts may be lost, which needs the operator's consent. Turn it on only when the site
  // has not mended itself and says that every copy is lost. The gain was not measured. See
  // journal/bugs/d8-two-bad-blocks-stopped-a-site.md.
  @Option(
      names = "--from-damaged",
      description =
          "In place of a backup, takes all that the site's damaged stores still have. Its last facts may be missing.")
  private boolean fromDamaged;

  // Takes a store from before formats 8, which names no fleet, for this node's. It is off because
  // another fleet's store can stop a site for good. Turn it on when the node refuses a disk that
  // you know to be of this fleet. See journal/bugs/d22-a-node-opened-another-fleets-store.md.
  @Option(
      names = "--adopt",
      description =
          "In place of a backup, takes the store of an earlier build that the node has refused. You know that it is this fleet's.")
  private boolean adopt;

  @Spec private CommandSpec spec;

  // Lets a backup be restored into a node that has a store. It is off because that store may be
  // newer than the backup. Turn it on when docs/runbook.md says so, as for tally nodes that have
  // already run on empty disks. The gain was not measured. See
  // journal/bugs/d9-backups-failed-when-they-were-needed.md.
  @Option(
      names = "--replace",
      description = "Moves a store that the node has aside. Nothing is deleted.")
  private boolean replace;

  @Override
  void run(FleetDir dir) throws IOException {
    if (Stream.of(from != null, fromDamaged, adopt).filter(given -> given).count() != 1) {
      throw new ParameterException(
          spec.commandLine(), "Give either --from or --from-damaged or --adopt.");
    }
    if (adopt) {
      adopt(dir);
    } else if (from == null) {
      restoreFromDamagedStores(dir);
    } else {
      restore(dir, from);
    }
  }

  private void adopt(FleetDir dir) throws IOException {
    Endpoint node = dir.config().process(name);
    StoreOwner owner = StoreOwner.of(dir, dir.config(), node);
    Path data = Share.remembered(dir).dataOf(dir, name);
    try (var _ = Folders.lock(dir.run("commands.lock"))) {
      requireStopped(dir);
      if (!Files.isDirectory(Backup.storeIn(data))) {
        throw new BadConfig(name + " has no store in " + data + ". Run this on its machine.");
      }
      new RocksPlace(data, RocksSettings.DEPOT)
          .ownedBy(owner.adoptingAny())
          .amend(_ -> owner.wholeFleet().stamp(new Batch()));
      owner.adopt(data);
    } catch (Disk.Failure | Store.Foreign failure) {
      throw new BadConfig("Nothing was adopted: " + failure.getMessage());
    }
    System.out.printf("The store in %s is now this fleet's. Start %s.%n", data, name);
  }

  private void restoreFromDamagedStores(FleetDir dir) throws IOException {
    if (dir.config().process(name).depot().isEmpty()) {
      throw new BadConfig(name + " is no node of a depot.");
    }
    var place =
        new RocksPlace(Share.remembered(dir).dataOf(dir, name), RocksSettings.DEPOT)
            .ownedBy(StoreOwner.of(dir, dir.config(), dir.config().process(name)));
    try (var _ = Folders.lock(dir.run("commands.lock"))) {
      requireStopped(dir);
      if (!Files.isDirectory(Backup.storeIn(place.data()))
          || place.damagedDirectories().isEmpty()) {
        throw new BadConfig(name + " has set no damaged store aside. Start it, and let it try.");
      }
      try (Store store = place.openToRead()) {
        if (SiteBackup.isWhole(store::get)) {
          throw new BadConfig(name + " has a whole log, so there is nothing to restore.");
        }
      }
      place.amend(_ -> SiteBackup.restoringFromDamagedStores());
    } catch (Disk.Failure | Store.Foreign failure) {
      throw new BadConfig("Nothing was restored: " + failure.getMessage());
    }
    System.out.printf(
        "Now start %s and every other node of its site. It takes all that they can still read.%n"
            + "The site takes nothing until the tally nodes confirm that this is all that they have seen.%n",
        name);
  }

  private void requireStopped(FleetDir dir) throws IOException {
    if (new Presence(dir, name).isRunning()) {
      throw new BadConfig(name + " is running. Stop it first.");
    }
  }

  private void restore(FleetDir dir, Path from) throws IOException {
    FleetConfig config = dir.config();
    Backup backup = Backup.read(from, config);
    if (!backup.depot().equals(config.process(name).depot())) {
      throw new BadConfig(
          "%s is a backup of %s, which %s does not keep.".formatted(from, backup.subject(), name));
    }
    Path data = Share.remembered(dir).dataOf(dir, name);
    // The lock keeps `up` from starting the node meanwhile.
    try (var _ = Folders.lock(dir.run("commands.lock"))) {
      requireStopped(dir);
      if (Files.exists(Backup.storeIn(data)) && !replace) {
        throw new BadConfig(
            name
                + " has a store, which may be newer than the backup. Add --replace to move it aside.");
      }
      install(backup, from, data, StoreOwner.of(dir, config, config.process(name)));
      if (backup.depot().isEmpty() && PermitFile.isHeededBy(config, config.process(name))) {
        PermitFile.of(dir, config, name).write(Permit.LOSS_ACCEPTED);
      }
    }
    System.out.printf(
        "Restored %s to %s, as it was at %s. Now start the node.%n",
        backup.subject(), name, Instant.ofEpochMilli(backup.taken()));
    System.out.println(
        backup.depot().isPresent()
            ? "The site takes nothing until the tally nodes confirm that the backup has all that they have seen."
            : "A newer copy at another node wins over it, but programs and tokens that only the backup has are added again. The node's log names what it could not take over.");
  }

  /** The node never sees half a store, wherever this is cut short. */
  private static void install(Backup backup, Path from, Path data, StoreOwner owner)
      throws IOException {
    Path draft = data.resolve(DRAFT);
    Folders.delete(draft);
    Backup.copyStore(from, draft);
    backup.requireIntact(draft);
    try {
      new RocksPlace(draft, RocksSettings.DEPOT)
          .amend(
              store ->
                  owner.stamp(
                      backup.depot().isPresent() ? SiteBackup.restoring(store::get) : new Batch()));
    } catch (Disk.Failure failure) {
      throw new BadConfig("Nothing was restored: " + failure.getMessage());
    }
    if (Files.exists(Backup.storeIn(data))) {
      Path aside = data.resolve("replaced-" + System.currentTimeMillis());
      Files.move(Backup.storeIn(data), aside);
      System.out.println("Its store is now " + aside);
    }
    Files.move(Backup.storeIn(draft), Backup.storeIn(data), StandardCopyOption.ATOMIC_MOVE);
    Folders.delete(draft);
    Folders.sync(data);
  }
}
