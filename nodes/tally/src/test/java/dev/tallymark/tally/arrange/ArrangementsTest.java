package dev.tallymark.tally.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.PlanText;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.random.IndirectNegations;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.ValuelessWaits;
import dev.tallymark.oracle.random.Variants;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Reading arrangements in place changes no answer and delays none: see {@link SharedTwinTrial}.
 * {@code -Darrangements.trials=N} runs more of each kind, and {@code -Darrangements.firstSeed=S}
 * others.
 */
class ArrangementsTest {
  private static final long FIRST_SEED = Long.getLong("arrangements.firstSeed", 0);
  private static final Schema SCHEMA =
      Language.schema(new Source("schema", RandomCases.SCHEMA)).orElseThrow();

  private static final Function<RandomGenerator, List<String>> DRAWN = ArrangementsTest::drawn;

  @Test
  void programsThatDifferInTheLengthOfASilence() {
    List<SharedTwinTrial.Use> uses = trials(150, random -> written(Variants.SILENCES, random));
    assertThat(uses).filteredOn(SharedTwinTrial.Use::forgot).hasSizeGreaterThan(uses.size() / 3);
    assertThat(uses).filteredOn(SharedTwinTrial.Use::shared).hasSizeGreaterThan(uses.size() / 3);
    trials(
        120,
        random -> written(Variants.SILENCES, random),
        SharedTwinTrial::runFromCheckpointToCheckpoint);
  }

  @Test
  void candidatesWithDeadlinesOfTheirOwn() {
    for (String shape : Variants.VARIABLE_WAITS) {
      var source = new Source("p", Variants.member(shape, 6, new SplittableRandom(0)));
      Plan plan = Compiler.compile(SCHEMA, source, new Layout.Fleet(2)).orElseThrow();
      assertThat(ArrangedReads.of(SCHEMA, plan.stages().get(1)))
          .as(shape)
          .anyMatch(read -> read.cancels());
    }
    for (long seed = FIRST_SEED;
        seed < FIRST_SEED + Integer.getInteger("arrangements.trials", 100);
        seed++) {
      var random = new SplittableRandom(seed);
      List<String> programs = written(Variants.VARIABLE_WAITS, random);
      Case subject = Variants.inHours(RandomCases.lengthyAround(String.join("\n", programs), seed));
      var trial = new SharedTwinTrial(subject, programs, 1 + random.nextInt(2), random);
      try {
        if (seed % 3 == 0) {
          trial.runFromCheckpointToCheckpoint();
        } else {
          trial.run();
        }
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure + programs, failure);
      }
    }
  }

  @Test
  void candidatesWhoseWaitsHaveNoValue() {
    for (long seed = FIRST_SEED;
        seed < FIRST_SEED + Integer.getInteger("arrangements.trials", 60);
        seed++) {
      var random = new SplittableRandom(seed);
      var layout =
          new Layout.Fleet(
              1 + random.nextInt(2), seed % 3 == 0 ? LocalWork.ALL_ON_SHARDS : LocalWork.ON_SHARDS);
      List<String> programs =
          Stream.generate(() -> ValuelessWaits.program(random))
              .filter(
                  text ->
                      Compiler.compile(SCHEMA, new Source("p", text), layout).value().isPresent())
              .limit(2)
              .toList();
      Case subject = Variants.inHours(RandomCases.lengthyAround(String.join("\n", programs), seed));
      try {
        new SharedTwinTrial(subject, programs, layout, random).runWithEarlyRefutations();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure + programs, failure);
      }
    }
  }

  @Test
  void countsThatAreFoldedFromAnArrangement() {
    List<SharedTwinTrial.Use> uses = trials(100, random -> written(Variants.COUNTS, random));
    assertThat(uses).filteredOn(SharedTwinTrial.Use::forgot).hasSizeGreaterThan(uses.size() / 3);
    trials(
        40,
        random -> written(Variants.COUNTS, random),
        SharedTwinTrial::runFromCheckpointToCheckpoint);
  }

  @Test
  void countsOfOneDepotThatAreFoldedOnTheShards() {
    offloaded(Variants.LOCAL_COUNTS);
  }

  @Test
  void joinsWithinOneDepotThatAreSearchedOnTheShards() {
    offloaded(Variants.LOCAL_JOINS);
  }

  @Test
  void programsThatLeaveRowsInTheStore() {
    for (List<String> shapes :
        List.of(
            Variants.SILENCES,
            Variants.JOINS,
            Variants.LOCAL_JOINS,
            Variants.LOCAL_COUNTS,
            Variants.COUNTS,
            Variants.LINEAGES,
            Variants.KEYED)) {
      trials(
          15,
          random -> written(shapes, random),
          LocalWork.ON_SHARDS,
          SharedTwinTrial::runUnderCeilings);
    }
  }

  @Test
  void programsThatAreRewrittenToSearchByKey() {
    for (LocalWork where : List.of(LocalWork.ON_SHARDS, LocalWork.ALL_ON_SHARDS)) {
      List<SharedTwinTrial.Use> uses =
          trials(
              80,
              random -> written(Variants.BY_KEYS, random),
              where,
              SharedTwinTrial::runWithEarlyRefutations);
      assertThat(uses).filteredOn(SharedTwinTrial.Use::forgot).hasSizeGreaterThan(uses.size() / 3);
    }
    trials(20, DRAWN, LocalWork.ALL_ON_SHARDS, SharedTwinTrial::runWithEarlyRefutations);
  }

  /** The least bucket up to a computed bound is folded, and not found by a negation. */
  @Test
  void minimaThatOneRowMayRefute() {
    String rule =
        "out(p, l) :- scan{parcel: p, at: t}, l = min bucket(u, 2) : { scan{parcel: p, at: u}, t < u, u <= bucket(t, 2) + 10 + # }, ";
    List<String> shapes = List.of(rule + "l < t + 3.", rule + "l <= t + 6.", rule + "l > t + 2.");
    trials(
        15,
        random -> written(shapes, random),
        LocalWork.ALL_ON_SHARDS,
        SharedTwinTrial::runWithEarlyRefutations);
  }

  @Test
  void selectionsOfWhichAFewRowsOfEachGroupAreEnough() {
    List<SharedTwinTrial.Use> uses =
        trials(
            120,
            random -> written(Variants.SUMMARIES, random),
            LocalWork.ALL_ON_SHARDS,
            SharedTwinTrial::runWithEarlyRefutations);
    assertThat(uses).filteredOn(SharedTwinTrial.Use::arranged).hasSizeGreaterThan(uses.size() / 2);
  }

  @Test
  void totalsOfAnyMembersAndOfWholeFacts() {
    allOnShards(Variants.TOTALS, 150);
  }

  @Test
  void aggregatesOfWhatTheShardsDerive() {
    allOnShards(Variants.SHARES, 50);
    allOnShards(Variants.PERCENTILES, 20);
  }

  @Test
  void statesThatAreSearchedAmongTheFacts() {
    allOnShards(Variants.SEARCHED_STATES, 25);
  }

  @Test
  void recursionsThatBeginAtAConstant() {
    for (String shape : Variants.SEEDED) {
      var source = new Source("p", Variants.member(shape, 6, new SplittableRandom(0)));
      var layout = new Layout.Fleet(2, LocalWork.ALL_ON_SHARDS);
      assertThat(PlanText.of(Compiler.compile(SCHEMA, source, layout).orElseThrow()))
          .contains("recompute ");
    }
    allOnShards(Variants.SEEDED, 60);
  }

  private static void allOnShards(List<String> shapes, int trials) {
    for (long seed = FIRST_SEED;
        seed < FIRST_SEED + Integer.getInteger("arrangements.trials", trials);
        seed++) {
      var random = new SplittableRandom(seed);
      List<String> programs = written(shapes, random);
      Case drawn =
          Variants.withPrivateTwins(RandomCases.lengthyAround(String.join("\n", programs), seed));
      Case subject = programs.getFirst().contains("start_of") ? Variants.inHours(drawn) : drawn;
      try {
        new SharedTwinTrial(
                subject,
                programs,
                new Layout.Fleet(1 + random.nextInt(2), LocalWork.ALL_ON_SHARDS),
                random)
            .runWithEarlyRefutations();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure + programs, failure);
      }
    }
  }

  private static void offloaded(List<String> shapes) {
    List<SharedTwinTrial.Use> uses =
        trials(60, random -> written(shapes, random), LocalWork.ON_SHARDS, SharedTwinTrial::run);
    assertThat(uses).filteredOn(SharedTwinTrial.Use::forgot).hasSizeGreaterThan(uses.size() / 3);
    trials(
        20,
        random -> written(shapes, random),
        LocalWork.ON_SHARDS,
        SharedTwinTrial::runFromCheckpointToCheckpoint);
  }

  @Test
  void narrowProgramsOverBroadExtracts() {
    List<SharedTwinTrial.Use> uses = trials(150, random -> written(Variants.JOINS, random));
    assertThat(uses).filteredOn(SharedTwinTrial.Use::arranged).hasSizeGreaterThan(uses.size() / 2);
  }

  @Test
  void joinsThatPassOverTheRowsBelowABoundOnTheirClocks() {
    List<String> shapes =
        List.of(
            "out(p, u) :- move{parcel: p, at: t}, scan{parcel: p, at: u}, u >= #, t < u, u <= t + 9.",
            """
            out(p, u) :- move{parcel: p, at: t}, scan{parcel: p, at: u}, u >= #, u - 9 <= t, t < u + 2,
                         !{ pack{item: p, at: v}, t < v, v < u }.""",
            """
            out(p, t) :- scan{parcel: p, at: t}, t >= #, !{ move{parcel: p, at: u}, u < t }.
            out(p, 0) :- scan{parcel: p, at: t}, move{parcel: p, at: u}, t > 2, t < u, u < t + 5.""");
    List<SharedTwinTrial.Use> uses = trials(40, random -> written(shapes, random));
    assertThat(uses).filteredOn(SharedTwinTrial.Use::arranged).hasSizeGreaterThan(uses.size() / 2);
  }

  @Test
  void joinsWhosePairsMustHaveNoWitness() {
    List<String> shapes =
        List.of(
            """
            out(p, u) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u, u <= t + #,
                         !{ scan{parcel: p, at: v}, t < v, v < u }.""",
            """
            out(p, u) :- move{parcel: p, at: t, depot: d}, scan{parcel: p, at: u}, t < u, u <= t + 30,
                         !{ scan{parcel: p, at: v, depot: e}, e != d, t < v, v < u + # }.""");
    List<SharedTwinTrial.Use> uses =
        trials(60, random -> written(shapes, random), LocalWork.ON_SHARDS, SharedTwinTrial::run);
    assertThat(uses).filteredOn(SharedTwinTrial.Use::arranged).hasSizeGreaterThan(uses.size() / 2);
  }

  @Test
  void recursionsThatSearchTheirLinksInPlace() {
    List<SharedTwinTrial.Use> uses = trials(120, random -> written(Variants.LINEAGES, random));
    assertThat(uses).filteredOn(SharedTwinTrial.Use::arranged).hasSizeGreaterThan(uses.size() / 2);
  }

  @Test
  void recursionsThatSurvivorsAskAbout() {
    List<SharedTwinTrial.Use> uses =
        trials(
            12,
            random -> written(Variants.ON_DEMAND, random),
            SharedTwinTrial::runWithEarlyRefutations);
    assertThat(uses).filteredOn(SharedTwinTrial.Use::arranged).hasSizeGreaterThan(uses.size() / 2);
  }

  @Test
  void stepsThatAreRecomputedKeyByKey() {
    for (String shape : Variants.KEYED) {
      var source = new Source("p", Variants.member(shape, 6, new SplittableRandom(0)));
      Plan plan = Compiler.compile(SCHEMA, source, new Layout.Fleet(2)).orElseThrow();
      assertThat(PlanText.of(plan)).contains("recompute ");
    }
    List<SharedTwinTrial.Use> uses = trials(60, random -> written(Variants.KEYED, random));
    assertThat(uses).filteredOn(SharedTwinTrial.Use::forgot).hasSizeGreaterThan(uses.size() / 4);
    trials(
        20,
        random -> written(Variants.KEYED, random),
        SharedTwinTrial::runFromCheckpointToCheckpoint);
  }

  @Test
  void statesWhoseLastDayIsSearchedInPlace() {
    for (long seed = FIRST_SEED;
        seed < FIRST_SEED + Integer.getInteger("arrangements.trials", 12);
        seed++) {
      var random = new SplittableRandom(seed);
      List<String> programs = written(Variants.LATEST_VALUES, random);
      Case subject = Variants.inHours(RandomCases.lengthyAround(String.join("\n", programs), seed));
      new SharedTwinTrial(subject, programs, 1 + random.nextInt(2), random)
          .runWithEarlyRefutations();
    }
  }

  @Test
  void statesThatAreCompactedBesideArrangements() {
    List<SharedTwinTrial.Use> uses = trials(60, random -> written(Variants.COMPACTED, random));
    assertThat(uses).filteredOn(SharedTwinTrial.Use::arranged).hasSizeGreaterThan(uses.size() / 3);
  }

  @Test
  void negationsThatThePlannerUnfolds() {
    List<SharedTwinTrial.Use> uses =
        trials(
            80,
            random -> List.of(IndirectNegations.of(random), IndirectNegations.of(random)),
            SharedTwinTrial::runWithEarlyRefutations);
    assertThat(uses).filteredOn(SharedTwinTrial.Use::arranged).hasSizeGreaterThan(uses.size() / 2);
  }

  @Test
  void aLinkIsKeptForARowThatIsWantedLater() {
    String program =
        Variants.member(Variants.LINEAGES.getLast().replace("#", "40"), 1, new SplittableRandom(0));
    Case blank = RandomCases.around(program, 0);
    var history = new ArrayList<Event>();
    history.add(new Fact("pack", "d000", 1, List.of(1L, "a", "b", "d000")));
    history.add(new Fact("pack", "d000", 2, List.of(2L, "b", "c", "d000")));
    for (long time = 2; time < 40; time++) {
      for (String depot : blank.depots()) {
        history.add(new Event.Close("pack", depot, time));
      }
    }
    history.add(new Fact("move", "d000", 4, List.of("a", "d000", "d001", 4L)));
    for (int seed = 0; seed < 30; seed++) {
      new SharedTwinTrial(
              blank.withHistory(history), List.of(program, program), 1, new SplittableRandom(seed))
          .run();
    }
  }

  @Test
  void rowsFromTheFutureAreMovedAndStillFound() {
    for (long seed = FIRST_SEED;
        seed < FIRST_SEED + Integer.getInteger("arrangements.trials", 200);
        seed++) {
      var random = new SplittableRandom(seed);
      List<String> programs =
          written(
              List.of(Variants.SILENCES, Variants.JOINS, Variants.COUNTS).get((int) (seed % 3)),
              random);
      Case subject = RandomCases.lengthyAround(String.join("\n", programs), seed);
      // A fact may come as early as its scanner likes.
      var history = new ArrayList<Event>();
      for (Event event : subject.history()) {
        boolean early = event instanceof Fact && random.nextInt(5) == 0;
        history.add(early ? random.nextInt(1 + history.size() / 4) : history.size(), event);
      }
      try {
        new SharedTwinTrial(subject.withHistory(history), programs, 1, random).run();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure + programs, failure);
      }
    }
  }

  @Test
  void randomProgramsAndTheirVariants() {
    List<SharedTwinTrial.Use> uses = trials(40, DRAWN);
    assertThat(uses).filteredOn(SharedTwinTrial.Use::arranged).hasSizeGreaterThan(uses.size() / 10);
  }

  private static List<String> written(List<String> shapes, RandomGenerator random) {
    var programs = new ArrayList<String>();
    String shape = shapes.getFirst();
    for (int left = 2 + random.nextInt(4); left > 0; left--) {
      shape =
          programs.isEmpty() || random.nextInt(5) == 0
              ? shapes.get(random.nextInt(shapes.size()))
              : shape;
      programs.add(Variants.member(shape, random.nextBoolean() ? 6 : 30, random));
    }
    return programs;
  }

  /** One that the oracle's generator draws, and the same with other lengths of time. */
  private static List<String> drawn(RandomGenerator random) {
    while (true) {
      Case subject = RandomCases.lengthy(random.nextLong());
      var programs = new ArrayList<>(List.of(subject.program(), subject.program()));
      for (int left = 2; left > 0; left--) {
        programs.add(
            Pattern.compile("(?<=[+-] )[1-9]\\b")
                .matcher(subject.program())
                .replaceAll(
                    found -> random.nextBoolean() ? found.group() : "" + (1 + random.nextInt(6))));
      }
      programs.removeIf(
          text ->
              IntStream.of(1, 2)
                  .anyMatch(
                      n ->
                          Compiler.compile(SCHEMA, new Source("p", text), new Layout.Fleet(n))
                              .value()
                              .isEmpty()));
      if (!programs.isEmpty()) {
        return programs;
      }
    }
  }

  private static List<SharedTwinTrial.Use> trials(
      int usual, Function<RandomGenerator, List<String>> draw) {
    return trials(usual, draw, SharedTwinTrial::run);
  }

  private static List<SharedTwinTrial.Use> trials(
      int usual,
      Function<RandomGenerator, List<String>> draw,
      Function<SharedTwinTrial, SharedTwinTrial.Use> run) {
    return trials(usual, draw, LocalWork.AT_DEPOTS, run);
  }

  private static List<SharedTwinTrial.Use> trials(
      int usual,
      Function<RandomGenerator, List<String>> draw,
      LocalWork localWork,
      Function<SharedTwinTrial, SharedTwinTrial.Use> run) {
    var uses = new ArrayList<SharedTwinTrial.Use>();
    for (long seed = FIRST_SEED;
        uses.size() < Integer.getInteger("arrangements.trials", usual);
        seed++) {
      var random = new SplittableRandom(seed);
      List<String> programs = draw.apply(random);
      // In a long history parcels come and go; in a short one they meet more often.
      String all = String.join("\n", programs);
      Case subject =
          seed % 3 == 0 ? RandomCases.around(all, seed) : RandomCases.lengthyAround(all, seed);
      if (draw.equals(DRAWN)
          && !subject
              .withProgram(programs.getFirst())
              .oracle()
              .affords(subject.facts(), 120, 100_000)) {
        continue;
      }
      try {
        var layout = new Layout.Fleet(1 + random.nextInt(2), localWork);
        uses.add(run.apply(new SharedTwinTrial(subject, programs, layout, random)));
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure + programs, failure);
      }
    }
    assertThat(uses).filteredOn(use -> use.answers() > 0).hasSizeGreaterThan(uses.size() / 3);

    return uses;
  }
}
