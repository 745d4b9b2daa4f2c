package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Health;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.upgrade.Version1Programs;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A checkpoint is derived data. One that this build cannot read must never cost a node its store.
 * The disks of version 1 were written by the code of that version, as the file beside them shows.
 */
class UnreadableCheckpointsTest {
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");
  private static final List<String> MEMBERS = List.of("d000-a", "d000-b", "d001-a", "d001-b");
  private static final List<Object> FIRST = List.of("first", "d000", HOUR);
  private static final List<Object> PENDING = List.of("pending", "d001", 26 * HOUR + 1);

  private final ScriptedFleet fleet = ScriptedFleet.withRealCatalog(2, 3);

  @Test
  void everyProgramOfVersionOneGoesOn() throws IOException {
    upgradeFrom("all-facts.gz");
    fleet.close(60 * HOUR, "d000", "d001");
    assertThat(answers("missing")).containsExactly(FIRST, PENDING);
    assertThat(answers("per_depot"))
        .containsExactly(List.of("d000", HOUR, 1L), List.of("d001", 26 * HOUR, 1L));
    assertThat(answers("page_once"))
        .containsExactly(List.of("d000", HOUR), List.of("d001", 26 * HOUR + 1));
  }

  @Test
  void aProgramOfVersionOneWhoseFactsHaveExpiredKeepsItsAnswersAndSaysWhyItStops()
      throws IOException {
    upgradeFrom("expired-facts.gz");
    assertThat(answers("missing")).containsExactly(FIRST);
    assertThat(fleet.tally("t2").node().suspended(program("missing")))
        .get()
        .asString()
        .contains("another version", "have expired");

    fleet.propose(
        new Change.AddProgram("again", ScriptedFleet.example("missing"), 20 * HOUR, true));
    fleet.close(60 * HOUR, "d000", "d001");
    assertThat(answers("again")).containsExactly(PENDING);
  }

  @Test
  void noProgressIsGuessedFromACheckpointThatMayBeAheadOfTheAnswers() throws IOException {
    upgradeFrom("expired-facts.gz");
    fleet.close(60 * HOUR, "d000", "d001");

    assertThat(answers("per_depot")).containsExactly(List.of("d000", HOUR, 1L));
    assertThat(fleet.events("t2", program("per_depot"), Optional.empty()))
        .noneMatch(Tally.Progress.class::isInstance);
    assertThat(fleet.tally("t2").node().suspended(program("per_depot")))
        .get()
        .asString()
        .contains("have expired");
  }

  @Test
  void everyNodeCanTellBeforehandWhichProgramsWouldLoseTheirState() throws IOException {
    restoreFrom("expired-facts.gz");
    for (String node : List.of("t0", "t2", "d000-a")) {
      assertThat(losingTheirState(node)).containsExactly("missing", "page_once", "per_depot");
    }
    restoreFrom("all-facts.gz");
    assertThat(losingTheirState("t0")).isEmpty();
  }

  @Test
  void twinsThatCannotReadTheirCheckpointsAreRebuilt() {
    runMissing();
    restartTalliesWith(this::garbledCheckpoint);
    fleet.close(60 * HOUR, "d000", "d001");
    assertThat(answers("missing")).containsExactly(FIRST, PENDING);
  }

  @Test
  void aTwinThatCannotReadItsCheckpointCopiesTheOtherOnceFactsHaveExpired() {
    fleet.propose(new Change.Retain(OptionalLong.of(10 * HOUR), OptionalLong.empty()));
    runMissing();
    restartTalliesWith(name -> name.equals("t0") ? garbledCheckpoint(name) : disk(name));
    fleet.tally("t1").crash();
    fleet.close(60 * HOUR, "d000", "d001");
    assertThat(answers("missing")).containsExactly(FIRST, PENDING);
  }

  /** The build that wrote them may be put back, and nothing else can make up for them. */
  @Test
  void theOnlyCopiesOfExpiredFactsAreKeptUntilTheirProgramIsRemoved() {
    fleet.propose(new Change.Retain(OptionalLong.of(10 * HOUR), OptionalLong.empty()));
    runMissing();
    var before = new TreeMap<String, Long>();
    TALLIES.forEach(name -> before.put(name, checkpointKeys(name)));
    restartTalliesWith(this::garbledCheckpoint);
    TALLIES.forEach(name -> assertThat(checkpointKeys(name)).isEqualTo(before.get(name)));
    assertThat(fleet.tally("t2").node().health()).isInstanceOf(Health.NotServing.class);

    fleet.propose(new Change.RemoveProgram(program("missing").origin()));
    fleet.world.run(30_000);
    assertThat(fleet.tally("t2").node().health()).isEqualTo(new Health.Serving());
  }

  private void runMissing() {
    fleet.propose(new Change.AddProgram("missing", ScriptedFleet.example("missing"), 0, true));
    fleet.scan("first", "d000", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.scan("pending", "d001", 26 * HOUR + 1, "arrive");
    fleet.close(26 * HOUR, "d000", "d001");
    fleet.world.run(300_000);
  }

  private List<String> losingTheirState(String node) {
    Disk disk = machine(node).disk().durableView();
    Genesis genesis = fleet.genesis();
    return new Version1Programs(Catalogs.savedOn(disk, genesis)).losingTheirState();
  }

  private void upgradeFrom(String file) throws IOException {
    restoreFrom(file);
    start(Stream.concat(TALLIES.stream(), MEMBERS.stream()).toList());
  }

  private void restoreFrom(String file) throws IOException {
    StoredDisks.putInto(fleet.world, "/store-version-1/" + file);
  }

  private void restartTalliesWith(Function<String, FakeDisk.Copy> disks) {
    TALLIES.forEach(name -> fleet.tally(name).restore(disks.apply(name)));
    start(TALLIES);
  }

  /** A node that condemns its store starts a second time, with an empty one. */
  private void start(List<String> names) {
    List<Integer> expected = names.stream().map(name -> machine(name).starts() + 1).toList();
    names.forEach(name -> machine(name).start());
    fleet.world.run(60_000);
    assertThat(names.stream().map(name -> machine(name).starts())).isEqualTo(expected);
  }

  /** Cuts short each piece of the checkpoint, which are its longest keys. */
  private FakeDisk.Copy garbledCheckpoint(String name) {
    FakeDisk.Copy copy = disk(name);
    copy.items()
        .replaceAll(
            (key, value) ->
                Space.SHARD.has(key) && key.length > Long.BYTES ? Arrays.copyOf(value, 1) : value);
    return copy;
  }

  private long checkpointKeys(String name) {
    return disk(name).items().keySet().stream().filter(Space.SHARD::has).count();
  }

  private FakeDisk.Copy disk(String name) {
    return fleet.tally(name).disk().copy();
  }

  private Machine<?> machine(String name) {
    return TALLIES.contains(name) ? fleet.tally(name) : fleet.member(name);
  }

  private List<List<Object>> answers(String name) {
    fleet.settle();
    return fleet.answers("t2", program(name));
  }

  private Deployment program(String name) {
    var saved = Catalogs.savedOn(fleet.tally("t2").disk().durableView(), fleet.genesis());
    return requireNonNull(saved.programs().get(name));
  }
}
