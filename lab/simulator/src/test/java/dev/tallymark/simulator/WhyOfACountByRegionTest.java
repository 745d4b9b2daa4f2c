package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Customers' names are long and random, so no encoding hides them in the bytes that leave. */
class WhyOfACountByRegionTest {
  private static final int VISITS = 2_000;
  private static final int NAME_BYTES = 600;

  private long bytesLeft;

  @Test
  @KnownBug("customers that left for why")
  void onlyASampleOfCustomersLeavesForARefutedCount() {
    var fleet =
        new QuestionFleet(
            1,
            """
            .stream visit(customer: symbol, depot: symbol owner, at: time clock)
            .static region(depot: symbol, name: symbol)
            """,
            Map.of("region", List.of(List.of("d000", "north"), List.of("d001", "north"))),
            1);
    Deployment program =
        fleet.deploy(
            "p",
            """
            .decl o(h: time, n: number) .output o
            o(h, n) :- tick(1h, h), region(_, r),
                n = count : { region(d, r), visit{depot: d, customer: c, at: u}, h <= u, u < h + 1h }.
            """,
            StartPoint.at(0));
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.from().startsWith("d") && message.to().startsWith("t")) {
                bytesLeft += message.body().length;
              }
            });
    var random = new Random(1);
    fleet.closeAll(-1, "d000");
    for (int from = 0; from < VISITS; from += 500) {
      List<byte[]> facts =
          IntStream.range(from, from + 500)
              .mapToObj(
                  i ->
                      Values.encode(
                          List.of(
                              new BigInteger(8 * NAME_BYTES, random).toString(36),
                              "d000",
                              i * 2_000L)))
              .toList();
      fleet.member("d000-a").call(node -> node.append(0, facts, false, _ -> {}));
      fleet.world.run(1_000);
    }
    fleet.closeAll(24 * HOUR, "d000", "d001", "d002");
    fleet.world.run(10_000);
    assertThat(customersThatLeft()).isLessThan(VISITS / 10);
    bytesLeft = 0;

    fleet.why(program, "o", Map.of("h", 0L, "n", 5L));
    fleet.world.run(5_000);

    assertThat(customersThatLeft()).as("customers that left for why").isLessThan(VISITS / 10);
  }

  /** Each goes to two twins. */
  private long customersThatLeft() {
    return bytesLeft / (2 * NAME_BYTES);
  }
}
