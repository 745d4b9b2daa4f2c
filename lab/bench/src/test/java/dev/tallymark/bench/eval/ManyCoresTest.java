package dev.tallymark.bench.eval;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeWorkers;
import dev.tallymark.fakes.World;
import dev.tallymark.fakes.races.RaceCheck;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.PooledWorkers;
import dev.tallymark.storage.Workers;
import dev.tallymark.tally.Tally;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Several programs of each of the benchmark's shapes, which share all that programs can, backfill
 * and then run live on two shards.
 */
class ManyCoresTest {
  private static final Path NORTHGATE =
      Path.of(System.getProperty("tallymark.home"), "examples", "northgate");
  private static final long HOUR = 3_600_000;
  private static final long START = 26 * HOUR;
  private static final long DEPLOYED = 32 * HOUR;
  private static final long END = 40 * HOUR;
  private static final int OF_EACH_SHAPE = 3;

  /** Its first two stages both derive from each scan as it comes. */
  private static final Source CHAIN =
      new Source(
          "chain",
          """
          .decl again, both(parcel: symbol, route: symbol, depot: symbol, at: time)
          again(p, r, d, t) :- scan{parcel: p, route: r, depot: d, at: t},
                               scan{parcel: p, at: u}, u < t, t <= u + 9h.
          .decl follows(route: symbol, at: time) .output follows
          follows(r, t) :- scan{route: r, at: t}, scan{route: r, at: u}, u < t, t <= u + 1h.
          both(p, r, d, t) :- again(p, r, d, t), follows(r, t).
          .decl alone(parcel: symbol, at: time) .output alone
          alone(p, t) :- both(p, _, d, t), !{ both(_, _, d, u), t < u, u <= t + 2s }.
          """);

  static final class OnFakeWorkers implements Runnable {
    @Override
    public void run() {
      assertThat(answersOn(() -> new FakeWorkers(1, 8), 60, ManyCoresTest::shapes)).isNotEmpty();
    }
  }

  static final class StagesOnFakeWorkers implements Runnable {
    @Override
    public void run() {
      assertThat(answersOn(() -> new FakeWorkers(3, 8), 200, _ -> Stream.of(CHAIN))).isNotEmpty();
    }
  }

  @Test
  void noTwoStagesOfAProgramRace() throws ReflectiveOperationException {
    assertThat(RaceCheck.racesIn(StagesOnFakeWorkers.class)).isEmpty();
  }

  @Test
  void noTwoWorkersRace() throws ReflectiveOperationException {
    assertThat(RaceCheck.racesIn(OnFakeWorkers.class)).isEmpty();
  }

  @Test
  void sixteenThreadsGiveTheAnswersOfOne() {
    Function<Profile, Stream<Source>> all = one -> Stream.concat(Stream.of(CHAIN), shapes(one));
    List<String> alone = answersOn(() -> Workers.ALONE, 1_500, all);
    try (var pool = Executors.newFixedThreadPool(15)) {
      assertThat(answersOn(() -> new PooledWorkers(pool, 16), 1_500, all))
          .hasSizeGreaterThan(1_000)
          .isEqualTo(alone);
    }
  }

  private static Stream<Source> shapes(Profile profile) {
    var counts = new HashMap<String, Integer>();
    return Stream.generate(new Programs(profile)::next)
        .limit(3_000)
        .filter(one -> counts.merge(one.shape().name(), 1, Integer::sum) <= OF_EACH_SHAPE)
        .map(one -> new Source(one.name(), one.source()));
  }

  private static List<String> answersOn(
      Supplier<Workers> workers, long factsPerHour, Function<Profile, Stream<Source>> programs) {
    var world = new World(1);
    world.useWorkers(workers);
    Profile profile = Profile.of(1, 8, factsPerHour);
    try {
      return play(
          new VirtualFleet(world, NORTHGATE, profile, 2, host -> host), programs.apply(profile));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> play(VirtualFleet fleet, Stream<Source> programs) {
    fleet.world.run(5_000);
    closeThrough(DEPLOYED, fleet);
    programs
        .map(one -> fleet.planned(one, START, LocalWork.ON_SHARDS))
        .forEach(fleet.catalog::apply);
    fleet.world.run(20_000);
    closeThrough(END, fleet);
    fleet.world.run(10_000);
    var answers = new ArrayList<String>();
    for (Deployment program : fleet.catalog.fleet().programs().values()) {
      long progress = Time.NEVER;
      for (Tally.Event event : fleet.eventsOf(program)) {
        if (event instanceof Tally.Answer answer) {
          answers.add(program.name() + answer.relation().name() + Values.decode(answer.values()));
        } else if (event instanceof Tally.Progress made) {
          progress = made.through();
        }
      }
      assertThat(progress).as(program.name()).isEqualTo(END);
    }
    return answers.stream().sorted().toList();
  }

  private static void closeThrough(long end, VirtualFleet fleet) {
    while (fleet.closed() < end) {
      fleet.closeAfter(HOUR);
    }
  }
}
