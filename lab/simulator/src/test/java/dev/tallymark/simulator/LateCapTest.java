package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cap is set while a program runs that spells blinded values out with nothing disclosed. */
class LateCapTest {
  private static final String HEAD = ".decl o(t: time)\n.output o\n";
  private static final String SPELLS =
      HEAD + "o(t) :- scan{parcel: p, at: t}, substr(p, 0, 1) = \"N\".";
  private static final String WHOLE = HEAD + "o(t) :- scan{parcel: p, at: t}, p != \"P\".";

  private final ScriptedFleet fleet = ScriptedFleet.blinded(1, 3, 2);
  private int scans;

  @ParameterizedTest
  @ValueSource(strings = {"author eve", "program spells", DisclosureCap.FLEET})
  void itAloneIsSuspendedUntilTheCapIsLifted(String scope) {
    deploy("spells", SPELLS, "eve");
    deploy("whole", WHOLE, "eve");
    deploy("admins", SPELLS, Bearer.ADMIN);
    scan();
    cap(scope, OptionalLong.of(1_000));
    scan();

    assertThat(fleet.tally("t2").node().suspended(program("spells")))
        .get()
        .asString()
        .contains("only whole");
    assertThat(answers("spells")).isEqualTo(1);
    assertThat(answers("whole")).isEqualTo(2);
    assertThat(answers("admins")).isEqualTo(2);

    cap(scope, OptionalLong.empty());
    resume();
    assertThat(answers("spells")).isEqualTo(2);
  }

  @Test
  void neitherResumingNorAnotherLaneNorLostDisksGiveOneMoreAnswer() {
    deploy("spells", SPELLS, "eve");
    scan();
    cap(DisclosureCap.ofAuthor("eve"), OptionalLong.of(0));
    scan();

    resume();
    assertThat(answers("spells")).isEqualTo(1);
    fleet.catalog.apply(
        new Change.SetPriority(program("spells").id(), Priority.BACKGROUND, Optional.empty()));
    assertThat(answers("spells")).isEqualTo(1);
    for (String node : List.of("t0", "t1")) {
      fleet.wipeAndStart(node);
      fleet.world.run(30_000);
      assertThat(answers("spells")).isEqualTo(1);
    }
  }

  @Test
  void rulesThatCannotBeCheckedAreSuspended() {
    CompiledProgram plan =
        CompiledProgram.compile(
                fleet.genesis().schema(), 2, new Source("old", SPELLS), StartPoint.BEGINNING)
            .orElseThrow();
    fleet.catalog.apply(
        new Change.AddProgram("old", SPELLS + " what?", Time.NEVER, true, "eve").with(plan));
    scan();
    assertThat(answers("old")).isEqualTo(1);

    cap(DisclosureCap.FLEET, OptionalLong.of(1_000));
    scan();

    assertThat(answers("old")).isEqualTo(1);
    assertThat(fleet.tally("t2").node().suspended(program("old")))
        .get()
        .asString()
        .contains("could not be checked");
  }

  @Test
  void onePersonsGuessesLeaveRoomForAnothers() {
    int many = 256 << 10;
    cap(DisclosureCap.ofGuesses("centre"), OptionalLong.of(1_000_000));
    fleet.catalog.apply(
        new Change.ChargeGuesses("centre", LongStream.range(0, many).boxed().toList()));

    fleet.catalog.apply(new Change.ChargeGuesses("ann", List.of(1L, 2L)));
    fleet.catalog.apply(new Change.ChargeGuesses("centre", List.of(-1L)));
    fleet.catalog.apply(new Change.ChargeGuesses("ann", List.of(2L, 3L)));

    var caps = fleet.catalog.fleet().blinding().caps().values();
    assertThat(caps).map(DisclosureCap::drawn).containsExactly(3L, many + 1L);
    assertThat(caps.stream().mapToInt(cap -> cap.lastDraws().size()).sum()).isEqualTo(many);
  }

  @Test
  void theConstantsOfEarlierProgramsCountAsGuesses() {
    deploy("few", tries(0, 3), "eve");
    deploy("many", tries(3, 9), "eve");
    cap(DisclosureCap.ofGuesses("eve"), OptionalLong.of(5));
    cap(DisclosureCap.ofAuthor("eve"), OptionalLong.of(0));
    scan();
    assertThat(guessesMade()).isEqualTo(3);
    assertThat(fleet.tally("t2").node().suspended(program("few"))).isEmpty();
    assertThat(fleet.tally("t2").node().suspended(program("many")).orElseThrow())
        .contains("guesses");

    cap(DisclosureCap.ofGuesses("eve"), OptionalLong.of(9));
    fleet.catalog.apply(new Change.ResumeProgram(program("many").id(), 1, Optional.empty()));
    fleet.settle();
    assertThat(guessesMade()).isEqualTo(9);
    assertThat(fleet.tally("t2").node().suspended(program("many"))).isEmpty();
  }

  private long guessesMade() {
    return requireNonNull(
            fleet.catalog.fleet().blinding().caps().get(DisclosureCap.ofGuesses("eve")))
        .drawn();
  }

  private static String tries(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj("o(t) :- scan{parcel: \"N%d\", at: t}.\n"::formatted)
        .collect(Collectors.joining("", HEAD, ""));
  }

  private void deploy(String name, String source, String author) {
    fleet.catalog.apply(new Change.AddProgram(name, source, 0, true, author));
    fleet.settle();
  }

  private void resume() {
    fleet.catalog.apply(new Change.ResumeProgram(program("spells").id(), 1, Optional.empty()));
  }

  private void cap(String scope, OptionalLong values) {
    fleet.catalog.apply(new Change.CapDisclosures(scope, values));
    fleet.settle();
  }

  private void scan() {
    scans++;
    fleet.scan("N" + scans, "d000", scans * HOUR, "arrive");
    fleet.close(scans * HOUR, "d000");
    fleet.settle();
  }

  private Deployment program(String name) {
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private int answers(String name) {
    return fleet.answers("t2", program(name)).size();
  }
}
