package dev.tallymark.analyzer.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.place.Placement;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Plans that skip the privacy pass, as if it had a hole. */
class LeakCheckTest {
  private static List<String> findings(String rules) {
    return findings(Analyzed.program(".decl r(x: symbol) .output r " + rules));
  }

  private static List<String> findings(Program program) {
    List<Step> steps =
        program.rules().stream()
            .<Step>map(rule -> new Step.Join(rule.head(), rule.body()))
            .toList();
    List<Stage> stages =
        Placement.stages(steps, List.of("r"), new Layout.Fleet(2), new Namespace(program));
    var plan = new Plan(program.schema(), stages, List.of(), List.of("scan"), false);
    return LeakCheck.check(plan).diagnostics().stream().map(Diagnostic::code).distinct().toList();
  }

  @Test
  void stopsAValueThatIsCopiedComputedMatchedOrSentToAJoin() {
    assertThat(
            List.of(
                "r(s) :- scan{signer: s}.",
                "r(x) :- scan{signer: s}, x = substr(s, 0, 1).",
                "r(n) :- scan{signer: s}, region(_, n), s != n.",
                "r(p) :- scan{parcel: p, signer: s}, s < \"m\".",
                "r(n) :- scan{signer: s}, region(s, n).",
                "r(p) :- scan{parcel: p, signer: s}, count : { region(s, _) } > 0.",
                "r(p) :- scan{parcel: p, signer: s}, s = to_string(range(0, 9)).",
                "r(p) :- scan{parcel: p, signer: s}, scan{parcel: q, signer: s}, p != q."))
        .allSatisfy(rule -> assertThat(findings(rule)).containsExactly("private-leak"));
  }

  @Test
  void stopsAGuessThatAnAggregateHandsToAPrivateColumn() {
    String stream = ".stream scan(depot: symbol owner, at: time clock, pin: number private)";
    String rule =
        ".decl r(x: number) .output r r(g) :- g = range(0, 9), scan{pin: min v : { v = g }}.";
    Schema schema = Language.schema(new Source("schema", stream)).orElseThrow();
    assertThat(findings(Language.check(schema, new Source("program", rule)).orElseThrow()))
        .containsExactly("private-leak");
  }

  @Test
  void passesWhatAPrivateValueOnlySelects() {
    assertThat(findings("r(p) :- scan{parcel: p, signer: s}, s != \"kim\".")).isEmpty();
  }
}
