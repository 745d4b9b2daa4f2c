package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backfill has many blinded values disclosed. */
class NarrowUplinkTest {
  private static final int PARCELS = 10_000;
  private static final int BYTES_EACH = 60;

  private final ScriptedFleet fleet = ScriptedFleet.blinded(1, 2, 1);

  @BeforeEach
  void scan() {
    List<String> parcels = IntStream.range(0, PARCELS).mapToObj("%060d"::formatted).toList();
    fleet.scans(parcels, "d000", HOUR, "arrive");
  }

  @Test
  void eachValueCrossesASlowLineAboutOnce() {
    var bytes = new AtomicLong();
    fleet.world.network().throttle(1);
    fleet
        .world
        .network()
        .tap(
            sent -> {
              if (sent.topic() == Topic.DISCLOSURE && sent.to().equals("t0")) {
                bytes.addAndGet(sent.body().length);
              }
            });
    Deployment program = deploy();
    fleet.world.run(60_000);
    assertThat(bytes.get()).as("disclosed bytes").isLessThan(PARCELS * BYTES_EACH * 3 / 2);
    assertThat(fleet.answers("t0", program).size()).isEqualTo(PARCELS);
  }

  @Test
  void longMessagesThatAreLostAreSentAgain() {
    Runnable mend =
        fleet
            .world
            .network()
            .lose(sent -> sent.topic() == Topic.DISCLOSURE && sent.body().length > 1_000);
    Deployment program = deploy();
    fleet.world.run(20_000);
    mend.run();
    fleet.world.run(3_000);
    assertThat(fleet.answers("t0", program).size()).isEqualTo(PARCELS);
  }

  @Test
  void theRowsOfOneLargeCallCrossASlowLineOnce() {
    var random = new Random(1);
    List<String> parcels =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
            .limit(50_000)
            .toList();
    fleet.scans(parcels, "d000", HOUR, "arrive");
    var seen = new HashSet<ByteBuffer>();
    var repeated = new AtomicLong();
    fleet.world.network().throttle(1);
    fleet
        .world
        .network()
        .tap(
            sent -> {
              if (sent.topic() == Topic.FLOW
                  && sent.from().equals("d000-a")
                  && sent.to().equals("t0")
                  && !seen.add(ByteBuffer.wrap(sent.body()))) {
                repeated.addAndGet(sent.body().length);
              }
            });
    var _ = deploy();
    fleet.world.run(60_000);
    assertThat(repeated.get()).as("copies of rows").isLessThan(1_000_000);
  }

  private Deployment deploy() {
    return fleet.deploy("all", ".decl o(p: symbol) .output o o(p) :- scan{parcel: p}.");
  }
}
