package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.question.Ask;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A question leaves no mark in any answer log, and still no table takes its answers back (W5). */
class QuestionBesideTableTest {
  private static final String[] ALL = {"d000", "d001", "d002"};
  private static final String SCHEMA =
      """
      .stream scan(depot: symbol owner, at: time clock)
      .static region(depot: symbol, name: symbol)
      """;
  private static final String SEEN =
      ".decl seen(region: symbol) .output seen seen(r) :- scan{depot: d}, region(d, r).";
  private static final String NAMED =
      ".decl named(region: symbol) .output named named(r) :- region(_, r).";

  private final QuestionFleet fleet =
      new QuestionFleet(1, SCHEMA, Map.of("region", List.of(List.of("d000", "north"))), 1);
  private final List<ReplaceOutcome> outcome = new ArrayList<>();

  @Test
  void aTableThatIsSlowToComeChangesNoQuestionThatHasEnded() {
    fleet.world.setWallMillis(6 * HOUR); // One that ended later would wait for the slow depot too.
    beginSlowTable(OptionalLong.empty());
    fleet.world.run(500);
    scanAndClose();
    Set<List<Object>> first = fleet.finish(ask(SEEN, 5 * HOUR));
    assertThat(outcome).isEmpty();

    fleet.world.run(10_000);

    assertThat(first).containsExactly(List.of("seen", "north"));
    assertThat(fleet.finish(ask(SEEN, 5 * HOUR))).isEqualTo(first);
    assertThat(outcome).containsExactly(done(5 * HOUR));
  }

  @Test
  void aTableWhoseTimeIsClosedMeanwhileIsRefused() {
    beginSlowTable(OptionalLong.of(3 * HOUR));
    fleet.world.run(500);
    scanAndClose();
    fleet.world.run(10_000);

    assertThat(outcome).containsExactly(new ReplaceOutcome.Closed(5 * HOUR));
  }

  @Test
  void aQuestionDoesNotEndWhileATableIsBeingAgreedOn() {
    Ask waiting = ask(SEEN, 5 * HOUR);
    beginSlowTable(OptionalLong.empty());
    fleet.world.runUntil(() -> !fleet.catalog.fleet().revisions().fences().isEmpty(), 10_000);
    fleet.world.run(150);
    scanAndClose();

    assertThatThrownBy(() -> fleet.finish(waiting)).hasMessageContaining("got a new table");
    assertThat(outcome).containsExactly(done(2 * HOUR));
  }

  @Test
  void norDoesOneThatHasNoAnswers() {
    Ask waiting = ask(SEEN.replace("region(d, r)", "region(d, r), r = \"south\""), 5 * HOUR);
    beginSlowTable(OptionalLong.empty());
    fleet.world.runUntil(() -> !fleet.catalog.fleet().revisions().fences().isEmpty(), 10_000);
    fleet.world.run(150);
    scanAndClose();

    assertThatThrownBy(() -> fleet.finish(waiting)).hasMessageContaining("got a new table");
  }

  @Test
  void aQuestionThatStartsInTheFutureGivesNothingOfAScheduledTable() {
    beginSlowTable(OptionalLong.of(100 * HOUR));
    fleet.world.run(10_000);
    assertThat(outcome).containsExactly(done(100 * HOUR));
    var start = Optional.of(new StartPoint(200 * HOUR, OptionalLong.empty()));

    assertThat(fleet.finish(fleet.start(NAMED, start, OptionalLong.of(2 * HOUR)))).isEmpty();

    Ask waiting = fleet.start(NAMED, start, OptionalLong.of(300 * HOUR));
    for (int i = 0; i < 10; i++) {
      assertThat(waiting.next().answers()).isEmpty();
    }
    fleet.closeAll(300 * HOUR, ALL);
    assertThat(fleet.finish(waiting)).containsExactly(List.of("named", "south"));
  }

  @Test
  void norOfTheFoundingTableWhichMayBeReplacedByThen() {
    var start = Optional.of(new StartPoint(200 * HOUR, OptionalLong.empty()));
    Ask waiting = fleet.start(NAMED, start, OptionalLong.of(300 * HOUR));
    for (int i = 0; i < 10; i++) {
      assertThat(waiting.next().answers()).isEmpty();
    }
    fleet.closeAll(300 * HOUR, ALL);
    assertThat(fleet.finish(waiting)).containsExactly(List.of("named", "north"));
  }

  @Test
  void noTableBeginsBehindARowOfACappedProgramsDryRun() {
    fleet.deploy("p", ".decl o(t: time) .output o o(t) :- scan{at: t}.", StartPoint.BEGINNING);
    fleet.catalog.apply(
        new Change.CapDisclosures(DisclosureCap.ofProgram("p"), OptionalLong.of(1_000)));
    fleet.closeAll(2 * HOUR, ALL);
    var about = new Ask.Options(Optional.empty(), Optional.of("p"), Optional.empty());
    var waiting =
        new Ask(
            fleet, new Source("q.dl", SEEN), Optional.empty(), OptionalLong.of(5 * HOUR), about);
    fleet.play(new Fact("scan", "d000", 4 * HOUR, List.of("d000", 4 * HOUR)));
    fleet.world.run(2_000);
    assertThat(waiting.next().answers()).hasSize(1);

    beginSlowTable(OptionalLong.of(3 * HOUR));
    fleet.world.run(10_000);

    assertThat(outcome).singleElement().isInstanceOf(ReplaceOutcome.TooLate.class);
  }

  @Test
  void noTableBeginsBehindARowThatAQuestionHasStreamed() {
    fleet.closeAll(2 * HOUR, ALL);
    Ask waiting = ask(SEEN, 5 * HOUR);
    fleet.play(new Fact("scan", "d000", 4 * HOUR, List.of("d000", 4 * HOUR)));
    fleet.world.run(2_000);
    assertThat(waiting.next().answers()).hasSize(1);

    beginSlowTable(OptionalLong.of(3 * HOUR));
    fleet.world.run(10_000);
    assertThat(outcome)
        .singleElement()
        .isInstanceOfSatisfying(
            ReplaceOutcome.TooLate.class,
            late -> assertThat(late.reached().values()).containsExactly(4 * HOUR));
    fleet.closeAll(5 * HOUR, ALL);
    assertThat(fleet.finish(waiting)).isEmpty();
  }

  @Test
  void aQuestionStreamsNoRowWhileATableIsBeingAgreedOn() {
    Ask waiting = ask(SEEN, 5 * HOUR);
    beginSlowTable(OptionalLong.of(3 * HOUR));
    fleet.world.runUntil(() -> !fleet.catalog.fleet().revisions().fences().isEmpty(), 10_000);
    fleet.world.run(150);
    fleet.play(new Fact("scan", "d000", 4 * HOUR, List.of("d000", 4 * HOUR)));

    assertThatThrownBy(
            () ->
                IntStream.range(0, 10).forEach(_ -> assertThat(waiting.next().answers()).isEmpty()))
        .hasMessageContaining("got a new table");
    assertThat(outcome).containsExactly(done(3 * HOUR));
  }

  /** One depot does not say where its log ends, so the table waits for it. */
  private void beginSlowTable(OptionalLong from) {
    fleet.closeAll(2 * HOUR, ALL);
    var _ =
        fleet
            .world
            .network()
            .lose(one -> one.topic() == Topic.LOG_END && one.from().startsWith("d002"));
    var rows = StaticTable.Rows.of("region", List.of(Values.encode(List.of("d000", "south"))));
    var table = new NewTable(rows, from, "admin", 0, false);
    fleet.<Boolean>await(
        (node, done) -> {
          node.tally().replacements().replace(node.catalog(), table, outcome::add);
          done.accept(true);
        });
  }

  private void scanAndClose() {
    fleet.play(new Fact("scan", "d000", 4 * HOUR, List.of("d000", 4 * HOUR)));
    fleet.closeAll(5 * HOUR, ALL);
  }

  private Ask ask(String source, long through) {
    return fleet.start(source, Optional.empty(), OptionalLong.of(through));
  }
}
