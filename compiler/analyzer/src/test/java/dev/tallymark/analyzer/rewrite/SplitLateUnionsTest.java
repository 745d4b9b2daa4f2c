package dev.tallymark.analyzer.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under a lateness, {@code missing} keeps its sifts. The oracle shows that no answer changes. */
class SplitLateUnionsTest {
  private static final long HOUR = 3_600_000;
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema.dl",
                  ".stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock) late 6h"))
          .orElseThrow();
  private static final String RELATIONS =
      """
      .decl out, seen, followed(p: symbol, t: time) .output out
      seen(p, t) :- scan(p, _, t).
      followed(p, t) :- scan(p, _, t), scan(p, _, u), t < u, u <= t + 24h.
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scan(p, _, t), !{ scan(p, _, u), t < u, u <= t + 24h }",
        "seen(p, t), !{ seen(p, u), t < u, u <= t + 24h }",
        "scan(p, _, t), !followed(p, t)",
        "scan(p, _, t), count : { scan(p, _, u), t < u, u <= t + 24h } = 0"
      })
  void bothKindsOfCandidateAreSiftedLateAgainstBothKindsOfWitness(String body) {
    var source = new Source("program.dl", RELATIONS + "out(p, t) :- " + body + ".");
    Plan plan =
        Compiler.compile(SCHEMA, source, new Layout.Fleet(4), StartPoint.at(100 * HOUR))
            .orElseThrow()
            .plan();
    assertThat(FindExtracts.in(plan).extracts()).isEmpty();

    List<ArrangedRead> reads = ArrangedReads.of(SCHEMA, plan.stages().getLast());
    assertThat(reads).allMatch(read -> read.windowMillis() <= 30 * HOUR);
    assertThat(
            reads.stream().flatMap(read -> read.delay().stream()).map(ArrangedRead.Delay::millis))
        .containsExactlyInAnyOrder(24 * HOUR, 18 * HOUR);
    assertThat(
            reads.stream()
                .flatMap(read -> read.triggers().stream())
                .map(one -> one.lookups().size()))
        .containsExactly(2, 2);
  }
}
