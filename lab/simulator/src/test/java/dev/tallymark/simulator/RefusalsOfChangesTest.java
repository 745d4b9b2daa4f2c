package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Each refusal or suspension names its program and a remedy, and that remedy then succeeds. */
class RefusalsOfChangesTest {
  private static final long DAY = 24 * HOUR;
  private static final String QUIET =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- scan{parcel: p, depot: d, at: t, status: "%s"}, !region(d, "exempt"),
              !{ scan{parcel: p, at: u}, t < u, u <= t + %s }.
      """;
  private static final String OVERDUE =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- scan{parcel: p, depot: d, at: t, status: "pickup", due: e}, !region(d, "exempt"),
              !{ scan{parcel: p, depot: d, at: u, status: "%s"}, t < u, u <= e }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(3, 3, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void anEditThatIsPutOff() {
    Deployment program = ann.deploy("p", Reviser.hits("arrive"));
    close(HOUR);
    ann.replace(program, Reviser.hits("depart"), 3 * HOUR);

    assertRefused(ann.replace(program, Reviser.hits("depart"), 6 * HOUR), "restore the version");
    assertDone(ann.replace(program, Reviser.hits("arrive")));
    assertDone(ann.replace(program, Reviser.hits("depart"), 6 * HOUR));

    fleet.scan("early", "d000", 4 * HOUR, "depart");
    fleet.scan("due", "d000", 7 * HOUR, "depart");
    close(8 * HOUR);
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("due", 7 * HOUR));
  }

  @Test
  @KnownBug("an edit with a later start")
  void whichShouldJustOverrideTheEarlierOne() {
    Deployment program = ann.deploy("p", Reviser.hits("arrive"));
    close(HOUR);
    ann.replace(program, Reviser.hits("depart"), 3 * HOUR);

    assertThat(ann.replace(program, Reviser.hits("depart"), 6 * HOUR))
        .as("an edit with a later start")
        .isEqualTo(Reviser.done(6 * HOUR, "p"));
  }

  @Test
  void anEditWhileASiteIsSilentThatIsThenWrittenOff() {
    Deployment program = ann.deploy("p", QUIET.formatted("arrive", "1d"));
    Deployment untouched = ann.deploy("untouched", QUIET.formatted("arrive", "1d"));
    fleet.scan("seen again", "d000", 20 * HOUR, "arrive");
    fleet.scan("seen again", "d001", 25 * HOUR, "done");
    close(40 * HOUR);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    String edited =
        QUIET.formatted("arrive", "1d").replace("at: u}", "at: u, route: r}, r != \"test\"");
    assertDone(ann.replace(program, edited));

    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(30_000);
    fleet.close(72 * HOUR, "d000", "d002");
    fleet.world.run(30_000);
    assertThat(fleet.answers("t0", program)).isEmpty();
    assertThat(ann.progressAt("t0", untouched)).isEqualTo(72 * HOUR);
    assertThat(fleet.tally("t0").node().suspended(ann.now("p")).orElseThrow())
        .contains("d001", "`handover=false` and a `start`");

    assertDone(ann.replaceWithoutHandover(program, edited, OptionalLong.of(72 * HOUR)));
    fleet.scan("lost", "d000", 73 * HOUR, "arrive");
    fleet.close(100 * HOUR, "d000", "d002");
    fleet.world.run(30_000);
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("lost"));
  }

  @Test
  void aFinishedPickupThatWasDueNextYearAtItsDepot() {
    Deployment program = ann.deploy("p", OVERDUE.formatted("depart"));
    fleet.dueScans(List.of("P"), "d000", HOUR, "pickup", 365 * DAY);
    fleet.scan("P", "d000", 2 * HOUR, "depart");
    keepFactsFor(2 * DAY, 5 * DAY);

    assertRefused(ann.replace(program, OVERDUE.formatted("loaded")), "handover=false");
    assertDone(
        ann.replaceWithoutHandover(program, OVERDUE.formatted("loaded"), OptionalLong.empty()));
    close(6 * DAY);
    assertDone(ann.putRegion("north"));
  }

  @Test
  @KnownBug("an edit with no wait open")
  void butAFinishedPickupShouldNeedNoRemedy() {
    Deployment program = ann.deploy("p", OVERDUE.formatted("depart"));
    fleet.dueScans(List.of("P"), "d000", HOUR, "pickup", 365 * DAY);
    fleet.scan("P", "d000", 2 * HOUR, "depart");
    keepFactsFor(2 * DAY, 5 * DAY);

    assertThat(ann.replace(program, OVERDUE.formatted("loaded")))
        .as("an edit with no wait open")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void aRetiredDepotsDistantDeadline() {
    Deployment program = ann.deploy("p", OVERDUE.formatted("depart"));
    fleet.dueScans(List.of("P"), "d001", HOUR, "pickup", 365 * DAY);
    fleet.close(2 * HOUR, "d000", "d002");
    fleet.close(Time.FOR_EVER, "d001");
    fleet.world.run(20_000);

    assertThat(ann.putRegion("north"))
        .isInstanceOfSatisfying(
            ReplaceOutcome.FarAhead.class, it -> assertThat(it.reached()).containsOnlyKeys("p"));
    fleet.catalog.apply(new Change.RemoveProgram(program.origin()));
    assertDone(ann.putRegion("north"));
    ann.deploy("p", OVERDUE.formatted("depart"), StartPoint.hidingBefore(2 * HOUR));
    fleet.world.run(20_000);
    assertDone(ann.putRegion("south"));
  }

  @Test
  void aTableWhileANodeCopiesTheAnswersOfASuspendedReader() {
    List.of(0, 100, 300, 600, 1_000).forEach(RefusalsOfChangesTest::putATableAfterANodeIsEmptied);
  }

  private static void putATableAfterANodeIsEmptied(int millisAfterItsStart) {
    var small = new ScriptedFleet(1, 3, 1);
    var admin = new Reviser(small, "t0");
    admin.deploy(
        "p", QUIET.formatted("arrive", "2h").replace("!region(d, \"exempt\")", "region(d, _)"));
    small.scan("old", "d000", HOUR, "arrive");
    small.close(10 * HOUR, "d000");
    admin.putRegion("north");
    small.scan("P", "d000", 99 * HOUR, "arrive");
    small.close(100 * HOUR, "d000");
    small.world.run(20_000);
    small.catalog.apply(new Change.Retain(OptionalLong.of(50 * HOUR), OptionalLong.empty()));
    small.catalog.apply(new Change.Expire(50 * HOUR, 50 * HOUR));
    small.settle();
    for (String node : List.of("t0", "t1")) {
      small.tally(node).watchWith(VerdictTest.Lifting.of(admin.now("p")));
      small.tally(node).crash();
      small.tally(node).start();
    }
    small.world.run(8_000);
    small.tally("t2").wipe();
    small.tally("t2").start();
    small.world.run(millisAfterItsStart);

    ReplaceOutcome outcome = admin.putRegion("south", 105 * HOUR);
    if (outcome instanceof ReplaceOutcome.Unsure) {
      small.world.run(10_000);
      outcome = admin.putRegion("south", 105 * HOUR);
    }
    assertThat(outcome)
        .isInstanceOfSatisfying(
            ReplaceOutcome.Done.class, done -> assertThat(done.warnings()).isEmpty());
  }

  @Test
  void aTableWhoseReaderLooksBackFurtherThanFactsAreKept() {
    String dated =
        QUIET
            .formatted("arrive", "3d")
            .replace("o(p)", "o(p, t)")
            .replace("symbol", "symbol, at: time");
    Deployment program = ann.deploy("p", dated);
    fleet.scan("old", "d000", HOUR, "arrive");
    fleet.scan("open", "d000", 3 * DAY - HOUR, "arrive");
    keepFactsFor(2 * DAY, 5 * DAY);

    assertRefused(ann.putRegion("north"), "as that of %d is".formatted(6 * DAY));
    assertDone(ann.putRegion("north", 6 * DAY));
    close(7 * DAY);
    assertThat(fleet.answers("t0", program)).map(List::getFirst).containsExactly("old", "open");
  }

  @Test
  void aTableLateInTheWeekOfAWeeklyReport() {
    Deployment program =
        ann.deploy(
            "p",
            """
            .decl o(week: time, scans: number) .output o
            o(w, n) :- tick(7d, w), !region("d000", "exempt"), n = count : { scan{at: u}, w <= u, u < w + 7d }, n > 0.
            """);
    fleet.scan("P", "d000", 7 * DAY + HOUR, "arrive");
    keepFactsFor(3 * DAY, 12 * DAY);

    Matcher time = Pattern.compile("as that of (\\d+)").matcher(ann.putRegion("west").toString());
    assertThat(time.find()).isTrue();
    assertDone(ann.putRegion("west", Long.parseLong(time.group(1))));
    close(22 * DAY);
    assertThat(fleet.answers("t0", program)).containsExactly(List.of(7 * DAY, 1L));
  }

  @Test
  @KnownBug("a table beside that reader")
  void butItShouldNotPutTheTableOffForTheOthers() {
    ann.deploy("p", QUIET.formatted("arrive", "3d"));
    fleet.scan("old", "d000", HOUR, "arrive");
    keepFactsFor(2 * DAY, 5 * DAY);

    assertThat(ann.putRegion("north"))
        .as("a table beside that reader")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void anEditThatLooksBackFurtherThanFactsAreKept() {
    Deployment program = ann.deploy("p", QUIET.formatted("arrive", "1d"));
    fleet.scan("old", "d000", HOUR, "arrive");
    keepFactsFor(2 * DAY, 5 * DAY);

    assertRefused(ann.replace(program, QUIET.formatted("arrive", "3d")), "a later time");
    assertDone(ann.replace(program, QUIET.formatted("arrive", "3d"), 6 * DAY));
  }

  private void keepFactsFor(long millis, long now) {
    close(now);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(millis), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(now - millis, millis));
    fleet.world.run(20_000);
  }

  private void close(long time) {
    fleet.close(time, "d000", "d001", "d002");
    fleet.world.run(20_000);
  }

  private static void assertRefused(ReplaceOutcome outcome, String remedy) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            ReplaceOutcome.CannotStart.class,
            refusal -> assertThat(refusal.reasons().get("p")).contains(remedy));
  }

  private static void assertDone(ReplaceOutcome outcome) {
    assertThat(outcome).isInstanceOf(ReplaceOutcome.Done.class);
  }
}
