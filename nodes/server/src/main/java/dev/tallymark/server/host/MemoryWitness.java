package dev.tallymark.server.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats in the machine's shared memory what a {@link StoreWitness} says. No volume takes that
 * along when it is rolled back, and it lasts until the machine restarts.
 *
 * @param witness the directory of that witness
 */
public record MemoryWitness(Path witness) {
  record Testimony(String lineage, long lastWrite) {}

  private static final Logger LOG = LoggerFactory.getLogger(MemoryWitness.class);

  private static final Path ROOT =
      Path.of("/dev/shm", "tallymark-" + System.getProperty("user.name"));

  /** Has two lines: the witness's directory, and the store's lineage. */
  private static final String SUBJECT = "SUBJECT";

  public Path directory() {
    return ROOT.resolve(UUID.nameUUIDFromBytes(subject().getBytes(UTF_8)).toString());
  }

  Optional<Testimony> testimony() {
    try {
      requirePrivateRoot();
      List<String> lines = Files.readAllLines(directory().resolve(SUBJECT));
      OptionalLong lastWrite = SyncMark.read(directory());
      return lines.size() == 2 && lastWrite.isPresent()
          ? Optional.of(new Testimony(lines.getLast(), lastWrite.getAsLong()))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns the mark that each sync is to raise. A node serves without one, too. */
  Optional<SyncMark> follow(String lineage, long lastWrite) {
    try {
      createRoot();
      dropThoseOfDeletedFleets();
      Files.createDirectories(directory());
      Files.deleteIfExists(directory().resolve(SUBJECT));
      SyncMark.open(directory(), lastWrite).close();
      Files.write(directory().resolve(SUBJECT), List.of(subject(), lineage));
      return Optional.of(SyncMark.open(directory(), lastWrite));
    } catch (IOException e) {
      LOG.warn("cannot write to {}: {}", directory(), e.toString());
      return Optional.empty();
    }
  }

  private String subject() {
    return witness.toAbsolutePath().normalize().toString();
  }

  private static void createRoot() throws IOException {
    try {
      Files.createDirectory(
          ROOT, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (FileAlreadyExistsException _) {
      requirePrivateRoot();
    }
  }

  /** Any user of the machine could have made it. */
  private static void requirePrivateRoot() throws IOException {
    Object thisUser = Files.getAttribute(Path.of("/proc/self/status"), "unix:uid");
    if (!Files.isDirectory(ROOT, NOFOLLOW_LINKS)
        || !Files.getAttribute(ROOT, "unix:uid", NOFOLLOW_LINKS).equals(thisUser)) {
      throw new IOException(ROOT + " is not a directory of this user");
    }
  }

  private static void dropThoseOfDeletedFleets() throws IOException {
    for (String name : RocksPlace.namesIn(ROOT)) {
      Path other = ROOT.resolve(name);
      try {
        List<String> lines = Files.readAllLines(other.resolve(SUBJECT));
        if (lines.size() == 2 && Files.notExists(Path.of(lines.getFirst()).resolveSibling(""))) {
          Files.deleteIfExists(other.resolve(SyncMark.FILE));
          Files.delete(other.resolve(SUBJECT));
          Files.delete(other);
        }
      } catch (IOException _) {
        // Another node is writing or dropping it.
      }
    }
  }
}
