package dev.tallymark.bench.contrast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.bench.run.Workload;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Hot;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.Oracle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts and virtual time only, so nothing here depends on the machine. */
class ContrastTest {
  private static final Path HOME = Path.of(System.getProperty("tallymark.home"));

  @ParameterizedTest
  @CsvSource({"cut_off,1", "cut_off,2", "one_way,3", "no_even_way,2", "no_peer,4", "cut_off,4"})
  void aRecursionOverLegsSendsAtMostTwiceItsInputsAndAnswers(String program, int shards)
      throws IOException {
    var setting = Setting.of(HOME, 1, shards, Script.northgate(1, 40, 2_000, 25));
    assertBound(
        RecursionTraffic.measure(
            setting, Setting.program(HOME, program), RecursionTraffic.legs(24)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void soDoesOneThatMustBeGathered(int shards) throws IOException {
    var setting = Setting.of(HOME, 1, shards, Script.nests(1, 20, 240, 2, 27));
    assertBound(
        RecursionTraffic.measure(
            setting,
            Setting.program(HOME, "missing_unless_contained"),
            RecursionTraffic::scansAndPackings));
  }

  @Test
  void cutOffDoesNotBuildAllPairs() throws IOException {
    var setting = Setting.of(HOME, 1, 1, Script.northgate(1, 200, 4_000, 25));
    long dispatches = setting.script().facts().filter(Fact.Dispatch.class::isInstance).count();
    var everyone = new Source("all", Setting.program(HOME, "cut_off").text() + ".output path\n");
    Set<List<Object>> pairs = OneEngine.run(setting, everyone).answers();
    long steps = OneEngine.run(setting, Setting.program(HOME, "cut_off")).steps();
    // Taking in a dispatch and cutting it to its leg is two steps.
    assertThat(steps - 2 * dispatches).isLessThan(pairs.size() / 2);
  }

  @ParameterizedTest
  @CsvSource({"cut_off,path", "no_even_way,even", "no_peer,peer"})
  void theHashedJoinsDeriveTheModel(String program, String relation) throws IOException {
    var setting = Setting.of(HOME, 1, 1, Script.northgate(1, 8, 150, 25));
    Source source = Setting.program(HOME, program);
    var oracle =
        new Oracle(
            Files.readString(HOME.resolve("examples/northgate/schema.dl")),
            Map.of("region", List.of(), "route_stop", List.of()),
            source.text() + ".output " + relation + "\n",
            0);
    var facts =
        setting
            .script()
            .facts()
            .map(
                fact ->
                    new dev.tallymark.oracle.Fact(
                        fact.stream(), fact.depot(), fact.at(), fact.values()))
            .toList();
    assertThat(RecursionTraffic.hashed(setting, source).model().get(relation))
        .isNotEmpty()
        .isEqualTo(oracle.model(facts, 0).get(relation));
  }

  @ParameterizedTest
  @EnumSource(names = {"PARCEL", "ROUTE"})
  void aHotKeyCostsAboutAsMuchAsMany(Hot hot) throws IOException {
    var plain = Setting.of(HOME, 1, 1, Script.northgate(1, 12, 4_000, 49));
    var skewed = Setting.of(HOME, 1, 1, Script.northgate(1, 12, 4_000, 49, hot));
    var programs = new ArrayList<Source>();
    for (String name : Workload.NORTHGATE) {
      programs.add(Setting.program(HOME, name));
    }
    String held = Setting.program(HOME, "moved_while_held").text();
    programs.add(new Source("moved_while_free", held.replace(", held(p) @ t.", ", !held(p) @ t.")));
    for (Source program : programs) {
      assertThat(OneEngine.run(skewed, program).worst())
          .as(program.name())
          .isLessThan(2 * OneEngine.run(plain, program).worst());
    }
  }

  @Test
  void aBarrierPaysForPausesAtEachStepAndSealsPayOnce() throws IOException {
    var setting = Setting.of(HOME, 1, 2, Script.northgate(1, 40, 200, 60));
    var world = new World(1);
    var fleet = new RealFleet(world, setting, host -> host);
    Arrivals local = fleet.deploy(Setting.program(HOME, "lulls"));
    Arrivals one = fleet.deploy(Setting.program(HOME, "steps1"));
    Arrivals eight = fleet.deploy(Setting.program(HOME, "steps8"));
    setting.pauseEveryNode(world);
    fleet.play();
    Arrivals barred = Contrasts.underBarrier(setting, Setting.program(HOME, "steps8"));

    assertThat(barred.rows()).isEqualTo(eight.rows());
    assertThat(median(eight)).isLessThan(median(one) + 50);
    assertThat(median(barred)).isGreaterThan(3 * median(eight));
    assertThat(median(local)).isLessThan(50);
    assertThat(median(Contrasts.underBarrier(setting, Setting.program(HOME, "lulls"))))
        .isGreaterThan(1_000);
  }

  private static long median(Arrivals arrivals) {
    return arrivals.percentile(50, Script.START, Script.momentOf(40));
  }

  private static void assertBound(RecursionTraffic counts) {
    assertThat(counts.naive().sent())
        .as("the data is hard")
        .isGreaterThanOrEqualTo(50 * counts.inputs());
    assertThat(counts.ours().forOneTwin())
        .isBetween(counts.inputs(), 2 * (counts.inputs() + counts.answers().size()));
  }
}
