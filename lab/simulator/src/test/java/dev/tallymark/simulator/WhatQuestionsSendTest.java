package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.tally.question.Ask;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Customers are long and random, so no encoding hides them in the bytes that leave the depots. */
class WhatQuestionsSendTest {
  private static final int VISITS = 2_000;
  private static final int CUSTOMER_BYTES = 200;
  private static final String AGAIN =
      """
      .decl again(depot: symbol, at: time) .output again
      again(d, u) :- visit{customer: c, depot: d, at: t}, visit{customer: c, depot: d, at: u}, t < u, u <= t + 1h.""";

  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          ".stream visit(customer: symbol, depot: symbol owner, at: time clock, note: symbol, card: symbol blinded)",
          Map.of(),
          1);
  private final Random random = new Random(1);
  private long bytesLeft;

  WhatQuestionsSendTest() {
    fleet.estimatesChoose = LocalWork.ON_SHARDS;
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.from().startsWith("d") && message.to().startsWith("t")) {
                bytesLeft += message.body().length;
              }
            });
  }

  @Test
  void aDryRunWorksWhereItsProgramDoes() {
    fleet.deploy("again", AGAIN, StartPoint.BEGINNING);
    visits(i -> i);

    assertThat(askAbout("again", AGAIN.replace("1h", "2h"))).isEmpty();
    assertThat(askAbout("again", AGAIN.replace("at: t}", "at: t, card: \"card7\"}"))).isEmpty();
    assertThat(bytesLeft).isLessThan(VISITS * CUSTOMER_BYTES / 4);

    fleet.finish(fleet.start(AGAIN, Optional.empty(), OptionalLong.empty()));
    assertThat(bytesLeft).as("a question about no program").isGreaterThan(VISITS * CUSTOMER_BYTES);
  }

  @Test
  void aDryRunIsBoundByItsProgramsCap() {
    fleet.deploy("again", AGAIN, StartPoint.BEGINNING);
    fleet.catalog.apply(
        new Change.CapDisclosures(DisclosureCap.ofProgram("again"), OptionalLong.of(10)));
    visits(i -> i);

    assertThatThrownBy(
            () -> askAbout("again", ".decl o(c: symbol) .output o\no(c) :- visit{card: c}."))
        .hasMessageContaining("cap of 10 on questions about again");
    assertThat(LesserPromisesTest.disclosed(fleet.world)).isLessThanOrEqualTo(10);
  }

  private Set<List<Object>> askAbout(String program, String rules) {
    var options = new Ask.Options(Optional.empty(), Optional.of(program), Optional.empty());
    return fleet.finish(
        new Ask(fleet, new Source("q.dl", rules), Optional.empty(), OptionalLong.empty(), options));
  }

  private void visits(IntToLongFunction clock) {
    List<byte[]> facts =
        IntStream.range(0, VISITS)
            .mapToObj(
                i ->
                    Values.encode(
                        List.of(
                            new BigInteger(8 * CUSTOMER_BYTES, random).toString(36),
                            "d000",
                            clock.applyAsLong(i),
                            "note-" + i + "-",
                            "card" + i)))
            .toList();
    fleet.closeAll(-1, "d000");
    fleet.member("d000-a").call(node -> node.append(0, facts, false, _ -> {}));
    fleet.world.run(1_000);
    fleet.closeAll(86_400_000, "d000", "d001", "d002");
  }
}
