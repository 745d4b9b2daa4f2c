package dev.tallymark.server.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;

/**
 * A small file beside a {@link SyncMark} that says which file that mark was. A copy of the
 * directory has the same content, but its mark is another file.
 *
 * @param lineage a random name, which a store keeps for as long as it is known to be the latest
 * @param born when the mark's file was made, or {@link #UNKNOWN} if the file system does not say
 */
record StoreOrigin(String lineage, String inode, String born) {
  private static final String FILE = "ORIGIN";
  private static final String UNKNOWN = "unknown";
  private static final StoreOrigin DAMAGED = new StoreOrigin(UNKNOWN, UNKNOWN, UNKNOWN);

  /** Empty for a store of an earlier build. A damaged or unreadable file describes no store. */
  static Optional<StoreOrigin> read(Path directory) {
    try {
      String[] words =
          new String(Files.readAllBytes(directory.resolve(FILE)), UTF_8).split(" ", -1);
      return Optional.of(
          words.length == 3 ? new StoreOrigin(words[0], words[1], words[2]) : DAMAGED);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException _) {
      return Optional.of(DAMAGED);
    }
  }

  static void record(Path directory, String lineage) throws IOException {
    if (read(directory).orElse(null) instanceof StoreOrigin held
        && held.lineage.equals(lineage)
        && held.describes(directory)) {
      return;
    }
    Path mark = directory.resolve(SyncMark.FILE);
    String born = keepsBirthTimes(directory) ? birthOf(mark) : UNKNOWN;
    String text = String.join(" ", lineage, inodeOf(mark), born);
    FleetDir.write(directory.resolve(FILE), text.getBytes(UTF_8));
  }

  static void delete(Path directory) throws IOException {
    if (Files.deleteIfExists(directory.resolve(FILE))) {
      RocksPlace.sync(directory);
    }
  }

  /** False for a copy. A new file often gets the inode of one that was just deleted. */
  boolean describes(Path directory) throws IOException {
    Path mark = directory.resolve(SyncMark.FILE);
    return Files.exists(mark)
        && inode.equals(inodeOf(mark))
        && (born.equals(UNKNOWN) || born.equals(birthOf(mark)));
  }

  private static String inodeOf(Path file) throws IOException {
    return Files.getAttribute(file, "unix:ino").toString();
  }

  private static String birthOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).creationTime().toString();
  }

  /** Where there is no such time, Java gives that of the last change. */
  private static boolean keepsBirthTimes(Path directory) throws IOException {
    Path trial = Files.write(directory.resolve("birth-test"), new byte[0]);
    String before = birthOf(trial);
    Files.setLastModifiedTime(trial, FileTime.fromMillis(0));
    boolean kept = before.equals(birthOf(trial));
    Files.delete(trial);
    return kept;
  }
}
