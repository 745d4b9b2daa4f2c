package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.analyzer.share.OutlineCheck;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.random.RandomCases;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A depot refuses no plan that the compiler makes. */
class OutlineCheckTest {
  private static final int PROGRAMS = Integer.getInteger("outlines.programs", 200);

  @Test
  void everyCompiledPlanPasses() {
    int checked = 0;
    for (int seed = 0; seed < PROGRAMS; seed++) {
      Case blinded = RandomCases.blinded(RandomCases.of(seed));
      checked += check(blinded.schema(), blinded.program());
      checked +=
          check(
              SnoopingPrograms.SCHEMA,
              new SnoopingPrograms(new Random(31L * seed * seed + seed)).next());
    }
    assertThat(checked).isGreaterThan(PROGRAMS);
  }

  private static int check(String schemaText, String program) {
    Schema schema = Language.schema(new Source("schema", schemaText)).orElseThrow();
    int checked = 0;
    for (LocalWork work : LocalWork.values()) {
      var plan =
          Compiler.compile(schema, new Source("p", program), new Layout.Fleet(2, work)).value();
      if (plan.isPresent()) {
        assertThat(OutlineCheck.refusal(FindExtracts.in(plan.get()), schema)).as(program).isEmpty();
        checked++;
      }
    }
    return checked;
  }
}
