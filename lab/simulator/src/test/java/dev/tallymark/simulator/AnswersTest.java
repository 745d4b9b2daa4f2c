package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.QUIET;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static dev.tallymark.simulator.ScriptedFleet.rowsOf;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Progress, cursors and evidence, in the executions that random runs seldom come upon. */
class AnswersTest {
  private static final String SEEN =
      """
      .decl seen(parcel: symbol)
      .output seen
      seen(p) :- scan{parcel: p}.
      """;

  @Test
  void progressDoesNotPassAHeldAnswer() {
    var fleet = new ScriptedFleet(2, 1, 1);
    Deployment quiet = fleet.deploy("quiet", QUIET);
    fleet.close(5 * HOUR, "d001");
    fleet.settle();
    Runnable mend = fleet.loseSeals("d001");
    fleet.scan("p", "d001", 10 * HOUR, "arrive");
    fleet.close(20 * HOUR, "d001");
    fleet.settle();
    // The same answer from earlier facts, which the engine takes for a repeat.
    fleet.scan("p", "d000", HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");

    if (fleet.answers("t0", quiet).isEmpty()) {
      assertThat(progress(fleet, quiet)).isLessThan(2 * HOUR);
    }
    mend.run();
    assertThat(fleet.answers("t0", quiet)).containsExactly(List.of("p"));
    assertThat(progress(fleet, quiet)).isEqualTo(5 * HOUR);
  }

  @Test
  void progressGoesOnThoughSomeAnswerIsAlwaysHeld() {
    var fleet = new ScriptedFleet(2, 1, 1);
    Deployment quiet = fleet.deploy("quiet", QUIET);
    Runnable mendPrevious = () -> {};
    for (int round = 1; round <= 10; round++) {
      String depot = round % 2 == 0 ? "d000" : "d001";
      Runnable mend = fleet.loseSeals(depot);
      fleet.scan("p" + round, depot, (10 * round - 5) * HOUR, "arrive");
      fleet.close(10 * round * HOUR, depot);
      fleet.settle();
      mendPrevious.run();
      fleet.settle();
      mendPrevious = mend;
    }

    assertThat(fleet.answers("t0", quiet)).hasSize(9);
    assertThat(progress(fleet, quiet)).isGreaterThanOrEqualTo(70 * HOUR);
  }

  @Test
  void aHeldAnswerOutlivesARestart() {
    var fleet = new ScriptedFleet(1, 1, 1);
    Deployment quiet = fleet.deploy("quiet", QUIET);
    Runnable mend = fleet.loseSeals("d000");
    fleet.scan("p", "d000", HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    fleet.world.run(15_000);
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    mend.run();

    assertThat(fleet.answers("t0", quiet)).containsExactly(List.of("p"));
  }

  @Test
  void aNodeThatHearsOfAProgramLateHasAllItsAnswers() {
    var fleet = new ScriptedFleet(1, 3, 1);
    fleet.catalog.setCutOff("t2", true);
    Deployment seen = fleet.deploy("seen", SEEN);
    fleet.scan("p", "d000", 1, "arrive");
    fleet.settle();
    // A copy from another node would hide that it had dropped them.
    fleet.world.network().lose(one -> one.topic() == Topic.COPY);
    fleet.catalog.setCutOff("t2", false);

    assertThat(fleet.answers("t2", seen)).containsExactly(List.of("p"));
  }

  /** The HTTP server polls once for each waking, and never of its own accord. */
  @Test
  void aSubscriberThatPollsOnlyWhenWokenGetsAWholeBacklog() {
    var fleet = new ScriptedFleet(1, 1, 1);
    Deployment seen = fleet.deploy("seen", SEEN);
    fleet.scans(List.of("a", "b", "c", "d", "e"), "d000", 1, "arrive");
    fleet.close(HOUR, "d000");
    fleet.settle();

    var woken = new AtomicBoolean(true);
    Tally.Subscription subscription =
        fleet.tally("t0").node().subscribe(seen, Optional.empty(), () -> woken.set(true));
    var events = new ArrayList<Tally.Event>();
    for (int polls = 0; woken.getAndSet(false); polls++) {
      assertThat(polls).as("polls of a subscriber that is woken for nothing").isLessThan(10);
      fleet.tally("t0").call(_ -> events.addAll(subscription.poll(2)));
      fleet.settle();
    }

    assertThat(rowsOf(events)).hasSize(5);
    assertThat(events.getLast())
        .isInstanceOfSatisfying(
            Tally.Progress.class, last -> assertThat(last.through()).isEqualTo(HOUR));
  }

  @Test
  void aCursorSkipsNothingAtANodeWithAnotherOrder() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment seen = fleet.deploy("seen", SEEN);
    fleet.world.network().cut(List.of("t0"), List.of("t1", "d001-a"));
    fleet.world.network().cut(List.of("t1"), site("d000"));
    fleet.scan("first at t0", "d000", 1, "arrive");
    fleet.scan("first at t1", "d001", 1, "arrive");
    assertThat(fleet.answers("t0", seen)).containsExactly(List.of("first at t0"));
    String cursor = fleet.events("t0", seen, Optional.empty()).getLast().cursor();
    fleet.world.network().heal();
    fleet.settle();

    assertThat(rowsOf(fleet.events("t1", seen, Optional.of(cursor))))
        .contains(List.of("first at t1"));
  }

  @Test
  void aCursorSkipsNothingJustAboveItsProgress() {
    var fleet = new ScriptedFleet(1, 2, 1);
    Deployment seen = fleet.deploy("seen", SEEN);
    fleet.scan("covered", "d000", 5, "arrive");
    fleet.close(5, "d000");
    fleet.settle();
    String cursor = fleet.events("t0", seen, Optional.empty()).getLast().cursor();
    fleet.scan("next", "d000", 6, "arrive");
    fleet.settle();

    assertThat(rowsOf(fleet.events("t1", seen, Optional.of(cursor))))
        .containsExactly(List.of("next"));
  }

  @Test
  void whatCameBeforeTheLastProgressDoesNotComeAgainThoughItFollowsFromLaterFacts() {
    var fleet = new ScriptedFleet(2, 3, 1);
    Deployment seen = fleet.deploy("seen", SEEN);
    fleet.scan("ahead", "d000", 100, "arrive");
    fleet.close(5, "d000", "d001");
    fleet.settle();
    List<Tally.Event> first = fleet.events("t0", seen, Optional.empty());
    assertThat(rowsOf(first)).containsExactly(List.of("ahead"));

    fleet.scan("not so far ahead", "d001", 50, "arrive");
    fleet.close(6, "d000", "d001");
    fleet.settle();
    List<Tally.Event> second = fleet.events("t1", seen, Optional.of(first.getLast().cursor()));
    assertThat(rowsOf(second)).containsExactly(List.of("not so far ahead"));
    List<Tally.Event> third = fleet.events("t1", seen, Optional.of(second.getLast().cursor()));
    assertThat(rowsOf(fleet.events("t2", seen, Optional.of(third.getLast().cursor())))).isEmpty();
  }

  /** There the cursor's position means nothing, so it must name the answer. */
  @Test
  void norAtANodeThatGotItsAnswersInAnotherOrder() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment seen = fleet.deploy("seen", SEEN);
    Runnable heal = fleet.world.network().cut(List.of("t1"), List.of("t0", "d000-a", "d000-b"));
    fleet.scan("ahead", "d000", 100, "arrive");
    fleet.close(5, "d000", "d001");
    fleet.settle();
    List<Tally.Event> first = fleet.events("t0", seen, Optional.empty());
    assertThat(rowsOf(first)).containsExactly(List.of("ahead"));

    fleet.scan("other", "d001", 50, "arrive");
    fleet.settle();
    heal.run();
    assertThat(fleet.answers("t1", seen)).containsExactly(List.of("other"), List.of("ahead"));
    assertThat(rowsOf(fleet.events("t1", seen, Optional.of(first.getLast().cursor()))))
        .containsExactly(List.of("other"));
  }

  @Test
  void norAfterResumingAtTheSameNodeOnTheWay() {
    var fleet = new ScriptedFleet(1, 2, 1);
    Deployment seen = fleet.deploy("seen", SEEN);
    fleet.scan("ahead", "d000", 100, "arrive");
    fleet.settle();
    String ofAnswer = fleet.events("t0", seen, Optional.empty()).getLast().cursor();
    fleet.close(5, "d000");
    fleet.settle();
    List<Tally.Event> again = fleet.events("t0", seen, Optional.of(ofAnswer));
    assertThat(again).singleElement().isInstanceOf(Tally.Progress.class);
    assertThat(rowsOf(fleet.events("t1", seen, Optional.of(again.getLast().cursor())))).isEmpty();
  }

  @Test
  void aCursorStaysShortAndLosesNothingWhenManyAnswersAreAhead() {
    var fleet = new ScriptedFleet(1, 2, 1);
    String many = ".decl n(x: number)\n.output n\nn(x) :- scan{at: t}, x = range(0, 512).\n";
    Deployment program = fleet.deploy("many", many + "n(t) :- scan{at: t, status: \"odd\"}.");
    fleet.scan("p", "d000", 1_000, "arrive");
    fleet.close(5, "d000");
    fleet.settle();
    String full = fleet.events("t0", program, Optional.empty()).getLast().cursor();
    assertThat(full).hasSizeLessThan(6_000);
    assertThat(rowsOf(fleet.events("t1", program, Optional.of(full)))).isEmpty();

    fleet.scan("p", "d000", 2_000, "odd");
    fleet.settle();
    assertThat(rowsOf(fleet.events("t1", program, Optional.of(full))))
        .containsExactly(List.of(2_000L));
    assertThat(fleet.events("t0", program, Optional.empty()).getLast().cursor())
        .hasSizeLessThan(100);
  }

  @Test
  void evidenceNamesANewDepotAtANodeThatIsCutOffFromTheCatalog() {
    var fleet = new ScriptedFleet(1, 3, 1);
    Deployment missing = fleet.deploy("missing", example("missing"));
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d000");
    fleet.catalog.setCutOff("t2", true);
    fleet.catalog.apply(new Change.AddSite("d001", site("d001"), "a hash"));
    fleet.startDepot("d001");
    fleet.scan("other", "d001", 2 * HOUR, "delivered");
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.settle();
    var alert = (Tally.Answer) fleet.events("t2", missing, Optional.empty()).getFirst();

    assertThat(fleet.tally("t2").node().evidence(alert.seal().orElseThrow()))
        .isEqualTo(
            new Tally.Marks(
                List.of(
                    new Tally.Witness("d000", "scan", new Mark(30 * HOUR, 1)),
                    new Tally.Witness("d001", "scan", new Mark(30 * HOUR, 1)))));
  }

  @Test
  void evidenceIsNotShortOfANewDepotWhenAnAnswerOvertakesItsClose() {
    var fleet = new ScriptedFleet(1, 3, 1);
    Deployment missing = fleet.deploy("missing", example("missing"));
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d000");
    fleet.catalog.setCutOff("t2", true);
    Runnable mend =
        fleet
            .world
            .network()
            .lose(
                message ->
                    message.to().equals("t2")
                        && message.topic() == Topic.FLOW
                        && LinkText.describe(message.topic(), message.body())
                            .contains("Evidence[depot=d001"));
    fleet.catalog.apply(new Change.AddSite("d001", site("d001"), "a hash"));
    fleet.startDepot("d001");
    fleet.close(30 * HOUR, "d001");
    fleet.settle();
    // Asking for evidence that it lacks makes the twins send d001's close ahead of any answer.
    fleet.tally("t0").call(node -> node.evidence(sealOfAnotherFleet()));
    fleet.world.run(15_000);
    fleet.close(30 * HOUR, "d000");
    fleet.settle();
    String seal =
        ((Tally.Answer) fleet.events("t2", missing, Optional.empty()).getFirst())
            .seal()
            .orElseThrow();

    // The answer has brought that close again, with those of all depots.
    var whole =
        new Tally.Marks(
            List.of(
                new Tally.Witness("d000", "scan", new Mark(30 * HOUR, 1)),
                new Tally.Witness("d001", "scan", new Mark(30 * HOUR, 0))));
    assertThat(fleet.tally("t2").node().evidence(seal)).isEqualTo(whole);
    mend.run();
    fleet.settle();
    assertThat(fleet.tally("t2").node().evidence(seal)).isEqualTo(whole);
  }

  private static String sealOfAnotherFleet() {
    var other = new ScriptedFleet(1, 1, 1);
    Deployment missing = other.deploy("missing", example("missing"));
    other.scan("lost", "d000", 1, "arrive");
    other.close(30 * HOUR, "d000");
    other.settle();
    return ((Tally.Answer) other.events("t0", missing, Optional.empty()).getFirst())
        .seal()
        .orElseThrow();
  }

  private static long progress(ScriptedFleet fleet, Deployment program) {
    return fleet.events("t0", program, Optional.empty()).stream()
        .mapToLong(event -> event instanceof Tally.Progress told ? told.through() : Time.NEVER)
        .max()
        .orElse(Time.NEVER);
  }
}
