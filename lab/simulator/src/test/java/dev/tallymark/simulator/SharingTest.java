package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.QUIET;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Batch;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Programs with extracts in common, and the parts that sleep, at the depot. */
class SharingTest {
  private static final String OUT = ".decl out(p: symbol) .output out\n";
  private static final String SEEN = OUT + "out(p) :- scan{parcel: p}.";

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);

  @Test
  void aRepeatIsSentAgainForAProgramThatStartsLater() {
    Deployment early = fleet.deploy("early", SEEN);
    Deployment late = deploy("late", SEEN, 10);
    fleet.scan("p", "d000", 5, "arrive");
    fleet.scan("p", "d000", 15, "depart");
    fleet.scan("q", "d000", 6, "arrive");

    assertThat(fleet.answers("t0", early)).containsExactly(List.of("p"), List.of("q"));
    assertThat(fleet.answers("t0", late)).containsExactly(List.of("p"));
  }

  @Test
  void aBackfillGetsWhatThePackHasHadSinceItsOwnStart() {
    fleet.deploy("early", SEEN);
    fleet.scan("p", "d000", 5, "arrive");
    fleet.scan("q", "d000", 15, "arrive");
    fleet.scan("r", "d000", 6, "arrive");
    fleet.scan("s", "d000", 16, "arrive");

    assertThat(fleet.answers("t0", deploy("late", SEEN, 10)))
        .containsExactly(List.of("q"), List.of("s"));
  }

  @Test
  void aProgramThatComesWhileATwinIsAwayIsNotSentWhatWasGatheredWithoutIt() {
    fleet.deploy("first", OUT + "out(r) :- scan{route: r}.");

    fleet.tally("t1").wipe();
    fleet.member("d000-a").crash();
    fleet.member("d000-a").start();
    fleet.settle();
    fleet.scan("p", "d000", 1, "arrive");
    fleet.settle();
    fleet.tally("t0").wipe();
    var added = new ArrayList<Deployment>();
    for (int i = 0; i < 40; i++) {
      fleet.catalog.apply(new Change.AddProgram("p" + i, SEEN, 0, true));
      added.add(requireNonNull(fleet.catalog.fleet().programs().get("p" + i)));
    }
    fleet.settle();
    fleet.tally("t0").start();

    assertThat(fleet.answers("t0", added.getLast())).containsExactly(List.of("p"));
  }

  @Test
  void anExtractThatRunsAwayOnAnOldFactSuspendsOnlyTheReaderThatReadsIt() {
    var small = new ScriptedFleet(1, 1, 1, new Quotas(20_000_000, 64 << 20, 40), _ -> 1 << 30);
    String source =
        OUT
            + "out(p) :- scan{parcel: p, status: s}, n = 10 ^ strlen(s), x = range(0, n), x % n = n - 1.";
    small.scan("old", "d000", 1, "endless job");
    small.catalog.apply(new Change.AddProgram("live", source, 2, true));
    Deployment live = requireNonNull(small.catalog.fleet().programs().get("live"));
    Deployment backfill = small.deploy("backfill", source);
    small.scan("cheap", "d000", 3, "in");
    small.scan("heavy", "d000", 4, "slow");

    assertThat(small.answers("t0", live)).containsExactly(List.of("cheap"), List.of("heavy"));
    assertThat(small.tally("t0").node().suspended(live)).isEmpty();
    assertThat(small.tally("t0").node().suspended(backfill).orElseThrow()).contains("at d000");
  }

  @Test
  void aPartThatIsSlowIsNotSealedWithThePack() {
    fleet.deploy("seen", SEEN);
    Deployment slow =
        fleet.deploy(
            "slow",
            OUT
                + """
                out(p) :- scan{parcel: p, depot: d, at: t}, x = range(0, 500000), x % 500000 = 499999,
                          !{ scan{parcel: p, depot: d, at: u}, u < t - x, u >= t - 2 * x }.
                """);
    fleet.close(HOUR, "d000");
    fleet.scan("p", "d000", HOUR + 1, "arrive");
    fleet.close(2 * HOUR, "d000");

    assertThat(fleet.answers("t0", slow)).containsExactly(List.of("p"));
  }

  @Test
  void aRestartedDepotReadsAgainWhatASleepingPartHadNotSaved() {
    Deployment quiet = fleet.deploy("quiet", QUIET);
    fleet.scan("p", "d000", HOUR, "arrive");
    fleet.world.run(35_000);
    fleet.close(1, "d000");
    fleet.settle();
    fleet.member("d000-a").crash();
    fleet.member("d000-a").start();
    fleet.close(5 * HOUR, "d000");

    assertThat(fleet.answers("t0", quiet)).containsExactly(List.of("p"));
  }

  @Test
  void aDepotDoesNotSaveALargeStateAgainForAFewFactsAndStillKnowsThemAfterARestart() {
    Deployment again =
        fleet.deploy(
            "again",
            """
        .decl again(parcel: symbol) .output again
        again(p) :- scan{parcel: p, depot: d, at: t, status: "arrive"},
                    scan{parcel: p, depot: d, at: u, status: "out"}, t < u, u <= t + 9h.""");
    fleet.scans(
        IntStream.range(0, 20_000).mapToObj(i -> "parcel" + i).toList(), "d000", HOUR, "arrive");
    fleet.world.run(65_000);
    var written = new AtomicLong();
    fleet.member("d000-a").disk().observe(batch -> written.addAndGet(bytesIn(batch)));
    fleet.scan("unsaved", "d000", HOUR, "arrive");
    fleet.world.run(65_000);
    assertThat(written.get()).isLessThan(20_000);

    fleet.member("d000-a").crash();
    fleet.member("d000-a").start();
    fleet.scans(List.of("parcel7", "unsaved"), "d000", 2 * HOUR, "out");
    fleet.settle();
    assertThat(fleet.answers("t0", again))
        .containsExactlyInAnyOrder(List.of("parcel7"), List.of("unsaved"));
  }

  private static long bytesIn(Batch batch) {
    return batch.edits().stream()
        .mapToLong(edit -> edit instanceof Batch.Put put ? put.value().length : 0)
        .sum();
  }

  private Deployment deploy(String name, String source, long since) {
    fleet.catalog.apply(new Change.AddProgram(name, source, since, true));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }
}
