package dev.tallymark.server.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * A file, apart from the data, that names the first store which a node has claimed on this host.
 * The node's upgrade is then over. A store that names no holder is its own only if it is a state of
 * that one, of one that the operator has adopted, or of the one that it last ran on. Until then it
 * is its own only if the {@link StoreWitness} names it.
 */
public record FirstStore(Path file, String fleet, StoreWitness witness) {
  void noteOnce(Path data) {
    try {
      if (!textOf(file).startsWith(fleet)) {
        FleetDir.write(file, nameOf(data).getBytes(UTF_8));
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(FirstStore.class)
          .warn("cannot write {} until the next start: {}", file, e.toString());
    }
  }

  /** It has a file of its own, so that a mistake does not make the node refuse its real store. */
  void noteAdopted(Path data) throws IOException {
    FleetDir.write(adoptedFile(), nameOf(data).getBytes(UTF_8));
  }

  private Path adoptedFile() {
    return file.resolveSibling(file.getFileName() + "-adopted");
  }

  boolean couldBe(Path data, boolean mayHaveRunHere) {
    try {
      String noted = textOf(file);
      Path store = data.resolve("store");
      if (textOf(adoptedFile()).equals(nameOf(data))) {
        return true;
      }
      return noted.startsWith(fleet)
          ? noted.equals(nameOf(data)) || witness.names(store)
          : mayHaveRunHere && witness.names(store);
    } catch (IOException e) {
      throw RocksStore.failure(e);
    }
  }

  /** RocksDB gives each store a random identity as it creates it. */
  private String nameOf(Path data) throws IOException {
    return fleet + " " + textOf(data.resolve("store").resolve("IDENTITY")).strip();
  }

  private static String textOf(Path path) throws IOException {
    try {
      return new String(Files.readAllBytes(path), UTF_8);
    } catch (NoSuchFileException _) {
      return "";
    }
  }
}
