package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.NewSource;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.replace.Replacements;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fleet that gets a new table every day does not wear out. */
class ManyTablesTest {
  private static final long DAY = 24 * ScriptedFleet.HOUR;
  private static final int DAYS = 120;
  private static final String LOCATED =
      """
      .decl located(at: time, region: symbol)
      .output located
      located(t, r) :- scan{at: t, depot: d}, region(d, r).
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);

  @Test
  void theAnswersOfManyVersionsAreDerivedAgainAndTheirListStaysShort() {
    Deployment program = deploy("where", StartPoint.BEGINNING);
    var expected = new ArrayList<List<Object>>();
    for (int day = 1; day <= 120; day++) {
      assertThat(put(day, List.of())).isInstanceOf(ReplaceOutcome.Done.class);
      fleet.scan("P", "d000", day * DAY + 1, "arrive");
      fleet.close((day + 1) * DAY, "d000", "d001");
      expected.add(List.of(day * DAY + 1, "region " + day));
    }
    fleet.world.run(20_000);
    assertThat(now("where").history()).hasSizeLessThan(70);

    fleet.wipeAndStart("t0");
    fleet.wipeAndStart("t1");
    fleet.world.run(120_000);
    for (String node : List.of("t0", "t1")) {
      assertThat(fleet.answers(node, program)).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(fleet.tally(node).node().suspended(now("where"))).isEmpty();
    }
    assertThat(now("where").earlierRuns()).isEmpty();
  }

  /** Two relations change, some tables are overridden, and the rules are replaced in between. */
  @ParameterizedTest
  @ValueSource(strings = {"nothing", "a table", "a replacement", "a priority", "a restart"})
  void aMixedHistoryIsDerivedAgainWhateverComesMeanwhile(String meanwhile) {
    String rules = LOCATED.replace("region(d, r).", "region(d, r), route_stop(_, d), t > %d.");
    assertThat(add("where", rules.formatted(0), StartPoint.BEGINNING).outcome())
        .isEqualTo(Outcome.CHANGED);
    Deployment program = now("where");
    var expected = new ArrayList<List<Object>>();
    boolean onRoute = true;
    for (int day = 1; day <= DAYS; day++) {
      if (day % 11 == 0) {
        put("region", day * DAY, List.of("d000", "overridden " + day));
      }
      put(day, List.of());
      if (day % 7 == 0) {
        onRoute = !onRoute;
        put("route_stop", day * DAY, List.of("r" + day, onRoute ? "d000" : "d001"));
      }
      if (day % 30 == 0) {
        replace(rules.formatted(day), day * DAY);
      }
      fleet.scan("P", "d000", day * DAY + 1, "arrive");
      fleet.close((day + 1) * DAY, "d000", "d001");
      if (onRoute) {
        expected.add(List.of(day * DAY + 1, "region " + day));
      }
    }
    fleet.world.run(20_000);
    assertThat(fleet.answers("t0", program)).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(now("where").history()).hasSizeLessThan(DAYS);

    fleet.wipeAndStart("t0");
    fleet.wipeAndStart("t1");
    for (int round = 0; round < 12; round++) {
      fleet.world.run(1_500);
      long at = (DAYS + 2L + round) * DAY;
      switch (meanwhile) {
        case "a table" -> put("region", at, List.of("d000", "later " + round));
        case "a replacement" -> replace(rules.formatted(DAYS + round), at);
        case "a priority" ->
            fleet.catalog.apply(
                new Change.SetPriority(
                    now("where").id(), Priority.BY_PRIORITY.get(round % 3), Optional.empty()));
        case "a restart" -> {
          fleet.tally("t" + round % 2).powerCut();
          fleet.tally("t" + round % 2).start();
        }
        default -> {}
      }
    }
    fleet.world.run(180_000);
    for (String node : List.of("t0", "t1")) {
      assertThat(fleet.answers(node, program)).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(fleet.progressOf(node, program)).isEqualTo((DAYS + 1) * DAY);
      assertThat(fleet.tally(node).node().suspended(now("where"))).isEmpty();
    }
  }

  @Test
  void aProgramGoesOnFromItsOldestKnownVersionAndSaysThatEarlierAnswersAreGone() {
    Deployment program = deploy("where", StartPoint.BEGINNING);
    for (int day = 1; day <= 3; day++) {
      put(day, List.of());
      fleet.scan("P", "d000", day * DAY + 1, "arrive");
      fleet.close((day + 1) * DAY, "d000", "d001");
    }
    fleet.world.run(20_000);
    Deployment whole = now("where");
    Deployment shortened = Deployment.of(whole.versionRuns(), whole.history().subList(2, 4), 3);
    var schedule = new Change.Schedule(whole.id(), shortened);
    fleet.catalog.apply(
        new Change.ScheduleRuns(Optional.empty(), Optional.empty(), List.of(schedule), List.of()));
    fleet.settle();

    fleet.wipeAndStart("t0");
    fleet.wipeAndStart("t1");
    fleet.world.run(60_000);
    for (String node : List.of("t0", "t1")) {
      assertThat(fleet.answers(node, program))
          .containsExactlyInAnyOrder(
              List.of(2 * DAY + 1, "region 2"), List.of(3 * DAY + 1, "region 3"));
      assertThat(fleet.events(node, program, Optional.empty()).getFirst())
          .isInstanceOfSatisfying(
              Tally.Expired.class, it -> assertThat(it.through()).isEqualTo(2 * DAY));
      assertThat(fleet.tally(node).node().suspended(now("where"))).isEmpty();
    }
  }

  @Test
  void similarTablesAreStoredAsDifferencesAndStillReadRightly() {
    List<byte[]> filler = filler(1);
    var expected = new ArrayList<List<Object>>();
    for (int day = 1; day <= 12; day++) {
      assertThat(put(day, filler)).isInstanceOf(ReplaceOutcome.Done.class);
      fleet.scan("P", "d000", day * DAY + 1, "arrive");
      expected.add(List.of(day * DAY + 1, "region " + day));
    }
    fleet.close(13 * DAY, "d000", "d001");
    for (String node : List.of("t0", "t1")) {
      fleet.tally(node).crash();
      fleet.tally(node).start();
    }
    fleet.settle();

    Deployment program = deploy("where", StartPoint.BEGINNING);
    fleet.world.run(20_000);
    assertThat(fleet.answers("t1", program)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aTableGoesOnlyWhenItsFactsHaveExpiredAndIsThenNeverRead() {
    int day = 1;
    ReplaceOutcome outcome = put(day, filler(day));
    while (outcome instanceof ReplaceOutcome.Done) {
      day++;
      outcome = put(day, filler(day));
    }
    assertThat(outcome).isEqualTo(new ReplaceOutcome.NoRoomForTable());

    fleet.catalog.apply(new Change.Retain(OptionalLong.of(DAY), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(3 * DAY, DAY));
    fleet.settle();
    assertThat(put(day, filler(day))).isInstanceOf(ReplaceOutcome.Done.class);

    String names = ".decl named(region: symbol)\n.output named\nnamed(r) :- region(\"d000\", r).\n";
    assertThat(add("early", names, StartPoint.at(DAY)).failure())
        .hasValueSatisfying(it -> assertThat(it).contains("has expired"));
    assertThat(add("late", names, StartPoint.at(3 * DAY)).outcome()).isEqualTo(Outcome.CHANGED);
  }

  /** Half a mebibyte, even when it is compressed. */
  private static List<byte[]> filler(long seed) {
    var random = new SplittableRandom(seed);
    var rows = new ArrayList<byte[]>();
    for (int i = 0; i < 500; i++) {
      byte[] noise = new byte[1_000];
      random.nextBytes(noise);
      rows.add(Values.encode(List.of("x" + i, HexFormat.of().formatHex(noise))));
    }
    return rows;
  }

  private ReplaceOutcome put(int day, List<byte[]> filler) {
    var rows = new ArrayList<>(filler);
    rows.add(Values.encode(List.of("d000", "region " + day)));
    return put(StaticTable.Rows.of("region", rows), day * DAY);
  }

  private void put(String relation, long at, List<Object> row) {
    put(StaticTable.Rows.of(relation, List.of(Values.encode(row))), at);
  }

  private void replace(String source, long at) {
    var request =
        new NewSource(
            "where",
            now("where").origin(),
            source,
            0,
            LocalWork.AT_DEPOTS,
            OptionalLong.of(at),
            "admin",
            0);
    var outcomes = new ArrayList<ReplaceOutcome>();
    fleet
        .tally("t0")
        .call(node -> node.replacements().replace(fleet.catalogOf("t0"), request, outcomes::add));
    fleet.world.runUntil(() -> !outcomes.isEmpty(), 20_000);
  }

  private ReplaceOutcome put(StaticTable.Rows rows, long at) {
    var request = new NewTable(rows, OptionalLong.of(at), "admin", at / DAY, false);
    var outcomes = new ArrayList<ReplaceOutcome>();
    fleet
        .tally("t0")
        .call(node -> node.replacements().replace(fleet.catalogOf("t0"), request, outcomes::add));
    fleet.world.runUntil(() -> !outcomes.isEmpty(), 20_000);
    fleet.world.run(2_000);
    return outcomes.getFirst();
  }

  private Deployment deploy(String name, StartPoint start) {
    assertThat(add(name, LOCATED, start).outcome()).isEqualTo(Outcome.CHANGED);
    return now(name);
  }

  private Replacements.Added add(String name, String source, StartPoint start) {
    Change.AddProgram change =
        new Change.AddProgram(name, source, 0, true)
            .with(
                CompiledProgram.compile(ScriptedFleet.SCHEMA, 1, new Source(name, source), start)
                    .orElseThrow());
    var added = new ArrayList<Replacements.Added>();
    fleet.tally("t0").call(node -> node.add(fleet.catalogOf("t0"), change, added::add));
    fleet.settle();
    return added.getFirst();
  }

  private Deployment now(String name) {
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  /** A depot with a small heap runs out of it on such a message. */
  @Test
  void aDepotWithAnEmptyDiskIsSentALargeCatalogInPages() {
    var fleet = ScriptedFleet.withRealCatalog(1, 3);
    for (int i = 0; i < 12; i++) {
      fleet.propose(
          new Change.AddProgram(
              "large" + i, ScriptedFleet.QUIET + "// " + "x".repeat(250_000), 0, true));
    }
    var largest = new AtomicInteger();
    fleet
        .world
        .network()
        .tap(message -> largest.accumulateAndGet(message.body().length, Math::max));
    fleet.member("d000-b").crash();
    fleet.member("d000-b").wipe();
    fleet.member("d000-b").start();
    fleet.world.run(10_000);
    assertThat(largest.get()).as("the largest message").isLessThan(2 << 20);
    assertThat(fleet.catalogOf("d000-b").current().programs()).hasSize(12);
  }
}
