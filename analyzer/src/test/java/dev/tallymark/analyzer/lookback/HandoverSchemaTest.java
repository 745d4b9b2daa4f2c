package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A version and its predecessor may see different revisions of the schema. */
class HandoverSchemaTest {
  private static final String SCAN =
      ".stream scan(parcel: symbol, depot: symbol owner, at: time clock%s)\n";
  private static final Schema NARROW = schema(SCAN.formatted(""));
  private static final Schema WIDE =
      schema(
          SCAN.formatted(", weight: number = 1")
              + ".stream damage(depot: symbol owner, at: time clock)");

  @Test
  void eitherMayHaveColumnsThatTheOldRulesDoNotUse() {
    for (var result : List.of(compile(NARROW, "", WIDE), compile(WIDE, "", NARROW))) {
      assertThat(result.orElseThrow().lookBack().startPoint().scope().predecessors()).hasSize(1);
    }
  }

  @Test
  void oldRulesThatUseWhatTheVersionCannotSeeAreNotMisread() {
    for (String more :
        List.of(
            "scan{parcel: p, weight: 5},",
            "scan{parcel: p, weight: w}, w > 5,",
            "damage{at: t},")) {
      assertThat(compile(WIDE, more, NARROW).diagnostics())
          .extracting(Diagnostic::code)
          .containsExactly("older-schema");
    }
  }

  private static Result<Compiler.Compiled> compile(Schema before, String more, Schema after) {
    var old = new Predecessor(missing(more, 24), 0, RunScope.WHOLE.tables(), 1000);
    var start = new StartPoint(1000, OptionalLong.empty(), RunScope.WHOLE.after(List.of(old)));
    return Compiler.compile(
        after, new Source("p", missing("", 12)), new Layout.Fleet(2), start, _ -> before);
  }

  private static String missing(String more, int hours) {
    return """
        .decl o(parcel: symbol, at: time)
        .output o
        o(p, t) :- scan{parcel: p, at: t}, %s !{ scan{parcel: p, at: u}, t < u, u <= t + %dh }.
        """
        .formatted(more, hours);
  }

  private static Schema schema(String text) {
    return Language.schema(new Source("schema", text)).orElseThrow();
  }
}
