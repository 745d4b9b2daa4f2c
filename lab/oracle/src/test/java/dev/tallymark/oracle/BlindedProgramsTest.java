package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.core.Result;
import dev.tallymark.oracle.random.IndirectNegations;
import dev.tallymark.oracle.random.RandomCases;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * With parcels blinded, the shards see only tokens, and still keep every promise that {@link Judge}
 * knows. The oracle ignores blinding, so the answers are those of the same program without it.
 */
class BlindedProgramsTest {
  private static Layout.Fleet layout(long seed) {
    return new Layout.Fleet(
        1 + Math.floorMod(seed, 3), seed % 5 == 0 ? LocalWork.ON_SHARDS : LocalWork.AT_DEPOTS);
  }

  @Test
  void randomPrograms() {
    Campaign.run(
        400,
        seed ->
            RandomCases.blinded(
                switch (Math.floorMod(seed, 4)) {
                  case 0 -> RandomCases.extreme(seed);
                  case 1 ->
                      RandomCases.around(IndirectNegations.of(new SplittableRandom(seed)), seed);
                  default -> RandomCases.of(seed);
                }),
        BlindedProgramsTest::layout);
  }

  @Test
  void anAnswerNeedsTheSameClosesAsWithoutBlinding() {
    Campaign.seeds(150)
        .parallel()
        .forEach(
            seed -> {
              Case blinded = RandomCases.blinded(RandomCases.of(seed));
              if (Judge.compile(blinded, layout(seed)).value().isPresent()) {
                assertSameAnswersAfterEachClose(blinded, seed);
              }
            });
  }

  static Stream<Named<String>> programs() throws IOException {
    return HardPlacementsTest.read("blinded.dl");
  }

  @ParameterizedTest
  @MethodSource("programs")
  void whatNeedsTheValuesIsDoneAtTheDepots(String program) {
    int answers = 0;
    for (int seed = 0; seed < Integer.getInteger("tallymark.cases", 6); seed++) {
      Case subject = RandomCases.blinded(RandomCases.around(program, seed));
      Result<Plan> plan = Judge.compile(subject, layout(seed));
      assertThat(plan.value()).as(() -> Diagnostics.render(plan.diagnostics())).isPresent();
      answers += Judge.check(subject, plan.orElseThrow(), layout(seed), seed).size();
    }
    assertThat(answers).as("answers over all seeds").isPositive();
  }

  /** A fleet is compared with one process, whose plan is not rewritten, whenever both are idle. */
  private static void assertSameAnswersAfterEachClose(Case subject, long seed) {
    var onTokens = new HashSet<Answer.Row>();
    var onValues = new HashSet<Answer.Row>();
    var random = new SplittableRandom(seed);
    Plan single = Judge.compile(subject, new Layout.OneProcess()).orElseThrow();
    Plan spread = Judge.compile(subject, layout(seed)).orElseThrow();
    if (!subject.oracle().affords(subject.facts(), Event.horizon(subject.history()), 100_000)) {
      return;
    }
    List<Runner> runners =
        List.of(
            new OneProcess(subject, single, random, answer -> onValues.add(answer.row())),
            new Fleet(subject, spread, layout(seed).shards(), random, a -> onTokens.add(a.row())));
    runners.forEach(Runner::announce);
    for (Event event : subject.history()) {
      for (Runner runner : runners) {
        runner.take(event);
        runner.settle();
      }
      assertThat(onTokens).as("seed %d, after %s", seed, event).isEqualTo(onValues);
    }
  }
}
