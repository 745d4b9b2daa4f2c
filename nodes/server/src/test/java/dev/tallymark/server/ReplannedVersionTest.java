package dev.tallymark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.server.http.Examiner;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A resume or a change of priority plans a run again from its progress, through the examiner. */
class ReplannedVersionTest {
  private static final long HOUR = 3_600_000;
  private static final String SCAN =
      ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)";
  private static final Schema FOUNDING = Language.schema(new Source("schema", SCAN)).orElseThrow();

  private final Genesis genesis = SmallFleet.genesis(FOUNDING, 2, 0, 2, 2);
  private final Examiner examiner = new CompilingExaminer(genesis);

  @Test
  void theRunKeepsItsEndAndLeavesOutTheSameFacts() {
    var from = startOnKeptFacts();
    var source = new Source("alerts", missing(24));

    CompiledProgram examined = ((Examiner.Accepted) examine(source, from)).compiled();

    assertThat(examined.lookBack().earliest()).isEqualTo(10 * HOUR + 1);
    assertThat(examined.plan())
        .isEqualTo(CompiledProgram.compile(FOUNDING, 2, source, from).orElseThrow().plan());
  }

  @Test
  void aLargeVersionHasTheBudgetThatItsReplacementHad() {
    var from = startOnKeptFacts();

    assertThat(examine(new Source("alerts", many(12)), from)).isInstanceOf(Examiner.Accepted.class);
  }

  private static StartPoint startOnKeptFacts() {
    return new StartPoint(
        31 * HOUR,
        OptionalLong.empty(),
        RunScope.WHOLE.endingAt(42 * HOUR).keepingFrom(10 * HOUR + 1));
  }

  private static String many(int hours) {
    return IntStream.range(0, 50)
        .mapToObj(i -> missing(hours).replaceAll("\\bo\\b", "o" + i))
        .collect(Collectors.joining());
  }

  private Examiner.Verdict examine(Source source, StartPoint from) {
    return examine(examiner.atRevision(0), source, from);
  }

  private static Examiner.Verdict examine(Examiner chosen, Source source, StartPoint from) {
    var verdict = new CompletableFuture<Examiner.Verdict>();
    chosen.examine(
        "ann",
        source,
        from,
        Optional.of(LocalWork.AT_DEPOTS),
        FleetProfile.UNKNOWN,
        () -> false,
        verdict::complete);
    return verdict.join();
  }

  private static String missing(int hours) {
    return """
        .decl o(parcel: symbol, at: time)
        .output o
        o(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + %dh }.
        """
        .formatted(hours);
  }
}
