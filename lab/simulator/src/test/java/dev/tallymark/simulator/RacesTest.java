package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeWorkers;
import dev.tallymark.fakes.races.RaceCheck;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Draces.seeds=N} runs more. */
class RacesTest {
  static final class Seeds implements Runnable {
    @Override
    public void run() {
      for (long seed = 0; seed < Long.getLong("races.seeds", 12); seed++) {
        assertThat(Simulation.run(seed, OptionalInt.empty(), _ -> {}).failure()).isEmpty();
      }
    }
  }

  @Test
  void noTwoWorkersRaceUnderAnyFault() throws ReflectiveOperationException {
    assertThat(RaceCheck.racesIn(Seeds.class)).isEmpty();
  }

  /**
   * The line is slow and turns take time, so the program still has work when the next rows are
   * appended.
   */
  static final class LongBackfill implements Runnable {
    private static final int HOURS = 150;
    private static final long PARCELS = 80;

    private static final String PAIRS =
        """
        .decl seen(parcel: symbol, hour: time)
        seen(substr(p, 0, 2), w) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t <= u, u <= t + 1m, w = bucket(u, 1h).
        .decl pairs(hour: time, n: number)
        .output pairs
        pairs(w, n) :- seen(_, w), n = count : { seen(p, w), seen(q, w), cat(p, q) != cat(q, p) }.
        """;

    @Override
    public void run() {
      var fleet = new ScriptedFleet(1, 1, 2);
      fleet.world.useWorkers(() -> new FakeWorkers(1, 2));
      fleet.tally("t0").crash();
      fleet.tally("t0").start();
      var random = new SplittableRandom(1);
      for (int hour = 1; hour <= HOURS; hour++) {
        List<String> parcels =
            LongStream.range(10, 10 + PARCELS).mapToObj(i -> i + " " + random.nextLong()).toList();
        fleet.scans(parcels, "d000", hour * HOUR, "arrive");
        fleet.close((hour + 1) * HOUR - 1, "d000");
      }
      fleet.world.network().throttle(1);
      fleet.busyThreads.slowDown(50);
      Deployment pairs = fleet.deploy("pairs", PAIRS);
      fleet.world.run(60_000);
      assertThat(fleet.answers("t0", pairs))
          .containsExactlyInAnyOrderElementsOf(
              LongStream.rangeClosed(1, HOURS)
                  .mapToObj(hour -> List.<Object>of(hour * HOUR, PARCELS * (PARCELS - 1)))
                  .toList());
    }
  }

  @Test
  void norDoesAProgramWithTheAppendsThatItWorksBeside() throws ReflectiveOperationException {
    assertThat(RaceCheck.racesIn(LongBackfill.class)).isEmpty();
  }
}
