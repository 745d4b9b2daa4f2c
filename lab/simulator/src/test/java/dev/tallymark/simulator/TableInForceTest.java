package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.Reviser.tooLate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.view.SiteReports;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** No answer comes from a table that is not in force, and no table rewrites the past (W5). */
class TableInForceTest {
  private static final long FIRST_CLOCK = -LookBack.LAST_CLOCK;
  private static final String NAMED =
      ".decl named(region: symbol)\n.output named\nnamed(r) :- region(_, r).\n";

  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);
  private final Reviser admin = new Reviser(fleet, "t0");

  @Test
  void aTableThatIsScheduledGivesNothingAndCanBeCorrected() {
    admin.putRegion("north");
    Deployment program = admin.deploy("named", NAMED);
    assertThat(admin.putRegion("typo", 1_000)).isEqualTo(done(1_000, "named"));
    fleet.close(999, "d000", "d001");
    fleet.settle();
    assertThat(admin.rowsAt("t2", program)).containsExactly("north v1");

    assertThat(admin.putRegion("west", 1_000)).isEqualTo(done(1_000, "named"));
    fleet.close(2_000, "d000", "d001");
    fleet.settle();

    assertThat(admin.rowsAt("t2", program)).containsExactly("north v1", "west v3");
  }

  @Test
  void whatWaitsForItsTableOutlivesARestartAndIsCopied() {
    admin.putRegion("north");
    Deployment program = admin.deploy("named", NAMED);
    admin.putRegion("west", 1_000);
    // Long enough for the twins to drop what every node has saved.
    fleet.world.run(120_000);
    fleet.tally("t1").powerCut();
    fleet.tally("t1").start();
    fleet.wipeAndStart("t2");
    fleet.world.run(30_000);

    fleet.close(2_000, "d000", "d001");
    fleet.settle();

    for (String node : List.of("t0", "t1", "t2")) {
      assertThat(admin.rowsAt(node, program)).containsExactly("north v1", "west v2");
    }
  }

  @Test
  void underAWallClockATableIsInForceAtItsTimeThoughNothingIsClosed() {
    var wall = new ClosingClock(1, OptionalLong.of(60_000));
    List.of("d000", "d001").forEach(one -> fleet.catalog.apply(new Change.ReportClock(one, wall)));
    admin.putRegion("north");
    Deployment program = admin.deploy("named", NAMED);
    long from = fleet.world.wallMillis() + 30_000;
    admin.putRegion("west", from);
    fleet.world.run(15_000);
    assertThat(admin.rowsAt("t2", program)).containsExactly("north v1");

    fleet.world.run(15_000);

    assertThat(admin.rowsAt("t2", program)).containsExactly("north v1", "west v2");
    assertThat(admin.putRegion("east", from)).isEqualTo(tooLate("named", from + 1));
  }

  @Test
  void aNodeWhoseClockIsFastGivesNothingOfAScheduledTable() {
    var wall = new ClosingClock(1, OptionalLong.of(60_000));
    List.of("d000", "d001").forEach(one -> fleet.catalog.apply(new Change.ReportClock(one, wall)));
    admin.putRegion("north");
    Deployment program = admin.deploy("named", NAMED);
    long from = fleet.world.wallMillis() + 60_000;
    admin.putRegion("typo", from);
    fleet.tally("t2").jumpClock(ScriptedFleet.HOUR);
    fleet.settle();
    assertThat(admin.rowsAt("t2", program)).containsExactly("north v1");

    assertThat(admin.putRegion("west", from)).isEqualTo(done(from, "named"));
    fleet.world.run(60_000);
    assertThat(admin.rowsAt("t2", program)).containsExactly("north v1", "west v3");
  }

  @Test
  void norDoesItTakeItsOwnClockForNow() {
    fleet.world.run(15_000);
    fleet.tally("t2").jumpClock(ScriptedFleet.HOUR);
    long now = fleet.world.wallMillis();

    assertThat(fleet.tally("t2").node().timeOfDay(now + ScriptedFleet.HOUR).orElseThrow())
        .isBetween(now - 250, now);
    assertThat(fleet.tally("t0").node().timeOfDay(now)).hasValue(now);
  }

  @Test
  void norBeforeItHasHeardASite() {
    fleet.world.run(15_000);
    Runnable mend = fleet.world.network().lose(message -> message.topic() == Topic.SITE);
    fleet.tally("t2").crash();
    fleet.tally("t2").start();
    fleet.world.run(15_000);
    assertThat(fleet.tally("t2").node().timeOfDay(fleet.world.wallMillis())).isEmpty();

    mend.run();
    fleet.world.run(6_000);
    assertThat(fleet.tally("t2").node().timeOfDay(fleet.world.wallMillis())).isPresent();
  }

  @Test
  void norBeforeAnySiteHasServed() {
    var world = new World(1);
    var catalog = new FakeCatalog(world, fleet.genesis());
    var reports = world.start("t0", host -> new SiteReports(host, catalog.at(host)));
    world.run(15_000);

    assertThat(reports.node().mayYetTellTime()).isTrue();
  }

  /** Seeds 70160, 303758, 1300958 and 1307472. */
  @Test
  void aFirstVersionThatHasAnsweredIsInForceForSomeTime() {
    admin.putRegion("north");
    Deployment program = admin.deploy("named", NAMED);

    assertThat(admin.putRegion("west", Time.NEVER)).isEqualTo(tooLate("named", FIRST_CLOCK));
    assertThat(admin.putRegion("west")).isEqualTo(done(FIRST_CLOCK, "named"));

    assertThat(admin.rowsAt("t2", program)).containsExactly("north v1", "west v2");
    assertThat(admin.rowsAt("t2", admin.deploy("again", NAMED)))
        .containsExactly("north v1", "west v2");
  }

  @Test
  void aProgramThatStartsLaterGivesNothingOfATableThatEndsBeforeThat() {
    admin.putRegion("north");
    Deployment program = admin.deploy("named", NAMED, new StartPoint(1_000, OptionalLong.empty()));
    assertThat(admin.rowsAt("t2", program)).isEmpty();

    assertThat(admin.putRegion("west", 500)).isEqualTo(done(500, "named"));
    fleet.close(1_000, "d000", "d001");
    fleet.settle();

    assertThat(admin.rowsAt("t2", program)).containsExactly("west v2");
    assertThat(admin.putRegion("east", 1_000)).isEqualTo(tooLate("named", 1_001));
  }

  @Test
  void aTableThatNoProgramReadsDoesNotBeginInTheClosedPast() {
    fleet.close(500, "d000");
    fleet.close(700, "d001");

    assertThat(admin.putRegion("north", 699)).isEqualTo(new ReplaceOutcome.Closed(700));
    assertThat(admin.putRegion("north")).isEqualTo(done(700));
  }

  /** Played traffic may run ahead of the time of day. */
  @Test
  void aDepotThatHasLeftDoesNotOpenThePastOfTheOthers() {
    long closed = fleet.world.wallMillis() + 100 * ScriptedFleet.HOUR;
    fleet.close(closed, "d000");
    fleet.close(Time.FOR_EVER, "d001");

    assertThat(admin.putRegion("north")).isEqualTo(done(closed));
  }

  @Test
  void aDepotThatHasClosedAheadDoesNotPutATableOff() {
    fleet.close(500, "d000");
    fleet.closeAhead(900_000, "d001");

    assertThat(admin.putRegion("north")).isEqualTo(done(500));
  }

  @Test
  void noTableIsTakenWhileMostDepotsCannotSayWhatTheyHaveClosed() {
    fleet.close(500, "d000", "d001");
    fleet.world.network().isolate(ScriptedFleet.site("d000"));
    fleet.world.network().isolate(ScriptedFleet.site("d001"));

    assertThat(admin.putRegion("north")).isEqualTo(new ReplaceOutcome.TooFewDepots());
  }
}
