package dev.tallymark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.DepotProfile;
import dev.tallymark.node.estimate.Estimate;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.estimate.StreamProfile;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.seal.Time;
import dev.tallymark.server.http.Examiner;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the work of one depot runs, in a fleet with a hub, d000, and a small depot, d001. */
class CompilingExaminerTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  ".stream scan(parcel: symbol, depot: symbol owner, at: time clock, signer: symbol private)"))
          .orElseThrow();

  private static final FleetProfile FLEET =
      new FleetProfile(
          new TreeMap<>(Map.of("d000", depot(70_000_000), "d001", depot(10_000))),
          1,
          1L << 40,
          1L << 40);

  private static final String OUT = ".decl out(p: symbol, t: time) .output out\n";

  private static final String SILENT =
      "out(p, t) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + 8h }.";

  private static final String SEEN_AGAIN =
      "out(\"\", bucket(t, 1h)) :- scan{parcel: p, depot: \"d000\", at: t}, scan{parcel: p, depot: \"d000\", at: u}, t + 7h < u, u <= t + 8h.";

  private static final String VOLUME =
      """
      .decl seen(p: symbol, d: symbol, w: time)
      seen(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 1d).
      out(cat(d, to_string(n)), w) :- seen(_, d, w), n = count : { seen(_, d, w) }.""";

  private final Examiner examiner = new CompilingExaminer(SmallFleet.genesis(SCHEMA, 2, 0, 2, 2));

  @ParameterizedTest
  @ValueSource(strings = {SILENT, VOLUME})
  void stateThatWouldCrowdTheHubIsLeftToTheShardsUnlessTheAuthorForbidsIt(String rules) {
    Examiner.Accepted chosen = examine(rules, Optional.empty(), FLEET);
    assertThat(chosen.localWork()).isEqualTo(LocalWork.ON_SHARDS);
    assertThat(chosen.compiled().outline().remainder()).isEmpty();
    assertThat(chosen.analysis().get("leaves").toString()).contains("parcel", "at");

    Examiner.Accepted forbidden = examine(rules, Optional.of(LocalWork.AT_DEPOTS), FLEET);
    assertThat(forbidden.compiled().outline().remainder()).isPresent();
    assertThat(forbidden.analysis().get("outputs")).isEqualTo(chosen.analysis().get("outputs"));
  }

  @Test
  void anEstimateThatFailsIsARefusal() {
    Supplier<Estimate> failing =
        () -> {
          throw new IllegalStateException();
        };

    assertThat(CompilingExaminer.orRefusal(new Source("p.dl", ""), () -> {}, failing).refusal())
        .get()
        .asString()
        .contains("could not be estimated");
  }

  @Test
  void aProgramAboutOneDepotMovesOnlyIfThatDepotIsKnownToBeLarge() {

    assertThat(choiceFor(SEEN_AGAIN, FLEET)).isEqualTo(LocalWork.ON_SHARDS);
    assertThat(choiceFor(SEEN_AGAIN.replace("d000", "d001"), FLEET)).isEqualTo(LocalWork.AT_DEPOTS);
    assertThat(choiceFor(SEEN_AGAIN, FleetProfile.UNKNOWN)).isEqualTo(LocalWork.AT_DEPOTS);
  }

  @Test
  void aCountOfScansStaysAtTheDepotsWhichFoldItAsTheyCome() {
    String scans =
        """
      .decl seen(p: symbol, d: symbol, t: time, w: time)
      seen(p, d, t, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 1d).
      out(cat(d, to_string(n)), w) :- seen(_, d, _, w), n = count : { seen(_, d, _, w) }.""";
    assertThat(choiceFor(scans, FLEET)).isEqualTo(LocalWork.AT_DEPOTS);
  }

  @Test
  void aJoinOnPrivateValuesStaysAtTheDepotsEvenIfTheShardsAreAskedFor() {
    String rules = SEEN_AGAIN.replace("parcel: p", "parcel: p, signer: s");
    assertThat(choiceFor(rules, FLEET)).isEqualTo(LocalWork.AT_DEPOTS);
    assertThat(
            examine(rules, Optional.of(LocalWork.ON_SHARDS), FLEET)
                .compiled()
                .outline()
                .remainder())
        .isPresent();
  }

  @Test
  void aShortSumIsRefusedOnlyIfItIsNew() {
    var source =
        new Source(
            "p",
            OUT
                + "out(\"\", n) :- n = sum 1 : { scan{parcel: p, at: t}, scan{parcel: p, at: 5}, t < 1d }.");
    var deployed = new Deployment(1, "p", source.text(), Time.NEVER);

    assertThat(verdict(examiner, source)).isInstanceOf(Examiner.Refused.class);
    assertThat(verdict(examiner.atRevision(0), source)).isInstanceOf(Examiner.Accepted.class);
    assertThat(verdict(examiner.following(deployed), source)).isInstanceOf(Examiner.Accepted.class);
  }

  /** While a parcel is scanned each day, the shards keep the exact time of its first scan. */
  @Test
  void soIsARecursionThatOutlastsAnOffsiteLimit() {
    String stream = ".stream scan(parcel: symbol, depot: symbol owner, at: time clock) offsite 3d";
    Schema schema = Language.schema(new Source("schema.dl", stream)).orElseThrow();
    var limited = new CompilingExaminer(SmallFleet.genesis(schema, 2, 0, 2, 2));
    String rules =
        """
        .decl trip(p: symbol, first: time, last: time)
        .output trip
        trip(p, t, t) :- scan{parcel: p, at: t}.
        trip(p, f, u) :- trip(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 1d.
        """;
    var source = new Source("trip.dl", rules);

    assertThat(((Examiner.Refused) verdict(limited, source)).text()).contains("offsite-limit");
    assertThat(((Examiner.Accepted) verdict(limited.atRevision(0), source)).analysis().toString())
        .contains("without a bound");
  }

  /**
   * With earlier stamps, a resumed run would take a row for given that still waits for its bound.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBoundedMinKeepsTheWaitOfTheRunBefore(boolean awaitsBounds) {
    var source =
        new Source(
            "p",
            OUT
                + "out(p, m) :- scan{parcel: p, at: t}, m = min u : { scan{parcel: p, at: u}, t < u, u <= t + 30d }.");
    var layout = new Layout.Fleet(2, LocalWork.AT_DEPOTS, awaitsBounds, true);
    CompiledProgram first =
        CompiledProgram.compile(SCHEMA, layout, source, StartPoint.BEGINNING).orElseThrow();
    Deployment run =
        new Deployment(1, "p", source.text(), Time.NEVER)
            .with(ProgramOptions.DEFAULT.withCompiled(first));

    var resumed = (Examiner.Accepted) verdict(examiner.following(run), source);
    var fresh = (Examiner.Accepted) verdict(examiner, source);

    assertThat(resumed.compiled().plan()).isEqualTo(first.plan());
    assertThat(fresh.compiled().plan().equals(first.plan())).isEqualTo(!awaitsBounds);
  }

  private static Examiner.Verdict verdict(Examiner chosen, Source source) {
    var verdict = new CompletableFuture<Examiner.Verdict>();
    chosen.examine(
        "a",
        source,
        StartPoint.BEGINNING,
        Optional.empty(),
        FleetProfile.UNKNOWN,
        () -> false,
        verdict::complete);
    return verdict.join();
  }

  private LocalWork choiceFor(String rules, FleetProfile fleet) {
    return examine(rules, Optional.empty(), fleet).localWork();
  }

  private Examiner.Accepted examine(String rules, Optional<LocalWork> asked, FleetProfile fleet) {
    var verdict = new CompletableFuture<Examiner.Verdict>();
    var source = new Source("p", OUT + rules);
    examiner.examine("a", source, StartPoint.at(0), asked, fleet, () -> false, verdict::complete);
    return (Examiner.Accepted) verdict.join();
  }

  private static DepotProfile depot(long scansPerDay) {
    var scans = new StreamProfile(0, scansPerDay, scansPerDay, 24, 0, 100, List.of(100, 1, 100, 0));
    return new DepotProfile(800 << 20, List.of(scans));
  }
}
