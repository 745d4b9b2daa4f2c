package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first 50 hours have expired, and a table of hours changes at hour 100. */
class TablesAfterExpiryTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock, route: symbol, status: symbol, due: time, signer: symbol)
      .static sla(route: symbol, hours: number)
      """;
  private static final String READER =
      """
      .decl lim(r: symbol, h: number) lim(r, h) :- sla(r, h), h > 0.
      .decl span(r: symbol, n: number) span(r, h * 1h) :- lim(r, h). span("other", 2h).
      .decl total(h: number) total(h) :- h = sum x : { sla(k, x) }.
      .decl o(parcel: symbol, at: time) .output o
      o(p, t) :- scan{parcel: p, route: r, at: t, status: "arrive"}, %s.
      """;
  private static final String NO_OTHER = "!{ scan{parcel: p, at: u, status: \"out\"}, ";
  private static final String UNTIL_ITS_OWN =
      "sla(r, _), " + NO_OTHER + "t < u, u <= t + strlen(p) * %s }";

  private final ScriptedFleet fleet =
      ScriptedFleet.withSchema(Language.schema(new Source("schema", SCHEMA)).orElseThrow(), 1, 2);
  private final Reviser admin = new Reviser(fleet, "t0");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sla(r, h), " + NO_OTHER + "t - h * 1h <= u, u < t }",
        "lim(r, h), " + NO_OTHER + "t - h * 1h <= u, u < t }",
        "lim(r, h), " + NO_OTHER + "t < u, u <= t + h * 1h }",
        "span(r, n), " + NO_OTHER + "t - n <= u, u <= t + n }",
        NO_OTHER + "sla(r, h), t - h * 1h <= u, u < t }",
        "h = max x : { sla(_, x) }, " + NO_OTHER + "t - h * 1h <= u, u < t }",
        "sla(r, h), lim(r, m), " + NO_OTHER + "t - h * m * 5m <= u, u < t }",
        "sla(r, h), " + NO_OTHER + "t - 64h / h <= u, u < t }",
        "sla(r, h), " + NO_OTHER + "bucket(t, h * 2h) <= u, u < t }",
        "h = sum x : { sla(k, x) }, " + NO_OTHER + "t - h * 1h <= u, u < t }",
        "h = sum -x : { lim(r, x) }, " + NO_OTHER + "t + h * 1h <= u, u < t }",
        "n = count : { span(k, x) }, " + NO_OTHER + "t < u, u <= t + n * 2h }",
        "n = count : { sla(r, x), x * 1h < t }, " + NO_OTHER + "t - n * 3h <= u, u < t }",
        "total(h), " + NO_OTHER + "t - h * 1h <= u, u <= t + h * 1h }",
        NO_OTHER + "h = sum x : { sla(r, x) }, t - h * 1h <= u, u < t }",
      })
  void aReaderWhoseWindowComesFromTheTableGoesOn(String window) {
    Deployment reader = deployAndExpire(window);

    assertThat(putHours(9, true)).isEqualTo(Reviser.done(100 * HOUR, "o"));
    scans("late", 106);
    fleet.closeOneStream("scan", 130 * HOUR, "d000");
    fleet.world.run(20_000);

    assertThat(admin.progressAt("t0", reader)).as("the reader's progress").isEqualTo(130 * HOUR);
    assertThat(fleet.answers("t0", reader))
        .containsExactlyInAnyOrder(List.of("open", 99 * HOUR), List.of("late", 106 * HOUR));
  }

  @Test
  void andOneThatWaitsForEachFactsOwnDeadline() {
    putHours(8, true);
    admin.deploy(
        "o",
        READER
            .replace("route: r,", "route: r, due: e,")
            .formatted("sla(r, _), " + NO_OTHER + "t < u, u <= e }"));
    scans("open", 99);
    expire();

    assertThat(((ReplaceOutcome.Done) putHours(10, true)).warnings()).isEmpty();
    assertThat(((ReplaceOutcome.Done) putHours(9, false)).warnings())
        .singleElement()
        .asString()
        .contains("longer than facts are kept", "before " + (50 * HOUR + 1));
  }

  @Test
  void itGivesUpOnlyTheRowsOfExpiredFacts() {
    Deployment reader = deployAndExpire(UNTIL_ITS_OWN.formatted("2h"));

    assertThat(putHours(9, false)).isInstanceOf(ReplaceOutcome.Done.class);
    scans("late", 106);
    fleet.closeOneStream("scan", 106 * HOUR, "d000");
    assertThat(putHours(10, true)).isInstanceOf(ReplaceOutcome.Done.class);
    fleet.closeOneStream("scan", 130 * HOUR, "d000");
    fleet.world.run(20_000);

    assertThat(admin.progressAt("t0", reader)).isEqualTo(130 * HOUR);
    assertThat(fleet.answers("t0", reader))
        .containsExactlyInAnyOrder(List.of("open", 99 * HOUR), List.of("late", 106 * HOUR));
  }

  @Test
  void aReaderThatWaitsUnderEachTableBarsNoNumberOfThem() {
    putHours(0, true);
    Deployment reader = admin.deploy("o", READER.formatted(UNTIL_ITS_OWN.formatted("100h")));
    fleet.scan("P", "d000", HOUR, "arrive");

    for (int hour = 1; hour <= 66; hour++) {
      assertThat(admin.putRow("sla", List.of("r", (long) hour), OptionalLong.of(hour * HOUR), true))
          .isEqualTo(Reviser.done(hour * HOUR, "o"));
    }
    assertThat(admin.now("o").versionRuns()).filteredOn(run -> !run.isCatchUp()).hasSize(67);
    fleet.closeOneStream("scan", 400 * HOUR, "d000");
    fleet.world.run(5_000);

    assertThat(admin.progressAt("t0", reader)).isEqualTo(400 * HOUR);
    assertThat(fleet.answers("t0", reader)).containsExactly(List.of("P", HOUR));
  }

  @Test
  void suchAReaderCanBeDeployedAfterAnyNumberOfThem() {
    for (long hour = 1; hour <= 65; hour++) {
      admin.putRow("sla", List.of("r", hour), OptionalLong.of(hour * HOUR), true);
    }
    String source = READER.formatted(UNTIL_ITS_OWN.formatted("100h"));

    admin.deploy("o", source, StartPoint.at(70 * HOUR));

    assertThat(fleet.catalog.fleet().programs().keySet())
        .as("the programs after 65 tables")
        .contains("o");
  }

  @Test
  void aReaderThatStaysSuspendedBarsNoNumberOfTables() {
    suspendedReader();

    for (int hour = 11; hour < 90; hour++) {
      fleet.closeOneStream("scan", hour * HOUR, "d000");
      assertThat(putHours(hour, true)).isInstanceOf(ReplaceOutcome.Done.class);
    }
    expectItIsMended();
  }

  @Test
  void norDoesOneWhoseFactsAreGone() {
    Deployment reader = suspendedReader();
    expire();

    assertThat(putHours(9, true)).isInstanceOf(ReplaceOutcome.Done.class);
    fleet.world.run(20_000);
    assertThat(fleet.tally("t0").node().suspended(admin.now("o"))).isPresent();
    assertThat(admin.progressAt("t0", reader)).isEqualTo(10 * HOUR);
    assertThat(putHours(10, true)).isInstanceOf(ReplaceOutcome.Done.class);
    expectItIsMended();
  }

  @Test
  void aReaderThatATableHasSuspendedIsToldTheTruthAndCanBeMended() {
    deployAndExpire("sla(r, _), scan{parcel: p, status: \"never\"}");
    putHours(9, true);
    fleet.world.run(20_000);

    assertThat(fleet.tally("t0").node().suspended(admin.now("o")).orElseThrow())
        .doesNotContain("can be resumed");
    expectItIsMended();
  }

  private Deployment suspendedReader() {
    Deployment reader = admin.deploy("o", READER.formatted("sla(r, _)"));
    putHours(8, true);
    fleet.closeOneStream("scan", 10 * HOUR, "d000");
    fleet.world.run(20_000);
    fleet.catalog.apply(new Change.ResumeProgram(admin.now("o").id(), 0));
    fleet.scan("costly", "d000", 11 * HOUR, "arrive");
    fleet.world.runUntil(() -> fleet.tally("t0").node().suspended(reader).isPresent(), 60_000);
    assertThat(fleet.tally("t0").node().suspended(reader)).isPresent();
    return reader;
  }

  private void expectItIsMended() {
    assertThat(
            admin.replaceWithoutHandover(
                admin.now("o"), READER.formatted("lim(r, _)"), OptionalLong.of(105 * HOUR)))
        .isInstanceOf(ReplaceOutcome.Done.class);
    fleet.catalog.apply(new Change.ResumeProgram(admin.now("o").id(), 1));
    fleet.scan("late", "d000", 106 * HOUR, "arrive");
    fleet.closeOneStream("scan", 130 * HOUR, "d000");
    fleet.world.run(20_000);
    assertThat(fleet.tally("t0").node().suspended(admin.now("o"))).isEmpty();
    assertThat(admin.progressAt("t1", admin.now("o"))).isEqualTo(130 * HOUR);
    assertThat(fleet.answers("t1", admin.now("o"))).endsWith(List.of("late", 106 * HOUR));
  }

  private Deployment deployAndExpire(String window) {
    putHours(8, true);
    Deployment reader = admin.deploy("o", READER.formatted(window));
    scans("open", 99);
    expire();
    return reader;
  }

  /** One parcel arrives alone, and another is also seen two hours before and after. */
  private void scans(String parcel, long hour) {
    fleet.scans(List.of(parcel, "seen"), "d000", hour * HOUR, "arrive");
    fleet.scan("seen", "d000", (hour - 2) * HOUR, "out");
    fleet.scan("seen", "d000", (hour + 2) * HOUR, "out");
  }

  private void expire() {
    fleet.closeOneStream("scan", 100 * HOUR, "d000");
    fleet.world.run(20_000);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(50 * HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(50 * HOUR, 50 * HOUR));
    fleet.settle();
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isEqualTo(50 * HOUR);
  }

  private ReplaceOutcome putHours(long hours, boolean handover) {
    return admin.putRow("sla", List.of("r", hours), OptionalLong.empty(), handover);
  }
}
