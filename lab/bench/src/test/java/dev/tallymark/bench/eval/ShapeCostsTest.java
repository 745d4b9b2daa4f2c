package dev.tallymark.bench.eval;

import static dev.tallymark.bench.eval.Workload.HOUR;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.bench.eval.Cookbook.Recipe;
import dev.tallymark.bench.eval.ShapeCosts.Growth;
import dev.tallymark.bench.eval.ShapeCosts.Subject;
import dev.tallymark.bench.eval.ShapeCosts.Way;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ten times the facts, with a busy key, take about ten times the steps. */
class ShapeCostsTest {
  private static final Path HOME = Path.of(System.getProperty("tallymark.home"));

  /** Quadratic work gives up to 10, and the logarithm of a busy key's rows about 1.5. */
  private static final double MOST_GROWTH = 2.2;

  /** These join the scans of one parcel with each other, and meet each pair of a busy one. */
  private static final Set<String> PAIRWISE =
      Set.of("cloned_label", "depot_next_scan", "long_haul", "site_onward_trail", "skipped_step");

  private static final Way[] WAYS = {Way.EVAL, Way.DEPOTS_START, Way.SHARDS};

  /** A scan's parcel, depot, time, route, status and deadline. */
  private static final int PARCEL = 0;

  private static final int DEPOT = 1;
  private static final int AT = 2;
  private static final int DUE = 5;

  /** An aggregate of {@code x - u} over the scans with one key, in the hours up to each scan. */
  record Sliding(
      String fold,
      int key,
      String window,
      long millis,
      ToLongFunction<LongSummaryStatistics> model) {
    String program() {
      String column = key == PARCEL ? "parcel" : "depot";
      return "out(k, t, n) :- scan{%s: k, at: t}, n = %s : { scan{%s: k, at: u, due: x}, %s }."
          .formatted(column, fold, column, window);
    }

    @Override
    public String toString() {
      return program();
    }
  }

  static Stream<Sliding> slidingWindows() {
    return Stream.of(
        new Sliding(
            "count", PARCEL, "t - 9h < u, u <= t", 9 * HOUR, LongSummaryStatistics::getCount),
        new Sliding("count", DEPOT, "u <= t", 999 * HOUR, LongSummaryStatistics::getCount),
        new Sliding(
            "sum x - u", DEPOT, "t - u < 5h, t >= u", 5 * HOUR, LongSummaryStatistics::getSum),
        new Sliding(
            "max x - u", PARCEL, "u + 9h > t, u <= t", 9 * HOUR, LongSummaryStatistics::getMax));
  }

  @Test
  void everyShapeOfTheCookbookAndTheBenchmark() throws IOException {
    // The work for each row of a key rises until the key is hot, so a few need a second look.
    List<String> suspects =
        ShapeCosts.subjects(HOME, 600).parallelStream()
            .filter(subject -> !PAIRWISE.contains(subject.toString()))
            .filter(subject -> cliffsOf(subject, WAYS).findAny().isPresent())
            .map(Subject::toString)
            .toList();
    assertThat(
            ShapeCosts.subjects(HOME, 6_000).parallelStream()
                .filter(subject -> suspects.contains(subject.toString()))
                .flatMap(subject -> cliffsOf(subject, WAYS)))
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"EVAL", "DEPOTS_START", "SHARDS"})
  void fourTimesTheScansOfOneParcelInEachRecipe(Way way) throws IOException {
    // The work for each row rises until the key has outgrown a batch, so a few need a second look.
    List<Recipe> suspects = overFiveTimesTheWork(Cookbook.recipes(HOME), 400, way);
    assertThat(overFiveTimesTheWork(suspects, 1_600, way)).isEmpty();
  }

  private static List<Recipe> overFiveTimesTheWork(List<Recipe> recipes, int journeys, Way way)
      throws IOException {
    Schema schema = ShapeCosts.schemaOf(HOME.resolve("examples/cookbook"));
    Workload few = Workload.of(schema, Cookbook.traffic(journeys, ShapeCosts.HOURS, 1));
    Workload many = Workload.of(schema, Cookbook.traffic(4 * journeys, ShapeCosts.HOURS, 1));
    return recipes.parallelStream()
        .filter(
            recipe -> {
              Growth growth =
                  new Subject(new Source("recipe", recipe.program()), few, many).growth(way);
              return growth.large().steps() > 5 * growth.small().steps();
            })
        .toList();
  }

  @ParameterizedTest
  @MethodSource("slidingWindows")
  void aSlidingWindow(Sliding sliding) throws IOException {
    Subject subject = ofCookbook("key: symbol, at: time, n: number", sliding.program());
    List<List<Object>> scans =
        requireNonNull(
            Cookbook.traffic(1_500, ShapeCosts.HOURS, ShapeCosts.BUSY_ONE_IN).get("scan"));
    var expected = new HashSet<ByteBuffer>();
    scans.stream()
        .collect(groupingBy(scan -> scan.get(sliding.key)))
        .forEach(
            (key, own) ->
                own.forEach(scan -> expected.add(rowOf(sliding, key, (Long) scan.get(AT), own))));

    for (Way way : List.of(Way.EVAL, Way.DEPOTS, Way.SHARDS)) {
      Growth growth = subject.growth(way);
      assertThat(growth.factor()).as("%s", way).isLessThan(MOST_GROWTH);
      assertThat(growth.large().answers().equals(expected)).as("the answers of %s", way).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"count distinct x", "count distinct s", "percentile(95) x - u"})
  void aSlidingWindowWhosePartsDoNotAddUp(String fold) throws IOException {
    for (String key : List.of("parcel", "depot")) {
      String rule =
          "out(k, t, n) :- scan{%s: k, at: t}, n = %s : { scan{%1$s: k, at: u, status: s, due: x}, t - 9h < u, u <= t }."
              .formatted(key, fold);
      assertThat(cliffsOf(ofCookbook("key: symbol, at: time, n: number", rule), Way.values()))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n = top(3) x - u : { scan{parcel: k, at: u, due: x}, t - 9h < u, u <= t }, d = k",
        "n = top(3) strlen(s) : { scan{parcel: k, at: u, status: s}, t - 9h < u, u <= t }, d = k",
        "n = bottom(3) x : { scan{parcel: k, depot: d, at: u, due: x}, t - 9h < u, u <= t }",
        "n = max x : { scan{parcel: k, depot: d, at: u, due: x}, t - 9h < u, u <= t }",
        "n = min u - t : { scan{parcel: k, depot: d, at: u}, t < u, u <= t + 9h }, n > 1s",
        "n = min u : { scan{parcel: k, depot: d, at: u}, t < u, u <= t + 9h }, n - t > 1s"
      })
  void theWitnessesOfASlidingWindow(String aggregate) throws IOException {
    assertLinearInOneParcel(
        ".decl out(k: symbol, at: time, d: symbol, n: number) .output out\n"
            + "out(k, t, d, n) :- scan{parcel: k, at: t}, %s.".formatted(aggregate));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".output on",
        ".decl out(p: symbol, at: time, u: time) .output out out(p, t, u) :- scan{parcel: p, at: t}, on(p, _, u) @ t."
      })
  void aStateThatEachScanReplaces(String reader) throws IOException {
    assertLinearInOneParcel(
        """
        .state on(p: symbol, d: symbol, since: time)
        +on(p, d, t) @ t :- scan{parcel: p, depot: d, at: t}.
        -on(p, d, u) @ t :- scan{parcel: p, at: t}, on(p, d, u) @ t.
        """
            + reader);
  }

  /**
   * From 250 scans to 256 times as many, no size is a cliff, and in the end the steps for each scan
   * have stopped rising. Pairs would make them four times as many at each size.
   */
  private static void assertLinearInOneParcel(String program) throws IOException {
    Schema schema = ShapeCosts.schemaOf(HOME.resolve("examples/cookbook"));
    var loads = new ArrayList<Workload>();
    for (int journeys = 25; journeys <= 6_400; journeys *= 4) {
      loads.add(Workload.of(schema, Cookbook.traffic(journeys, ShapeCosts.HOURS, 1)));
    }
    for (Way way : WAYS) {
      var each = new ArrayList<Double>();
      for (Workload load : loads) {
        Plan plan = new Subject(new Source("program", program), load, load).plan(way);
        long steps = StepCount.of(plan, way == Way.EVAL ? 0 : 2, load, Long.MAX_VALUE).steps();
        each.add(steps / (double) load.facts());
      }
      for (int size = 1; size < each.size(); size++) {
        assertThat(each.get(size) / each.get(size - 1))
            .as("%s: %s", way, each)
            .isLessThan(size + 1 < each.size() ? MOST_GROWTH : 1.25);
      }
    }
  }

  @Test
  void aSlidingThreshold() throws IOException {
    String rule =
        "out(p, t) :- scan{parcel: p, at: t}, count : { scan{parcel: p, at: u}, t - 20h < u, u <= t } >= 9.";
    assertThat(cliffsOf(ofCookbook("parcel: symbol, at: time", rule), Way.values())).isEmpty();
  }

  @Test
  void aNegationThatFindsNoWitness() throws IOException {
    String rule =
        "out(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u, due: x}, x < u - 99h, t < u, u <= t + 20h }.";
    assertThat(cliffsOf(ofCookbook("parcel: symbol, at: time", rule), Way.values())).isEmpty();
  }

  @Test
  void aJoinThatOnlyAsksForOneMatch() throws IOException {
    String rule =
        "out(p, t) :- scan{parcel: p, at: t}, scan{parcel: p, at: u, status: \"arrive\"}, t < u, u <= t + 20h.";
    assertThat(cliffsOf(ofCookbook("parcel: symbol, at: time", rule), Way.values())).isEmpty();
  }

  @Test
  void aTopTen() throws IOException {
    String rules =
        """
        .decl late(week: time, parcel: symbol, millis: number)
        late(bucket(t, 7d), p, t - x) :- scan{parcel: p, at: t, due: x}.
        out(w, p, n) :- late(w, _, _), n = top(10) m : late(w, p, m).
        """;
    assertThat(cliffsOf(ofCookbook("week: time, parcel: symbol, n: number", rules), Way.values()))
        .isEmpty();
  }

  private static ByteBuffer rowOf(Sliding sliding, Object key, long at, List<List<Object>> scans) {
    var window = new LongSummaryStatistics();
    for (List<Object> scan : scans) {
      long time = (Long) scan.get(AT);
      if (at - sliding.millis < time && time <= at) {
        window.accept((Long) scan.get(DUE) - time);
      }
    }
    return ByteBuffer.wrap(Values.encode(List.of(key, at, sliding.model.applyAsLong(window))));
  }

  private static Subject ofCookbook(String columns, String rules) throws IOException {
    var source = new Source("program", ".decl out(%s) .output out %s".formatted(columns, rules));
    return ShapeCosts.overCookbook(HOME, 1_500, List.of(source)).getFirst();
  }

  private static Stream<String> cliffsOf(Subject subject, Way... ways) {
    var cliffs = new ArrayList<String>();
    for (Way way : ways) {
      double factor = subject.growth(way).factor();
      if (factor >= MOST_GROWTH) {
        cliffs.add("%s, %s: %.1f".formatted(subject, way, factor));
      }
    }
    return cliffs.stream();
  }
}
