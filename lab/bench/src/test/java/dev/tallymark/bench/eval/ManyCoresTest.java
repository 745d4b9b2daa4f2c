package dev.tallymark.bench.eval;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.Upload;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.FakeWorkers;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.fakes.races.RaceCheck;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.PooledWorkers;
import dev.tallymark.storage.Workers;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.TallyNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
    try {
      return new Run(workers, factsPerHour).answers();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class Run {
    private static final int SHARDS = 2;

    private final World world = new World(1);
    private final Profile profile;
    private final Traffic traffic;
    private final Genesis genesis;
    private final FakeCatalog catalog;
    private final TallyNode tally;
    private final Map<String, DepotNode> owners = new TreeMap<>();
    private long closed;

    Run(Supplier<Workers> workers, long factsPerHour) throws IOException {
      profile = Profile.of(1, 8, factsPerHour).flat().withLateShare(0).withDisorder(0);
      traffic = new Traffic(profile);
      Genesis founded = SharingCosts.genesis(NORTHGATE, traffic);
      var fleet = SmallFleet.fleet(traffic.geography().depots(), 0, 1, SHARDS);
      genesis = new Genesis(founded.schema(), founded.statics(), OptionalLong.empty(), fleet);
      catalog = new FakeCatalog(world, genesis);
      world.limitSteps(Long.MAX_VALUE);
      world.useWorkers(workers);
      tally = world.start("t0", at -> new TallyNode(at, genesis, catalog.at(at), 1L << 34)).node();
      for (var site : fleet.sites().values()) {
        for (String node : site.nodes()) {
          owners.putIfAbsent(site.depot(), world.start(node, this::depotOn).node());
        }
      }
    }

    List<String> answers() {
      world.run(5_000);
      playUntil(DEPLOYED);
      var counts = new HashMap<String, Integer>();
      Stream.generate(new Programs(profile)::next)
          .limit(3_000)
          .filter(one -> counts.merge(one.shape().name(), 1, Integer::sum) <= OF_EACH_SHAPE)
          .forEach(one -> deploy(new Source(one.name(), one.source())));
      world.run(20_000);
      playUntil(END);
      world.run(10_000);
      var answers = new ArrayList<String>();
      catalog.fleet().programs().values().forEach(program -> read(program, answers));
      return answers.stream().sorted().toList();
    }

    private DepotNode depotOn(Host host) {
      return new DepotNode(host, genesis, catalog.at(host), SmallFleet.cipher());
    }

    private void deploy(Source source) {
      var compiled =
          CompiledProgram.compile(genesis.schema(), SHARDS, source, StartPoint.at(START));
      var add = new Change.AddProgram(source.name(), source.text(), Time.NEVER, false);
      catalog.apply(add.with(compiled.orElseThrow()));
    }

    private void playUntil(long end) {
      var streams = IntStream.range(0, genesis.schema().streams().size()).boxed().toList();
      while (closed < end) {
        closed += HOUR;
        traffic.until(closed, this::upload);
        owners.values().forEach(owner -> owner.close(closed, streams, _ -> {}));
        world.run(1_000);
      }
    }

    private void upload(Upload upload) {
      for (var fact : upload.facts()) {
        int stream = genesis.schema().streamNumber(fact.stream());
        requireNonNull(owners.get(upload.depot()))
            .append(stream, List.of(Values.encode(fact.values())), false, _ -> {});
      }
    }

    private void read(Deployment program, List<String> answers) {
      Tally.Subscription subscription = tally.subscribe(program, Optional.empty(), () -> {});
      long progress = Time.NEVER;
      for (var some = subscription.poll(256); !some.isEmpty(); some = subscription.poll(256)) {
        for (Tally.Event event : some) {
          if (event instanceof Tally.Answer answer) {
            answers.add(program.name() + answer.relation().name() + Values.decode(answer.values()));
          } else if (event instanceof Tally.Progress made) {
            progress = made.through();
          }
        }
      }
      assertThat(progress).as(program.name()).isEqualTo(END);
    }
  }
}
