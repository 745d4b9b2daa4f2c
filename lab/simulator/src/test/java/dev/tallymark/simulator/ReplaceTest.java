package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.NewSource;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replacing programs and tables, in the executions that random runs seldom reach. */
class ReplaceTest {
  private static final long HOUR = ScriptedFleet.HOUR;

  private static final String REGIONAL =
      """
      .decl idle(region: symbol, hour: time)
      .output idle
      idle(r, w) :- region(_, r), tick(1h, w), !{ region(d, r), scan{depot: d, at: t}, w <= t, t < w + 1h }.
      """;

  private static final String NAMED =
      ".decl named(region: symbol)\n.output named\nnamed(r) :- region(_, r).\n";

  /** Node t2 has no twin, so it has only what the twins send it. */
  private ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);

  @Test
  void eachVersionAnswersForItsOwnTimeOnOneSubscription() {
    Deployment program = deploy("missing", missing(2));
    Tally.Subscription subscription =
        fleet.tally("t2").node().subscribe(program, Optional.empty(), () -> {});
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.scan("B", "d000", 3 * HOUR, "arrive");

    assertThat(replace(program, missing(5), 4 * HOUR)).isEqualTo(done(4 * HOUR, "missing"));
    fleet.close(9 * HOUR, "d000", "d001");
    fleet.settle();

    // Both versions derive A, and the first would have derived B at five o'clock.
    assertThat(rowsOf(subscription.poll(100))).containsExactly("A v1", "B v2");
    assertThat(now("missing").earlierRuns()).isEmpty();
  }

  @Test
  void aTimeThatAnAnswerHasPassedIsRefusedAndTheEarliestIsFound() {
    Deployment program = deploy("seen", seen("arrive"));
    fleet.scan("A", "d000", 70, "arrive");
    fleet.close(50, "d000", "d001");
    fleet.settle();
    Fleet before = fleet.catalog.fleet();

    assertThat(replace(program, seen("depart"), 69)).isEqualTo(tooLate("seen", 70));
    assertThat(fleet.catalog.fleet()).isEqualTo(before);
    assertThat(finish(begin(source(program, seen("depart"), OptionalLong.empty()))))
        .isEqualTo(done(70, "seen"));
  }

  @Test
  void aLateFactThatArrivesFirstDoesNotHideAnEarlyOne() {
    Deployment program = deploy("seen", seen("arrive"));
    replace(program, seen("depart"), 100);
    fleet.scan("A", "d000", 150, "arrive");
    fleet.scan("B", "d000", 150, "arrive");
    fleet.settle();
    fleet.scan("A", "d001", 50, "arrive");
    fleet.close(200, "d000", "d001");

    assertThat(rowsAt("t2", program)).containsExactly("A v1");
  }

  @Test
  void nothingChangesWhileANodeIsSilent() {
    Deployment program = deploy("seen", seen("arrive"));
    fleet.tally("t2").pause();

    assertThat(replace(program, seen("depart"), 100))
        .isEqualTo(new ReplaceOutcome.Silent(List.of("t2")));
    assertThat(now("seen")).isEqualTo(program);
  }

  @Test
  void aNodeThatHasNotHeardOfTheFenceMayStillPassTheTime() {
    Deployment program = deploy("seen", seen("arrive"));
    fleet.catalog.setCutOff("t2", true);
    List<ReplaceOutcome> outcome = begin(source(program, seen("depart"), OptionalLong.of(100)));
    fleet.world.runUntil(() -> !fleet.catalog.fleet().revisions().fences().isEmpty(), 5_000);
    fleet.world.run(200);
    fleet.scan("A", "d000", 150, "arrive");
    fleet.world.run(500);
    assertThat(rowsOf(fleet.events("t0", program, Optional.empty()))).isEmpty();
    assertThat(rowsOf(fleet.events("t2", program, Optional.empty()))).containsExactly("A v1");
    fleet.catalog.setCutOff("t2", false);

    assertThat(finish(outcome)).isEqualTo(tooLate("seen", 150));
    assertThat(rowsAt("t0", program)).containsExactly("A v1");
  }

  @Test
  void aFenceWhoseOwnerIsGoneIsLiftedAndACrashLosesNothingBehindIt() {
    Deployment program = deploy("seen", seen("arrive"));
    fence(program, 100);
    fleet.world.run(100);
    fleet.scan("A", "d000", 150, "arrive");
    fleet.close(200, "d000", "d001");
    fleet.world.run(3_000);
    assertThat(fleet.events("t2", program, Optional.empty())).isEmpty();
    fleet.tally("t2").crash();
    fleet.tally("t2").start();

    assertThat(rowsAt("t2", program)).containsExactly("A v1");
    assertThat(fleet.catalog.fleet().revisions().fences()).isEmpty();
  }

  @Test
  void progressThatAPowerCutTookStillCounts() {
    Deployment program = deploy("missing", missing(2));
    fleet.close(200, "d000", "d001");
    fleet.world.runUntil(() -> !fleet.events("t2", program, Optional.empty()).isEmpty(), 5_000);
    Runnable heal = fleet.world.network().isolate(ScriptedFleet.site("d001"));
    for (String node : List.of("t0", "t1", "t2")) {
      fleet.tally(node).powerCut();
      fleet.tally(node).start();
    }
    fleet.world.run(30_000);

    assertThat(replace(program, missing(3), 100)).isEqualTo(new ReplaceOutcome.Unsure());
    heal.run();
    fleet.settle();
    assertThat(replace(program, missing(3), 100)).isEqualTo(tooLate("missing", 200));
  }

  @Test
  void anEmptyDiskVouchesOnlyOnceItsProgressIsBack() {
    fleet = new ScriptedFleet(2, 4, 2);
    Deployment program = deploy("missing", missing(2));
    fleet.close(200, "d000", "d001");
    fleet.settle();
    // The first shard's nodes hear every depot, and so are whole.
    Runnable heal =
        fleet
            .world
            .network()
            .cut(ScriptedFleet.site("d001"), fleet.catalog.fleet().shards().get(1));
    fleet.catalog.fleet().tallies().forEach(fleet::wipeAndStart);
    fleet.world.run(30_000);

    assertThat(replace(program, missing(3), 100)).isEqualTo(new ReplaceOutcome.Unsure());
    heal.run();
    fleet.settle();
    assertThat(replace(program, missing(3), 100)).isEqualTo(tooLate("missing", 200));
    assertThat(replace(program, missing(3), 200)).isEqualTo(done(200, "missing"));
  }

  @Test
  void anOutageLongAfterARestartHoldsNoReplacementUp() {
    Deployment program = deploy("missing", missing(2));
    fleet.close(200, "d000", "d001");
    for (String node : List.of("t0", "t1", "t2")) {
      fleet.tally(node).crash();
      fleet.tally(node).start();
    }
    fleet.world.run(30_000);
    fleet.world.network().isolate(ScriptedFleet.site("d001"));
    fleet.close(300, "d000");

    assertThat(replace(program, missing(3), 400)).isEqualTo(done(400, "missing"));
  }

  @Test
  void aSubscriberThatWasAwayGetsTheStaticAnswersOfANewTableOnce() {
    putRegions("north", "south", Time.NEVER);
    Deployment program = deploy("named", NAMED);
    fleet.close(100, "d000", "d001");
    fleet.settle();
    String cursor = fleet.events("t0", program, Optional.empty()).getLast().cursor();
    assertThat(putRegions("north", "west", 100)).isEqualTo(done(100, "named"));

    List<Tally.Event> resumed = fleet.events("t1", program, Optional.of(cursor));
    assertThat(rowsOf(resumed)).containsExactly("west v2");
    Optional<String> after = Optional.of(resumed.getLast().cursor());
    assertThat(rowsOf(fleet.events("t2", program, after))).isEmpty();
    fleet.close(200, "d000", "d001");
    fleet.settle();
    assertThat(rowsOf(fleet.events("t2", program, after))).isEmpty();
    assertThat(rowsOf(fleet.events("t0", program, Optional.of(cursor)))).containsExactly("west v2");
  }

  @Test
  void aTableThatHasGivenAnAnswerIsPastItsOwnTime() {
    putRegions("north", "south", Time.NEVER);
    deploy("named", NAMED);
    fleet.close(100, "d000", "d001");
    assertThat(putRegions("north", "west", 100)).isEqualTo(done(100, "named"));

    assertThat(putRegions("north", "east", 100)).isEqualTo(tooLate("named", 101));
    assertThat(putRegions("north", "east", 101)).isEqualTo(done(101, "named"));
  }

  @Test
  void aFenceHoldsTheStaticAnswersOfALaterVersion() {
    putRegions("north", "south", Time.NEVER);
    Deployment program = deploy("named", NAMED);
    fleet.close(100, "d000", "d001");
    fleet.settle();
    Runnable heal =
        fleet.world.network().lose(one -> one.topic() == Topic.FLOW && one.to().equals("t2"));
    assertThat(putRegions("north", "west", 100)).isEqualTo(done(100, "named"));
    fence(program, 100);
    fleet.world.run(100);
    heal.run();
    fleet.world.run(3_000);
    assertThat(rowsOf(fleet.events("t2", program, Optional.empty()))).doesNotContain("west v2");

    assertThat(rowsAt("t2", program)).contains("west v2");
  }

  @Test
  void aChangeIsRefusedOnceItsFenceIsGone() {
    Deployment program = deploy("seen", seen("arrive"));
    AnswerFence fence = fence(program, 100);
    fleet.catalog.apply(new Change.LiftFence(fence.token()));

    var change =
        new Change.ScheduleRuns(Optional.of(fence), Optional.empty(), List.of(), List.of());
    assertThat(fleet.catalog.apply(change)).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void anOldVersionRunsUntilTwoNodesHaveItsAnswers() {
    Deployment program = deploy("seen", seen("arrive"));
    replace(program, seen("depart"), 100);
    fleet.tally("t1").pause();
    fleet.tally("t2").pause();
    fleet.close(200, "d000", "d001");
    fleet.world.run(40_000);
    assertThat(now("seen").earlierRuns()).map(Deployment::isCatchUp).containsExactly(false, true);

    fleet.tally("t1").resume();
    fleet.world.run(20_000);
    assertThat(now("seen").earlierRuns()).isEmpty();
  }

  @Test
  void aDepotThatChangesRegionIsWaitedForByTheRightAnswers() {
    putRegions("north", "south", Time.NEVER);
    Deployment early = deploy("early", REGIONAL);
    deploy("other", seen("region"));

    assertThat(putRegions("north", "north", HOUR - 1)).isEqualTo(done(HOUR - 1, "early"));
    Deployment late = deploy("late", REGIONAL);
    fleet.close(2 * HOUR - 1, "d000");
    for (Deployment program : List.of(early, late)) {
      assertThat(rowsAt("t2", program)).containsExactly("north v1");
    }

    fleet.close(2 * HOUR - 1, "d001");
    for (Deployment program : List.of(early, late)) {
      assertThat(rowsAt("t2", program))
          .containsExactlyInAnyOrder("north v1", "south v1", "north v2");
    }
  }

  @Test
  void aProgramAndATableCannotOverlookEachOther() {
    putRegions("north", "south", Time.NEVER);
    assertThat(fleet.catalog.apply(addition("unaware", REGIONAL))).isEqualTo(Outcome.REFUSED);

    deploy("aware", REGIONAL);
    var table = new StaticTable(3, 100, "admin", 0, regions("north", "north"));
    var change =
        new Change.ScheduleRuns(Optional.empty(), Optional.of(table), List.of(), List.of());
    assertThat(fleet.catalog.apply(change)).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void aTableChangesNothingIfOneReaderCannotStart() {
    deploy("idle", REGIONAL);
    Deployment ever =
        deploy(
            "ever",
            """
        .decl ever(parcel: symbol, region: symbol)
        .output ever
        ever(p, r) :- scan{parcel: p, depot: d}, dispatch{parcel: p}, region(d, r).
        """);
    fleet.catalog.apply(new Change.SetPriority(ever.id(), Priority.CRITICAL));
    fleet.world.run(30_000);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(HOUR, HOUR));
    fleet.settle(); // The depots now report their closes.
    Fleet before = fleet.catalog.fleet();

    assertThat(putRegions("north", "north", 5 * HOUR))
        .isInstanceOfSatisfying(
            ReplaceOutcome.CannotStart.class,
            it -> assertThat(it.reasons()).containsOnlyKeys("ever"));
    assertThat(fleet.catalog.fleet()).isEqualTo(before);
  }

  private static String missing(int hours) {
    return ScriptedFleet.example("missing").replace("24h }", hours + "h }");
  }

  /** Its row does not say which scan it came from. */
  private static String seen(String status) {
    return ".decl seen(parcel: symbol)\n.output seen\nseen(p) :- scan{parcel: p, status: \"%s\"}.\n"
        .formatted(status);
  }

  private static Change.AddProgram addition(String name, String source) {
    return new Change.AddProgram(name, source, 0, true)
        .with(
            CompiledProgram.compile(
                    ScriptedFleet.SCHEMA, 1, new Source(name, source), StartPoint.BEGINNING)
                .orElseThrow());
  }

  private Deployment deploy(String name, String source) {
    fleet
        .tally("t0")
        .call(node -> node.add(fleet.catalogOf("t0"), addition(name, source), _ -> {}));
    fleet.settle();
    return now(name);
  }

  private Deployment now(String name) {
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private AnswerFence fence(Deployment program, long limit) {
    fleet.catalog.apply(new Change.FenceAnswers(7, "", List.of(program.origin()), limit));
    return fleet.catalog.fleet().revisions().fenceWith(7).orElseThrow();
  }

  private static NewSource source(Deployment program, String text, OptionalLong at) {
    return new NewSource(
        program.name(), program.origin(), text, 0, LocalWork.AT_DEPOTS, at, "ann", 0);
  }

  private ReplaceOutcome replace(Deployment program, String text, long at) {
    return finish(begin(source(program, text, OptionalLong.of(at))));
  }

  private List<ReplaceOutcome> begin(NewSource request) {
    var outcome = new ArrayList<ReplaceOutcome>();
    fleet
        .tally("t0")
        .call(node -> node.replacements().replace(fleet.catalogOf("t0"), request, outcome::add));
    return outcome;
  }

  private static StaticTable.Rows regions(String first, String second) {
    return StaticTable.Rows.of(
        "region",
        List.of(Values.encode(List.of("d000", first)), Values.encode(List.of("d001", second))));
  }

  private ReplaceOutcome putRegions(String first, String second, long from) {
    var outcome = new ArrayList<ReplaceOutcome>();
    var request = new NewTable(regions(first, second), OptionalLong.of(from), "admin", 0, false);
    fleet
        .tally("t0")
        .call(node -> node.replacements().replace(fleet.catalogOf("t0"), request, outcome::add));
    return finish(outcome);
  }

  private ReplaceOutcome finish(List<ReplaceOutcome> outcome) {
    fleet.world.runUntil(() -> !outcome.isEmpty(), 20_000);
    fleet.settle();
    assertThat(outcome).hasSize(1);
    return outcome.getFirst();
  }

  private static ReplaceOutcome done(long at, String program) {
    return new ReplaceOutcome.Done(at, List.of(program));
  }

  private static ReplaceOutcome tooLate(String program, long reached) {
    return new ReplaceOutcome.TooLate(new TreeMap<>(Map.of(program, reached)));
  }

  private List<String> rowsAt(String node, Deployment program) {
    fleet.settle();
    return rowsOf(fleet.events(node, program, Optional.empty()));
  }

  /** The first column of each answer, and its version. */
  private static List<String> rowsOf(List<Tally.Event> events) {
    return events.stream()
        .flatMap(event -> event instanceof Tally.Answer answer ? Stream.of(answer) : Stream.empty())
        .map(answer -> Values.decode(answer.values()).getFirst() + " v" + answer.version())
        .toList();
  }
}
