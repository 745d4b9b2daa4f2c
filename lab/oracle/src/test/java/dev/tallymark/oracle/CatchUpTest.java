package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Changes;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.ColumnRange;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.VersionRules;
import dev.tallymark.analyzer.lookback.VersionRules.Stopped;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each rule of a catch-up, on a few facts. Times are small numbers, and the change is at 100. */
class CatchUpTest {
  private static final long AT = 100;
  private static final List<String> DEPOTS = List.of("d0", "d1");
  private static final Layout.Fleet LAYOUT = new Layout.Fleet(2);
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol,
                   due: time, weight: number private)
      .static promise(parcel: symbol, by: time)
      .static cut_off(depot: symbol, at: time)
      .static patience(depot: symbol, wait: number)
      .static cancelled(parcel: symbol)
      """;

  private static final String ROW = ".decl o(p: symbol, t: time) .output o ";
  private static final String NAME = ".decl o(p: symbol) .output o ";
  private static final String PICKUP = "scan{parcel: p, depot: d, at: t, status: \"new\", due: y}";
  private static final String UNMET =
      "!{ scan{parcel: p, status: \"done\", at: u}, t <= u, u <= %s }.";
  private static final String DUE =
      NAME + "o(p) :- " + PICKUP + ", !cancelled(p), " + UNMET.formatted("y");

  private final List<Event> history = new ArrayList<>();
  private final Map<String, List<List<Object>>> tables = new TreeMap<>();
  private final SortedMap<String, String> inForce = new TreeMap<>();
  private final List<Stopped> earlier = new ArrayList<>();
  private String schema = SCHEMA;
  private long requestedStart = Time.NEVER;
  private long keptFrom = Time.NEVER;
  private long readsFrom;

  CatchUpTest() {
    schema().statics().forEach(table -> tables.put(table.name(), List.of()));
  }

  @Test
  void aShorterWindowGivesTheRowsThatTheLongerHadOpen() {
    pickups(76, 77, 88, 89);
    stop(missing("t", 24));
    assertThat(catchUp(missing("t", 12))).containsOnly("p77 77", "p88 88");
    assertThat(readsFrom).isEqualTo(77);
  }

  @Test
  void aRowThatShowsItsDeadlineCatchesUpByItsFact() {
    pickups(76, 77);
    stop(missing("t + 24", 24));
    assertThat(catchUp(missing("t + 12", 12))).containsOnly("p77 89");
    assertThat(readsFrom).isEqualTo(77);
  }

  @Test
  void aRowOfAnotherFactCatchesUpByItsTime() {
    scan("p", 80, "mid", 0);
    scan("q", 70, "mid", 0);
    stop(missing("t", 24));
    assertThat(catchUp(missing("t", 12).replace("new", "mid"))).containsOnly("p 80");
  }

  @ParameterizedTest
  @ValueSource(strings = {"max", "top(1)"})
  void anAlertThatCountsFromAnotherFactMayShowWhatAnAggregatePicks(String fold) {
    scan("p", 71, "booked", 0);
    scan("p", 73, "new", 0);
    scan("p", 90, "mid", 0);
    String rules =
        """
        .decl o(p: symbol, s: symbol) .output o
        o(p, s) :- scan{parcel: p, at: b, status: "booked"},
          _ = %s y : { scan{parcel: p, at: v, due: y, status: s}, b <= v, v <= b + 1 },
          scan{parcel: p, at: t, status: k}, k = "%s", %s
        """;
    stop(rules.formatted(fold, "mid", UNMET.formatted("t + 20")));
    assertThat(catchUp(rules.formatted(fold, "new", UNMET.formatted("t + 20"))))
        .containsOnly("p booked");
  }

  @Test
  @KnownBug("p 1")
  void orTheAggregateItself() {
    scan("p", 71, "booked", 0);
    scan("p", 73, "new", 0);
    scan("p", 90, "mid", 0);
    String rules =
        """
        .decl o(p: symbol, n: number) .output o
        o(p, n) :- scan{parcel: p, at: b, status: "booked"},
          n = count : { scan{parcel: p, at: v}, b <= v, v <= b + 1 },
          scan{parcel: p, at: t, status: "%s"}, %s
        """;
    stop(rules.formatted("mid", UNMET.formatted("t + 20")));
    assertThat(catchUp(rules.formatted("new", UNMET.formatted("t + 20")))).containsOnly("p 1");
  }

  @ParameterizedTest
  @CsvSource({"new, n", "booked, n * 2", "booked, strlen(s)"})
  void butNotIfTheEditMovesItsWindowOrShowsItOtherwise(String status, String shown) {
    scan("p", 10, "booked", 1);
    scan("p", 20, "new", 2);
    String rules =
        """
        .decl o(p: symbol, y: number) .output o
        o(p, x) :- scan{parcel: p, at: b, status: "%s"}, x = %s,
          n = top(1) y : { scan{parcel: p, at: v, due: y, status: s}, b <= v, v <= b + 1 }.
        """;
    schema = SCHEMA.replace("due: time", "due: number");
    stop(rules.formatted("booked", "n"));
    assertThat(catchUp(rules.formatted(status, shown))).isEmpty();
  }

  /** The row has no key, since a parcel may be picked up twice. So only the open one may come. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "n = max g : { %s }, x = n",
        "n = top(1) g : { %s }, x = n",
        "n = bottom(2) g : { %s }, x = n",
        "n = min g : { %s }, x = strlen(s)",
        "n = top(1) g : { %s }, x = strlen(s)"
      })
  void anEditGivesNoFinishedPickupWhatAnAggregatePicksAgain(String picks) {
    for (long at : new long[] {10, 90}) {
      scan("p" + at, at, "new", 0);
      scan("p" + at, at + 1, "middle", 5);
    }
    String members = "scan{parcel: p, at: u, due: g, status: s}, g != %d, t <= u, u <= t + 20";
    String rules =
        ".decl o(p: symbol, x: number) .output o o(p, x) :- %s, %s."
            .formatted(PICKUP, picks.formatted(members));
    schema = SCHEMA.replace("due: time", "due: number");
    stop(rules.formatted(1));
    assertThat(catchUp(rules.formatted(0))).noneMatch(row -> row.startsWith("p10"));
  }

  @Test
  void aRowMayShowItsWindowPlusANumberFromATable() {
    pickups(72);
    String rules = ROW + "o(d, w + h) :- %s, w = bucket(t, 24), patience(d, h).".formatted(PICKUP);
    table("patience", row("d0", 24L));
    stop(rules);
    table("patience", row("d0", 48L));
    assertThat(catchUp(rules)).containsOnly("d0 120");
  }

  @Test
  void theFactMayLieBeneathOtherRelationsOrInAThreshold() {
    pickups(70, 71, 79, 80);
    String rules =
        ROW
            + ".decl gone(p: symbol, d: symbol, w: time) gone(p, d, bucket(t, 10)) :- %s, %s"
            + "o(d, w + %d) :- cut_off(d, w), count : { gone(_, d, w) } >= 2.";
    table("cut_off", row("d0", 70L));
    stop(rules.formatted(PICKUP, UNMET.formatted("t + 24"), 0));
    assertThat(catchUp(rules.formatted(PICKUP, UNMET.formatted("t + 12"), 1)))
        .containsOnly("d0 71");
  }

  @Test
  void theOldTableSaysHowLongTheOldVersionWaited() {
    pickups(60, 70, 95);
    String rules =
        NAME + "o(p) :- %s, patience(d, h), %s".formatted(PICKUP, UNMET.formatted("t + h"));
    table("patience", row("d0", 36L), row("d1", 50L));
    stop(rules);
    table("patience", row("d0", 12L));
    assertThat(catchUp(rules)).containsOnly("p70");
    assertThat(readsFrom).isEqualTo(51);
  }

  @Test
  void aLongTableThatTheRowHasNoKeyForCountsByItsRange() {
    scan("p", 70, "mid", 0);
    scan("q", 71, "mid", 0);
    String rules =
        ROW + "o(p, t) :- %s, patience(d, h), %s".formatted(PICKUP, UNMET.formatted("t + h"));
    table("patience");
    tables.put(
        inForce.get("patience"),
        IntStream.range(0, 600).mapToObj(i -> row("d" + i, 1L + i % 30)).toList());
    stop(rules);
    assertThat(catchUp(missing("t", 12).replace("new", "mid"))).containsOnly("q 71");
    // That edit also looks up each old pickup's depot. Any scan ends this wait, so it does not.
    String next =
        ROW
            + "o(p, t) :- scan{parcel: p, at: t, status: \"mid\"}, !{ scan{parcel: p, at: u}, t < u, u <= t + 12 }.";
    assertThat(catchUp(next)).containsOnly("q 71");
    assertThat(ScopedProgram.staticsReadBy(plan(next).orElseThrow().orElseThrow().analysis()))
        .isEmpty();
  }

  @Test
  void aListThatDropsAnOldCancellationRaisesNothing() {
    scan("p", 10, "new", 30);
    scan("alerted", 10, "new", 30);
    table("cancelled", row("p"));
    stop(DUE);
    table("cancelled", row("q"));
    assertThat(catchUp(DUE)).isEmpty();
  }

  @Test
  void aTableThatLeavesTheWaitsAloneNeedsNoRun() {
    stop(DUE + " .late scan 6ms");
    table("cancelled", row("q"));
    assertThat(plan(DUE + " .late scan 6ms").orElseThrow()).isEmpty();
  }

  @Test
  void aListOfDeadlinesMayKeepRowsWhoseFactsAreGone() {
    schema = SCHEMA + ".static order(parcel: symbol, from: time, by: time)";
    table("order", row("old", 5L, 30L), row("met", 60L, 101L), row("open", 70L, 120L));
    scan("met", 60, "done", 0);
    scan("old", 6, "done", 0);
    String rules = NAME + "o(p) :- order(p, t, x), " + UNMET.formatted("x");
    assertThat(Changes.firstFactOfChange(version(rules), AT, this::read)).isEqualTo(60);
    Analysis analysis =
        Analyzer.analyze(ScopedProgram.of(version(rules).rules(), startPoint())).orElseThrow();
    RunScope scope = startPoint().scope().with(ColumnRange.after(AT, analysis, this::read));
    Compiler.Compiled run =
        Compiler.compile(
                schema(),
                new Source("program", rules),
                LAYOUT,
                new StartPoint(AT, OptionalLong.empty(), scope))
            .orElseThrow();
    assertThat(run.lookBack().earliest()).isEqualTo(60);
    assertThat(texts(play(run.plan(), 60, history))).containsOnly("open");
  }

  @Test
  void aFactThatWasOpenForItsLatenessCatchesUp() {
    pickups(70, 71);
    stop(missing("t + 24", 24) + " .late scan 6ms");
    assertThat(catchUp(missing("t + 23", 23))).containsOnly("p71 94");
  }

  @Test
  void aDeadlineThatMovesIntoThePastCatchesUpOnlyAfterTheLastPastOne() {
    String rules = ROW + "o(d, x) :- cut_off(d, x), !{ scan{depot: d, at: u}, x - 4 < u, u <= x }.";
    table("cut_off", row("d0", 54L), row("d0", 78L), row("d0", 102L), row("d1", 78L));
    stop(rules);
    table("cut_off", row("d0", 50L), row("d0", 74L), row("d0", 98L), row("d1", 98L));
    assertThat(catchUp(rules)).containsOnly("d0 98");
    assertThat(readsFrom).isEqualTo(95);
  }

  @Test
  void aTableThatMovesNoDeadlineIntoThePastNeedsNoRun() {
    String rules = NAME + "o(p) :- promise(p, x), t = x - 20, " + UNMET.formatted("x");
    table("promise", row("p", 50L), row("q", 120L));
    stop(rules);
    table("promise", row("p", 50L), row("q", 130L), row("r", 140L));
    assertThat(plan(rules).orElseThrow()).isEmpty();
  }

  @Test
  void shorterTicksCatchUpSinceTheLastLongOne() {
    String rules =
        ROW
            + "o(d, w) :- patience(d, _), tick(%d, w), !{ scan{depot: d, at: u}, w - 4 < u, u <= w }.";
    table("patience", row("d0", 1L));
    stop(rules.formatted(30));
    assertThat(catchUp(rules.formatted(4))).containsOnly("d0 92", "d0 96", "d0 100");
  }

  @Test
  void newRowsOnTicksDoNotBeginIn1970() {
    String count =
        ".decl o(d: symbol, w: time, n: number) .output o o(d, w, n) :- %s,"
            + " n = count : { scan{depot: d, at: u}, w <= u, u < w + 24 }%s.";
    table("patience", row("d0", 1L));
    stop(count.formatted("scan{depot: d, at: t}, w = bucket(t, 24)", ""));
    assertThat(catchUp(count.formatted("patience(d, _), tick(24, w)", ""))).isEmpty();
  }

  @Test
  void anEditGivesAllRowsWithNoTimeAfterTheProgramsStart() {
    scan("p", 10, "mid", 0);
    scan("q", 50, "mid", 0);
    String rules = NAME + "o(p) :- scan{parcel: p, status: \"%s\"}.";
    stop(rules.formatted("new"));
    assertThat(catchUp(rules.formatted("mid"))).containsOnly("p", "q");
    requestedStart = 10;
    assertThat(catchUp(rules.formatted("mid"))).containsOnly("q");
  }

  @Test
  void aJoinWithNoBoundWasWaitingOnEveryRow() {
    pickups(10);
    stop(ROW + "o(p, t) :- %s, scan{parcel: p, status: \"mid\"}.".formatted(PICKUP));
    assertThat(catchUp(missing("t", 12))).containsOnly("p10 10");
  }

  @Test
  void aConstantIsNoTime() {
    scan("p", 10, "mid", 0);
    String rules = ROW + "o(p, 0) :- scan{parcel: p, status: \"%s\"}.";
    stop(rules.formatted("new"));
    assertThat(catchUp(rules.formatted("mid"))).containsOnly("p 0");
  }

  @Test
  void anEditDoesNotCountThePastAgain() {
    pickups(10);
    String rules =
        ".decl o(p: symbol, n: number) .output o o(p, n) :- scan{parcel: p, at: t}, n = count : { scan{parcel: p, at: u}, u <= t + %d }.";
    stop(rules.formatted(24));
    assertThat(catchUp(rules.formatted(12))).isEmpty();
  }

  @Test
  void aRowWhoseTimeTheOldVersionHadFinishedWithDoesNotCatchUp() {
    pickups(60, 90);
    scan("p60", 90, "new", 0);
    String rules = ROW + "o(p, t) :- %s, scan{parcel: p, at: v}, t <= v, v <= t + %d.";
    stop(rules.formatted(PICKUP, 20));
    assertThat(catchUp(rules.formatted(PICKUP, 40))).containsOnly("p60 90", "p90 90");
  }

  @Test
  void aSecondEditStillTestsTheFirstVersion() {
    pickups(70);
    earlier.add(new Stopped(version(missing("t + 36", 36)), 98));
    stop(missing("t + 24", 24).replace("new", "mid"));
    assertThat(catchUp(missing("t + 12", 12))).containsOnly("p70 82");
  }

  @Test
  void allVersionsThatStillRanAreTested() {
    pickups(70);
    String rules =
        NAME + "o(p) :- %s, patience(d, h), %s".formatted(PICKUP, UNMET.formatted("t + h"));
    for (long wait : List.of(36L, 12L)) {
      table("patience", row("d0", wait));
      stop(rules);
    }
    table("patience", row("d0", 6L));
    assertThat(catchUp(rules)).containsOnly("p70");
  }

  @Test
  void aPrivateValueIsTestedAtItsDepot() {
    pickups(80, 81);
    stop(missing("t + 24", 24).replace("due: y", "weight: 81"));
    assertThat(catchUp(missing("t + 12", 12))).containsOnly("p81 93");
  }

  @Test
  void otherOutputsGiveNothingAndKeepTheirPlaces() {
    pickups(80);
    String others =
        " .output patience .decl seen(p: symbol) .output seen seen(p) :- scan{parcel: p}.";
    schema = SCHEMA + ".stream ping(depot: symbol owner, at: time clock)";
    history.add(new Fact("ping", "d0", 90, row("d0", 90L)));
    String rules =
        ".output ping "
            + NAME
            + "o(p) :- %s, patience(d, h), %s".formatted(PICKUP, UNMET.formatted("t + h"))
            + others;
    tables.put("patience", List.of(row("d0", 24L)));
    tables.put(RunScope.foundingTable("patience"), List.of(row("d0", 24L)));
    stop(rules);
    table("patience", row("d0", 12L));
    assertThat(plan(rules).orElseThrow().orElseThrow().plan().outputs().get(1).name())
        .isEqualTo("o");
    assertThat(catchUp(rules)).containsOnly("p80");
  }

  @Test
  void theOldVersionMayHaveAnOlderSchema() {
    pickups(80);
    String rules =
        NAME
            + "o(p) :- %s, patience{depot: d, wait: h}, %s"
                .formatted(PICKUP, UNMET.formatted("t + h"));
    schema = SCHEMA.replace(", weight: number private", "");
    table("patience", row("d0", 24L, "kept"));
    stop(rules);
    schema = SCHEMA.replace("wait: number", "wait: number, note: symbol");
    table("patience", row("d0", 12L, "cut"));
    assertThat(catchUp(rules)).containsOnly("p80");
  }

  @Test
  void aWaitForDueLeavesOutOnlyTheFactsThatAreGone() {
    scan("gone", 39, "new", 110);
    scan("kept", 40, "new", 110);
    scan("met", 41, "new", 110);
    scan("met", 45, "done", 110);
    keptFrom = 40;
    Compiler.Compiled run =
        Compiler.compile(schema(), new Source("program", DUE), LAYOUT, startPoint()).orElseThrow();
    assertThat(run.lookBack().earliest()).isEqualTo(40);
    assertThat(texts(play(run.plan(), 40, history))).containsOnly("kept");
    stop(DUE);
    assertThat(catchUp(DUE.replace("u <= y", "u <= y - 20"))).containsOnly("kept");
    assertThat(readsFrom).isEqualTo(40);
  }

  @Test
  void noWindowReachesBackIntoFactsThatAreGone() {
    scan("met", 38, "done", 110);
    scan("met", 42, "new", 110);
    scan("open", 45, "new", 110);
    keptFrom = 40;
    var source = new Source("program", DUE.replace("t <= u", "t - 5 <= u"));
    Compiler.Compiled run = Compiler.compile(schema(), source, LAYOUT, startPoint()).orElseThrow();
    assertThat(run.lookBack().earliest()).isEqualTo(40);
    assertThat(texts(play(run.plan(), 40, history))).containsOnly("open");
  }

  @Test
  void rulesWithTooManyWaysCatchUpOverTheOldLookBack() {
    pickups(60, 80);
    var rules = new StringBuilder(".decl a0(p: symbol, t: time) a0(p, t) :- " + PICKUP + ".");
    for (int i = 1; i <= 10; i++) {
      rules.append(
          " .decl a%d(p: symbol, t: time) a%1$d(p, t) :- a%d(p, t), (t > 1; t < 99)."
              .formatted(i, i - 1));
    }
    String text = ROW + rules + " o(p, t) :- a10(p, t), " + UNMET;
    stop(text.formatted("t + 24"));
    Result<Optional<Compiler.Compiled>> planned = plan(text.formatted("t + 12"));
    assertThat(planned.diagnostics()).extracting(Diagnostic::code).containsExactly("wide-catch-up");
    Compiler.Compiled run = planned.orElseThrow().orElseThrow();
    assertThat(texts(play(run.plan(), run.lookBack().earliest(), history))).containsOnly("p80 80");

    String timeless = text.replace(ROW, NAME).replace("o(p, t) :-", "o(p) :-");
    earlier.clear();
    stop(timeless.formatted("t + 24"));
    run = plan(timeless.formatted("t + 12")).orElseThrow().orElseThrow();
    assertThat(texts(play(run.plan(), run.lookBack().earliest(), history)))
        .containsOnly("p60", "p80");
  }

  @Test
  void aReferenceDoesNotLengthenWhatAChangeReads() {
    schema = SCHEMA + ".reference off(parcel: symbol blinded key, at: time clock)";
    String rules = NAME + "o(p) :- %s, !off{parcel: p} @ t + 20, " + UNMET.formatted("t + 20");
    assertThat(Changes.firstFactOfChange(version(rules.formatted(PICKUP)), AT, this::read))
        .isEqualTo(81);
  }

  @Test
  void aVersionSaysHowLongItWaitsAndHowFarBackItsChangeReads() {
    table("patience", row("d0", 36L), row("d1", 50L));
    var listed =
        version(
            NAME + "o(p) :- %s, patience(d, h), %s".formatted(PICKUP, UNMET.formatted("t + h")));
    assertThat(Changes.lastWait(listed, AT, this::read)).isEqualTo(150);
    assertThat(Changes.firstFactOfChange(listed, AT, this::read)).isEqualTo(51);
    assertThat(Changes.lastWait(version(DUE), AT, this::read)).isEqualTo(Time.FOR_EVER);
    assertThat(Changes.firstFactOfChange(version(DUE), AT, this::read)).isEqualTo(Time.NEVER);
  }

  @Test
  void commentsAndNamesOfVariablesAreNoEdit() {
    Program rules = version(missing("t", 24)).rules();
    String renamed =
        "// A comment\n" + missing("t", 24).replace("u}, t <= u, u <=", "v},\n t <= v, v <=");
    assertThat(Changes.sameRules(rules, version(renamed).rules())).isTrue();
    assertThat(Changes.sameRules(rules, version(missing("t", 25)).rules())).isFalse();
    assertThat(Changes.sameRules(rules, version(missing("t", 24) + " .late scan 6ms").rules()))
        .isFalse();
  }

  @Test
  void aNewCalendarForTheCompleteAlertNeedsNoOlderFactsThanItsOwnRun() throws IOException {
    Path example = Path.of("../../examples/carrier");
    schema = Files.readString(example.resolve("schema.dl"));
    tables.clear();
    tables.put("deadline", List.of());
    String rules = Files.readString(example.resolve("lost.dl"));
    long now = Duration.ofDays(20_000).toMillis();
    earlier.add(new Stopped(version(rules), now));
    table("deadline", row("d0", now, now + 1));
    keptFrom = Changes.firstFactOfChange(version(rules), now, this::read);
    var source = new Source("lost.dl", rules);
    assertThat(keptFrom)
        .isEqualTo(
            Compiler.compile(schema(), source, LAYOUT, StartPoint.at(now))
                .orElseThrow()
                .lookBack()
                .earliest());
    Result<Optional<Compiler.Compiled>> planned =
        Changes.catchUp(
            version(rules).rules(),
            new StartPoint(now, OptionalLong.empty(), startPoint().scope()),
            earlier,
            Time.NEVER,
            this::read,
            LAYOUT);
    assertThat(planned.diagnostics()).isEmpty();
    assertThat(planned.orElseThrow().orElseThrow().lookBack().earliest()).isEqualTo(keptFrom);
  }

  private static String missing(String shown, long window) {
    return ROW + "o(p, %s) :- %s, %s".formatted(shown, PICKUP, UNMET.formatted("t + " + window));
  }

  private void pickups(long... times) {
    for (long at : times) {
      scan("p" + at, at, "new", 0);
    }
  }

  /** Its weight is its time. */
  private void scan(String parcel, long at, String status, long due) {
    history.add(new Fact("scan", "d0", at, row(parcel, "d0", at, status, due, at)));
  }

  private static List<Object> row(Object... values) {
    return List.of(values);
  }

  @SafeVarargs
  private void table(String relation, List<Object>... rows) {
    var all = new ArrayList<List<Object>>();
    for (List<Object> row : rows) {
      all.add(row);
    }
    String name = RunScope.tableName(relation, tables.size());
    tables.put(name, all);
    inForce.put(relation, name);
  }

  private Schema schema() {
    return Language.schema(new Source("schema", schema)).orElseThrow();
  }

  private VersionRules version(String text) {
    return new VersionRules(
        Language.check(schema(), new Source("program", text)).orElseThrow(),
        new TreeMap<>(inForce));
  }

  private void stop(String text) {
    earlier.add(new Stopped(version(text), AT));
  }

  private StartPoint startPoint() {
    var scope = new RunScope(Time.FOR_EVER, new TreeMap<>(inForce), List.of());
    return new StartPoint(AT, OptionalLong.empty(), scope.keepingFrom(keptFrom));
  }

  private Result<Optional<Compiler.Compiled>> plan(String text) {
    return Changes.catchUp(
        version(text).rules(), startPoint(), earlier, requestedStart, this::read, LAYOUT);
  }

  private List<String> catchUp(String text) {
    Result<Optional<Compiler.Compiled>> planned = plan(text);
    assertThat(planned.diagnostics()).isEmpty();
    if (!(planned.orElseThrow().orElse(null) instanceof Compiler.Compiled run)) {
      return List.of();
    }
    readsFrom = run.lookBack().earliest();
    assertThat(run.lookBack().startPoint().scope().allTables())
        .containsAll(
            ScopedProgram.staticsReadBy(run.analysis()).stream()
                .filter(name -> name.contains("@") && !name.endsWith("@0000000000000000"))
                .toList());
    return texts(
        play(run.plan(), readsFrom, history).stream().filter(one -> one.stamp() <= AT).toList());
  }

  private Optional<List<List<Object>>> read(Program question) {
    Plan plan =
        QuestionPlan.ofProbe(question, LAYOUT, StartPoint.BEGINNING, Time.NEVER)
            .orElseThrow()
            .compiled()
            .plan();
    return Optional.of(play(plan, 0, List.of()).stream().map(one -> one.row().values()).toList());
  }

  private List<Answer> play(Plan plan, long since, List<Event> facts) {
    var answers = new ArrayList<Answer>();
    var subject = new Case(schema, tables, DEPOTS, "", since, facts);
    Plan stored = PlanCodec.decode(PlanCodec.encode(plan), plan.schema());
    Runner runner =
        new Fleet(subject, stored, LAYOUT.shards(), new SplittableRandom(0), answers::add);
    runner.announce();
    facts.forEach(runner::take);
    for (long through : List.of(2 * AT, Event.FOR_EVER)) {
      for (Relation stream : plan.schema().streams()) {
        DEPOTS.forEach(depot -> runner.take(new Event.Close(stream.name(), depot, through)));
      }
    }
    runner.settle();
    return answers;
  }

  private static List<String> texts(List<Answer> answers) {
    return answers.stream()
        .map(
            one ->
                one.row().values().stream().map(String::valueOf).collect(Collectors.joining(" ")))
        .toList();
  }
}
