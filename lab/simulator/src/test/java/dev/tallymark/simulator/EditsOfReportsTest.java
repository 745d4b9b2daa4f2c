package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An edit leaves no fact uncounted, and counts no group again, unless its author accepts that. */
class EditsOfReportsTest {
  private static final String WINDOWS =
      """
      .decl o(start: time, scans: number) .output o
      o(w, n) :- scan{at: t}, w = %s, n = count : { scan{at: u}, w <= u, u %s }.
      """;
  private static final String HOURLY = WINDOWS.formatted("bucket(t, 1h)", "< w + 1h");
  private static final String DAILY = WINDOWS.formatted("bucket(t, 1d)", "< w + 1d");
  private static final String HIDDEN =
      """
      .decl o(parcel: symbol, scans: number) .output o
      o(p, n) :- scan{parcel: p, at: t, status: "%s"}, x = t + %dh, n = count : { scan{parcel: p, at: u}, t < u, u <= x }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void longerWindowsBeginWhereBothDo() {
    Deployment program = ann.deploy("p", HOURLY);
    IntStream.range(0, 48).forEach(hour -> fleet.scan("P", "d000", hour * HOUR + 1, "arrive"));
    close(10);

    assertThat(ann.replace(program, DAILY)).isEqualTo(Reviser.done(24 * HOUR - 1, "p"));
    assertThat(ann.replace(program, DAILY)).isEqualTo(Reviser.done(24 * HOUR - 1, "p"));
    close(50);

    assertThat(fleet.answers("t1", program)).hasSize(25).contains(List.of(24 * HOUR, 24L));
  }

  @Test
  void alsoUnderALatenessAndByTheCalendar() {
    String weekly =
        WINDOWS.formatted(
            "start_of(t, \"week\", \"Asia/Dubai\")", "<= end_of(w, \"week\", \"Asia/Dubai\")");
    Deployment program = ann.deploy("p", ".late scan 6h\n" + HOURLY);
    close(10);

    // The first Monday of 1970 was its fifth day, and began in Dubai four hours before it did in
    // UTC.
    assertThat(ann.replace(program, weekly)).isEqualTo(Reviser.done((96 - 4 + 6) * HOUR - 1, "p"));
  }

  @Test
  void aStartWithinALongerWindowIsRefusedWithOneThatPasses() {
    Deployment program = ann.deploy("p", HOURLY);
    close(10);

    assertThat(ann.replace(program, DAILY, 12 * HOUR).toString())
        .contains("Give the `start` " + (24 * HOUR - 1));
    assertThat(ann.replace(program, DAILY, 24 * HOUR - 1))
        .isEqualTo(Reviser.done(24 * HOUR - 1, "p"));
  }

  @Test
  void noLongerWindowCatchesUpOnWhatShorterOnesHaveCounted() {
    String ticking =
        ".decl o(start: time, n: number) .output o o(w, n) :- tick(%1$dh, w), n = count : { scan{at: u}, w <= u, u < w + %1$dh }.";
    Deployment program = ann.deploy("p", ticking.formatted(4));
    fleet.scan("P", "d000", 7 * HOUR, "arrive");
    close(9);
    ann.replace(program, ticking.formatted(6));
    close(30);

    assertThat(fleet.answers("t1", program)).filteredOn(row -> row.getLast().equals(1L)).hasSize(1);
  }

  @Test
  void aNewRuleWithItsOwnLabelMayWaitLonger() {
    String rule =
        " o(\"%s\", p, n) :- scan{parcel: p, at: t}, n = count : { scan{parcel: p, at: u}, t < u, u <= t + %dh }.";
    String first =
        ".decl o(kind: symbol, parcel: symbol, n: number) .output o" + rule.formatted("soon", 2);
    Deployment program = ann.deploy("p", first);
    close(10);

    assertThat(ann.replace(program, first + rule.formatted("later", 9)))
        .isEqualTo(Reviser.done(10 * HOUR, "p"));
  }

  @Test
  void shorterWindowsBeginAtOnce() {
    Deployment program = ann.deploy("p", DAILY);
    close(10);

    assertThat(ann.replace(program, HOURLY)).isEqualTo(Reviser.done(10 * HOUR, "p"));
  }

  @Test
  void aHiddenGroupIsCountedAgainOnlyOnRequest() {
    Deployment program = ann.deploy("p", HIDDEN.formatted("arrive", 5));
    close(10);

    assertThat(ann.replace(program, HIDDEN.formatted("arrive", 9)).toString())
        .contains("could get a second", "handover=false");
    assertThat(
            ann.replaceWithoutHandover(
                program, HIDDEN.formatted("arrive", 9), OptionalLong.empty()))
        .isEqualTo(Reviser.done(10 * HOUR, "p"));
  }

  @Test
  void itsOtherEditsPass() {
    Deployment program = ann.deploy("p", HIDDEN.formatted("arrive", 5));
    close(10);
    assertThat(
            ann.replace(program, HIDDEN.formatted("depart", 5).replace("x =", "region(_, _), x =")))
        .isEqualTo(Reviser.done(10 * HOUR, "p"));
    close(20);
    assertThat(ann.replace(program, HIDDEN.formatted("depart", 3)))
        .isEqualTo(Reviser.done(20 * HOUR, "p"));
  }

  private void close(int hour) {
    fleet.close(hour * HOUR, "d000", "d001");
    fleet.world.run(10_000);
  }
}
