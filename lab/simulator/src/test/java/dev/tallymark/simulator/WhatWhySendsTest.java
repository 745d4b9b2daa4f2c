package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.why.Explanation;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Notes are long and random, so no encoding hides them in the bytes that leave the depots. */
class WhatWhySendsTest {
  private static final int VISITS = 2_000;
  private static final int NOTE_BYTES = 1_500;
  private static final long HOUR = 3_600_000;

  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          ".stream visit(customer: symbol, depot: symbol owner, at: time clock, note: symbol, spent: number)",
          Map.of(),
          1);
  private long bytesLeft;

  static Stream<Arguments> questions() {
    String hourly =
        "o(h, n) :- visit{at: t}, h = bucket(t, 1h), n = count : { visit{at: u}, h <= u, u < h + 1h }.";
    String once =
        "visit{depot: d, at: t, note: x}, h = bucket(t, 1h), !{ visit{depot: d, at: u, note: x}, ";
    String all = "n = count : { visit{at: v}, h <= v, v < h + 1h }.";
    return Stream.of(
        Arguments.of(hourly, 40_000, Map.of("at", 3 * HOUR, "n", 5L)),
        Arguments.of(hourly, 40_000, Map.of("at", 3 * HOUR)),
        Arguments.of(hourly, 1, Map.of("at", 0L)),
        Arguments.of(
            hourly.replace("count : { visit{", "max s : { visit{spent: s, "),
            1_000,
            Map.of("n", 5L)),
        Arguments.of(
            hourly.replace("n = count : { visit{", "n = 1, m < 0, m = mean s : { visit{spent: s, "),
            1_000,
            Map.of()),
        Arguments.of(hourly.replace("n = count", "n = 1, 0 = count"), 1_000, Map.of()),
        Arguments.of(hourly, 0, Map.of("at", 0L)),
        Arguments.of("o(h, 1) :- " + once + "t <= u, u <= t + 1h }.", 1_000, Map.of("at", 0L)),
        Arguments.of("o(h, n) :- " + once + "t < u, u <= t + 1h }, " + all, 1_000, Map.of()),
        Arguments.of("o(h, 1) :- visit{at: t}, h = bucket(t, 1d).", 1_000, Map.of()),
        Arguments.of(
            "o(t, 1) :- visit{at: t, spent: 0}, !{ visit{at: u}, t < u, u <= t + 1h }.",
            1_000,
            Map.of("at", 0L)),
        Arguments.of(
            "o(t, 1) :- visit{at: t, spent: 0}, visit{at: u, spent: s}, s > 5, t < u, u <= t + 1h.",
            1_000,
            Map.of("at", 0L)),
        Arguments.of(
            "o(h, 1) :- visit{at: t, note: x}, strlen(x) > 5, h = bucket(t, 1d).", 1_000, Map.of()),
        Arguments.of(
            "o(h, n) :- visit{depot: d, at: t}, h = bucket(t, 1h),"
                + " n = count distinct x : { visit{depot: d, at: u, note: x}, h <= u, u < h + 1h }.",
            1_000,
            Map.of("at", 0L)));
  }

  @ParameterizedTest
  @MethodSource("questions")
  void aboutAsManyFactsLeaveAsAreShown(String rule, long step, Map<String, Object> row) {
    assertFewerLeaveThan(VISITS / 10, rule, step, row);
  }

  private void assertFewerLeaveThan(int bound, String rule, long step, Map<String, Object> row) {
    Deployment program =
        fleet.deploy("p", ".decl o(at: time, n: number) .output o\n" + rule, StartPoint.BEGINNING);
    visitsEvery(step);
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.from().startsWith("d") && message.to().startsWith("t")) {
                bytesLeft += message.body().length;
              }
            });

    Explanation why = assertDoesNotThrow(() -> fleet.why(program, "o", row), "refused");
    fleet.world.run(5_000);

    assertThat(why.isIncomplete()).isFalse();
    assertThat(why.facts()).isNotEmpty().allMatch(fact -> fact.row().size() == 5);
    // Each goes to two twins.
    assertThat(bytesLeft / (2 * NOTE_BYTES)).as("facts that left").isLessThan(bound);
  }

  /** Each of the ten shows 26 facts. */
  @Test
  void tenCandidatesTakeASampleEach() {
    assertFewerLeaveThan(
        VISITS / 5,
        "o(h, n) :- visit{depot: d, at: t, note: x}, h = bucket(t, 1h),"
            + " !{ visit{depot: d, at: u, note: x}, t < u, u <= t + 1h },"
            + " n = count : { visit{at: v}, h <= v, v < h + 1h }.",
        1_000,
        Map.of("n", 5L));
  }

  @Test
  void norDoTheKeysOfALocalNegationLeave() {
    aboutAsManyFactsLeaveAsAreShown(
        "o(h, 1) :- visit{depot: d, at: t, note: x}, h = bucket(t, 1h),"
            + " !{ visit{depot: d, at: u, note: x}, t < u, u <= t + 2d }.",
        1_000,
        Map.of("at", 0L));
  }

  private void visitsEvery(long step) {
    var random = new Random(1);
    fleet.closeAll(-1, "d000");
    for (int from = 0; from < VISITS; from += 500) {
      List<byte[]> facts =
          IntStream.range(from, from + 500)
              .mapToObj(
                  i -> {
                    String note = new BigInteger(8 * NOTE_BYTES, random).toString(36);
                    return Values.encode(List.of("c" + i, "d000", i * step, note, (long) i));
                  })
              .toList();
      fleet.member("d000-a").call(node -> node.append(0, facts, false, _ -> {}));
      fleet.world.run(1_000);
    }
    fleet.closeAll(24 * HOUR, "d000", "d001", "d002");
    fleet.world.run(10_000);
  }
}
