package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.SCHEMA;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The twins are t0 and t1. Once they have lost their disks, only t2 has the answers (I8). */
class PeersAnswersTest {
  private static final List<String> TWINS = List.of("t0", "t1");

  /** It looks back without a bound, so it cannot go on once a fact has expired. */
  private static final String TWICE =
      """
      .decl twice(parcel: symbol)
      .output twice
      twice(p) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 3, 1);

  @Test
  void emptiedTwinsAreWholeOnlyWithTheAnswersAndTheProgramGoesOn() {
    Deployment missing = deploy(ScriptedFleet.example("missing"));
    fleet.scan("early", "d000", HOUR, "arrive");
    fleet.close(50 * HOUR, "d000");
    fleet.scan("pending", "d000", 90 * HOUR, "arrive");
    expireTheFirstFacts();

    Runnable allowCopies = fleet.world.network().lose(Moves::isPiece);
    emptyTheTwins();
    assertThat(fleet.world.runUntil(() -> TWINS.stream().anyMatch(this::isWhole), 20_000))
        .isFalse();
    allowCopies.run();
    assertWholeWith(missing, List.of(List.of("early", "d000", HOUR)));

    var saved = new ArrayList<Long>();
    fleet.tally("t2").call(node -> node.savedProgress(missing, saved::add));
    fleet.settle();
    assertThat(saved).containsExactly(100 * HOUR);
    var plan = CompiledProgram.compile(missing, fleet.genesis(), missing.startAfter(100 * HOUR));
    fleet.catalog.apply(new Change.ResumeProgram(missing.id(), 1, plan));
    fleet.settle();
    fleet.close(130 * HOUR, "d000");
    assertThat(fleet.answers("t0", missing)).contains(List.of("pending", "d000", 90 * HOUR));
  }

  @Test
  void answersThatRanAheadOfTheProgressAreCopiedToo() {
    Deployment twice = deploy(TWICE);
    scanTwice("early", HOUR);
    fleet.close(50 * HOUR, "d000");
    expireTheFirstFacts();
    scanTwice("ahead", 101 * HOUR);

    emptyTheTwins();

    assertWholeWith(twice, List.of(List.of("early"), List.of("ahead")));
  }

  @Test
  void soAreThoseOnADiskThatComesBackLater() {
    Deployment twice = deploy(TWICE);
    scanTwice("early", HOUR);
    fleet.close(50 * HOUR, "d000");
    expireTheFirstFacts();
    var disk = fleet.tally("t2").disk().durableCopy();
    TWINS.forEach(node -> fleet.tally(node).crash());
    fleet.wipeAndStart("t2");
    TWINS.forEach(fleet::wipeAndStart);
    assertWholeWith(twice, List.of());
    fleet.world.run(10_000);

    fleet.tally("t2").restore(disk);
    fleet.tally("t2").start();
    fleet.world.run(10_000);

    assertWholeWith(twice, List.of(List.of("early")));
  }

  /** The peers first had the row with a later stamp than the one that they lend. */
  @Test
  void aNewDiskIsWholeWhileClosesGoOnThoughARowWasOnceDatedAhead() {
    var wide = new ScriptedFleet(2, 3, 2);
    Deployment used =
        wide.deploy(
            "used",
            """
            .decl used(route: symbol) .output used
            used(r) :- scan{parcel: p, route: r, at: t}, scan{parcel: p, at: u, status: "arrive"},
                       u <= t, t <= u + 1h.
            """);
    wide.scan("P", "d000", 1_000 * HOUR, "arrive");
    wide.settle();
    wide.scans(List.of("A", "B", "C", "D", "E", "F", "G", "H"), "d001", HOUR, "arrive");
    wide.close(HOUR, "d000", "d001");
    wide.world.run(60_000);

    wide.wipeAndStart("t2");
    for (int second = 1; second <= 60; second++) {
      wide.close(HOUR + second, "d000", "d001");
      wide.world.run(1_000);
    }

    assertThat(wide.tally("t2").node().isWhole()).isTrue();
    assertThat(wide.answers("t2", used)).containsExactly(List.of("r"));
  }

  private void assertWholeWith(Deployment program, List<List<Object>> rows) {
    for (String node : TWINS) {
      assertThat(fleet.world.runUntil(() -> isWhole(node), 120_000)).isTrue();
      assertThat(ScriptedFleet.rowsOf(fleet.events(node, program, Optional.empty())))
          .containsExactlyInAnyOrderElementsOf(rows);
    }
  }

  private boolean isWhole(String node) {
    return fleet.tally(node).node().isWhole();
  }

  private void emptyTheTwins() {
    TWINS.forEach(node -> fleet.tally(node).crash());
    TWINS.forEach(fleet::wipeAndStart);
  }

  private void scanTwice(String parcel, long time) {
    fleet.scan(parcel, "d000", time, "arrive");
    fleet.scan(parcel, "d000", time + 1, "depart");
    fleet.settle();
  }

  private void expireTheFirstFacts() {
    fleet.close(100 * HOUR, "d000");
    fleet.catalog.apply(
        new Change.Retain(OptionalLong.of(48 * HOUR), OptionalLong.of(1_000 * HOUR)));
    fleet.world.run(45_000);
    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
  }

  private Deployment deploy(String rules) {
    var source = new Source("p", rules);
    fleet.catalog.apply(
        new Change.AddProgram("p", rules, 0, true)
            .with(CompiledProgram.compile(SCHEMA, 1, source, StartPoint.BEGINNING).orElseThrow()));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get("p"));
  }
}
