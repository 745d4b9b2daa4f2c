package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.hits;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A site goes on holiday again and again, while its members fail and it loses the catalog. */
class HolidayFaultsTest {
  private static final int SEEDS = Integer.getInteger("holidays", 6);
  private static final List<String> SITE = ScriptedFleet.site("d000");
  private static final List<Integer> STREAMS =
      IntStream.range(0, ScriptedFleet.SCHEMA.streams().size()).boxed().toList();

  @Test
  void nothingLaterReachesASubscriberWhileTheCatalogHasThePromise() {
    int promises = IntStream.range(0, SEEDS).map(HolidayFaultsTest::play).sum();
    assertThat(promises).as("looks at a promise").isPositive();
  }

  private static int play(int seed) {
    var random = new Random(seed);
    var fleet = ScriptedFleet.seeded(seed, 1, 1, 1);
    Deployment program = fleet.deploy("hit", hits("arrive"));
    List<List<FakeDisk.Copy>> copies = List.of(new ArrayList<>(), new ArrayList<>());
    long time = HOUR;
    int promises = 0;
    for (int step = 0; step < 60; step++) {
      int index = random.nextInt(2);
      var member = fleet.member(SITE.get(index));
      copies.get(index).add(member.disk().copy());
      long at = time += HOUR;
      switch (random.nextInt(9)) {
        case 0, 1 -> member.call(node -> node.closeAhead(at, STREAMS, _ -> {}));
        case 2 -> member.call(node -> node.append(0, List.of(scan(at)), false, _ -> {}));
        case 3 -> member.call(node -> node.close(at, STREAMS, _ -> {}));
        case 4 -> fleet.catalog.setCutOff(SITE.get(index), true);
        case 5 -> SITE.forEach(node -> fleet.catalog.setCutOff(node, false));
        case 6 -> {
          member.powerCut();
          member.start();
        }
        case 7 -> {
          fleet.world.run(3_000);
          member.restore(copies.get(index).get(random.nextInt(copies.get(index).size())));
          member.start();
          fleet.world.run(8_000);
        }
        default -> fleet.catalog.setMaxLagMillis(random.nextInt(100));
      }
      fleet.world.run(random.nextBoolean() ? random.nextInt(30) : 2_000);
      var promise = fleet.catalog.fleet().sites().firstEntry().getValue().status().promisedPause();
      if (promise.isPresent()) {
        promises++;
        for (Tally.Event event : fleet.events("t0", program, Optional.empty())) {
          long reached =
              switch (event) {
                case Tally.Answer answer -> (Long) Values.decode(answer.values()).get(1);
                case Tally.Progress progress -> progress.through();
                default -> 0;
              };
          assertThat(reached)
              .as("seed %d, step %d", seed, step)
              .isLessThanOrEqualTo(promise.get().through());
        }
      }
    }
    SITE.forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.world.run(20_000);
    fleet.close(time + HOUR, "d000");
    fleet.settle();
    assertThat(fleet.progressOf("t0", program)).as("seed %d", seed).isEqualTo(time + HOUR);
    return promises;
  }

  private static byte[] scan(long at) {
    return Values.encode(List.of("P", "d000", at, "r", "arrive", 0L, "a signer"));
  }
}
