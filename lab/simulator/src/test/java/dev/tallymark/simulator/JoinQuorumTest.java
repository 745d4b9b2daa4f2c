package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** B7 and I7: the north is d000 and a planned depot, and its answers pass silent depots. */
class JoinQuorumTest {
  private static final String PLANNED = "d099";
  private static final String UNSEEN =
      """
      .decl north(depot: symbol)
      north("d000"). north("d099").
      .decl out(at: time) .output out
      out(t) :- scan{parcel: p, depot: "d000", at: t},
                !{ scan{parcel: p, depot: d, at: u}, north(d), t < u, u <= t + 24h }.
      """;

  private ScriptedFleet fleet = new ScriptedFleet(3, 2, 2);

  @Test
  void anAnswerPassesASilentDepotAndShowsOnlyTheClosesOfItsOwn() {
    Deployment program = lostParcel();
    fleet.close(30 * HOUR, "d000", "d001");

    for (String node : List.of("t0", "t1")) {
      assertThat(fleet.answers(node, program)).containsExactly(List.of(HOUR));
      assertThat(witnesses(node, program)).containsExactly("d000");
    }
  }

  @Test
  void soDoesTheTotalOfAWindow() {
    fleet = new ScriptedFleet(3, 2, 3);
    Deployment program =
        fleet.deploy(
            "hourly",
            """
            .decl north(depot: symbol, region: symbol)
            north("d000", "north"). north("d099", "north").
            .decl seen(parcel: symbol, region: symbol, hour: time)
            seen(p, g, w) :- scan{parcel: p, depot: d, at: t}, north(d, g), w = bucket(t, 1h).
            .decl hourly(region: symbol, parcels: number) .output hourly
            hourly(g, n) :- seen(_, g, w), n = count : { seen(_, g, w) }.
            """);
    fleet.scan("p", "d000", HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", program)).containsExactly(List.of("north", 1L));
    assertThat(witnesses("t0", program)).containsExactly("d000");
  }

  @Test
  void itDoesNotPassTwoThatAdmitThePlannedDepotUnheard() {
    Deployment program = lostParcel();
    cutOffFromTheCatalog("d000");
    List.of("t0", "t1").forEach(node -> fleet.catalog.setCutOff(node, true));
    List<Runnable> mends = List.of(fleet.loseSeals("d001"), fleet.loseSeals("d002"));
    assertThat(join()).hasValue(HOUR);
    fleet.scan("p", PLANNED, 2 * HOUR, "arrive");

    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t0", program)).isEmpty();

    mends.forEach(Runnable::run);
    List.of("t0", "t1").forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.close(30 * HOUR, "d001", "d002", PLANNED);
    assertThat(fleet.answers("t0", program)).isEmpty();
    assertThat(fleet.progressOf("t0", program)).isGreaterThanOrEqualTo(25 * HOUR);
  }

  @Test
  void theDepotThatWasPassedAdmitsNobodyByItself() {
    answerWithoutD002();
    cutOffFromTheCatalog("d000", "d001");
    assertThat(join()).isEmpty();

    site("d001").forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.world.run(30_000);
    assertThat(joinedAt()).hasValue(30 * HOUR);
  }

  /** Here d000 has closed least, and completes the quorum. */
  @Test
  void theNewcomerJoinsAboveTheLatestOfItsSponsors() {
    fleet.close(HOUR, "d000");
    fleet.close(30 * HOUR, "d001", "d002");
    cutOffFromTheCatalog("d000", "d002");
    assertThat(join()).isEmpty();

    cutOffFromTheCatalog("d001");
    site("d000").forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.world.run(30_000);
    assertThat(joinedAt()).hasValue(30 * HOUR);
  }

  @Test
  void aFleetThatHasGrownPassesMore() {
    fleet = new ScriptedFleet(1, 2, 1);
    for (String depot : List.of("d001", "d002", "d003", "d004")) {
      fleet.catalog.apply(new Change.AddSite(depot, site(depot), "hash of " + depot));
      fleet.startDepot(depot);
      fleet.world.run(20_000);
    }
    Deployment program = lostParcel();
    fleet.close(30 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", program)).isEmpty();

    fleet.close(30 * HOUR, "d002");
    assertThat(fleet.answers("t0", program)).containsExactly(List.of(HOUR));
  }

  @Test
  void aNewcomerJoinsAboveTheClosesOfDepotsThatHaveLeft() {
    answerWithoutD002();
    fleet.close(Time.FOR_EVER, "d000", "d001");
    fleet.settle();

    assertThat(join()).hasValue(30 * HOUR);
  }

  /** The one that is left could never find a second sponsor. */
  @Test
  void aNewcomerJoinsAboveTheClosesOfDepotsThatAreLost() {
    answerWithoutD002();
    List.of("d000", "d001").forEach(this::writeOff);

    assertThat(join()).hasValue(30 * HOUR);
  }

  /** The promise of d003 is of five depots, so it and four that have left are a quorum. */
  @Test
  void aDepotThatKnowsOnlyASmallerFleetMayCountOnThoseThatHaveGone() {
    fleet = new ScriptedFleet(4, 2, 1);
    for (String depot : List.of("d004", "d005")) {
      fleet.catalog.apply(new Change.AddSite(depot, site(depot), "hash of " + depot));
      fleet.startDepot(depot);
      fleet.world.run(20_000);
    }
    Deployment program = lostParcel();
    cutOffFromTheCatalog("d003");
    fleet.close(Time.FOR_EVER, "d001", "d002", "d004", "d005");
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", program)).isEmpty();
  }

  @Test
  void thatWaitsForEveryTallyNodeIfTheyAreLost() {
    fleet = new ScriptedFleet(3, 3, 1);
    lostParcel();
    List.of("d000", "d001").forEach(this::writeOff);
    fleet.tally("t2").crash();
    assertThat(join()).isEmpty();

    fleet.tally("t2").start();
    fleet.world.run(30_000);
    assertThat(joinedAt()).hasValue(HOUR);
  }

  @Test
  void theWordOfASponsorThatIsWrittenOffLapses() {
    Deployment program = lostParcel();
    fleet.close(30 * HOUR, "d000");
    cutOffFromTheCatalog("d000", "d002");
    Runnable mend = fleet.loseSeals("d001");
    List.of("t0", "t1").forEach(node -> fleet.catalog.setCutOff(node, true));
    assertThat(join()).isEmpty();
    List.of("t0", "t1").forEach(node -> fleet.catalog.setCutOff(node, false));
    writeOff("d001");
    mend.run();
    assertThat(fleet.answers("t0", program)).containsExactly(List.of(HOUR));

    List.of("d002", "d000")
        .forEach(
            depot -> {
              site(depot).forEach(node -> fleet.catalog.setCutOff(node, false));
              fleet.world.run(30_000);
            });
    assertThat(joinedAt()).hasValue(30 * HOUR);
  }

  @Test
  void newsThatWouldHoldUpAllAnswersWaitsUntilAQuorumIsOpen() {
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.world.setWallMillis(2 * HOUR);
    fleet.scan("p", "d000", HOUR, "arrive");
    for (String depot : List.of("d001", "d002")) {
      fleet.closeAhead(2000 * HOUR, depot);
      site(depot).forEach(node -> fleet.member(node).crash());
    }
    assertThat(join()).isEmpty();

    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t0", missing)).hasSize(1);
  }

  @Test
  void aFleetOfTwoPassesTheOtherOnceATableListsAPlannedDepot() {
    fleet = new ScriptedFleet(2, 2, 1);
    new Reviser(fleet, "t0")
        .putTable("region", List.of(List.of("d000", "north"), List.of(PLANNED, "north")));
    Deployment program = lostParcel();
    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t0", program)).containsExactly(List.of(HOUR));

    writeOff("d000");
    assertThat(join()).hasValue(30 * HOUR);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallymark.cases", 24));
  }

  /**
   * Depots close at random and go, and the catalog and the tally nodes forget. The planned depot
   * never closes, so each answer has relied on its having no facts.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void thePlannedDepotJoinsAboveEveryAnswer(int seed) {
    var random = new SplittableRandom(seed);
    fleet = ScriptedFleet.seeded(seed, random.nextInt(3, 7), 2, random.nextInt(1, 3));
    Deployment program = fleet.deploy("out", UNSEEN);
    IntStream.range(1, 12).forEach(n -> fleet.scan("p" + n, "d000", n * HOUR, "arrive"));
    var open = new ArrayList<>(fleet.catalog.fleet().sites().keySet());
    open.forEach(depot -> fleet.close(random.nextLong(20, 40) * HOUR, depot));
    long reliedOn = latestDeadline(program);
    for (int gone = random.nextInt(open.size()); gone > 0 && random.nextInt(4) > 0; gone--) {
      String depot = open.remove(random.nextInt(open.size()));
      if (random.nextBoolean()) {
        writeOff(depot);
      } else {
        fleet.close(Time.FOR_EVER, depot);
      }
      reliedOn = Math.max(reliedOn, latestDeadline(program));
    }
    if (random.nextBoolean()) {
      fleet.wipeAndStart("t1");
      fleet.world.run(30_000);
    }

    Fleet before = fleet.catalog.fleet();
    List<String> deaf = open.stream().filter(_ -> random.nextInt(3) == 0).toList();
    cutOffFromTheCatalog(deaf.toArray(String[]::new));
    if (join().isEmpty() && random.nextBoolean()) {
      fleet.catalog.loseChangesSince(before);
      fleet.catalog.apply(new Change.AddSite(PLANNED, site(PLANNED), "a hash"));
    }
    deaf.forEach(depot -> site(depot).forEach(node -> fleet.catalog.setCutOff(node, false)));
    fleet.world.run(30_000);

    assertThat(joinedAt().orElseThrow())
        .isGreaterThanOrEqualTo(Math.max(reliedOn, latestDeadline(program)))
        .isLessThan(40 * HOUR);
  }

  /**
   * One twin's copy has waited for every depot, so it waits for the old version, which could give
   * it.
   */
  @Test
  void aRowThatTheTwinsSealDifferentlyIsNotTakenForLate() {
    fleet = new ScriptedFleet(3, 3, 1);
    var ann = new Reviser(fleet, "t0");
    Deployment program =
        ann.deploy("p", ".decl out(at: time) .output out out(t + 9h) :- packed{at: t}.");
    assertThat(ann.replace(program, UNSEEN, 0)).isEqualTo(Reviser.done(0, "p"));
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.settle();
    List<String> twins = fleet.catalog.fleet().shards().getFirst();
    // Short delays keep each flow as it is, so that the copy with the narrow need comes second.
    fleet
        .world
        .network()
        .delay(
            message ->
                message.to().equals(twins.getFirst()) && message.from().startsWith("d000")
                    ? 400
                    : 0);
    fleet
        .world
        .network()
        .delay(
            message ->
                message.from().equals(twins.getLast()) && message.to().equals("t2") ? 900 : 0);
    for (String depot : List.of("d000", "d001", "d002")) {
      fleet.closeOneStream("scan", 30 * HOUR, depot);
      fleet.world.run(50);
    }
    fleet.world.run(500);
    assertThat(ann.rowsAt("t2", program)).isEmpty();
    fleet.world.run(10_000);
    assertThat(ann.rowsAt("t2", program)).containsExactly(HOUR + " v2");
    fleet.close(40 * HOUR, "d000", "d001", "d002");
    fleet.settle();

    assertThat(fleet.tally("t2").node().suspended(ann.now("p"))).isEmpty();
    assertThat(ann.rowsAt("t2", program)).containsExactly(HOUR + " v2");
    assertThat(ann.progressAt("t2", program)).isEqualTo(40 * HOUR);
  }

  /** The depots in the evidence of the first answer. */
  private List<String> witnesses(String node, Deployment program) {
    Tally.Answer answer =
        fleet.events(node, program, Optional.empty()).stream()
            .filter(Tally.Answer.class::isInstance)
            .map(Tally.Answer.class::cast)
            .findFirst()
            .orElseThrow();
    var evidence = (Tally.Marks) fleet.tally(node).node().evidence(answer.seal().orElseThrow());
    return evidence.marks().stream().map(Tally.Witness::depot).toList();
  }

  private long latestDeadline(Deployment program) {
    return fleet.answers("t0", program).stream()
        .mapToLong(row -> (Long) row.getFirst() + 24 * HOUR)
        .max()
        .orElse(Time.NEVER);
  }

  private Deployment lostParcel() {
    Deployment program = fleet.deploy("out", UNSEEN);
    fleet.scan("p", "d000", HOUR, "arrive");
    fleet.close(HOUR, fleet.catalog.fleet().sites().keySet().toArray(String[]::new));
    fleet.settle();
    return program;
  }

  private void answerWithoutD002() {
    Deployment program = lostParcel();
    fleet.close(30 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", program)).containsExactly(List.of(HOUR));
  }

  private void cutOffFromTheCatalog(String... depots) {
    for (String depot : depots) {
      site(depot).forEach(node -> fleet.catalog.setCutOff(node, true));
    }
  }

  private void writeOff(String depot) {
    site(depot).forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite(depot, "fire", "admin"));
    fleet.world.run(20_000);
  }

  private OptionalLong join() {
    fleet.catalog.apply(new Change.AddSite(PLANNED, site(PLANNED), "a hash"));
    fleet.startDepot(PLANNED);
    fleet.world.run(30_000);
    return joinedAt();
  }

  private OptionalLong joinedAt() {
    return requireNonNull(fleet.catalog.fleet().sites().get(PLANNED)).joinedAt();
  }
}
