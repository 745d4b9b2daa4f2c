package dev.tallymark.analyzer.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamThresholdsTest {
  private static final String SEEN =
      """
      .decl seen(p: symbol, d: symbol, t: time)
      seen(p, d, t) :- dispatch{parcel: p, depot: d, at: t}.
      .decl r(d: symbol)
      .output r
      """;

  private static List<String> steps(String rules) {
    return Plans.steps(SEEN + rules).stream().filter(s -> !s.startsWith("join seen(")).toList();
  }

  @Test
  void aCountBecomesARankAndAJoin() {
    assertThat(steps("r(d) :- region(d, _), count : { seen(_, d, _) } > 2."))
        .containsExactly(
            "rank r/reached(d, count) :- seen(_, d, _).",
            "join r(d) :- region(d, _), r/reached(d, 3).");
  }

  @Test
  void aCountThatNothingCanFailIsNotCounted() {
    assertThat(steps("r(d) :- region(d, _), count : { seen(_, d, _) } >= 0."))
        .containsExactly("join r(d) :- region(d, _).");
  }

  @Test
  void aLimitFromOutsideMayBeMetByNoMembers() {
    assertThat(steps("r(d) :- region(d, n), count : { seen(_, d, _) } >= strlen(n)."))
        .contains(
            "join r(d) :- region(d, n), count >= strlen(n), count = 0.",
            "join r(d) :- region(d, n), count >= strlen(n), r/reached(d, count).");
  }

  @Test
  void aCorrelatedBodyIsToldWhatIsAsked() {
    assertThat(steps("r(d) :- seen(_, d, t), count : { seen(_, d, u), u < t } >= 2."))
        .contains("join r/asked(d, t) :- seen(_, d, t).")
        .noneMatch(step -> step.startsWith("decide"));
  }

  @Test
  void aMaximumBecomesAJoin() {
    assertThat(steps("r(d) :- region(d, _), max t : { seen(_, d, t) } > 5."))
        .containsExactly("join r(d) :- region(d, _), max > 5, seen(_, d, t), max = t.");
  }

  @Test
  void aTestThatMoreInputCanUndoWaits() {
    assertThat(steps("r(d) :- region(d, _), count : { seen(_, d, t), t < 9 } < 2."))
        .anyMatch(step -> step.startsWith("decide"))
        .noneMatch(step -> step.startsWith("rank"));
  }

  @Test
  void anAtomThatOnlyFindsTheGroupIsLeftToTheRank() {
    assertThat(steps("r(d) :- seen(_, d, _), count : { seen(_, d, _) } > 2."))
        .contains("join r(d) :- r/reached(d, 3).");
    assertThat(steps("r(d) :- seen(p, d, 7), count : { seen(_, d, _) } > 2."))
        .contains("join r(d) :- seen(p, d, 7), r/reached(d, 3).");
  }

  @Test
  void thirtyCountsDoNotDoubleTheRuleThirtyTimes() {
    String counts =
        IntStream.range(0, 30)
            .mapToObj("count : { seen(_, d, %d) } >= k"::formatted)
            .collect(Collectors.joining(", "));
    assertThat(steps("r(d) :- region(d, n), k = strlen(n), " + counts + ".")).hasSizeLessThan(400);
  }
}
