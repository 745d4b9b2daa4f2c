package dev.tallymark.analyzer.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import org.junit.jupiter.api.Test;

/** Linearizing a closure, and pushing demand into it. */
class DemandTest {
  private static final String PATH =
      """
      .decl path(a: symbol, b: symbol)
      path(a, b) :- dispatch{depot: a, next: b}.
      path(a, c) :- path(a, b), path(b, c).
      .decl r(x: symbol)
      .output r
      """;

  @Test
  void aConstantStartIsPushedIntoTheBaseCase() {
    assertThat(Plans.steps(PATH + "r(x) :- path(\"d0\", x)."))
        .contains(
            "join path(a, c) :- path/step(a, c), a = \"d0\".",
            "join path(a, c) :- path(a, b), path/step(b, c).");
  }

  @Test
  void aConstantEndTurnsTheRecursionRound() {
    assertThat(Plans.steps(PATH + "r(x) :- path(x, \"d0\")."))
        .contains(
            "join path(a, c) :- path/step(a, c), c = \"d0\".",
            "join path(a, c) :- path/step(a, b), path(b, c).");
  }

  @Test
  void demandMayComeFromSeveralPlacesAndThroughOtherRules() {
    assertThat(
            Plans.steps(
                PATH
                    + """
                    .decl far(a: symbol, b: symbol)
                    far(a, b) :- path(a, b), a != b.
                    r(x) :- far("d0", x).
                    r(x) :- route_stop(_, hub), path(hub, x).
                    """))
        .contains("join path(a, c) :- path/step(a, c), path/demand(a).")
        .filteredOn(step -> step.startsWith("join path/demand("))
        .hasSize(2);
  }

  @Test
  void oneFreeUseAsksForEverything() {
    String asked = "r(x) :- path(\"d0\", x). ";
    String all = "join path(a, c) :- path/step(a, c).";
    assertThat(Plans.steps(PATH + asked + "r(x) :- path(_, x).")).contains(all);
    assertThat(Plans.steps(PATH + asked + ".output path")).contains(all);
  }

  @Test
  void aClosureWithAConditionOrASecondRecursiveRuleIsLeftAlone() {
    String asked = "r(x) :- path(\"d0\", x). ";
    assertThat(Plans.steps(PATH.replace("path(b, c).", "path(b, c), a != c.") + asked))
        .noneMatch(step -> step.contains("path/step"));
    assertThat(Plans.steps(PATH + asked + "path(a, b) :- path(b, a)."))
        .noneMatch(step -> step.contains("path/step"));
  }
}
