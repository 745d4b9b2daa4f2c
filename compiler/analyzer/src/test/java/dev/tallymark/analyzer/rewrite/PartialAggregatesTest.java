package dev.tallymark.analyzer.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.plan.Plan;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartialAggregatesTest {
  private static Plan plan(String test) {
    return Plans.plan(
        ".decl r(x: symbol, w: time) .output r r(x, w) :- region(_, x), tick(1h, w), " + test + ".",
        Plans.SHARDED);
  }

  private static boolean splits(String test) {
    return Plans.sends(plan(test), 0).stream().anyMatch(send -> send.startsWith("r/share"));
  }

  @Test
  void aDepotSendsOneNumberForEachWindow() {
    Plan plan =
        plan("9 > count : { region(d, x), scan{depot: d, parcel: p, at: t}, w <= t, t < w + 1h }");
    assertThat(Plans.sends(plan, 0))
        .containsExactly("r/share(name, w, depot, count) to 2 by [name]");
    assertThat(Plans.steps(plan, 0)).anyMatch(step -> step.contains("after [scan at d through"));
    assertThat(Plans.steps(plan, 2))
        .singleElement()
        .asString()
        .contains("sum count : { r/share(", "region(", "through w + 1h - 1ms]");
  }

  @Test
  void everyFoldIsSplit() {
    assertThat(splits("9 = sum t : { scan{at: t}, bucket(t, 1h) = w }")).isTrue();
    for (String fold :
        List.of("9.0 = mean t", "9.0 = sum to_float(t)", "9 = min t", "9 = max t - 1")) {
      assertThat(splits(fold + " : { scan{at: t}, bucket(t, 1h) = w }")).as(fold).isTrue();
    }
  }

  @Test
  void aMaximumIsSplitThroughARelationThatNamesNoDepot() {
    String program =
        """
        .decl late(route: symbol, hour: time, by: number)
        late(r, bucket(t, 1h), t - x) :- scan{route: r, at: t, due: x}.
        .decl r(route: symbol, hour: time, by: number) .output r
        r(x, w, m) :- late(x, w, _), m = max b : late(x, w, b).
        """;
    assertThat(Plans.sends(Plans.plan(program, Plans.SHARDED), 0))
        .hasSize(2)
        .anyMatch(send -> send.startsWith("r/share"))
        .noneMatch(send -> send.startsWith("late"));
  }

  @Test
  void aSlidingWindowIsAddedUpFromPanes() {
    assertThat(Plans.sends(plan("9 > count : { scan{at: t}, w <= t, t < w + 2h }"), 0))
        .singleElement()
        .asString()
        .startsWith("r/share(pane, depot, count)");
  }

  @Test
  void whatTwoDepotsCouldBothCountIsNotSplit() {
    assertThat(splits("9 > count : { scan{parcel: p, at: t}, region(_, x), bucket(t, 1h) = w }"))
        .isFalse();
  }

  @Test
  void aWindowThatADepotCannotFindIsNotSplit() {
    assertThat(splits("9 > count : { scan{at: t}, w <= t, t <= w + 2h }")).isFalse();
  }

  @Test
  void aThresholdGoesOnStreaming() {
    assertThat(
            splits("count : { scan{at: t}, bucket(t, 1h) = w } > 9, !{ customs{at: u}, u <= w }"))
        .isFalse();
  }
}
