package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Space;
import dev.tallymark.seal.Out;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member's store that has gone back in time is marked as restored, and no other is. */
class StoreWitnessTest {
  private static final byte[] RESTORED = Space.PAIR.key().octet(1).toBytes();

  @TempDir Path temp;
  private Path machine;
  private Path data;
  private Path witness;
  private Path saved;

  @BeforeEach
  void joinAPair() {
    machine = temp.resolve("machine");
    data = machine.resolve("data");
    witness = machine.resolve("witness");
    saved = temp.resolve("saved");
    becomeWhole();
  }

  @Test
  void aRestartIsNoRestoreEvenIfTheWitnessIsLostOrBehind() throws IOException {
    assertThat(runAndSayIfRestored()).isFalse();
    copy(witness, saved);
    assertThat(runAndSayIfRestored()).isFalse();
    overwrite(saved, witness);
    assertThat(runAndSayIfRestored()).isFalse();
    delete(witness);
    assertThat(runAndSayIfRestored()).isFalse();
    delete(witness);
    Files.writeString(witness, "It cannot be written.");
    assertThat(runAndSayIfRestored()).isFalse();
    assertThat(runAndSayIfRestored()).isFalse();
  }

  @Test
  void norIsAnUpgrade() throws IOException {
    delete(witness);
    Files.delete(data.resolve("store/ORIGIN"));

    assertThat(runAndSayIfRestored()).isFalse();
  }

  @Test
  void norIsAMoveOfTheLatestDataToAnotherDisk() throws IOException {
    copy(data, saved);
    putBack(data);

    assertThat(runAndSayIfRestored()).isFalse();
  }

  @Test
  void anOldCopyOfTheDataIsMarkedOnce() throws IOException {
    copy(data, saved);
    assertThat(runAndSayIfRestored()).isFalse();
    putBack(data);

    assertThat(runAndSayIfRestored()).isTrue();
    assertThat(runAndSayIfRestored()).isFalse();
  }

  @Test
  void soIsAnOldCopyOfTheDataAndTheWitnessTogether() throws IOException {
    copy(machine, saved);
    assertThat(runAndSayIfRestored()).isFalse();
    putBack(machine);

    assertThat(runAndSayIfRestored()).isTrue();
  }

  @Test
  void soIsAVolumeThatWasRolledBackToAMomentWhileTheNodeRan() throws IOException {
    try (Store store = open()) {
      copy(data, saved);
      store.write(new Batch().put(new byte[] {1}, new byte[0]));
      store.sync();
    }
    overwrite(saved, data);

    assertThat(runAndSayIfRestored()).isTrue();
  }

  @Test
  void soIsAVolumeThatWasRolledBackWithItsWitness() throws IOException {
    copy(machine, saved);
    assertThat(runAndSayIfRestored()).isFalse();
    overwrite(saved, machine);

    assertThat(runAndSayIfRestored()).isTrue();
    assertThat(runAndSayIfRestored()).isFalse();
  }

  @Test
  void soIsADiskFromBeforeARefillAlthoughItHasMoreWrites() throws IOException {
    for (int run = 0; run < 5; run++) {
      assertThat(runAndSayIfRestored()).isFalse();
    }
    Files.move(data, saved);
    becomeWhole();
    delete(data);
    Files.move(saved, data);

    assertThat(runAndSayIfRestored()).isTrue();
  }

  @Test
  void aBadSectorInTheOriginDoesNotKeepTheStoreShut() throws IOException {
    Path origin = data.resolve("store/ORIGIN");
    Files.delete(origin);
    // Linux answers a read of a process's address 0 with an error of the device.
    Files.createSymbolicLink(origin, Path.of("/proc/self/mem"));

    assertThat(runAndSayIfRestored()).isTrue();
    assertThat(runAndSayIfRestored()).isFalse();
  }

  @Test
  void aStoreIsKnownToBeCurrentThroughRestartsOnceItIsMarked() {
    assertThat(runAndSayIfCurrent()).isFalse();
    markCurrent();

    assertThat(runAndSayIfCurrent()).isTrue();
    assertThat(runAndSayIfCurrent()).isTrue();
  }

  @Test
  void butNotOnceItHasGoneBackHoweverOftenItRestarts() throws IOException {
    markCurrent();
    copy(data, saved);
    assertThat(runAndSayIfCurrent()).isTrue();
    overwrite(saved, data);

    assertThat(runAndSayIfCurrent()).isFalse();
    assertThat(runAndSayIfCurrent()).isFalse();
  }

  @Test
  void norOnceItIsEmptyOrItsWitnessIsACopy() throws IOException {
    markCurrent();
    delete(data);
    assertThat(runAndSayIfCurrent()).isFalse();

    markCurrent();
    copy(witness, saved);
    putBack(witness);
    assertThat(runAndSayIfCurrent()).isFalse();
  }

  @Test
  void norOnceItHasGoneBackInPlaceWithItsWitness() throws IOException {
    markCurrent();
    copy(machine, saved);
    assertThat(runAndSayIfCurrent()).isTrue();
    overwrite(saved, machine);

    assertThat(runAndSayIfCurrent()).as("a store that went back with its witness").isFalse();
  }

  @Test
  void norOnceItsWitnessHasBeenDeletedAfterThat() throws IOException {
    markCurrent();
    copy(machine, saved);
    assertThat(runAndSayIfCurrent()).isTrue();
    overwrite(saved, machine);
    delete(witness);

    assertThat(runAndSayIfCurrent()).isFalse();
  }

  @Test
  void norAfterTheMachineHasRestarted() throws IOException {
    markCurrent();
    Path vouched = witness.resolve("VOUCHED");
    Files.writeString(vouched, Files.readString(vouched).replaceAll(" .*", " another-boot"));

    assertThat(runAndSayIfCurrent()).isFalse();
  }

  @Test
  void norOnceItsMemoryIsLostAsInANewContainer() throws IOException {
    markCurrent();
    delete(new MemoryWitness(witness).directory());

    assertThat(runAndSayIfCurrent()).isFalse();
    assertThat(runAndSayIfCurrent()).isFalse();
  }

  private void markCurrent() {
    try (Store store = open()) {
      store.markCurrent();
    }
  }

  private boolean runAndSayIfCurrent() {
    try (Store store = open()) {
      store.write(new Batch().put(new byte[] {1}, new byte[0]));
      store.sync();
      return store.isKnownToBeCurrent();
    }
  }

  /** The node may be a member by now, and the pair would then go on from this disk. */
  @Test
  void aDiskFromWhenItsNodeWasASpareIsMarkedToo() throws IOException {
    becomeWholeInAPairWith("c");
    Path old = data.resolveSibling("old");
    copy(data, old);
    assertThat(runAndSayIfRestored()).isFalse();
    delete(data);
    copy(old, data);

    assertThat(runAndSayIfRestored()).isTrue();
  }

  private void becomeWhole() {
    becomeWholeInAPairWith("a");
  }

  private void becomeWholeInAPairWith(String owner) {
    Out standing = new Out().natural(0).text(owner).text("b");
    standing.flag(false).flag(true).natural(1).natural(1);
    try (Store store = open()) {
      assertThat(store.get(RESTORED)).isNull();
      store.write(new Batch().put(Space.PAIR.key().toBytes(), standing.toBytes()));
      store.sync();
    }
  }

  private Store open() {
    var watching = Optional.of(new StoreWitness(witness));
    return new RocksPlace(
            data,
            RocksSettings.DEPOT,
            _ -> Optional.empty(),
            watching,
            Optional.empty(),
            Optional.empty())
        .open();
  }

  /** The pair takes the mark off when it goes on. */
  private boolean runAndSayIfRestored() {
    try (Store store = open()) {
      boolean restored = store.get(RESTORED) != null;
      store.write(new Batch().delete(RESTORED));
      store.sync();
      return restored;
    }
  }

  private void putBack(Path directory) throws IOException {
    delete(directory);
    Files.move(saved, directory);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Path target = to.resolve(from.relativize(file));
        if (Files.isDirectory(file)) {
          Files.createDirectories(target);
        } else {
          Files.write(target, Files.readAllBytes(file));
        }
      }
    }
  }

  /** As a snapshot of a volume does it: each file stays the same file. */
  private static void overwrite(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(to)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (!Files.exists(from.resolve(to.relativize(file)))) {
          Files.delete(file);
        }
      }
    }
    copy(from, to);
  }

  private static void delete(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
