package dev.tallymark.server.host;

import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a store that was put back by hand from one whose node has only restarted: its {@link
 * StoreAge}.
 *
 * <p>A directory outside the data directory names the store and its last durable write. That shows
 * a data directory that has gone back in time, in whatever way. If the witness is missing, or is a
 * copy itself, the store's own {@link StoreOrigin} still shows whether it is a copy. A {@link
 * MemoryWitness} shows a volume that has gone back with both.
 *
 * <p>For any node it also vouches that a store has not gone back in time. It does so only until the
 * machine restarts, since a machine can be rolled back whole, with its witness.
 */
public record StoreWitness(Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(StoreWitness.class);

  private static final String VOUCHED = "VOUCHED";

  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private record Testimony(String lineage, long lastWrite, boolean isOriginal) {}

  public static StoreWitness of(FleetDir dir, String node) {
    return new StoreWitness(dir.run(node + ".witness"));
  }

  boolean names(Path store) {
    Optional<String> last = StoreOrigin.read(directory).map(StoreOrigin::lineage);
    return last.isPresent() && last.equals(StoreOrigin.read(store).map(StoreOrigin::lineage));
  }

  /** Weighs all the evidence, and changes nothing. */
  StoreAge judge(Path store, long lastWrite) throws IOException {
    Optional<StoreOrigin> origin = StoreOrigin.read(store);
    Optional<MemoryWitness.Testimony> remembered = new MemoryWitness(directory).testimony();
    if (mayBePutBack(origin, store, lastWrite)
        || remembered.filter(said -> contradicts(said, origin, lastWrite)).isPresent()) {
      return StoreAge.PUT_BACK;
    }
    boolean isSure =
        remembered.isPresent() && testimony().filter(Testimony::isOriginal).isPresent();
    return isSure && vouchesForStore() ? StoreAge.CURRENT : StoreAge.UNKNOWN;
  }

  /**
   * Once the store has durably taken note of its age. Returns the marks that each sync is to raise.
   */
  List<SyncMark> follow(Path store, StoreAge age, long lastWrite) throws IOException {
    String lineage =
        StoreOrigin.read(store)
            .filter(_ -> age != StoreAge.PUT_BACK)
            .map(StoreOrigin::lineage)
            .orElse(UUID.randomUUID().toString());
    StoreOrigin.record(store, lineage);
    Optional<SyncMark> onDisk = follow(lineage, lastWrite, age);
    Optional<SyncMark> inMemory = new MemoryWitness(directory).follow(lineage, lastWrite);
    return Stream.concat(onDisk.stream(), inMemory.stream()).toList();
  }

  private static boolean contradicts(
      MemoryWitness.Testimony said, Optional<StoreOrigin> origin, long lastWrite) {
    return origin.isPresent()
        && (!origin.get().lineage().equals(said.lineage()) || lastWrite < said.lastWrite());
  }

  /** From now on, for the store that was examined last. */
  void vouchForStore() {
    try {
      Files.writeString(directory.resolve(VOUCHED), storeAndBoot());
    } catch (IOException e) {
      LOG.warn("cannot vouch for the store in {}: {}", directory, e.toString());
    }
  }

  private boolean vouchesForStore() {
    try {
      return Files.readString(directory.resolve(VOUCHED)).equals(storeAndBoot());
    } catch (IOException _) {
      return false;
    }
  }

  /** A store that may have been put back gets another lineage. */
  private String storeAndBoot() throws IOException {
    Testimony said = testimony().orElseThrow(() -> new IOException("the witness names no store"));
    return said.lineage + " " + Files.readString(BOOT_ID);
  }

  private boolean mayBePutBack(Optional<StoreOrigin> origin, Path store, long lastWrite)
      throws IOException {
    if (testimony().orElse(null) instanceof Testimony said) {
      if (origin.isEmpty()
          || !origin.get().lineage().equals(said.lineage)
          || lastWrite < said.lastWrite) {
        return true;
      }
      if (said.isOriginal) {
        return false; // as when the data was moved to a larger disk
      }
    }
    return origin.isPresent() && !origin.get().describes(store);
  }

  private Optional<Testimony> testimony() {
    try {
      OptionalLong lastWrite = SyncMark.read(directory);
      return StoreOrigin.read(directory).orElse(null) instanceof StoreOrigin origin
              && lastWrite.isPresent()
          ? Optional.of(
              new Testimony(origin.lineage(), lastWrite.getAsLong(), origin.describes(directory)))
          : Optional.empty();
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", directory, e.toString());
      return Optional.empty();
    }
  }

  /** A node serves without a witness rather than not at all. */
  private Optional<SyncMark> follow(String lineage, long lastWrite, StoreAge age) {
    try {
      Files.createDirectories(directory);
      if (age != StoreAge.CURRENT) {
        Files.deleteIfExists(directory.resolve(VOUCHED));
      }
      if (testimony().filter(said -> said.lineage.equals(lineage)).isEmpty()) {
        StoreOrigin.delete(directory);
      }
      SyncMark.open(directory, lastWrite).close();
      StoreOrigin.record(directory, lineage);
      return Optional.of(SyncMark.open(directory, lastWrite));
    } catch (IOException e) {
      LOG.warn("cannot write to {}: {}", directory, e.toString());
      return Optional.empty();
    }
  }
}
