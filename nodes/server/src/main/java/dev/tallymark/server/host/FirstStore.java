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
 * that one, of one that the operator has added here, or of the one that it last ran on. Until then
 * it is its own unless the {@link StoreWitness} names another store.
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

  void noteToo(Path data) throws IOException {
    String noted = textOf(file);
    String earlier = noted.startsWith(fleet) ? noted + "\n" : "";
    FleetDir.write(file, (earlier + nameOf(data)).getBytes(UTF_8));
  }

  boolean couldBe(Path data, boolean mayHaveRunHere) {
    try {
      String noted = textOf(file);
      Path store = data.resolve("store");
      return noted.startsWith(fleet)
          ? noted.lines().anyMatch(nameOf(data)::equals) || witness.names(store)
          : mayHaveRunHere && !witness.namesAnotherThan(store);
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
