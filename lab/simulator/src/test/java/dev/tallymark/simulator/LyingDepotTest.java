package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.fakes.LenientWatchdog;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Forward;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Somebody has the certificate of d001, and changes what it tells the tally nodes within flows that
 * are open. That may spoil the answers that rest on d001, but it must halt no tally node.
 */
class LyingDepotTest {
  private static final List<String> PROGRAMS =
      List.of("missing", "worst_depot", "late_per_route", "not_received", "page_once");

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("lies.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noTallyNodeHalts(long seed) {
    var random = new SplittableRandom(seed);
    var fleet = seed % 2 == 0 ? new ScriptedFleet(2, 2, 2) : ScriptedFleet.blinded(2, 2, 1);
    for (String name : List.of("t0", "t1")) {
      fleet.tally(name).watchWith(new LenientWatchdog());
      fleet.tally(name).crash();
      fleet.tally(name).start();
    }
    fleet.deploy("quiet", ScriptedFleet.QUIET);
    fleet.deploy("unarranged", ScriptedFleet.unarrangedMissing());
    fleet.deploy("missing", ScriptedFleet.example("missing"));

    forge(fleet, random);

    for (int round = 0; round < 10; round++) {
      long at = (round * 10 + 1) * HOUR;
      for (String depot : List.of("d000", "d001")) {
        List<byte[]> rows =
            IntStream.range(0, 4)
                .mapToObj(
                    i -> Values.encode(List.of("P" + at + i, depot, at + i, "r", "arrive", 0L, "")))
                .toList();
        var member = fleet.member(ScriptedFleet.site(depot).getFirst());
        member.call(node -> node.append(0, rows, false, _ -> {}));
        member.call(node -> node.close(at + 5 * HOUR, List.of(0, 2, 4), _ -> {}));
      }
      if (round % 3 == 1) {
        String source = ScriptedFleet.example(PROGRAMS.get(random.nextInt(PROGRAMS.size())));
        fleet.catalog.apply(new Change.AddProgram("later" + round, source, 0, true));
      }
      if (round == 7) {
        fleet.tally("t1").crash();
        fleet.tally("t1").start();
      }
      for (Deployment program : fleet.catalog.fleet().programs().values()) {
        fleet.tally("t0").call(node -> node.waiting(program, _ -> {}));
        fleet.tally("t0").call(node -> node.usage(program, _ -> {}));
        fleet.tally("t0").call(node -> node.held(program, _ -> {}));
      }
      fleet.tally("t0").call(node -> node.look(_ -> {}));
      fleet.tally("t0").call(node -> node.questions().pollDepots(_ -> {}));
      run(fleet, 2_000);
    }
    assertThat(fleet.tally("t0").isUp()).isTrue();
  }

  private static void forge(ScriptedFleet fleet, SplittableRandom random) {
    int rarity = random.nextInt(4, 40);
    Set<Envelope> passed = Collections.newSetFromMap(new IdentityHashMap<>());
    fleet
        .world
        .network()
        .lose(
            message -> {
              if (!message.from().startsWith("d001")
                  || !message.to().startsWith("t")
                  || !passed.add(message)
                  || random.nextInt(rarity) > 0) {
                return false;
              }
              var forged =
                  new Envelope(
                      message.from(), message.to(), message.topic(), changed(message, random));
              passed.add(forged);
              fleet.world.network().replay(forged);
              return true;
            });
  }

  private static byte[] changed(Envelope message, SplittableRandom random) {
    if (message.topic() != Topic.FLOW) {
      return changed(message.body(), random);
    }
    var in = new In(message.body());
    Out out = Route.read(in).start();
    switch (Forward.read(in)) {
      case Forward.Data data ->
          new Forward.Data(
                  data.flow(),
                  data.number(),
                  Squeeze.pack(changed(Squeeze.unpack(data.body()), random)))
              .write(out);
      case Forward.Seal seal ->
          new Forward.Seal(seal.flow(), seal.serial(), seal.count(), changed(seal.claim(), random))
              .write(out);
      default -> {
        return changed(message.body(), random);
      }
    }
    return out.toBytes();
  }

  /** One byte becomes another, or a number of any size. */
  private static byte[] changed(byte[] bytes, SplittableRandom random) {
    if (bytes.length == 0) {
      return bytes;
    }
    int at = random.nextInt(random.nextBoolean() ? bytes.length : Math.min(8, bytes.length));
    long number =
        switch (random.nextInt(5)) {
          case 0 -> random.nextInt(8);
          case 1 -> random.nextInt(128);
          case 2 -> (bytes[at] + random.nextInt(-2, 3)) & 127;
          case 3 -> random.nextLong() >>> random.nextInt(64);
          default ->
              List.of(-1L, -2L, Long.MAX_VALUE, (long) Integer.MAX_VALUE).get(random.nextInt(4));
        };
    return new Out()
        .raw(bytes, 0, at)
        .natural(number)
        .raw(bytes, at + 1, bytes.length - at - 1)
        .toBytes();
  }

  /**
   * A node drops a message that its listener finds malformed. Anything else that is thrown halts
   * it.
   */
  private static void run(ScriptedFleet fleet, long millis) {
    for (long end = fleet.world.now() + millis; fleet.world.now() < end; ) {
      try {
        fleet.world.run(end - fleet.world.now());
      } catch (In.Malformed malformed) {
        if (Arrays.stream(malformed.getStackTrace())
            .noneMatch(
                frame ->
                    frame.getMethodName().equals("deliver")
                        && frame.getClassName().endsWith(".Machine"))) {
          throw malformed;
        }
      }
    }
  }
}
