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

  static final class OnFakeWorkers implements Runnable {
    @Override
    public void run() {
      assertThat(answersOn(() -> new FakeWorkers(1, 8), 60)).isNotEmpty();
    }
  }

  @Test
  void noTwoWorkersRace() throws ReflectiveOperationException {
    assertThat(RaceCheck.racesIn(OnFakeWorkers.class)).isEmpty();
  }

  @Test
  void sixteenThreadsGiveTheAnswersOfOne() {
    List<String> alone = answersOn(() -> Workers.ALONE, 1_500);
    try (var pool = Executors.newFixedThreadPool(15)) {
      assertThat(answersOn(() -> new PooledWorkers(pool, 16), 1_500))
          .hasSizeGreaterThan(1_000)
          .isEqualTo(alone);
    }
  }

  private static List<String> answersOn(Supplier<Workers> workers, long factsPerHour) {
    var world = new World(1);
    world.useWorkers(workers);
    Profile profile = Profile.of(1, 8, factsPerHour);
    try {
      return play(new VirtualFleet(world, NORTHGATE, profile, 2, host -> host), profile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> play(VirtualFleet fleet, Profile profile) {
    fleet.world.run(5_000);
    closeThrough(DEPLOYED, fleet);
    var counts = new HashMap<String, Integer>();
    Stream.generate(new Programs(profile)::next)
        .limit(3_000)
        .filter(one -> counts.merge(one.shape().name(), 1, Integer::sum) <= OF_EACH_SHAPE)
        .map(one -> fleet.planned(new Source(one.name(), one.source()), START, LocalWork.ON_SHARDS))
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
