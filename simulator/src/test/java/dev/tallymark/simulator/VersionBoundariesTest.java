package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.NewSource;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer falls between two versions of a program. */
class VersionBoundariesTest {
  private static final long HOUR = ScriptedFleet.HOUR;
  private static final long MINUTE = HOUR / 60;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);

  @ParameterizedTest
  @ValueSource(
      strings = {"parcel: symbol) .output o o(p", "parcel: symbol, at: time) .output o o(p, t"})
  void anAnswerThatWaitsForNoDepotBelongsToTheVersionOfItsFact(String head) {
    String rules =
        ".decl o("
            + head
            + """
            ) :- scan{parcel: p, status: r, at: t},
                !{ scan{parcel: p, depot: d, at: u}, region(d, r), t < u, u <= t + 24h }.
            """;
    Deployment program = deploy(rules);
    replace(rules + "// again", 5 * HOUR);
    fleet.scan("A", "d000", HOUR, "no such region");
    fleet.close(50 * HOUR, "d000", "d001");

    assertThat(rowsAt("t0", program)).containsExactly("A v1");
  }

  @Test
  void anAnswerWhoseWaitHasNoTimeBelongsToTheVersionOfItsFact() {
    String rules =
        """
        .decl o(parcel: symbol)
        .output o
        o(p) :- scan{parcel: p, status: s, at: t},
            !{ scan{parcel: p, at: u}, t < u, u <= t + 1000 / (strlen(s) - 1) }.
        """;
    Deployment program = deploy(rules);
    replace(rules + "// again", 5 * HOUR);
    fleet.scan("A", "d000", HOUR, "x");
    fleet.close(50 * HOUR, "d000", "d001");

    assertThat(rowsAt("t0", program)).containsExactly("A v1");
  }

  @Test
  void aVersionBetweenTwoOthersStampsItsRowsAsTheyDo() {
    String rules =
        """
        .decl q(depot: symbol, at: time)
        q(d, t) :- scan{depot: d, at: t},
            last = max u : { scan{depot: d, at: u}, bucket(u, 50m) = bucket(t, 40m) }.
        .decl o(parcel: symbol)
        .output o
        o(p) :- scan{parcel: p, depot: d, at: t}, !q(d, t + 50m).
        """;
    Deployment untouched = fleet.deploy("untouched", rules);
    Deployment program = deploy(rules);
    replace(rules + "// second", 350 * MINUTE);
    replace(rules + "// third", 445 * MINUTE);
    for (int minute = 10; minute < 600; minute += 10) {
      fleet.scan("P" + minute, "d000", minute * MINUTE, "arrive");
    }
    fleet.close(2000 * MINUTE, "d000", "d001");

    assertThat(fleet.answers("t0", program))
        .hasSizeGreaterThan(40)
        .containsExactlyInAnyOrderElementsOf(fleet.answers("t0", untouched));
  }

  private Deployment deploy(String source) {
    var compiled =
        CompiledProgram.compile(
                ScriptedFleet.SCHEMA, 1, new Source("alerts", source), StartPoint.BEGINNING)
            .orElseThrow();
    var addition = new Change.AddProgram("alerts", source, 0, true).with(compiled);
    fleet.tally("t0").call(node -> node.add(fleet.catalogOf("t0"), addition, _ -> {}));
    fleet.settle();
    return now();
  }

  private Deployment now() {
    return requireNonNull(fleet.catalog.fleet().programs().get("alerts"));
  }

  private void replace(String text, long at) {
    var request =
        new NewSource(
            "alerts", now().origin(), text, 0, LocalWork.AT_DEPOTS, OptionalLong.of(at), "ann", 0);
    var outcome = new ArrayList<ReplaceOutcome>();
    fleet
        .tally("t0")
        .call(node -> node.replacements().replace(fleet.catalogOf("t0"), request, outcome::add));
    fleet.world.runUntil(() -> !outcome.isEmpty(), 20_000);
    fleet.settle();
    assertThat(outcome).singleElement().isInstanceOf(ReplaceOutcome.Done.class);
  }

  /** The first column of each answer, and its version. */
  private List<String> rowsAt(String node, Deployment program) {
    fleet.settle();
    return fleet.events(node, program, Optional.empty()).stream()
        .flatMap(event -> event instanceof Tally.Answer answer ? Stream.of(answer) : Stream.empty())
        .map(answer -> Values.decode(answer.values()).getFirst() + " v" + answer.version())
        .toList();
  }
}
