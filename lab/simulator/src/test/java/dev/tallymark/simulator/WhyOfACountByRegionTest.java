package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.question.QuestionFailed;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Customers' names are long and random, so no encoding hides them in the bytes that leave. */
class WhyOfACountByRegionTest {
  private static final int VISITS = 2_000;
  private static final int NAME_BYTES = 600;

  private long bytesLeft;

  private static final String WINDOW = "h <= u, u < h + 1h }";
  private static final String IN_REGION =
      "{ region(d, r), visit{depot: d, customer: c, at: u}, " + WINDOW;
  private static final String BY_TICK = "o(h, n) :- tick(1h, h), region(_, r), ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        BY_TICK + "n = count : " + IN_REGION + ".",
        BY_TICK + "n = count : " + IN_REGION + ", n > 5000.",
        ".decl all(h: time, n: number) o(h, 5) :- all(h, n), n > 5000. all(h, n) :- tick(1h, h), region(_, r), n = count : "
            + IN_REGION
            + ".",
        BY_TICK + "n = sum strlen(c) : " + IN_REGION + ".",
        BY_TICK + "n = max strlen(c) : " + IN_REGION + ".",
        BY_TICK + "n = 5, 9 > count : " + IN_REGION + ".",
        BY_TICK
            + "n = count : { region(d, r), visit{depot: d, customer: c, at: u}, h <= u, u < h + 3h }.",
        BY_TICK + "n = 5, !{ 9 < count : " + IN_REGION + " }.",
        ".decl hour(h: time) hour(bucket(t, 1h)) :- visit{at: t}. o(h, n) :- hour(h), region(_, r), n = count : "
            + IN_REGION
            + ".",
        "o(h, n) :- visit{at: t}, h = bucket(t, 1h), region(_, r), n = count : " + IN_REGION + "."
      })
  void onlyASampleOfCustomersLeaves(String rules) {
    assertThat(verdicts(rules, 100))
        .startsWith("REFUTED")
        .isSubsetOf("REFUTED", "DERIVED", "WAITING");
  }

  /**
   * Its verdict would take a row for each visit, since the rows that are left meet other depots'.
   */
  @Test
  void aVerdictThatNeedsWhatTheProgramKeepsAtTheDepotsIsRefused() {
    String rules =
        """
        .decl last(c: symbol, t: time)
        last(c, t) :- visit{depot: d, customer: c, at: t}, !{ visit{depot: d, at: u}, t <= u, u < t + 1h }.
        o(h, 5) :- last(c, t), h = bucket(t, 1h), !{ last(c, u), t < u, u < t + 1h }.
        """;
    // Four samples of 51.
    assertThat(verdicts(rules, 250)).allMatch(it -> it.contains("keeps at the depots"));
  }

  private List<String> verdicts(String rules, int mostCustomers) {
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
        fleet.deploy("p", ".decl o(h: time, n: number) .output o\n" + rules, StartPoint.at(0));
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

    var verdicts = new ArrayList<String>();
    for (var row :
        List.<Map<String, Object>>of(Map.of("h", 0L, "n", 5L), Map.of("h", 0L), Map.of("n", 5L))) {
      bytesLeft = 0;
      try {
        verdicts.add(fleet.why(program, "o", row).verdict().name());
      } catch (QuestionFailed refused) {
        verdicts.add(String.valueOf(refused.getMessage()));
      }
      fleet.world.run(5_000);
      assertThat(customersThatLeft())
          .as("customers that left for why %s", row)
          .isLessThan(mostCustomers);
    }
    return verdicts;
  }

  /** Each goes to two twins. */
  private long customersThatLeft() {
    return bytesLeft / (2 * NAME_BYTES);
  }
}
