package dev.tallymark.cli.fleet;

import static java.util.Objects.requireNonNull;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Tokens;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * {@code backup.json}, which lies beside the {@code store} of a backup. It is written last, so a
 * backup without one is not whole.
 *
 * @param fleet tells this fleet from any other
 * @param depot whose facts it has; empty for a backup of the catalog
 * @param files the SHA-256 of each file of the store
 */
record Backup(
    String fleet,
    Optional<String> depot,
    String node,
    long taken,
    SortedMap<String, String> files) {
  private static final String MANIFEST = "backup.json";

  /** Describes the store in a directory, and so makes a backup of it. */
  static void finish(Path directory, FleetConfig config, Endpoint node, long taken)
      throws IOException {
    var backup =
        new Backup(fingerprint(config), node.depot(), node.name(), taken, checksums(directory));
    FleetDir.writeJson(directory.resolve(MANIFEST), backup);
  }

  /** Refuses one that is damaged, or of another fleet. */
  static Backup read(Path directory, FleetConfig config) throws IOException {
    if (!Files.exists(directory.resolve(MANIFEST))) {
      throw new BadConfig(directory + " is not a whole backup: it has no " + MANIFEST + ".");
    }
    Backup backup = FleetDir.read(directory.resolve(MANIFEST), Backup.class);
    if (!backup.fleet.equals(fingerprint(config))) {
      throw new BadConfig(directory + " is a backup of another fleet.");
    }
    backup.requireIntact(directory);
    return backup;
  }

  void requireIntact(Path directory) throws IOException {
    if (!checksums(directory).equals(files)) {
      throw new BadConfig(
          "The files in " + storeIn(directory) + " are not those that were backed up.");
    }
  }

  /** Copies a store durably, into a directory that only its owner can read. */
  static void copyStore(Path from, Path to) throws IOException {
    Path store = Files.createDirectories(storeIn(to));
    Files.setPosixFilePermissions(to, PosixFilePermissions.fromString("rwx------"));
    for (Path file : Folders.list(storeIn(from))) {
      Folders.sync(Files.copy(file, store.resolve(requireNonNull(file.getFileName()))));
    }
    Folders.sync(store);
    Folders.sync(to);
    Folders.sync(to.resolve(".."));
  }

  static Path storeIn(Path directory) {
    return directory.resolve("store");
  }

  String subject() {
    return depot.map(name -> "the site of " + name).orElse("the catalog");
  }

  private static String fingerprint(FleetConfig config) {
    return Tokens.hash("backup of " + config.secret());
  }

  private static SortedMap<String, String> checksums(Path directory) throws IOException {
    var sums = new TreeMap<String, String>();
    for (Path file : Folders.list(storeIn(directory))) {
      try (var in =
          new DigestInputStream(Files.newInputStream(file), MessageDigest.getInstance("SHA-256"))) {
        in.transferTo(OutputStream.nullOutputStream());
        sums.put(
            String.valueOf(file.getFileName()),
            HexFormat.of().formatHex(in.getMessageDigest().digest()));
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException(e);
      }
    }
    return sums;
  }
}
