package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tallymark.fakes.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** How far random mixes of faulty scanners can put a depot's closes behind. */
class FaultyScannersTest {
  private static final long TICK = 20;

  private record Habit(long everyMillis, long fromMillis, Runnable action) {}

  private final Rig rig = Rig.wall(1);
  private final List<Habit> habits = new ArrayList<>();
  private final List<Depot.Reply> repliesToSoundScanners = new ArrayList<>();
  private final long began;
  private int parcels;

  FaultyScannersTest() {
    rig.world.run(5000);
    began = rig.world.wallMillis();
  }

  private static void forEachSeed(BiConsumer<FaultyScannersTest, Random> check) {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(new SplittableRandom(seed).nextLong());
      assertThatCode(() -> check.accept(new FaultyScannersTest(), random))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void noMixKeepsTheClosesOverHalfAMinuteBehind() {
    forEachSeed(FaultyScannersTest::hangUpsBesideAnyClocks);
  }

  private void hangUpsBesideAnyClocks(Random random) {
    for (int i = random.nextInt(3); i >= 0; i--) {
      uploader(random, oneOf(random, 300, 300, 4000, 25_000, 40_000), Depot.Upload::brokenOff);
    }
    for (int i = random.nextInt(4); i >= 0; i--) {
      long percent = oneOf(random, 0, 0, 1, 50, 90, 100);
      long offset = random.nextLong(-40_000, 20_000) * random.nextInt(2);
      scanner(random, now -> began + offset + (now - began) * percent / 100, _ -> {});
    }
    scanner(random, now -> now, repliesToSoundScanners::add);

    assertThat(greatestLagOver(150_000)).isLessThan(32_000);
    assertThat(repliesToSoundScanners).isNotEmpty().containsOnly(Rig.acked(1));
  }

  /** Each is known by the first of its scans that follows the half minute. */
  @Test
  void whileTheSiteRefusesCallsStuckClocksAreGivenUp() {
    forEachSeed(FaultyScannersTest::refusalsBesideStuckClocks);
  }

  private void refusalsBesideStuckClocks(Random random) {
    uploader(random, 300, Depot.Upload::turnedAway);
    long gaps = 0;
    for (int i = random.nextInt(4); i >= 0; i--) {
      long stuck = began + random.nextLong(10_000);
      gaps += scanner(random, now -> Math.min(now, stuck), _ -> {});
    }

    assertThat(greatestLagOver(120_000)).isLessThan(36_000 + 2 * gaps);
    assertThat(lag()).isLessThan(32_000);
  }

  @Test
  void andClocksThatAreBehindAddNoMoreThanTheirError() {
    forEachSeed(FaultyScannersTest::refusalsBesideClocksThatAreBehind);
  }

  private void refusalsBesideClocksThatAreBehind(Random random) {
    uploader(random, 300, Depot.Upload::turnedAway);
    for (int i = random.nextInt(4); i >= 0; i--) {
      long error = random.nextLong(8000);
      scanner(random, now -> now - error, _ -> {});
    }

    assertThat(greatestLagOver(120_000)).isLessThan(36_000 + 8000);
  }

  @Test
  void aQueueIsFollowedThroughTimesThatQuickerOnesKeepRepeating() {
    var random = new Random(0);
    uploader(random, 300, Depot.Upload::turnedAway);
    for (long percent : List.of(10, 15, 20, 30, 50, 80)) {
      LongUnaryOperator wholeSeconds = now -> began + (now - began) * percent / 100_000 * 1000;
      habits.add(new Habit(500, 0, () -> send(rig.a, wholeSeconds, repliesToSoundScanners::add)));
    }

    assertThat(greatestLagOver(150_000)).isGreaterThan(120_000);
    assertThat(repliesToSoundScanners).isNotEmpty().containsOnly(Rig.acked(1));
  }

  /** Each of its uploads ends in that way, after so long. */
  private void uploader(Random random, long millis, Consumer<Depot.Upload> end) {
    Machine<DepotNode> asked = rig.site.get(random.nextInt(rig.site.size()));
    int keys = (int) oneOf(random, 0, 1_000_000);
    long every = millis + oneOf(random, 100, 700, 1500);
    var open = new ArrayList<Depot.Upload>();
    Runnable begin =
        () -> {
          Optional<String> key =
              keys == 0 ? Optional.empty() : Optional.of("key" + random.nextInt(keys));
          asked.call(node -> open.add(node.upload(new Depot.Origin(Optional.empty(), key))));
        };
    habits.add(new Habit(every, 0, begin));
    habits.add(new Habit(every, millis, () -> asked.call(_ -> end.accept(open.removeFirst()))));
  }

  /** Returns the time between its scans. */
  private long scanner(Random random, LongUnaryOperator clock, Consumer<Depot.Reply> done) {
    Machine<DepotNode> asked = rig.site.get(random.nextInt(rig.site.size()));
    long every = oneOf(random, 20, 400, 2000, 3000, 10_000);
    habits.add(new Habit(every, TICK * random.nextInt(50), () -> send(asked, clock, done)));
    return every;
  }

  private void send(Machine<DepotNode> to, LongUnaryOperator clock, Consumer<Depot.Reply> done) {
    var rows = List.of(scan("P" + parcels++, clock.applyAsLong(rig.world.wallMillis())));
    to.call(node -> node.append(Scans.SCAN, rows, false, done));
  }

  private long greatestLagOver(long millis) {
    long greatest = 0;
    for (long at = 0; at < millis; at += TICK) {
      for (Habit habit : habits) {
        if (at >= habit.fromMillis && (at - habit.fromMillis) % habit.everyMillis == 0) {
          habit.action.run();
        }
      }
      rig.world.run(TICK);
      greatest = Math.max(greatest, lag());
    }
    return greatest;
  }

  private long lag() {
    return rig.world.wallMillis() - Rig.ALLOWANCE - rig.history.closedThrough();
  }

  private static long oneOf(Random random, long... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
