package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.oracle.random.IndirectNegations;
import dev.tallymark.oracle.random.LateCases;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.Variants;
import dev.tallymark.oracle.random.WindowedPrograms;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random programs with a lateness, on facts of which many come late. */
class LateProgramsTest {
  @Test
  void anyProgramOnAnyLayout() {
    Campaign.run(300, LateProgramsTest::late, LateProgramsTest::layout);
  }

  @Test
  void aLatenessMakesNoProgramRefused() {
    List<String> refused =
        Campaign.seeds(300)
            .parallel()
            .filter(seed -> Judge.compile(punctual(seed), layout(seed)).value().isPresent())
            .boxed()
            .flatMap(
                seed ->
                    Stream.of(Judge.compile(late(seed), layout(seed)))
                        .filter(plan -> plan.value().isEmpty())
                        .map(
                            plan ->
                                "seed "
                                    + seed
                                    + "\n"
                                    + late(seed).program()
                                    + Diagnostics.render(plan.diagnostics())))
            .sorted(Comparator.comparingInt(String::length))
            .toList();
    assertThat(refused.stream().limit(4)).as("%d refused", refused.size()).isEmpty();
  }

  @Test
  void lateFactsOftenChangeTheAnswers() {
    long changed =
        LongStream.range(0, 100)
            .mapToObj(
                seed ->
                    LateCases.of(
                        RandomCases.around(WindowedPrograms.of(new SplittableRandom(seed)), seed),
                        seed))
            .filter(
                one -> {
                  List<Event> punctual =
                      one.history().stream()
                          .filter(it -> !(it instanceof Fact && it.stream().endsWith("_late")))
                          .toList();
                  return !one.model().equals(one.withHistory(punctual).model());
                })
            .count();
    assertThat(changed).isGreaterThan(30);
  }

  static Case late(long seed) {
    return LateCases.of(punctual(seed), seed);
  }

  private static Case punctual(long seed) {
    var random = new SplittableRandom(seed);
    List<String> shapes =
        Stream.of(
                Variants.SILENCES,
                Variants.JOINS,
                Variants.COUNTS,
                Variants.BY_KEYS,
                Variants.LOCAL_COUNTS,
                Variants.SUMMARIES)
            .flatMap(List::stream)
            .toList();
    Case open =
        switch (random.nextInt(5)) {
          case 0 -> RandomCases.around(WindowedPrograms.of(random), seed);
          case 1 -> RandomCases.around(IndirectNegations.of(random), seed);
          case 2 ->
              RandomCases.around(
                  Variants.member(shapes.get(random.nextInt(shapes.size())), 6, random), seed);
          default -> RandomCases.of(seed);
        };
    return random.nextInt(3) == 0 ? RandomCases.blinded(open) : open;
  }

  private static Layout layout(long seed) {
    var random = new SplittableRandom(~seed);
    return random.nextInt(4) == 0
        ? new Layout.OneProcess()
        : new Layout.Fleet(
            1 + random.nextInt(3),
            LocalWork.values()[random.nextInt(LocalWork.LEFT_AT_DEPOTS.ordinal())]);
  }
}
