package dev.tallymark.analyzer.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LookupPlannerTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream scan(parcel: symbol blinded, status: symbol, who: symbol private, depot: symbol owner, at: time clock)
                  .stream packed(item: symbol blinded, bag: symbol blinded, depot: symbol owner, at: time clock)
                  .stream hold(parcel: symbol blinded, depot: symbol owner, at: time clock)
                  """))
          .orElseThrow();

  private final LookupPlanner planner = new LookupPlanner();
  private int compilations;

  @Test
  void aSymbolIsFollowedThroughEquationsRelationsAndNegations() {
    assertThat(
            selected(
                "o(t) :- scan{parcel: p, at: t}, p = \"A\", !{ hold{parcel: p, at: u}, u <= t }."))
        .containsExactly("scan.0=[A]", "hold.0=[A]");
    assertThat(
            selected(".decl r(p: symbol, t: time) r(p, t) :- hold(p, _, t). o(t) :- r(\"A\", t)."))
        .containsExactly("hold.0=[A]");
    assertThat(selected(".decl w(p: symbol) w(\"A\"). w(\"B\"). o(t) :- hold(p, _, t), w(p)."))
        .containsExactly("hold.0=[A, B]");
  }

  @Test
  void andFromOneFactToTheNext() {
    String inside =
        """
        .decl inside(p: symbol, c: symbol)
        inside(p, c) :- packed(p, c, _, _).
        inside(p, c) :- packed(b, c, _, _), inside(p, b).
        o(t) :- scan{parcel: c, status: "in", at: t}, inside("A", c).
        """;
    assertThat(selected(inside)).containsExactly("scan.0=[] and linked", "packed.0=[A] and linked");
  }

  @Test
  void rulesThatMayReadAnyFactAreNoLookup() {
    for (String rules :
        List.of(
            "o(t) :- scan{parcel: p, at: t}, p != \"A\".",
            "o(t) :- packed(\"A\", c, _, _), scan{status: c, at: t}.",
            "o(t) :- scan{who: \"kim\", depot: \"d\", at: t}.",
            "o(t) :- hold(\"A\", _, t). o(t) :- hold(_, _, t).",
            "o(t) :- hold(\"A\", d, t), !{ hold(_, d, u), u < t }.",
            "o(t) :- !{ scan{parcel: p, at: u}, p = \"A\", u <= t }, hold(p, _, t).",
            ".decl w(p: symbol) w(\"A\"). w(cat(\"B\", \"C\")). o(t) :- scan{status: s, at: t}, w(s).",
            ".decl w(p: symbol) w(\"A\"). o(t) :- hold(p, _, t), !w(p).")) {
      assertThat(RelevantFacts.of(program(rules))).as(rules).isEmpty();
    }
  }

  @Test
  void questionsThatDifferInTheirSymbolsAreCompiledOnce() {
    assertPlansAsUsual(
        "o(t) :- scan{parcel: \"%s\", status: s, at: t}, !match(\"bag.*\", s), !{ hold(\"%<s\", _, u), u <= t }.");
    assertThat(compilations).isOne();
  }

  @Test
  void butNotIfTheRulesLookIntoASymbol() {
    assertPlansAsUsual("o(t) :- scan{status: s, at: t}, s = \"%s\", substr(s, 1, 1) = \"2\".");
    assertPlansAsUsual("o(t) :- scan{status: s, at: t}, s = \"%s\", s < \"P2\".");
    assertThat(compilations).isEqualTo(6);
  }

  private void assertPlansAsUsual(String form) {
    for (String parcel : List.of("P1", "P2", "P3")) {
      Program program = program(form.formatted(parcel));
      assertThat(PlanCodec.encode(plan(program).orElseThrow().plan()))
          .isEqualTo(
              PlanCodec.encode(
                  compile(program, new Layout.Fleet(1)).orElseThrow().compiled().plan()));
    }
  }

  private List<String> selected(String rules) {
    return plan(program(rules)).orElseThrow().selectors().stream()
        .flatMap(
            one ->
                one.conditions().stream()
                    .map(
                        it ->
                            SCHEMA.streams().get(one.stream()).name()
                                + "."
                                + it.column()
                                + "="
                                + it.values()
                                + (it.links().isEmpty() ? "" : " and linked")))
        .toList();
  }

  private Optional<LookupPlan> plan(Program program) {
    return planner.plan(
        program,
        "settings",
        (rules, layout) -> {
          compilations++;
          return compile(rules, layout);
        });
  }

  private static Result<QuestionPlan> compile(Program program, Layout layout) {
    return QuestionPlan.of(program, layout, StartPoint.BEGINNING, Time.NEVER);
  }

  private static Program program(String rules) {
    return Language.check(SCHEMA, new Source("q", ".decl o(t: time) .output o " + rules))
        .orElseThrow();
  }
}
