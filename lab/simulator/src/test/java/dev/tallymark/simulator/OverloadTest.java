package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.node.link.Pace;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Reply;
import dev.tallymark.simulator.Mutant.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A twin that has more than it can do. Here work takes time, and the limits are small. */
class OverloadTest {
  private static final String SCENE = "simulator/OverloadTest$Scene#catchUp";
  private static final String HEAVY = "simulator/OverloadTest$Scene#oneHeavyProgram";
  private static final String STORED = "simulator/OverloadTest$Scene#aHeavyReaderOfStoredRows";

  private static final String OBSTRUCTS = "simulator/OverloadTest$Scene#oneSlowProgram";
  private static final String STAGED = "simulator/OverloadTest$Scene#aSlowLaterStage";

  private static final String LONG_PASS = "simulator/OverloadTest$Scene#aLongPass";

  private static final Edit NO_OBSTRUCTORS =
      new Edit("tally/twin/ProgramBudgets", "lacksRoom ? busy : List.of()", "List.of()");

  private static final List<Edit> SLOW =
      List.of(
          new Edit("node/RunawayGuard", "SLICE = 8_000;", "SLICE = 100;"),
          new Edit(
              "tally/twin/RunQueue", "QUICK_WORK_A_TURN = 24_000;", "QUICK_WORK_A_TURN = 1_200;"),
          new Edit("tally/twin/Twin", "more ? 0 : CROWDED_MILLIS", "more ? 5 : CROWDED_MILLIS"),
          new Edit("tally/twin/DepotIntake", "MAX_BACKLOG = 100_000;", "MAX_BACKLOG = 1_000;"),
          new Edit("tally/twin/ProgramBudgets", "RESTS = 10_000_000;", "RESTS = 10_000;"));

  @Test
  void itSlowsThePackAsAWholeAndRecovers() throws Exception {
    assertThat(new MutatedSystem(SLOW, List.of(SCENE)).test(SCENE)).isEmpty();
  }

  @Test
  void holdingEveryProgramThatIsBehindIsNoticed() throws Exception {
    var edits = new ArrayList<>(SLOW);
    edits.add(new Edit("tally/twin/ProgramBudgets", "> WORK_BETWEEN_RESTS", "> 0"));
    assertThat(new MutatedSystem(edits, List.of(SCENE)).test(SCENE).orElseThrow())
        .contains("programs held");
  }

  @Test
  void aProgramThatNeverRestsIsHeldAloneUntilItDoes() throws Exception {
    var edits = new ArrayList<>(SLOW);
    edits.add(NO_OBSTRUCTORS);
    assertThat(new MutatedSystem(edits, List.of(HEAVY)).test(HEAVY)).isEmpty();
  }

  @Test
  void whatADepotHasDerivedForAHeldProgramWaitsAtTheDepot() throws Exception {
    String scene = "simulator/OverloadTest$Burst#oneLargeClose";
    var edits = new ArrayList<>(SLOW);
    edits.add(new Edit("tally/twin/ProgramBudgets", "> WORK_BETWEEN_RESTS", "> 0"));
    // The node keeps 3 MiB for input that waits, and a tuple has 1 KB.
    edits.add(
        new Edit(
            "engine/run/StageEngine",
            "inbox.add(addressed(relation, tuple));",
            """
            inbox.add(addressed(relation, tuple));
            if (inbox.size() > 3_000) throw new AssertionError("tuples pile up");
            """));
    assertThat(new MutatedSystem(edits, List.of(scene)).test(scene)).isEmpty();

    edits.add(new Edit("tally/twin/DepotIntake", "queued <= maxQueued", "true"));
    assertThat(new MutatedSystem(edits, List.of(scene)).test(scene)).contains("tuples pile up");
  }

  @Test
  void holdingNoProgramIsNoticed() throws Exception {
    var edits = new ArrayList<>(SLOW);
    edits.add(new Edit("tally/twin/ProgramBudgets", "> WORK_BETWEEN_RESTS", "< 0"));
    edits.add(NO_OBSTRUCTORS);
    assertThat(new MutatedSystem(edits, List.of(HEAVY)).test(HEAVY).orElseThrow())
        .contains("programs held");
  }

  @Test
  void aReaderOfStoredRowsIsHeldByItsTwinAloneAndGoesOnOnceItHasRested() throws Exception {
    var edits = new ArrayList<>(SLOW);
    edits.add(new Edit("tally/twin/ProgramBudgets", "> WORK_BETWEEN_RESTS", "> 0"));
    assertThat(new MutatedSystem(edits, List.of(STORED)).test(STORED)).isEmpty();

    edits.add(new Edit("tally/twin/ProgramCuts", "heldAt.keySet().retainAll(held)", "false"));
    assertThat(new MutatedSystem(edits, List.of(STORED)).test(STORED).orElseThrow())
        .contains("answers at last");
  }

  @Test
  void aProgramThatIsSlowWithinItsBudgetDoesNotStopTheOthers() throws Exception {
    var edits = slowWithinBudget();
    assertThat(new MutatedSystem(edits, List.of(OBSTRUCTS)).test(OBSTRUCTS)).isEmpty();

    edits.add(NO_OBSTRUCTORS);
    assertThat(new MutatedSystem(edits, List.of(OBSTRUCTS)).test(OBSTRUCTS).orElseThrow())
        .contains("the light program's progress");
  }

  @Test
  void whatOtherShardsSendToASlowProgramDoesNotStopTheDepots() throws Exception {
    var edits = slowWithinBudget();
    assertThat(new MutatedSystem(edits, List.of(STAGED)).test(STAGED)).isEmpty();

    edits.add(new Edit("tally/twin/Evaluation", "return depotBacklog;", "return backlog();"));
    assertThat(new MutatedSystem(edits, List.of(STAGED)).test(STAGED).orElseThrow())
        .contains("the light program's progress");
  }

  @Test
  void aPassThatHasRowsInEveryTurnStillMovesItsReaders() throws Exception {
    var edits =
        new ArrayList<>(
            List.of(
                new Edit("node/link/Packer", "BODY_BYTES = 32 << 10;", "BODY_BYTES = 1;"),
                new Edit("depot/feed/HistoryJob", "FACTS_A_PIECE = 4_096;", "FACTS_A_PIECE = 1;"),
                new Edit("tally/twin/RowPass", "MESSAGES_A_TURN = 4_096;", "MESSAGES_A_TURN = 3;"),
                new Edit("tally/twin/HistoryShare", "SAVED_MILLIS = 256;", "SAVED_MILLIS = 1;"),
                new Edit(
                    "tally/twin/Twin",
                    "turn = new Alarm(host.clock(), this::turn);",
                    "var slow = new Alarm(host.clock(), this::turn);"
                        + " turn = new Alarm(host.clock(), () -> slow.within(20));")));
    assertThat(new MutatedSystem(edits, List.of(LONG_PASS)).test(LONG_PASS)).isEmpty();

    edits.add(new Edit("tally/twin/ProgramCuts", "rows.releaseHistory();", ""));
    edits.add(
        new Edit(
            "tally/twin/ProgramCuts",
            "releasedHistory = true;",
            "context.rows().releaseHistory(); releasedHistory = true;"));
    assertThat(new MutatedSystem(edits, List.of(LONG_PASS)).test(LONG_PASS).orElseThrow())
        .contains("steps of progress");
  }

  /** As when every step waits for the disk. */
  private static List<Edit> slowWithinBudget() {
    return new ArrayList<>(SLOW.subList(0, SLOW.size() - 1));
  }

  static final class Scene {
    private static final int PROGRAMS = 40;
    private static final int PARCELS = 200;
    private static final String SEEN =
        ".decl seen(p: symbol)\n.output seen\nseen(p) :- scan{parcel: p}.";
    private static final String PAIRS =
        """
        .decl first(p: symbol)
        .output first
        first(p) :- scan{parcel: p, at: t}, scan{parcel: q, at: t}, strlen(cat(p, q)) = 6.
        """;

    private static final String PAIRS_AFTER_A_JOIN =
        """
        .decl again(p: symbol, at: time)
        again(p, u) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t <= u, u <= t + 1m.
        .decl first(p: symbol)
        .output first
        first(p) :- again(p, t), again(q, t), strlen(cat(p, q)) = 6.
        """;

    private ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
    private final List<Reply.Ack> acks = new ArrayList<>();
    private int rounds;

    void catchUp() {
      for (int i = 0; i < PROGRAMS; i++) {
        fleet.catalog.apply(new Change.AddProgram("p" + i, SEEN, 0, true));
      }
      fleet.settle();
      fleet.world.network().tap(message -> hear(message.from(), message.topic(), message.body()));
      // So all answers must come from the twin that is watched.
      fleet.tally("t1").crash();

      fleet.tally("t0").pause();
      load();
      fleet.tally("t0").resume();
      recover();

      fleet.tally("t0").crash();
      load();
      fleet.tally("t0").start();
      recover();
    }

    void oneHeavyProgram() {
      Deployment light = fleet.deploy("light", SEEN);
      Deployment heavy = fleet.deploy("heavy", PAIRS);
      fleet.world.network().tap(message -> hear(message.from(), message.topic(), message.body()));
      fleet.tally("t1").crash();
      for (int i = 0; i < 8; i++) {
        load();
        fleet.world.run(200);
      }
      assertThat(acks.stream().flatMap(ack -> Pace.decode(ack.terms()).held().stream()).distinct())
          .as("programs held")
          .containsExactly(heavy.id());
      assertThat(answerCount(light)).as("the light program's answers").isEqualTo(rounds * PARCELS);
      assertThat(answerCount(heavy)).as("the heavy one's, so far").isLessThan(rounds * 10);

      fleet.world.run(120_000);
      assertThat(Pace.decode(acks.getLast().terms()).held()).as("held at last").isEmpty();
      assertThat(answerCount(heavy)).as("the heavy one's, at last").isEqualTo(rounds * 10);
    }

    void aLongPass() {
      for (int hour = 1; hour <= 300; hour++) {
        fleet.scan("p" + hour, "d000", hour * HOUR, "arrive");
        fleet.scan("q" + hour, "d001", hour * HOUR, "arrive");
        fleet.close(hour * HOUR, "d000", "d001");
      }
      fleet.tally("t1").crash();
      fleet.catalog.apply(
          new Change.AddProgram("missing", ScriptedFleet.example("missing"), 0, true));
      Deployment missing = fleet.catalog.fleet().programs().firstEntry().getValue();
      var steps = new TreeSet<Long>();
      for (int look = 0; look < 100; look++) {
        fleet.world.run(200);
        steps.add(fleet.progressOf("t0", missing));
      }
      assertThat(steps).as("steps of progress").hasSizeGreaterThan(25).contains(300 * HOUR);
    }

    void oneSlowProgram() {
      keepsUpBeside(PAIRS, 30, 1_500);
    }

    void aSlowLaterStage() {
      fleet = new ScriptedFleet(2, 1, 2);
      keepsUpBeside(PAIRS_AFTER_A_JOIN, 1, 200);
    }

    private void keepsUpBeside(String source, int loadsAtOnce, long withinMillis) {
      Deployment light = fleet.deploy("light", SEEN);
      Deployment slow = fleet.deploy("slow", source);
      while (rounds < 30) {
        for (int i = 0; i < loadsAtOnce; i++) {
          load();
        }
        fleet.world.run(withinMillis);
        assertThat(fleet.progressOf("t0", light))
            .as("the light program's progress")
            .isEqualTo(rounds * HOUR);
      }
      assertThat(fleet.progressOf("t0", slow))
          .as("the slow one's, so far")
          .isLessThan(rounds * HOUR);
      fleet.world.run(300_000);
      assertThat(answerCount(slow)).as("the slow one's answers").isEqualTo(90);
    }

    void aHeavyReaderOfStoredRows() {
      Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
      fleet.world.network().tap(message -> hear(message.from(), message.topic(), message.body()));
      fleet.tally("t1").crash();
      for (int i = 0; i < 20; i++) {
        load();
      }
      for (int close = 0; close < 20; close++) {
        fleet.close(40 * HOUR + close, "d000", "d001");
      }
      fleet.world.run(30_000);
      fleet.close(50 * HOUR, "d000", "d001");
      fleet.world.run(30_000);

      assertThat(acks).as("terms").allMatch(ack -> ack.terms().length == 0);
      assertThat(answerCount(missing)).as("answers at last").isEqualTo(rounds * PARCELS);
    }

    private int answerCount(Deployment program) {
      return ScriptedFleet.rowsOf(fleet.events("t0", program, Optional.empty())).size();
    }

    /** It goes on for a while as the twin catches up. */
    private void recover() {
      acks.clear();
      for (int i = 0; i < 5; i++) {
        fleet.world.run(100);
        load();
      }
      fleet.world.run(30_000);
      assertThat(acks.stream().mapToInt(ack -> Pace.decode(ack.terms()).held().size()).max())
          .as("programs held")
          .hasValue(0);
      assertThat(acks).as("credit withheld").anyMatch(ack -> !ack.credit());
      assertThat(acks.getLast().credit()).as("credit at last").isTrue();
      for (Deployment program : fleet.catalog.fleet().programs().values()) {
        assertThat(answerCount(program)).isEqualTo(rounds * PARCELS);
      }
    }

    private void load() {
      rounds++;
      List<String> parcels = IntStream.range(0, PARCELS).mapToObj(i -> rounds + "/" + i).toList();
      fleet.scans(parcels, "d00" + rounds % 2, rounds * HOUR, "arrive");
      fleet.close(rounds * HOUR, "d000", "d001");
    }

    private void hear(String from, Topic topic, byte[] body) {
      var in = new In(body);
      if (from.equals("t0")
          && topic == Topic.FLOW_REPLY
          && Route.read(in).from() == Route.DEPOT
          && Reply.read(in) instanceof Reply.Ack ack) {
        acks.add(ack);
      }
    }
  }

  /** The depot decides all its candidates at one close, and they would not fit the twin's heap. */
  static final class Burst {
    void oneLargeClose() {
      var fleet = new ScriptedFleet(1, 1, 1, Quotas.DEFAULT, _ -> 15L << 20);
      Deployment stuck =
          fleet.deploy(
              "stuck",
              """
              .decl stuck(parcel: symbol, status: symbol) .output stuck
              stuck(p, s) :- scan{parcel: p, depot: d, at: t, status: s},
                !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + 1h }.
              """);
      for (int first = 0; first < 15_000; first += 500) {
        var parcels = IntStream.range(first, first + 500).mapToObj(i -> "P" + i).toList();
        fleet.scans(parcels, "d000", HOUR, "a long status ".repeat(70));
      }
      fleet.settle();
      fleet.close(5 * HOUR, "d000");
      fleet.world.run(120_000);

      assertThat(fleet.tally("t0").node().suspended(stuck)).isEmpty();
      assertThat(fleet.answers("t0", stuck).size()).isEqualTo(15_000);
    }
  }
}
