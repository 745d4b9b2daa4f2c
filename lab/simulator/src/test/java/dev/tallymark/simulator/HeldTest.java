package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The site d002 falls silent, and the others go on. */
class HeldTest {
  /** It changes keys after the negation, so a later stage on other shards has to count. */
  private static final String PER_DEPOT =
      """
      .decl gone(parcel: symbol, depot: symbol, at: time)
      gone(p, d, t) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.
      .decl per_depot(depot: symbol, hour: time, n: number)
      .output per_depot
      per_depot(d, h, n) :- gone(_, d, t), h = bucket(t, 1h), n = count : { gone(_, d, u), h <= u, u < h + 1h }.
      """;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void heldRowsAreTheAnswersThatComeIfTheSilentDepotHasNothingToAdd(int shards) {
    var fleet = new ScriptedFleet(3, 2, shards);
    var programs = new ArrayList<>(List.of(fleet.deploy("per_depot", PER_DEPOT)));
    for (String name :
        List.of(
            "missing",
            "../benchmark/missing_unless_contained",
            "late_per_route",
            "worst_depot",
            "page_once",
            "not_received")) {
      programs.add(fleet.deploy(name, ScriptedFleet.example(name)));
    }
    fleet.scans(List.of("early"), "d000", HOUR, "arrive");
    fleet.close(26 * HOUR, "d000", "d001", "d002");
    fleet.scans(List.of("a", "b", "c", "d", "seen again"), "d000", 30 * HOUR, "arrive");
    fleet.scan("seen again", "d001", 50 * HOUR, "arrive");
    fleet.close(60 * HOUR, "d000", "d001");

    var expected = new HashMap<Deployment, List<List<Object>>>();
    for (Deployment program : programs) {
      var rows = new ArrayList<>(fleet.answers("t0", program));
      held(fleet, program).forEach(row -> rows.add(Values.decode(row.values())));
      expected.put(program, rows);
    }
    assertThat(held(fleet, programs.getFirst()))
        .extracting(row -> Values.decode(row.values()))
        .containsExactly(List.of("d000", 30 * HOUR, 4L));
    fleet.close(60 * HOUR, "d002");

    for (Deployment program : programs) {
      assertThat(fleet.answers("t0", program))
          .as(program.name())
          .containsExactlyInAnyOrderElementsOf(expected.get(program));
      assertThat(held(fleet, program, false)).isEmpty();
    }
  }

  @Test
  void aCountThatLacksADepotsShareIsNotCalledComplete() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment hourly =
        fleet.deploy(
            "hourly",
            """
            .decl o(hour: time, scans: number)
            .output o
            o(w, n) :- scan{at: t}, w = bucket(t, 1h), n = count : { scan{at: u}, bucket(u, 1h) = w }.
            """);
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.scans(List.of("B", "C"), "d001", HOUR, "arrive");
    fleet.close(3 * HOUR, "d000");
    fleet.settle();

    var replies = new ArrayList<Optional<Tally.Held>>();
    fleet.tally("t1").call(node -> node.held(hourly, replies::add));
    fleet.settle();

    assertThat(replies.getFirst().orElseThrow().complete()).isFalse();
    assertThat(replies.getFirst().orElseThrow().rows()).as("a count of 1 for 3").isEmpty();
  }

  @Test
  void rowsThatRestOnNoShareAreStillShown() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment both =
        fleet.deploy(
            "both",
            """
            .decl quiet(hour: time) .decl last(parcel: symbol, at: time) .output quiet, last
            quiet(w) :- scan{at: t}, w = bucket(t, 1h), count : { scan{at: u}, bucket(u, 1h) = w } < 2.
            last(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.
            """);
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.scan("B", "d001", HOUR, "arrive");
    fleet.close(3 * HOUR, "d000");
    fleet.settle();

    var replies = new ArrayList<Optional<Tally.Held>>();
    fleet.tally("t1").call(node -> node.held(both, replies::add));
    fleet.settle();

    assertThat(replies.getFirst().orElseThrow().rows())
        .map(row -> Values.decode(row.values()))
        .containsExactlyInAnyOrder(List.of("A", HOUR), List.of("B", HOUR));
  }

  @Test
  void aPreviewThatTakesSeveralTurnsIsStillComplete() {
    var fleet = new ScriptedFleet(3, 2, 1);
    Deployment pairs =
        fleet.deploy(
            "pairs",
            """
            .decl gone(parcel: symbol, at: time)
            gone(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.
            .decl step(n: number)
            step(0).
            step(n + 1) :- step(n), n < 999.
            .decl found(parcel: symbol, at: time)
            .output found
            found(p, t) :- gone(p, t), step(a), step(b), a * b + strlen(p) = 998004.
            """);
    List<String> parcels = IntStream.range(10, 40).mapToObj(i -> "p" + i).toList();
    fleet.scans(parcels, "d000", HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(held(fleet, pairs)).hasSameSizeAs(parcels);
  }

  @Test
  void aLongSilenceHoldsTensOfThousandsOfRowsAndAllAreShown() {
    var fleet = new ScriptedFleet(3, 2, 1);
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    List<String> parcels = IntStream.range(0, 25_000).mapToObj(i -> "parcel " + i).toList();
    fleet.scans(parcels, "d000", HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(
            held(fleet, missing).stream()
                .map(row -> Values.decode(row.values()).getFirst())
                .sorted()
                .toList())
        .isEqualTo(parcels.stream().sorted().toList());
  }

  @Test
  void aHeldRowIsNoAnswerAndAScanAtTheSilentDepotCancelsIt() {
    var fleet = new ScriptedFleet(3, 2, 1);
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.scans(List.of("lost", "found"), "d000", HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(held(fleet, missing)).hasSize(2);
    assertThat(fleet.answers("t0", missing)).isEmpty();

    fleet.scan("found", "d002", 20 * HOUR, "arrive");
    fleet.settle();
    assertThat(held(fleet, missing)).hasSize(1);
    fleet.close(30 * HOUR, "d002");
    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("lost", "d000", HOUR));
  }

  private static List<Tally.HeldRow> held(ScriptedFleet fleet, Deployment program) {
    return held(fleet, program, true);
  }

  private static List<Tally.HeldRow> held(
      ScriptedFleet fleet, Deployment program, boolean someDepotIsBehind) {
    var replies = new ArrayList<Optional<Tally.Held>>();
    fleet.tally("t1").call(node -> node.held(program, replies::add));
    fleet.settle();
    Tally.Held held = replies.getFirst().orElseThrow();
    // Of these programs, only one leaves a decision to the depots.
    boolean decidesAtDepots = program.name().equals("page_once");
    assertThat(held.complete())
        .as(program.name())
        .isEqualTo(!(decidesAtDepots && someDepotIsBehind));
    assertThat(held.rows()).allSatisfy(row -> assertThat(row.awaits()).containsExactly("d002"));
    return held.rows();
  }
}
