package dev.tallymark.analyzer.explain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Source;
import org.junit.jupiter.api.Test;

class ExplanationTextTest {
  private static Explanation explain(String example) {
    return Compiler.explain(Analyzed.SCHEMA, Analyzed.example(example)).orElseThrow();
  }

  @Test
  void saysForWhomUntilWhenAndWhy() {
    assertThat(ExplanationText.render(explain("missing")))
        .startsWith(
            """
            Outputs
              missing: each answer waits for the whole fleet (coordination: fleet)

            Rules
              5 | missing(p, d, t) :- scan{parcel: p, depot: d, at: t, status: s}, s != "delivered",
              6 |                     !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.
                waits at !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }
                  because a fact that has not arrived yet could make it false
                  until every depot has closed scan through t + 24h
                    for scan{parcel: p, at: u} on line 6
                runs at each depot, then on a shard, by parcel
            """);
  }

  @Test
  void listsTheColumnsThatLeave() {
    assertThat(explain("missing").leaves().stream().flatMap(export -> export.columns().stream()))
        .containsExactly("parcel", "depot", "at", "status");
  }

  @Test
  void pendingAnswersAreKeptUntilTheirNeed() {
    assertThat(explain("missing").state())
        .extracting(Explanation.Kept::until)
        .contains("until every depot has closed scan through t + 24h, or a fact refutes it");
  }

  @Test
  void aWindowIsSpokenOfAsItWasWritten() {
    Explanation cutOff = explain("cut_off");
    assertThat(cutOff.rules().getLast().runs()).containsExactly("on a shard, by w");
    assertThat(cutOff.state())
        .extracting(Explanation.Kept::until)
        .contains("until every depot has closed dispatch through day + 24h - 1ms")
        .noneMatch(until -> until.contains("bucket"));
  }

  @Test
  void warnsOfStateThatIsKeptForEver() {
    assertThat(explain("reached").warnings())
        .singleElement()
        .asString()
        .contains("reached", "kept for ever");
    assertThat(explain("missing").warnings()).isEmpty();
  }

  @Test
  void noProgramIsRefusedForTheWordingOfItsBounds() {
    var source =
        new Source(
            "p",
            """
            .decl leg(parcel: symbol, from: symbol, to: symbol, hour: time, took: number)
            leg(p, g, h, bucket(u, 1h), u - t) :- dispatch{parcel: p, depot: a, next: b, at: t},
              scan{parcel: p, depot: b, at: u, status: "arrive"}, t < u, u <= t + 36h, region(a, g), region(b, h).
            .decl slowest(from: symbol, to: symbol, hour: time, minutes: number) .output slowest
            slowest(a, b, w, m / 1m) :- leg(_, a, b, w, _), m = max k : leg(_, a, b, w, k).""");

    var explained =
        new CompileBudget()
            .limit(
                source,
                () ->
                    Compiler.compileAndExplain(
                        Language.check(Analyzed.SCHEMA, source),
                        Compiler.SEVERAL_SHARDS,
                        StartPoint.at(1_806_163_199_999L)));

    assertThat(explained.value()).isPresent();
  }

  @Test
  void aThresholdStreams() {
    assertThat(explain("route_in_trouble").rules().getLast().points())
        .extracting(Explanation.Subgoal::verdict)
        .containsExactly("streams");
  }

  @Test
  void aStateReadIsOneSubgoal() {
    assertThat(explain("moved_while_held").rules().getLast().points())
        .extracting(Explanation.Subgoal::text)
        .containsExactly("held(p) @ t");
  }
}
