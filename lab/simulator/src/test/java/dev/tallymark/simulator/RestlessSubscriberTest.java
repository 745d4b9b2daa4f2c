package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A subscriber changes nodes more often than a burst of answers with one time takes to read. */
class RestlessSubscriberTest {
  private static final int PARCELS = 5_000;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 3, 1);
  private final Set<List<Object>> rows = new HashSet<>();
  private Optional<String> cursor = Optional.empty();
  private long progress;

  @Test
  void itGetsThroughAndLosesNothingThoughANodeLosesItsDiskMeanwhile() {
    Deployment seen =
        fleet.deploy("seen", ".decl seen(p: symbol) .output seen seen(p) :- scan{parcel: p}.");
    fleet.scans(IntStream.range(0, PARCELS).mapToObj(i -> "p" + i).toList(), "d000", HOUR, "out");
    fleet.close(HOUR, "d000");
    fleet.settle();

    for (int turn = 0; turn < 60 && progress < HOUR; turn++) {
      readSome("t" + turn % 3, seen);
      if (turn == 10) {
        fleet.wipeAndStart("t0");
        fleet.world.run(30_000);
      }
    }

    assertThat(progress).isEqualTo(HOUR);
    assertThat(rows.size()).isEqualTo(PARCELS);
  }

  /** A position in one log then means nothing in the other. */
  @Test
  void itGetsThroughBetweenNodesThatGotTheirAnswersInOtherOrders() {
    var two = new ScriptedFleet(2, 2, 1);
    Deployment seen =
        two.deploy("seen", ".decl seen(p: symbol) .output seen seen(p) :- scan{parcel: p}.");
    Runnable heal = two.world.network().cut(List.of("t1"), List.of("t0", "d000-a", "d000-b"));
    two.scans(IntStream.range(0, PARCELS).mapToObj(i -> "p" + i).toList(), "d000", HOUR, "out");
    two.settle();
    two.scan("first at t1", "d001", HOUR, "out");
    two.settle();
    heal.run();
    two.close(HOUR, "d000", "d001");
    two.settle();

    for (int turn = 0; turn < 60 && progress < HOUR; turn++) {
      readSome(two, "t" + turn % 2, seen);
    }

    assertThat(progress).isEqualTo(HOUR);
    assertThat(rows.size()).isEqualTo(PARCELS + 1);
  }

  /** Each start gives a log a new name, so more places are visited than a cursor keeps. */
  @Test
  void norDoesItLoseAnythingWhileNodesRestartOrLoseTheirDisksAndAnswersStillCome() {
    Deployment seen =
        fleet.deploy("seen", ".decl seen(p: symbol) .output seen seen(p) :- scan{parcel: p}.");
    var random = new Random(1);
    for (int turn = 0; turn < 25; turn++) {
      String name = "p" + turn + "-";
      String faulty = "t" + random.nextInt(3);
      fleet.tally(faulty).crash();
      fleet.scans(IntStream.range(0, 700).mapToObj(i -> name + i).toList(), "d000", HOUR, "out");
      fleet.tally(faulty).start();
      if (turn % 6 == 5) {
        fleet.wipeAndStart(faulty);
      }
      fleet.world.run(turn % 6 == 5 ? 30_000 : 2_000);
      for (int visit = 0; visit < 3; visit++) {
        readSome("t" + random.nextInt(3), seen);
      }
    }
    fleet.close(HOUR, "d000");
    fleet.settle();
    for (int turn = 0; turn < 200 && progress < HOUR; turn++) {
      readSome("t" + turn % 3, seen);
    }

    assertThat(progress).isEqualTo(HOUR);
    assertThat(rows.size()).isEqualTo(25 * 700);
  }

  /** Its cursors then name that answer, and not every answer has one. */
  @Test
  void itGetsThroughAfterAnAnswerThatRanAheadOfItsProgress() {
    readABurstInConnectionsOf(800);
  }

  @Test
  void alsoWithOneAnswerAConnection() {
    readABurstInConnectionsOf(1);
  }

  @Test
  void andWithAFilterThatDropsThousandsInARow() {
    Deployment seen =
        fleet.deploy("seen", ".decl seen(p: symbol) .output seen seen(p) :- scan{parcel: p}.");
    fleet.scan("ahead", "d000", 2 * HOUR, "out");
    fleet.close(HOUR, "d000");
    fleet.settle();
    readSome("t0", seen);
    for (String kind : List.of("other", "mine")) {
      int count = kind.equals("mine") ? 20 : 1_100;
      fleet.scans(
          IntStream.range(0, count).mapToObj(i -> kind + i).toList(), "d000", 3 * HOUR, "out");
      fleet.settle();
    }

    for (int connection = 0; connection < 20; connection++) {
      Tally.Subscription mine = fleet.tally("t0").node().subscribe(seen, cursor, () -> {});
      mine.select((_, row) -> Values.decode(row).getFirst().toString().startsWith("mine"));
      take(
          Stream.generate(() -> mine.poll(100))
              .limit(100)
              .flatMap(List::stream)
              .filter(Tally.Answer.class::isInstance)
              .limit(1)
              .toList());
      mine.cancel();
    }
    assertThat(rows).hasSize(21).allMatch(row -> !row.getFirst().toString().startsWith("other"));
  }

  private void readABurstInConnectionsOf(int aConnection) {
    Deployment seen =
        fleet.deploy("seen", ".decl seen(p: symbol) .output seen seen(p) :- scan{parcel: p}.");
    fleet.scan("ahead", "d000", 2 * HOUR, "out");
    fleet.close(HOUR, "d000");
    fleet.settle();
    readSome("t0", seen);
    assertThat(progress).isEqualTo(HOUR);
    int burst = 3 * aConnection + 20;
    fleet.scans(IntStream.range(0, burst).mapToObj(i -> "p" + i).toList(), "d000", 3 * HOUR, "out");
    fleet.close(3 * HOUR, "d000");
    fleet.settle();

    for (int read = 0;
        read < 2 * burst + 2 * aConnection && progress < 3 * HOUR;
        read += aConnection) {
      int answers = 0;
      for (Tally.Event event : poll(fleet, "t0", seen, aConnection + 10)) {
        if (answers < aConnection) {
          take(List.of(event));
        }
        answers += event instanceof Tally.Answer ? 1 : 0;
      }
    }

    assertThat(progress).isEqualTo(3 * HOUR);
    assertThat(rows.size()).isEqualTo(burst + 1);
  }

  private void readSome(String node, Deployment program) {
    readSome(fleet, node, program);
  }

  private void readSome(ScriptedFleet of, String node, Deployment program) {
    take(poll(of, node, program, 500));
  }

  private List<Tally.Event> poll(ScriptedFleet of, String node, Deployment program, int enough) {
    Tally.Subscription subscription = of.tally(node).node().subscribe(program, cursor, () -> {});
    var events = new ArrayList<Tally.Event>();
    for (int polls = 0; polls < 1_000 && events.size() < enough; polls++) {
      events.addAll(subscription.poll(100));
    }
    subscription.cancel();
    return events;
  }

  private void take(List<Tally.Event> events) {
    rows.addAll(ScriptedFleet.rowsOf(events));
    for (Tally.Event event : events) {
      cursor = event.cursor().isEmpty() ? cursor : Optional.of(event.cursor());
      progress = event instanceof Tally.Progress told ? told.through() : progress;
    }
  }
}
