package dev.tallymark.analyzer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.language.core.Diagnostic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompilerTest {
  @ParameterizedTest
  @CsvSource({
    "cut_off, true, 3",
    "late_per_route, true, 2",
    "missing, true, 2",
    "../benchmark/missing_unless_contained, true, 5",
    "moved_while_held, true, 2",
    "no_deliveries, true, 3",
    "not_received, true, 2",
    "page_once, false, 2",
    "reached, true, 2",
    "route_in_trouble, true, 2",
    "worst_depot, true, 4"
  })
  void plansEachExample(String name, boolean stateless, int stages) {
    Plan sharded = Plans.example(name, Plans.SHARDED);
    assertThat(sharded.stages().getFirst().stateless()).isEqualTo(stateless);
    assertThat(sharded.stages()).hasSize(stages);
    assertThat(sharded.stages().getFirst().sends()).noneMatch(Send.Answer.class::isInstance);
    assertThat(Plans.example(name, Plans.SHARDED)).isEqualTo(sharded);
    assertThat(Plans.example(name, new Layout.Fleet(1)).stages()).hasSize(2);
    assertThat(Plans.example(name, Plans.ONE_PROCESS).stages()).hasSize(1);
  }

  @Test
  void saysWhatThePlanReads() {
    Plan plan = Plans.example("cut_off", Plans.SHARDED);
    assertThat(plan.streams()).containsExactly("dispatch");
    assertThat(plan.ticks()).isTrue();
    assertThat(Plans.example("missing", Plans.SHARDED).ticks()).isFalse();
  }

  @Test
  void leavesOutWhatNoOutputNeeds() {
    String unused = ".decl idle(p: symbol) idle(p) :- customs{parcel: p}.\n";
    String missing = Analyzed.example("missing").text();
    assertThat(Plans.plan(unused + missing, Plans.SHARDED).streams()).containsExactly("scan");
    assertThat(Plans.plan(unused + missing + ".output idle", Plans.SHARDED).streams())
        .containsExactly("scan", "customs");
  }

  @Test
  void aFleetReadsNoFiles() {
    String program = ".decl a(x: number) .input a .output a";
    assertThat(Plans.compile(program, Plans.ONE_PROCESS).value()).isPresent();
    assertThat(Plans.compile(program, Plans.SHARDED).diagnostics())
        .extracting(Diagnostic::code)
        .containsExactly("input-in-fleet");
  }
}
