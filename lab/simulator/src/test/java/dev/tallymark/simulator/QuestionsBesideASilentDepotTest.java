package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.question.Ask;
import dev.tallymark.tally.question.Question;
import dev.tallymark.tally.why.Explanation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** With d002 cut off, both as lookups and as deployed questions. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class QuestionsBesideASilentDepotTest {
  private static final String HEAD = ".decl o(depot: symbol, at: time) .output o\n";
  private static final String SEEN = HEAD + "o(d, t) :- scan{parcel: \"P\", depot: d, at: t}%s.";
  private static final String QUIET =
      SEEN.formatted(", !{ scan{parcel: \"P\", depot: %s, at: u}, t < u, u <= t + 50 }");

  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          """
          .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock)
          .static region(depot: symbol, name: symbol)
          """,
          Map.of(
              "region",
              List.of(
                  List.of("d000", "north"), List.of("d001", "north"), List.of("d002", "south"))),
          2);

  private final Runnable heal;

  QuestionsBesideASilentDepotTest(boolean asLookups) {
    fleet.allowsLookups = asLookups;
    scan("d000", 100);
    scan("d001", 300);
    scan("d002", 310);
    scan("d000", 700);
    fleet.closeAll(500, "d001", "d002");
    fleet.closeAll(800, "d000");
    heal = fleet.world.network().isolate(ScriptedFleet.site("d002"));
  }

  @Test
  void oneThatNamesItsDepotNeedsNoOther() {
    long before = fleet.world.now();
    Ask ask = ask(SEEN.formatted(", d = \"d000\""), OptionalLong.empty(), false);

    assertThat(fleet.finish(ask)).containsExactlyInAnyOrder(row("d000", 100), row("d000", 700));
    assertThat(ask.through()).isEqualTo(800);
    assertThat(ask.unreached()).isEmpty();
    assertThat(fleet.world.now() - before).isLessThan(2_500);
  }

  @Test
  void norDoesOneThatNamesThemThroughATable() {
    String rules = QUIET.formatted("d").replace("}, !", "}, region(d, \"north\"), !");
    Ask ask = ask(rules, OptionalLong.empty(), false);

    assertThat(fleet.finish(ask)).containsExactlyInAnyOrder(row("d000", 100), row("d001", 300));
    assertThat(ask.through()).isEqualTo(500);
  }

  @Test
  void oneThatReadsATableDoesNotEndWhereATableMayStillBegin() {
    String north = SEEN.formatted(", region(d, \"north\")");
    heal.run();
    fleet.closeAll(3_600_000, "d000", "d001");
    assertThat(ask(north, OptionalLong.empty(), false).through()).isBetween(700L, 100_000L);

    fleet.closeAll(1_800_000, "d002");
    assertThat(ask(north, OptionalLong.empty(), false).through()).isEqualTo(1_800_000);
  }

  @Test
  void oneThatCanReadTheSilentDepotFails() {
    for (String rules :
        List.of(
            SEEN.formatted(""),
            SEEN.formatted(", region(d, \"south\")"),
            SEEN.formatted(", d = \"d777\""),
            QUIET.formatted("_").replace("}, !", "}, d = \"d000\", !"))) {
      assertThatThrownBy(() -> ask(rules, OptionalLong.empty(), false))
          .as(rules)
          .hasMessageContaining("their facts: d002");
    }
  }

  @Test
  void aPartialOneGivesWhatTheOthersKnow() {
    Ask ask = ask(SEEN.formatted(""), OptionalLong.empty(), true);

    assertThat(fleet.finish(ask)).containsExactlyInAnyOrder(row("d000", 100), row("d001", 300));
    assertThat(ask.unreached()).containsExactly("d002");
    assertThat(fleet.catalog.fleet().programs()).isEmpty();
  }

  @Test
  void andOnlyWhatIsFinalWithoutTheSilentDepot() {
    assertThat(fleet.finish(ask(QUIET.formatted("_"), OptionalLong.empty(), true))).isEmpty();
    assertThat(fleet.finish(ask(QUIET.formatted("d"), OptionalLong.empty(), true)))
        .containsExactlyInAnyOrder(row("d000", 100), row("d001", 300));
  }

  @Test
  void itWaitsForTheClosesOfThoseThatReply() {
    Ask ask = ask(SEEN.formatted(""), OptionalLong.of(800), true);
    for (long end = fleet.world.now() + 30_000; fleet.world.now() < end; ) {
      assertThat(ask.next().state()).isInstanceOf(Question.Running.class);
    }
    scan("d001", 790);
    fleet.closeAll(800, "d001");

    assertThat(fleet.finish(ask)).contains(row("d001", 790));
    assertThat(ask.unreached()).containsExactly("d002");
  }

  @Test
  void itEndsThoughNoDepotReplies() {
    fleet.world.network().isolate(ScriptedFleet.site("d000"));
    fleet.world.network().isolate(ScriptedFleet.site("d001"));
    for (OptionalLong through : List.of(OptionalLong.empty(), OptionalLong.of(400))) {
      Ask ask = ask(SEEN.formatted(""), through, true);

      assertThat(fleet.finish(ask)).isEmpty();
      assertThat(ask.unreached()).containsExactly("d000", "d001", "d002");
    }
  }

  @Test
  void itIsWholeOnceTheLineIsBack() {
    heal.run();
    Ask ask = ask(QUIET.formatted("_"), OptionalLong.empty(), true);

    assertThat(fleet.finish(ask)).containsExactlyInAnyOrder(row("d000", 100), row("d002", 310));
    assertThat(ask.unreached()).isEmpty();
  }

  @Test
  @KnownBug("behind a slow line")
  void andIfTheLineIsOnlySlow() {
    heal.run();
    List<String> far = ScriptedFleet.site("d002");
    new SlowLine(fleet.world, one -> far.contains(one.from()) && !far.contains(one.to()))
        .setDelay(6_000);

    Ask ask = ask(SEEN.formatted(""), OptionalLong.empty(), true);
    fleet.finish(ask);

    assertThat(ask.unreached()).as("behind a slow line").isEmpty();
  }

  @Test
  void whyShowsTheFactsThatItCanReachOfARowThatIsDecided() {
    heal.run();
    Deployment program = fleet.deploy("p", QUIET.formatted("_"), StartPoint.BEGINNING);
    fleet.world.run(10_000);
    fleet.world.network().isolate(ScriptedFleet.site("d002"));

    Explanation given = fleet.why(program, "o", Map.of("depot", "d000", "at", 100L));
    assertThat(given.verdict()).isEqualTo(Explanation.Verdict.DERIVED);
    assertThat(given.facts()).hasSize(1);
    assertThat(given.unreachable()).containsExactly("d002");

    Explanation refutedThere = fleet.why(program, "o", Map.of("depot", "d001", "at", 300L));
    assertThat(refutedThere.verdict()).isEqualTo(Explanation.Verdict.WAITING);
    assertThat(refutedThere.facts()).hasSize(1);
    assertThat(refutedThere.unreachable()).containsExactly("d002");
  }

  private Ask ask(String rules, OptionalLong through, boolean isPartial) {
    var options =
        new Ask.Options(Optional.empty(), Optional.empty(), Optional.empty(), false, isPartial);
    return new Ask(fleet, new Source("q.dl", rules), Optional.empty(), through, options);
  }

  private static List<Object> row(String depot, long at) {
    return List.of("o", depot, at);
  }

  private void scan(String depot, long at) {
    fleet.play(new Fact("scan", depot, at, List.of("P", depot, at)));
  }
}
