package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Handover;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.tally.replace.ReportKey;
import dev.tallymark.tally.replace.VersionAnalyses;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A row is withheld only if an earlier version has answered the same question. */
class KeysOfReportsTest {
  private static final String WITH_ORIGIN =
      """
      .decl o(parcel: symbol, origin: symbol, at: time) .output o
      o(p, e, t) :- scan{parcel: p, depot: d, at: t}, region(d, _),
          _ = min u : { scan{parcel: p, depot: e, at: u} }.
      """;
  private static final String DECLARED =
      ".decl o(parcel: symbol, start: time, n: number) .output o\n";
  private static final String COUNT =
      """
      o(p, w, n) :- scan{parcel: p, at: t}, w = bucket(t, 10h),
          n = count : { scan{parcel: p, at: u}, w <= u, u < w + %dh }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void aTableSilencesNoScanBesideAMinimum() {
    ann.putRegion("north", 0);
    Deployment program = ann.deploy("p", WITH_ORIGIN);
    fleet.scan("A", "d000", HOUR, "arrive");
    close(5);
    ann.putRegion("elsewhere");
    fleet.scan("A", "d000", 6 * HOUR, "depart");
    close(9);

    assertThat(fleet.answers("t1", program))
        .containsExactlyInAnyOrder(List.of("A", "d000", HOUR), List.of("A", "d000", 6 * HOUR));
  }

  @Test
  void aRowOfAVersionThatHadNoKeySilencesNone() {
    Deployment program = ann.deploy("p", DECLARED + COUNT.formatted(4) + COUNT.formatted(10));
    fleet.scan("A", "d000", HOUR, "arrive");
    close(5);
    ann.replace(program, DECLARED + COUNT.formatted(10));
    fleet.scan("A", "d000", 6 * HOUR, "depart");
    close(20);

    assertThat(fleet.answers("t1", program))
        .containsExactlyInAnyOrder(List.of("A", 0L, 1L), List.of("A", 0L, 2L));
  }

  @Test
  void aDateWithNoYearKeepsItsTotalOnlyForThatYear() {
    String daily =
        """
        .decl o(day: symbol, n: number) .output o
        o(format_time(w, "%%d %%b"), n) :- scan{at: t}, w = bucket(t, 1d),
            n = count : { scan{at: u}, w <= u, u < w + %dh }.
        """;
    Deployment program = ann.deploy("p", daily.formatted(24));
    fleet.scan("A", "d000", HOUR, "arrive");
    close(25);
    ann.replace(program, daily.formatted(30));
    fleet.scan("B", "d000", 26 * HOUR, "arrive");
    fleet.scans(List.of("C", "D", "E"), "d000", 365 * 24 * HOUR, "arrive");
    close(367 * 24);

    assertThat(fleet.answers("t1", program))
        .containsExactlyInAnyOrder(
            List.of("01 Jan", 1L), List.of("02 Jan", 1L), List.of("01 Jan", 3L));
  }

  @Test
  void aKeyThatFormats10StoredCountsOnlyIfItIsRight() {
    assertThat(storedWithKey(WITH_ORIGIN, List.of(0))).isEmpty();
    assertThat(storedWithKey(DECLARED + COUNT.formatted(10), List.of(0, 1)))
        .containsEntry("o", new ReportKey(List.of(0, 1), new Handover.KeyScope(1, false)));
  }

  private Map<String, ReportKey> storedWithKey(String source, List<Integer> key) {
    Genesis genesis = SmallFleet.genesis(ScriptedFleet.SCHEMA, 2, 0, 2, 1);
    Handover stored =
        Handover.asked(HOUR, true).withKeys(new TreeMap<>(Map.of("o", key)), new TreeMap<>());
    return new VersionAnalyses(genesis, genesis.fleet().revisions())
        .keysOf(ProgramVersion.ofText(source, 0).with(stored));
  }

  private void close(int hour) {
    fleet.close(hour * HOUR, "d000", "d001");
    fleet.world.run(10_000);
  }
}
