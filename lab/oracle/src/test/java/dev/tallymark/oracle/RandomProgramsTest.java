package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.random.IndirectNegations;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.Variants;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random programs, facts and interleavings, held to every promise that {@link Judge} knows. */
class RandomProgramsTest {
  @Test
  void inOneProcess() {
    Campaign.run(1_000, RandomCases::of, _ -> new Layout.OneProcess());
  }

  @Test
  void whateverCanBePlannedCanBeExplained() {
    Schema schema = Language.schema(new Source("schema.dl", RandomCases.SCHEMA)).orElseThrow();
    var layout = new Layout.Fleet(2);
    for (long seed = 0; seed < Integer.getInteger("tallymark.cases", 300); seed++) {
      var source = new Source("program.dl", RandomCases.of(seed).program());
      assertThat(Compiler.explain(schema, source, layout).value().isPresent())
          .isEqualTo(Compiler.compile(schema, source, layout).value().isPresent());
    }
  }

  @Test
  void overHistoriesLongEnoughToForgetMuch() {
    Campaign.run(
        60,
        RandomCases::lengthy,
        seed -> seed % 2 == 0 ? new Layout.OneProcess() : new Layout.Fleet(2));
  }

  @Test
  void onAFleetOfOneToThreeShards() {
    Campaign.run(600, RandomCases::of, seed -> new Layout.Fleet(1 + Math.floorMod(seed, 3)));
  }

  @Test
  void withTheDepotsOwnWorkOnTheShards() {
    List<String> local =
        Stream.concat(Variants.LOCAL_JOINS.stream(), Variants.LOCAL_COUNTS.stream()).toList();
    Campaign.run(
        120,
        seed ->
            seed % 4 == 0
                ? RandomCases.around(
                    Variants.member(
                        local.get(Math.floorMod(seed / 4, local.size())),
                        6,
                        new SplittableRandom(seed)),
                    seed)
                : RandomCases.of(seed),
        seed -> new Layout.Fleet(1 + Math.floorMod(seed, 3), LocalWork.ON_SHARDS));
  }

  @Test
  void withAllThatCanBeReadFromArrangements() {
    Campaign.run(
        300,
        seed ->
            seed % 3 == 0
                ? RandomCases.around(
                    Variants.member(
                        Variants.BY_KEYS.get(Math.floorMod(seed / 3, Variants.BY_KEYS.size())),
                        6,
                        new SplittableRandom(seed)),
                    seed)
                : RandomCases.of(seed),
        seed -> {
          var random = new SplittableRandom(seed);
          return new Layout.Fleet(
              1 + random.nextInt(3),
              random.nextBoolean() ? LocalWork.ON_SHARDS : LocalWork.ALL_ON_SHARDS);
        });
  }

  @Test
  void withTotalsExtremesAndThresholdsOnTheShards() {
    List<String> shapes =
        Stream.concat(Variants.SUMMARIES.stream(), Variants.TOTALS.stream()).toList();
    Campaign.run(
        8 * shapes.size(),
        seed ->
            Variants.withPrivateTwins(
                RandomCases.around(
                    Variants.member(
                        shapes.get(Math.floorMod(seed / 2, shapes.size())),
                        6,
                        new SplittableRandom(seed)),
                    seed)),
        seed -> new Layout.Fleet(1 + Math.floorMod(seed, 2), LocalWork.ALL_ON_SHARDS));
  }

  @Test
  void whereANegationIsWrittenIndirectly() {
    Campaign.run(
        500,
        seed -> {
          String program = IndirectNegations.of(new SplittableRandom(seed));
          return switch (Math.floorMod(seed, 9)) {
            case 0 -> RandomCases.lengthyAround(program, seed);
            case 1, 2 -> RandomCases.extremeAround(program, seed);
            default -> RandomCases.around(program, seed);
          };
        },
        seed -> seed % 4 == 0 ? new Layout.OneProcess() : new Layout.Fleet(Math.floorMod(seed, 4)));
  }

  @Test
  void withExtremeValuesAndAggregatesInAnyArgument() {
    Campaign.run(
        800,
        RandomCases::extreme,
        seed -> seed % 4 == 0 ? new Layout.OneProcess() : new Layout.Fleet(Math.floorMod(seed, 4)));
  }
}
