package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.offsite.OffsiteStay;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.oracle.random.RandomCases;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sound rules that a fleet refuses. Each test first shows that the rules' near kin pass. */
class RefusedFormsTest {
  private static final String BLINDED = ScriptedFleet.read("schema.dl");

  @Test
  @KnownBug("too-large")
  void aWaitWhoseLengthIsAProduct() {
    String schema = ScriptedFleet.read("../carrier/room/schema.dl");
    String alert = ScriptedFleet.read("../carrier/room/alert.dl");
    requireAccepted(schema, alert);

    assertThat(refusals(schema, alert.replace("span(n, w),", "span(n, _), w = n * 1d,"))).isEmpty();
  }

  @Test
  @KnownBug("blinded-mixed")
  void aBlindedStateThatConstantsInsertIntoAndDeleteFrom() {
    String moved =
        """
        .state held(parcel: symbol)
        +held("P1") @ 0.
        +held(p) @ t :- customs{parcel: p, at: t, action: "hold"}.
        .decl moved(parcel: symbol, at: time) .output moved
        moved(p, t) :- scan{parcel: p, at: t}, held(p) @ t.
        """;
    requireAccepted(BLINDED, moved);

    assertThat(refusals(BLINDED, moved + "-held(\"P1\") @ 1h.")).isEmpty();
  }

  @Test
  @KnownBug("offsite-limit")
  void aNegatedRelationWithSeveralJoinsUnderALateness() {
    String schema = RandomCases.SCHEMA.replaceAll("(?m)^\\.stream.*", "$0 offsite 3d");
    String stuck =
        """
        .decl followed(parcel: symbol, depot: symbol, at: time)
        followed(p, d, t) :- move{parcel: p, depot: d, at: t}, scan{parcel: p, at: u}, t + 1 < u, u <= t + 5.
        followed(p, d, t) :- move{parcel: p, depot: d, at: t}, move{parcel: p, next: d, at: u}, t - 1 < u, u <= t + 3.
        .decl stuck(parcel: symbol, at: time) .output stuck
        stuck(p, t) :- move{parcel: p, depot: d, at: t}, !followed(p, d, t).
        """;
    requireAccepted(schema, stuck);

    assertThat(refusals(schema, ".late scan, move 5ms\n" + stuck)).isEmpty();
  }

  /** It throws no assertion, which would pass for the known bug. */
  private static void requireAccepted(String schema, String program) {
    List<String> codes = refusals(schema, program);
    if (!codes.isEmpty()) {
      throw new IllegalArgumentException("refused as " + codes);
    }
  }

  /** The codes of its errors, within the steps that a node gives a deploy. */
  private static List<String> refusals(String schemaText, String program) {
    Schema schema = Language.schema(new Source("schema.dl", schemaText)).orElseThrow();
    var source = new Source("p.dl", program);
    return new CompileBudget(CompiledProgram.stepsFor(StartPoint.BEGINNING), () -> {})
            .limit(
                source,
                () ->
                    Compiler.compile(schema, source, new Layout.Fleet(2))
                        .then(OffsiteStay::check)
                        .then(plan -> Result.of(plan, OffsiteStay.ofKeptValues(plan))))
            .diagnostics()
            .stream()
            .filter(one -> one.severity() == Diagnostic.Severity.ERROR)
            .map(Diagnostic::code)
            .toList();
  }
}
