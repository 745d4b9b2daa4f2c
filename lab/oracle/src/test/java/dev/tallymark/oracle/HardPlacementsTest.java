package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tallymark.analyzer.PlanText;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.Variants;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Programs written to reach each corner of the planner, which random ones seldom do. */
class HardPlacementsTest {
  private static final int SEEDS = Integer.getInteger("tallymark.cases", 12);

  static Stream<Named<String>> programs() throws IOException {
    return read("hard-placements.dl");
  }

  static Stream<Named<String>> read(String resource) throws IOException {
    // Not from the class path, since the mutants run this test from another module.
    Path file =
        Path.of(System.getProperty("tallymark.home"), "lab/oracle/src/test/resources", resource);
    return Stream.of(Files.readString(file).split("\n\n"))
        .map(program -> Named.of(program.lines().findFirst().orElseThrow(), program));
  }

  @ParameterizedTest
  @MethodSource("programs")
  void keepsEveryPromiseOnAnyNumberOfShards(String program) {
    judge(seed -> RandomCases.around(program, seed));
  }

  @Test
  void supersededRowsAreDroppedAndEveryPromiseIsKept() throws IOException {
    for (Named<String> named : read("compacted.dl").toList()) {
      String program = named.getPayload();
      Plan plan = Judge.compile(RandomCases.around(program, 0), new Layout.Fleet(2)).orElseThrow();
      assertThat(plan.stages()).as(named.getName()).anyMatch(stage -> !stage.compacted().isEmpty());
      assertThatCode(
              () ->
                  judge(
                      seed ->
                          seed % 3 == 0
                              ? RandomCases.lengthyAround(program, seed)
                              : RandomCases.around(program, seed)))
          .as(named.getName())
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aRecursionIsFollowedOnlyFromSurvivorsAndEveryPromiseIsKept() {
    for (String shape : Variants.ON_DEMAND) {
      String program = Variants.member(shape, 20, new SplittableRandom(0));
      Plan plan = Judge.compile(RandomCases.around(program, 0), new Layout.Fleet(2)).orElseThrow();
      assertThat(PlanText.of(plan)).contains("inside/asked");
      judge(seed -> RandomCases.lengthyAround(program, seed));
    }
  }

  @Test
  void aStateGetsOnlyTheInsertsThatHoldForADayAndEveryPromiseIsKept() {
    for (String shape : Variants.LATEST_VALUES) {
      String program = Variants.member(shape, 1, new SplittableRandom(0));
      Plan plan = Judge.compile(RandomCases.around(program, 0), new Layout.Fleet(2)).orElseThrow();
      assertThat(PlanText.of(plan)).contains("+ 24h");
      judge(
          seed ->
              Variants.inHours(
                  seed % 2 == 0
                      ? RandomCases.lengthyAround(program, seed)
                      : RandomCases.around(program, seed)));
    }
  }

  @Test
  void aStateThatFewFactsReadIsNotKeptAndEveryPromiseIsKept() {
    for (String shape : Variants.SEARCHED_STATES) {
      assertThat(judgeOnShards(shape)).doesNotContain("table +");
    }
  }

  /** Two shards can derive the same tuple of the last shape, so they may not count it. */
  @Test
  void shardsAggregateWhatTheyDeriveAndEveryPromiseIsKept() {
    assertThat(Variants.SHARES)
        .map(shape -> judgeOnShards(shape).contains("/shares"))
        .containsExactly(true, true, true, true, false);
  }

  @Test
  void shardsCountTheValuesOfAPercentileAndEveryPromiseIsKept() {
    for (String shape : Variants.PERCENTILES) {
      assertThat(judgeOnShards(shape)).contains("/shares").doesNotContain("send load to");
    }
  }

  /** Returns its plan for two shards. */
  private static String judgeOnShards(String shape) {
    String program = Variants.member(shape, 2, new SplittableRandom(0));
    judge(
        seed -> RandomCases.lengthyAround(program, seed),
        seed -> new Layout.Fleet(1 + seed % 3, LocalWork.ALL_ON_SHARDS));
    var layout = new Layout.Fleet(2, LocalWork.ALL_ON_SHARDS);
    return PlanText.of(Judge.compile(RandomCases.around(program, 0), layout).orElseThrow());
  }

  private static void judge(LongFunction<Case> cases) {
    judge(cases, seed -> seed % 4 == 0 ? new Layout.OneProcess() : new Layout.Fleet(seed % 4));
  }

  private static void judge(LongFunction<Case> cases, IntFunction<Layout> layouts) {
    int answers = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Case subject = cases.apply(seed);
      Layout layout = layouts.apply(seed);
      Plan plan = Judge.compile(subject, layout).orElseThrow();
      try {
        answers += Judge.check(subject, plan, layout, seed).size();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed %d, %s: %s".formatted(seed, layout, failure), failure);
      }
    }
    assertThat(answers).as("answers over all seeds").isPositive();
  }
}
