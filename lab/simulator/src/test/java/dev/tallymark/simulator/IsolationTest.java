package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Programs that use too much, and many that do not. */
class IsolationTest {
  private static final String OUT = ".decl out(x: number)\n.output out\n";
  private static final Quotas SMALL = new Quotas(20_000_000, 64 << 10, 40);

  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 2, SMALL, _ -> 1 << 30);

  @Test
  void aResumedProgramGivesWhatItWouldHaveGivenAndKeepsItsSeals() {
    Deployment program =
        fleet.deploy(
            "large",
            example("missing") + OUT + "out(x) :- scan{status: \"odd\"}, x = range(0, 5000).");
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(25 * HOUR, "d000", "d001");
    fleet.settle();
    var alert = (Tally.Answer) fleet.events("t2", program, Optional.empty()).getFirst();

    fleet.scan("p", "d001", 26 * HOUR, "odd");
    fleet.close(27 * HOUR, "d000", "d001");
    fleet.settle();
    for (String node : List.of("t0", "t1", "t2")) {
      assertThat(fleet.tally(node).node().suspended(program).orElseThrow()).contains("huge range");
      assertThat(fleet.events(node, program, Optional.empty()).getLast())
          .isInstanceOf(Tally.Status.class);
    }

    fleet.catalog.apply(new Change.ResumeProgram(program.id(), 100));
    assertThat(fleet.answers("t2", program)).hasSize(5001).doesNotHaveDuplicates();
    assertThat(fleet.tally("t2").node().evidence(alert.seal().orElseThrow()))
        .isInstanceOf(Tally.Marks.class);
  }

  @Test
  void aRecomputedRecursionEarnsNothingByTheWidthOfWhatItDerives() {
    Deployment program = fleet.deploy("wide", recomputed("x".repeat(1_000), 100));
    fleet.scan("p", "d001", HOUR, "arrive");
    fleet.settle();
    assertThat(fleet.tally("t2").node().suspended(program).orElse("running"))
        .contains("more than its input accounts for");
  }

  @Test
  void aRecomputedRecursionEarnsByTheWidthOfItsRows() {
    Deployment program = fleet.deploy("narrow", recomputed("x", 3));
    fleet.scan("p".repeat(60_000), "d001", HOUR, "arrive");
    assertThat(fleet.answers("t2", program)).hasSize(3);
    assertThat(fleet.tally("t2").node().suspended(program)).isEmpty();
  }

  private static String recomputed(String padding, int answersPerParcel) {
    return """
        .decl chain(p: symbol, t: time)
        chain(p, t) :- scan{parcel: p, at: t}.
        chain(p, u) :- chain(p, t), scan{parcel: p, at: u}, t != u.
        .decl out(p: symbol, padding: symbol, i: number)
        .output out
        out(p, "%s", range(0, %d)) :- chain(p, _)."""
        .formatted(padding, answersPerParcel);
  }

  @Test
  void withRetentionTheReasonSaysUntilWhenItCanBeResumed() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(72 * HOUR), OptionalLong.empty()));
    Deployment program =
        fleet.deploy("large", OUT + "out(x) :- scan{status: \"odd\"}, x = range(0, 5000).");
    fleet.scan("p", "d001", HOUR, "odd");
    fleet.settle();
    assertThat(fleet.tally("t2").node().suspended(program).orElseThrow())
        .contains("can be resumed while")
        .endsWith("closed through " + 72 * HOUR);
  }

  @Test
  void factsWithTheLongestValuesThatADepotTakesSuspendNobody() {
    Deployment program = fleet.deploy("missing", example("missing"));
    String name = "x".repeat((64 << 10) - 2);
    IntStream.range(0, 20).forEach(i -> fleet.scan(name + i, "d000", 1, "arrive"));
    fleet.close(25 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", program).size()).isEqualTo(20);
  }

  @Test
  void aBackfillOfManyTimesTheQuotaIsNotSuspended() {
    backfillManyTimesTheQuota(example("missing"));
  }

  @Test
  void aBackfillOfExtractsIsNotSuspendedEither() {
    backfillManyTimesTheQuota(ScriptedFleet.unarrangedMissing());
  }

  private void backfillManyTimesTheQuota(String source) {
    String name =
        "a parcel with a name that is long enough to fill the quota several times over ".repeat(4);
    IntStream.range(0, 1000).forEach(i -> fleet.scan(name + i, "d000", 1, "arrive"));
    fleet.close(25 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", fleet.deploy("missing", source))).hasSize(1000);
  }

  @Test
  void aProgramThatPilesUpWhileADepotIsCutOffWaitsAndIsNotSuspended() {
    pileUpDuringAnOutage(example("missing"));
    pileUpDuringAnOutage(ScriptedFleet.unarrangedMissing());
  }

  private static void pileUpDuringAnOutage(String source) {
    var small = new ScriptedFleet(2, 3, 1, Quotas.DEFAULT, _ -> 5 << 20);
    Deployment missing = small.deploy("missing", source);
    small.close(1, "d000", "d001");
    small.world.network().isolate(ScriptedFleet.site("d001"));
    int days = 600;
    for (int day = 1; day <= days; day++) {
      small.scan(day + " is a long name. ".repeat(250), "d000", day * 24 * HOUR, "arrive");
      small.close(day * 24 * HOUR, "d000", "d001");
    }
    small.close((days + 2) * 24 * HOUR, "d000", "d001");
    small.settle();
    small.world.network().heal();
    small.world.run(60_000);

    assertThat(small.tally("t2").node().suspended(missing)).isEmpty();
    assertThat(small.answers("t2", missing).size()).isEqualTo(days);
  }

  @Test
  void whenOneTwinHasStoppedItEveryNodeSaysSoAndTheAnswersGoOn() {
    var uneven =
        new ScriptedFleet(2, 3, 1, Quotas.DEFAULT, node -> node.equals("t1") ? 1 << 30 : 0);
    Deployment missing = uneven.deploy("missing", example("missing"));
    uneven.scan("lost", "d000", 1, "arrive");
    uneven.close(25 * HOUR, "d000", "d001");
    uneven.settle();

    for (String node : List.of("t0", "t1", "t2", "t0", "t1", "t2")) {
      var usages = new ArrayList<Tally.Usage>();
      uneven.tally(node).call(tally -> tally.usage(missing, usages::add));
      assertThat(uneven.answers(node, missing)).hasSize(1);
      assertThat(usages.getFirst().stops()).extracting(Tally.Stop::node).containsExactly("t0");
      assertThat(uneven.tally(node).node().suspended(missing)).isEmpty();
      uneven.world.run(300);
    }
  }

  @Test
  void removalFreesWhatAProgramHasSent() {
    Deployment program =
        fleet.deploy(
            "ticks",
            ".decl out(w: time)\n.output out\nout(w) :- tick(1ms, w), !{ scan{at: t}, bucket(t, 1ms) = w }.");
    fleet.close(HOUR, "d000", "d001");
    fleet.settle();
    assertThat(bytesIn(Space.OUTBOX)).isGreaterThan(20_000);

    fleet.catalog.apply(new Change.RemoveProgram(program.origin()));
    fleet.settle();
    assertThat(bytesIn(Space.OUTBOX) + bytesIn(Space.ANSWERS)).isLessThan(2_000);
  }

  @Test
  void theMetersCountADivisionByZeroAtADepotOnce() {
    Deployment program =
        fleet.deploy(
            "divides", OUT + "out(x) :- scan{at: t, due: u, status: s}, x = 12 / (strlen(s) - 6).");
    fleet.scan("p", "d000", 1, "arrive");
    fleet.scan("p", "d001", 2, "out");
    fleet.settle();

    var usages = new ArrayList<Tally.Usage>();
    fleet.tally("t2").call(node -> node.usage(program, usages::add));
    fleet.settle();
    Meters meters = usages.getFirst().meters().orElseThrow();
    assertThat(usages.getFirst().answers()).isEqualTo(1);
    assertThat(meters.undefinedResults()).isEqualTo(1);
    assertThat(meters.bytesFromDepots()).isPositive();
  }

  @Test
  void threeHundredProgramsComeAndGoWhileFactsFlow() {
    for (int i = 0; i < 300; i++) {
      String source =
          ".decl seen(p: symbol)\n.output seen\nseen(p) :- scan{parcel: p, status: \"s"
              + i % 10
              + "\"}.";
      fleet.catalog.apply(new Change.AddProgram("p" + i, source, 0, true));
      if (i % 3 == 2) {
        fleet.catalog.apply(
            new Change.RemoveProgram(
                requireNonNull(fleet.catalog.fleet().programs().get("p" + i / 3)).origin()));
      }
      fleet.scan("parcel" + i, "d00" + i % 2, i, "s" + i % 10);
    }
    fleet.settle();

    assertThat(fleet.catalog.fleet().programs().values())
        .hasSize(200)
        .allSatisfy(
            program ->
                assertThat(ScriptedFleet.rowsOf(fleet.events("t2", program, Optional.empty())))
                    .hasSize(30));
  }

  @Test
  void aDepotsSealsDoNotGrowWithThePrograms() {
    assertThat(bytesOfSealsWith(40)).isPositive().isEqualTo(bytesOfSealsWith(1));
  }

  private static long bytesOfSealsWith(int programs) {
    var quiet = new ScriptedFleet(1, 1, 1);
    for (int i = 0; i < programs; i++) {
      String source = OUT + "out(%d) :- scan{status: \"odd\"}.".formatted(i);
      quiet.catalog.apply(new Change.AddProgram("p" + i, source, 0, true));
    }
    quiet.close(1, "d000");
    quiet.settle();
    long[] bytes = {0};
    quiet
        .world
        .network()
        .tap(
            message -> {
              if (message.from().startsWith("d000")
                  && LinkText.isSeal(message.topic(), message.body())) {
                bytes[0] += message.body().length;
              }
            });
    quiet.close(2, "d000");
    quiet.settle();
    return bytes[0];
  }

  private long bytesIn(Space space) {
    return Stream.of("t0", "t1", "t2")
        .flatMap(node -> fleet.tally(node).disk().items().entrySet().stream())
        .filter(item -> item.getKey()[0] == space.key().toBytes()[0])
        .mapToLong(item -> item.getValue().length)
        .sum();
  }
}
