package dev.tallymark.oracle;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.oracle.random.FreePrograms;
import dev.tallymark.oracle.random.IndirectNegations;
import dev.tallymark.oracle.random.LayeredPrograms;
import dev.tallymark.oracle.random.NearMisses;
import dev.tallymark.oracle.random.OddPrograms;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.ValuelessWaits;
import dev.tallymark.oracle.random.Variants;
import dev.tallymark.oracle.random.WindowedPrograms;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Programs that no analyst is likely to write, held to every promise that {@link Judge} knows. */
class UnusualProgramsTest {
  private static final List<String> SHAPES =
      Stream.of(
              Variants.SILENCES,
              Variants.JOINS,
              Variants.COUNTS,
              Variants.LOCAL_JOINS,
              Variants.LOCAL_COUNTS,
              Variants.LINEAGES,
              Variants.KEYED,
              Variants.COMPACTED)
          .flatMap(List::stream)
          .toList();

  @Test
  void whoseWindowsAndDepotsAreComputed() {
    run(150, OddPrograms::of);
  }

  @Test
  void whoseWaitsHaveNoValueForSomeRows() {
    Campaign.run(300, ValuelessWaits::of, UnusualProgramsTest::layout);
  }

  @Test
  void thatNearlyHaveAShapeWhichThePlannerLooksFor() {
    run(300, random -> NearMisses.of(usual(random), random));
  }

  @Test
  void thatReadADerivedStreamOrLieBeneathAnotherNegation() {
    run(100, random -> LayeredPrograms.of(usual(random), random));
  }

  @Test
  void thatHaveAnyKindOfSubgoalInAnyBody() {
    run(200, FreePrograms::of);
  }

  private static String usual(SplittableRandom random) {
    return switch (random.nextInt(6)) {
      case 0 -> IndirectNegations.of(random);
      case 1 -> WindowedPrograms.of(random);
      case 2 -> EverydayProgramsTest.program(random.nextLong());
      default -> Variants.member(SHAPES.get(random.nextInt(SHAPES.size())), 6, random);
    };
  }

  private static void run(int usually, Function<SplittableRandom, String> programs) {
    Campaign.run(
        usually,
        seed -> {
          var random = new SplittableRandom(seed);
          return Stream.generate(() -> RandomCases.around(programs.apply(random), seed))
              .filter(subject -> isQuicklyAccepted(subject, layout(seed)) && isUnderstood(subject))
              .findFirst()
              .orElseThrow();
        },
        UnusualProgramsTest::layout);
  }

  private static Layout layout(long seed) {
    return seed % 4 == 0 ? new Layout.OneProcess() : new Layout.Fleet(Math.floorMod(seed, 4));
  }

  /** A few take minutes to plan, and a fleet refuses those. */
  private static boolean isQuicklyAccepted(Case subject, Layout layout) {
    return new CompileBudget(CompileBudget.STEPS / 10, () -> {})
        .attempt(() -> Judge.compile(subject, layout))
        .flatMap(plan -> plan.value())
        .isPresent();
  }

  /** The oracle fails on some names that stand both inside an aggregate and for its result. */
  private static boolean isUnderstood(Case subject) {
    try {
      return subject.oracle().affords(subject.facts(), Event.horizon(subject.history()), 50_000);
    } catch (RuntimeException _) {
      return false;
    }
  }
}
