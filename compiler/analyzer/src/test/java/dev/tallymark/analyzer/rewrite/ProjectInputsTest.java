package dev.tallymark.analyzer.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProjectInputsTest {
  private static List<String> leaving(String body) {
    return Plans.sends(Plans.plan(".decl r(p: symbol) .output r " + body, Plans.SHARDED), 0);
  }

  @Test
  void filtersAndStaticJoinsRunBeforeAnythingLeaves() {
    assertThat(
            leaving(
                """
                r(p) :- scan{parcel: p, depot: d, at: t, due: x}, t > x, region(d, "north"),
                        customs{parcel: p, action: "hold"}.
                """))
        .containsExactlyInAnyOrder(
            "scan/parcel(parcel) to 1 by [parcel]", "customs/parcel(parcel) to 1 by [parcel]");
  }

  @Test
  void aDerivedRelationIsCutToo() {
    assertThat(
            leaving(
                """
                .decl wide(p: symbol, r: symbol) wide(p, r) :- scan{parcel: p, route: r}.
                r(p) :- wide(p, _), customs{parcel: p}.
                """))
        .contains("wide/p(p) to 1 by [p]")
        .hasSize(2);
  }

  @Test
  void equalProjectionsExistOnceAndOthersDoNot() {
    String pair = "r(p) :- customs{parcel: p, action: \"a\"}, customs{parcel: p, action: \"%s\"}.";
    assertThat(leaving(pair.formatted("a"))).hasSize(1);
    assertThat(leaving(pair.formatted("b"))).hasSize(2);
  }

  @Test
  void whatIsAveragedStaysDistinctButWhatIsMaximizedNeedNot() {
    String rule = "r(p) :- region(p, n), %s : { dispatch{parcel: p, at: t}, t < strlen(n) }.";
    assertThat(leaving(rule.formatted("3.0 = mean t")))
        .singleElement()
        .asString()
        .contains("(parcel, depot, next, at)");
    assertThat(leaving(rule.formatted("3 = max t")))
        .singleElement()
        .asString()
        .contains("(parcel, at)");
  }

  @Test
  void aRuleWithOneAtomIsItsOwnProjection() {
    assertThat(Plans.steps(".decl r(p: symbol) .output r r(p) :- customs{parcel: p}.")).hasSize(1);
  }
}
