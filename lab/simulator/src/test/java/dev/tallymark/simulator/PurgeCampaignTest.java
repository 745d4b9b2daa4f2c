package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.ReferenceCampaignTest.SHAPES;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.Weather;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.Oracle;
import dev.tallymark.seal.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Readers of references while the retention purges them, under faults, with emptied and old disks.
 * The oracle has every change that was ever made.
 */
class PurgeCampaignTest {
  private static final int STEPS = 30;
  private static final long RETENTION = 4 * ReferencePlay.STEP;

  /** By shape, the first time of a read if the facts begin at 0. The others read at their facts. */
  private static final Map<Integer, Long> READS_BEFORE = Map.of(4, 1_000L);

  private static final Map<Integer, Long> READS_AT = Map.of(11, 9_000L, 12, 11_000L);

  /** Readers whose time has no bound, as formats 10 accepted them. Two are among the shapes. */
  private static final List<String> LATE =
      List.of(
          SHAPES.get(1),
          SHAPES.get(34),
          late("missing(p, t), booked{parcel: p, customer: k}, !account{customer: k} @ t"),
          late("missing(p, t), booked{parcel: p, customer: k}, cancelled{parcel: \"p1\"} @ t"),
          late("missing(p, t), of(p, c), account{customer: c, tier: k} @ t")
              + ".decl of(p: symbol, c: symbol) of(p, c) :- booked{parcel: p, customer: c}.",
          late(
              "missing(p, t), booked{parcel: p, customer: c}, k = cat(c, to_string(n)), n = count : { account{tier: \"gold\"} @ t }"),
          late(
              "scan{parcel: p, at: s}, booked{parcel: p, customer: c, at: b}, b <= s, account{customer: c, zone: z} @ b, rate{zone: z, cents: x} @ b, k = to_string(x)"));

  /** Such readers with bounds, some of which reach further back than the retention. */
  private static final List<String> BOUNDED =
      List.of(
          late(
              "missing(p, t), booked{parcel: p, customer: c, at: b}, b <= t + 6s, t <= b + 6s, account{customer: c, tier: k} @ t"),
          late(
              "missing(p, t), booked{parcel: p, customer: k, at: b}, b <= t + 4s, t <= b + 4s, !account{customer: k} @ t"),
          late(
              "booked{parcel: p, customer: c, at: b}, w = max u : { scan{parcel: p, at: u}, b - 6s < u, u <= b }, account{customer: c, tier: k} @ w"),
          late(
              "missing(p, t), booked{parcel: p, customer: k, at: b}, b <= t + 2s, t <= b + 2s, cancelled{parcel: \"p1\"} @ t"));

  /** Their answers show customers who have no booking. */
  private static final List<Integer> LISTING = List.of(10, 11, 32, 33);

  private static String late(String body) {
    return ReferenceCampaignTest.program(
        "p: symbol, k: symbol", ReferenceCampaignTest.MISSING + "o(p, k) :- " + body + ".");
  }

  static LongStream seeds() {
    long first = Long.getLong("references.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("references.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void readersGiveTheModelAndTheDeletedAreErased(long seed) {
    new Purging(seed).play();
  }

  /** These look back for less than the retention. */
  static IntStream shapesOfShortLookBack() {
    return IntStream.of(0, 3, 4, 7, 8, 9, 10, 12, 13, 15, 25, 26, 27, 28);
  }

  @ParameterizedTest
  @MethodSource("shapesOfShortLookBack")
  void soDoesOneThatIsReplacedMeanwhile(int shape) {
    var play = new ReferencePlay(shape);
    play.replacing(SHAPES.get(shape), OptionalLong.of(RETENTION));
    assertThat(play.fleet.purgedThrough()).isPositive();
  }

  static IntStream lateShapes() {
    return IntStream.range(0, LATE.size());
  }

  /** No fact is a retention late, so the versions together give the whole model. */
  @ParameterizedTest
  @MethodSource("lateShapes")
  void aLateReaderIsReplacedBeforeAnythingExpires(int shape) {
    var play = new ReferencePlay(shape);
    play.fleet.retain(1_000 * RETENTION);
    play.replacing(LATE.get(shape), OptionalLong.empty(), StartPoint.hidingBefore(0));
  }

  private static final class Purging extends ReferencePlay {
    private final Map<String, FakeDisk.Copy> oldDisks = new HashMap<>();
    private final boolean mayKeepRows;
    private final int firstLateShape;

    Purging(long seed) {
      super(seed);
      mayKeepRows = seed % 3 == 0;
      firstLateShape = (int) (seed % 2);
    }

    void play() {
      fleet.withOffice().retain(RETENTION);
      sites.add(OFFICE);
      IntStream.range(0, 12).forEach(_ -> change(Reference.BEGINNING));
      fleet.change("account", false, "customer who left", Reference.BEGINNING, "first secret", 1L);
      fleet.change("account", false, "customer who left", 2 * STEP, "second secret", 1L);
      fleet.change("account", true, "customer who left", 5 * STEP, "", 0L);
      fleet.change("account", false, "gold one who left", Reference.BEGINNING, "gold", 1L);
      fleet.change("account", true, "gold one who left", 5 * STEP, "", 0L);
      for (List<String> sources : List.of(LATE, BOUNDED)) {
        for (int shape = firstLateShape; shape < sources.size(); shape += 2) {
          Deployment program =
              fleet.deploy(
                  "p" + readers.size(),
                  sources.get(shape),
                  StartPoint.BEGINNING,
                  pick(List.of(LocalWork.values())));
          readers.add(new Reader(program, sources.get(shape), 0));
        }
      }
      fleet.nodes.world.network().setWeather(random.nextInt(3) == 0 ? Weather.STORM : Weather.CALM);
      for (int step = 0; step < STEPS; step++) {
        if (step < 2 || random.nextInt(3) == 0) {
          deployOrBeRefused();
        }
        for (String site : sites) {
          play(site, step * STEP);
        }
        strike();
        if (step % 6 == 5) {
          loseADisk();
        }
        fleet.nodes.world.run(random.nextInt(3) * 20_000L);
      }
      fleet.nodes.world.network().setWeather(Weather.CALM);
      horizon = 2 * STEPS * STEP;
      sites.forEach(site -> fleet.close(horizon, site));
      fleet.nodes.world.run(120_000);
      assertThat(fleet.purgedThrough()).isGreaterThan(5 * STEP);
      deployOrBeRefused();
      fleet.nodes.world.run(300_000);
      for (String text : List.of("who left", "secret")) {
        assertThat(fleet.nodesWith(text))
            .as("%s, with %s", text, readers.stream().map(Reader::source).toList())
            .allMatch(node -> mayKeepRows && !node.startsWith(OFFICE));
      }
      sites.forEach(site -> fleet.close(Time.FOR_EVER, site));
      readers.forEach(this::judgeUnlessSuspended);
    }

    /** Only a reader that has met a late read may stop, and it is whole up to its progress. */
    private void judgeUnlessSuspended(Reader reader) {
      fleet.nodes.settle();
      Optional<String> reason = fleet.nodes.tally("t0").node().suspended(reader.program());
      if (reason.isEmpty() || !LATE.contains(reader.source())) {
        judge(reader);
        return;
      }
      assertThat(reason.get()).contains("late-read");
      assertThat(
              modelOf(new Reader(reader.program(), lateReadsOf(reader.source()), reader.since())))
          .as("the late reads of %s", reader.source())
          .isNotEmpty();
      assertThat(fleet.rows(reader.program()))
          .as(reader.source())
          .isSubsetOf(modelOf(reader))
          .containsAll(owedBy(reader, fleet.nodes.progressOf("t0", reader.program())));
    }

    /** The parcels with a fact that is over the retention later than the time of their read. */
    private static String lateReadsOf(String source) {
      String read = source.contains("@ b") ? "booked{parcel: p, at: t}" : "missing(p, t)";
      String asker = source.contains("@ b") || source.equals(SHAPES.get(34)) ? "scan" : "booked";
      return late("%s, %s{parcel: p, at: b}, b > t + %d, k = p".formatted(read, asker, RETENTION));
    }

    /** What follows from the facts up to a progress, and from the waits that have ended by then. */
    private Set<List<Object>> owedBy(Reader reader, long progress) {
      if (progress == Time.NEVER) {
        return Set.of();
      }
      String ended = reader.source().replace("s != ", "t + 2s <= " + progress + ", s != ");
      List<Fact> facts = fleet.facts.stream().filter(fact -> fact.clock() <= progress).toList();
      return requireNonNull(
          new Oracle(OfficeFleet.SCHEMA_TEXT, Map.of(), ended, reader.since())
              .model(facts, progress)
              .get("o"));
    }

    private void deployOrBeRefused() {
      int shape = random.nextInt(SHAPES.size());
      if (!mayKeepRows && LISTING.contains(shape)) {
        shape = 0;
      }
      long purged = fleet.purgedThrough();
      long since = Math.max(purged, 0) + 1 + random.nextInt(3) * STEP;
      String name = "p" + readers.size();
      Catalog.Outcome outcome =
          fleet.offer(
              name,
              SHAPES.get(shape),
              StartPoint.hidingBefore(since),
              pick(List.of(LocalWork.values())));
      long firstRead = READS_AT.getOrDefault(shape, since - READS_BEFORE.getOrDefault(shape, 0L));
      assertThat(outcome)
          .as("%s since %d, purged through %d", SHAPES.get(shape), since, purged)
          .isEqualTo(firstRead > purged ? Catalog.Outcome.CHANGED : Catalog.Outcome.REFUSED);
      if (outcome == Catalog.Outcome.CHANGED) {
        readers.add(
            new Reader(
                requireNonNull(fleet.nodes.catalog.fleet().programs().get(name)),
                SHAPES.get(shape),
                since));
      }
    }

    /** One at a time, while the others are whole. */
    private void loseADisk() {
      fleet.nodes.world.run(60_000);
      Machine<?> victim =
          random.nextBoolean()
              ? fleet.nodes.tally("t" + random.nextInt(3))
              : fleet.nodes.member(pick(ScriptedFleet.site(OFFICE)));
      if (random.nextBoolean() && oldDisks.get(victim.name()) instanceof FakeDisk.Copy old) {
        victim.restore(old);
      } else {
        victim.wipe();
      }
      victim.start();
      fleet.nodes.world.run(60_000);
      IntStream.range(0, 3)
          .mapToObj(number -> fleet.nodes.tally("t" + number))
          .forEach(node -> oldDisks.putIfAbsent(node.name(), node.disk().durableCopy()));
      ScriptedFleet.site(OFFICE)
          .forEach(
              name -> oldDisks.putIfAbsent(name, fleet.nodes.member(name).disk().durableCopy()));
    }
  }
}
