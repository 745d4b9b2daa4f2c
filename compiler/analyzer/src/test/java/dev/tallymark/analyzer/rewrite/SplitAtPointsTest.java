package dev.tallymark.analyzer.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitAtPointsTest {
  private static final String SENT =
      """
      .decl sent(p: symbol, d: symbol, t: time)
      sent(p, d, t) :- dispatch{parcel: p, depot: d, at: t}.
      .decl r(p: symbol)
      .output r
      """;

  private static List<String> steps(String rules) {
    return Plans.steps(SENT + rules).stream().filter(s -> !s.startsWith("join sent(")).toList();
  }

  @Test
  void eachPointWaitsForItsOwnNeedAndPassesOnOnlyWhatIsStillUsed() {
    assertThat(
            steps(
                """
                r(p) :- sent(p, d, t), !{ sent(_, d, u), u < t }, !{ sent(p, _, v), v < t + 5, t < v }.
                """))
        .containsExactly(
            "decide r/passed(p, t) :- sent(p, d, t), !{ sent(_, d, u), u < t }."
                + " after [dispatch at d through t - 1ms]",
            "decide r(p) :- r/passed(p, t), !{ sent(p, _, v), v < t + 5ms, t < v }."
                + " after [dispatch at all through t + 4ms]");
  }

  @Test
  void aPointOverStaticRelationsStaysInItsJoin() {
    assertThat(steps("r(p) :- sent(p, d, _), !region(d, _)."))
        .containsExactly("join r(p) :- sent(p, d, _), !region(d, _).");
  }

  @Test
  void anAtomOnAResultIsJoinedAfterTheAggregate() {
    assertThat(steps("r(q) :- sent(p, _, t), m = max u : { sent(p, _, u), u < t }, sent(q, _, m)."))
        .contains("join r/candidates(p, t) :- sent(p, _, t).")
        .anyMatch(step -> step.startsWith("join r(q) :- r/passed(m), sent(q, _, m)"));
  }

  @Test
  void onACycleOnlyTheRecursivePointWaitsForItsTurn() {
    List<String> steps =
        steps(
            """
            .decl page(d: symbol, t: time)
            page(d, t) :- sent(p, d, t), !{ page(d, s), s < t }, !{ sent(p, _, u), u < t }.
            r(d) :- page(d, _).
            """);
    assertThat(steps.get(0)).contains("!{ sent(").doesNotEndWith("in order of t");
    assertThat(steps.get(1)).contains("!{ page(").endsWith("in order of t");
  }

  @Test
  void aCycleThroughNegationIsDecidedInOrderEvenWithoutStreams() {
    assertThat(
            Plans.steps(
                """
                .decl event(t: time) event(1). event(2).
                .decl first(t: time) .output first
                first(t) :- event(t), !{ first(s), s < t }.
                """))
        .contains("decide first(t) :- event(t), !{ first(s), s < t }. after [] in order of t");
  }
}
