package dev.tallymark.analyzer.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import org.junit.jupiter.api.Test;

class PlanRenamingTest {
  private static final Schema SCHEMA =
      Language.schema(new Source("schema", ".stream s(a: symbol, d: symbol owner, at: time clock)"))
          .orElseThrow();

  @Test
  void onlyAOneToOneRenamingCounts() {
    Plan plan = planOf("o(x) :- s(x, y, t), t > 5.");
    assertThat(PlanRenaming.exists(plan, planOf("o(y) :- s(y, z, u), u > 5."))).isTrue();
    assertThat(PlanRenaming.exists(plan, planOf("o(y) :- s(x, y, t), t > 5."))).isFalse();
    assertThat(PlanRenaming.exists(plan, planOf("o(x) :- s(x, x, t), t > 5."))).isFalse();
    assertThat(PlanRenaming.exists(plan, planOf("o(x) :- s(x, y, t), t > 6."))).isFalse();
  }

  private static Plan planOf(String rule) {
    var source = new Source("p", ".decl o(a: symbol)\n.output o\n" + rule);
    Plan plan = Compiler.compile(SCHEMA, source, new Layout.OneProcess()).orElseThrow();
    return PlanCodec.decode(PlanCodec.encode(plan), SCHEMA);
  }
}
