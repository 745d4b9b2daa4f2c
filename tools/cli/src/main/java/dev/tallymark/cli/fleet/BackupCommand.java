package dev.tallymark.cli.fleet;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallymark.client.Trust;
import dev.tallymark.depot.pair.SiteBackup;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.Presence;
import dev.tallymark.server.host.MappedFiles;
import dev.tallymark.server.host.RocksPlace;
import dev.tallymark.server.host.RocksSettings;
import dev.tallymark.server.host.Store;
import dev.tallymark.server.host.StoreOwner;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallymark backup}. */
@Command(
    name = "backup",
    description = "Copies a site's facts, or the catalog, into a new directory on this machine.",
    footer =
        "%nRun it on the node's machine, while the node serves or is stopped. A site's backup holds its private values, so keep it on site.%nExample: tallymark backup --dir fleet d017-a --to /backups/monday")
public final class BackupCommand extends FleetCommand {
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  @Parameters(
      paramLabel = "NODE",
      description = "A member or a spare of a depot, for its site. A tally node, for the catalog.")
  private String name;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIR",
      description = "It must not exist yet.")
  private Path to;

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    FleetConfig config = dir.config();
    Endpoint node = config.process(name);
    Path data = Share.remembered(dir).dataOf(dir, name);
    if (!Files.isDirectory(Backup.storeIn(data))) {
      throw new BadConfig(name + " has no store in " + data + ". Run this on its machine.");
    }
    if (Files.exists(to)) {
      throw new BadConfig(to + " exists already. A backup never overwrites another.");
    }
    var place = new RocksPlace(data, RocksSettings.DEPOT);
    Path claimed = place.backupDirectory();
    try (var _ = Folders.lock(place.backupLock())) {
      // The site may have gone on without a node that is stopped.
      boolean running = new Presence(dir, name).isRunning();
      long taken = running ? System.currentTimeMillis() : lastWritten(Backup.storeIn(data));
      Folders.delete(claimed);
      try {
        snapshot(dir, node, data, claimed);
        StoreOwner owner = StoreOwner.of(dir, config, node);
        // A snapshot has an identity of its own, but the node that took it has accepted the store.
        copy(claimed, node, running ? owner.adoptingAny() : owner);
      } finally {
        Folders.delete(claimed);
      }
      Backup.finish(to, config, node, taken);
      if (!running) {
        System.err.printf(
            "warning: %s is stopped. The backup lacks whatever the others took after it last wrote, at %s.%n",
            name, Instant.ofEpochMilli(taken));
      }
    } catch (Disk.Failure | Store.Foreign failure) {
      throw new BadConfig(
          "There is no backup, since the store could not be read: " + failure.getMessage());
    }
    System.out.printf("Backed up %s from %s to %s%n", Backup.read(to, config).subject(), name, to);
  }

  private static long lastWritten(Path store) throws IOException {
    long last = 0;
    for (Path file : Folders.list(store)) {
      if (Files.size(file) > 0) {
        last = Math.max(last, Files.getLastModifiedTime(file).toMillis());
      }
    }
    return last;
  }

  private void snapshot(FleetDir dir, Endpoint node, Path data, Path claimed)
      throws IOException, InterruptedException {
    if (new Presence(dir, name).isRunning()) {
      askForSnapshot(dir, node);
      Files.move(new RocksPlace(data, RocksSettings.DEPOT).snapshotDirectory(), claimed);
    } else {
      copyStopped(Backup.storeIn(data), Files.createDirectories(Backup.storeIn(claimed)));
    }
  }

  /** Opening the store would change it, and upgrade that of an older build. */
  private void copyStopped(Path store, Path copy) throws IOException {
    Path lockFile = store.resolve("LOCK");
    // This is RocksDB's own lock, so a node that starts meanwhile waits.
    try (var lock = FileChannel.open(lockFile, CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new BadConfig(name + " has just started. Try again.");
      }
      for (Path file : Folders.list(store)) {
        Path target = copy.resolve(store.relativize(file));
        if (file.toString().endsWith(".sst")) {
          Folders.linkOrCopy(file, target);
        } else if (Files.isRegularFile(file) && !file.equals(lockFile) && !MappedFiles.owns(file)) {
          Files.copy(file, target);
        }
      }
    }
  }

  private void copy(Path snapshot, Endpoint node, StoreOwner owner) throws IOException {
    var place = new RocksPlace(snapshot, RocksSettings.DEPOT).ownedBy(owner);
    if (node.depot().isPresent()) {
      place.verify();
      try (Store store = place.openToRead()) {
        Optional<String> objection = SiteBackup.objection(store::get, name);
        if (objection.isPresent()) {
          throw new BadConfig("There is no backup, since " + objection.get() + ".");
        }
      }
      Backup.copyStore(snapshot, to);
    } else {
      place.requireWhole();
      copyCatalog(snapshot, owner.wholeFleet());
    }
    try (Store copy = new RocksPlace(to, RocksSettings.DEPOT).openToRead()) {
      copy.verify();
    }
  }

  /** The node's copy of the catalog, without its vote. Voters go on from the newest such copy. */
  private void copyCatalog(Path snapshot, StoreOwner owner) {
    byte[] prefix = Space.CATALOG.key().toBytes();
    try (Store all = new RocksPlace(snapshot, RocksSettings.DEPOT).openToRead();
        Store copy = new RocksPlace(to, RocksSettings.DEPOT).ownedBy(owner).open()) {
      var batch = new Batch();
      all.scan(prefix, Space.after(prefix), Integer.MAX_VALUE, Integer.MAX_VALUE)
          .forEach(item -> batch.put(item.key(), item.value()));
      copy.write(batch);
      copy.sync();
    }
  }

  private void askForSnapshot(FleetDir dir, Endpoint node)
      throws IOException, InterruptedException {
    var keys = new Keys(dir);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(keys.url(node) + "/v1/snapshot"))
            .header("Authorization", "Bearer " + token(dir))
            .timeout(PATIENCE)
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    HttpResponse<String> reply =
        Trust.of(keys.authority()).http().send(request, HttpResponse.BodyHandlers.ofString());
    if (reply.statusCode() != 200) {
      throw new BadConfig(
          name
              + " took no snapshot. "
              + Json.MAPPER.readTree(reply.body()).path("detail").asString(reply.body()));
    }
  }

  private static String token(FleetDir dir) throws IOException {
    if (System.getenv("TALLYMARK_TOKEN") instanceof String token) {
      return token;
    }
    if (!Files.exists(dir.tokensFile())) {
      throw new BadConfig(
          "Set TALLYMARK_TOKEN to the depot's token, or to the admin's for the catalog.");
    }
    return new Admin(dir).tokens().admin();
  }
}
