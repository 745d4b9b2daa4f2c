package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The critical program holds 40 parcels back, since d001 is behind. */
class WhoseCapTest {
  private static final String MISSING = DisclosureCap.ofProgram("missing");

  private final ScriptedFleet fleet = ScriptedFleet.blinded(2, 2, 1);
  private final Deployment missing;

  WhoseCapTest() {
    var add = new Change.AddProgram("missing", ScriptedFleet.example("missing"), 0, true);
    fleet.catalog.apply(add.with(add.options().withPriority(Priority.CRITICAL)));
    missing = requireNonNull(fleet.catalog.fleet().programs().get("missing"));
    fleet.scans(
        IntStream.range(0, 40).mapToObj(i -> "parcel " + i).toList(), "d000", HOUR, "arrive");
    fleet.close(30 * HOUR, "d000");
    fleet.settle();
  }

  @Test
  void heldRowsAreChargedToTheCallerAndNotToTheProgram() {
    cap(MISSING, 1_000);
    cap(DisclosureCap.ofAuthor("eve"), 1_000);

    assertThat(held().rows()).hasSize(40);
    assertThat(drawn(MISSING)).isZero();
    assertThat(drawn(DisclosureCap.ofAuthor("eve"))).isGreaterThanOrEqualTo(40);
  }

  @Test
  void aProbeIsNotChargedToTheProgramThatItIsAbout() {
    cap(MISSING, 1_000);
    String name = new QuestionName("elsewhere", 1, "missing").toString();
    String source = ".decl o(p: symbol)\n.output o\no(p) :- scan{parcel: p}.";
    fleet.catalog.apply(new Change.AddProgram(name, source, 0, true, "eve"));
    Deployment probe = requireNonNull(fleet.catalog.fleet().programs().get(name));

    assertThat(fleet.answers("t0", probe)).hasSize(40);
    assertThat(drawn(MISSING)).isZero();
  }

  @Test
  void theLastPartOfTheFleetsCapIsKeptForTheCriticalLane() {
    cap(DisclosureCap.FLEET, 50);

    assertThat(held().capped()).get().asString().contains("kept for critical");
    fleet.close(30 * HOUR, "d001");
    assertThat(fleet.answers("t0", missing)).hasSize(40);
  }

  @Test
  void questionsAboutAProgramShareOneAllowanceOfItsCapsSize() {
    cap(MISSING, 10);
    assertThat(held().capped()).get().asString().contains("cap of 10 on questions about missing");
    assertThat(LesserPromisesTest.disclosed(fleet.world)).isZero();

    cap(MISSING, 200);
    long served = IntStream.range(0, 8).filter(i -> held("reader " + i).capped().isEmpty()).count();
    assertThat(served).isBetween(1L, 200L / 40);
    fleet.close(30 * HOUR, "d001");
    assertThat(fleet.answers("t0", missing)).hasSize(40);

    fleet.catalog.apply(new Change.CapDisclosures(MISSING, OptionalLong.empty()));
    assertThat(fleet.catalog.fleet().blinding().caps()).isEmpty();
  }

  @Test
  void pollingHeldRowsTakesAQuarterOfTheFleetsCapAtMost() {
    cap(DisclosureCap.FLEET, 1_000);
    long served =
        IntStream.range(0, 30).filter(i -> held("reader " + i).capped().isEmpty()).count();

    assertThat(served).isBetween(1L, 250L / 40);
    assertThat(held("last").capped()).get().asString().contains("questions about any program");
    assertThat(fleet.catalog.fleet().blinding().cap(DisclosureCap.FLEET).orElseThrow().left())
        .isGreaterThan(600);
    fleet.catalog.apply(new Change.CapDisclosures(DisclosureCap.FLEET, OptionalLong.empty()));
    assertThat(fleet.catalog.fleet().blinding().caps()).isEmpty();
  }

  @Test
  void soDoOneOffQuestionsAndDryRunsOfAProgramWithNoCap() {
    cap(DisclosureCap.FLEET, 1_000);
    for (int question = 0; question < 12; question++) {
      String name = new QuestionName("elsewhere", question, QuestionName.ASK).toString();
      String source = ".decl o(p: symbol)\n.output o\no(p) :- scan{parcel: p}.";
      fleet.catalog.apply(new Change.AddProgram(name, source, 0, true, "asker " + question));
      fleet.settle();
    }

    assertThat(drawn(DisclosureCap.ofQuestionsAboutAnyProgram())).isBetween(40L, 250L);
    assertThat(drawn(DisclosureCap.FLEET)).isLessThan(400);
  }

  @Test
  void anAuthorsQuestionsLeaveMostOfTheirCapToTheirPrograms() {
    String scope = DisclosureCap.ofAuthor("eve");
    fleet.catalog.apply(
        new Change.AddProgram("own", ScriptedFleet.example("missing"), 0, true, "eve"));
    cap(scope, 100);

    assertThat(held().capped()).get().asString().contains("cap of 25 on questions");
    fleet.close(30 * HOUR, "d001");
    assertThat(fleet.answers("t0", requireNonNull(fleet.catalog.fleet().programs().get("own"))))
        .hasSize(40);
  }

  @Test
  @KnownBug("after the catalog has lost its changes")
  void whatWasDisclosedCountsThoughTheCatalogGoesBack() {
    cap(MISSING, 1_000);
    Fleet before = fleet.catalog.fleet();
    fleet.close(30 * HOUR, "d001");
    assertThat(fleet.answers("t0", missing)).hasSize(40);
    assertThat(drawn(MISSING)).isGreaterThanOrEqualTo(40);

    fleet.catalog.loseChangesSince(before);
    fleet.world.run(60_000);

    assertThat(drawn(MISSING))
        .as("after the catalog has lost its changes")
        .isGreaterThanOrEqualTo(40);
  }

  private void cap(String scope, long values) {
    fleet.catalog.apply(new Change.CapDisclosures(scope, OptionalLong.of(values)));
    fleet.settle();
  }

  private long drawn(String scope) {
    return requireNonNull(fleet.catalog.fleet().blinding().caps().get(scope)).drawn();
  }

  private Tally.Held held() {
    return held("eve");
  }

  private Tally.Held held(String asker) {
    List<Optional<Tally.Held>> replies = new ArrayList<>();
    fleet.tally("t1").call(node -> node.held(missing, asker, replies::add));
    fleet.settle();
    return replies.getFirst().orElseThrow();
  }
}
