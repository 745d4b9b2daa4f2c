package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepeatsTest {
  private static final byte[] LEG = {1};

  @Test
  void aTupleGoesWithTheFirstEntryThatGivesItOnly() {
    Repeats repeats = sending("bucket(t, 1d)");
    repeats.start(3);
    assertThat(repeats.isNews(0, LEG)).isTrue();
    assertThat(repeats.isNews(0, LEG)).isFalse();
    repeats.start(4);
    assertThat(repeats.isNews(0, LEG)).isFalse();
  }

  @Test
  void aTwinThatIsBehindOrStartsAgainGetsItToo() {
    Repeats repeats = sending("bucket(t, 1d)");
    for (long position : new long[] {3, 3, 1}) {
      repeats.start(position);
      assertThat(repeats.isNews(0, LEG)).isTrue();
    }
  }

  @Test
  void itForgetsRatherThanGrows() {
    Repeats repeats = sending("bucket(t, 1d)");
    for (long i = 0; i < 10_000; i++) {
      repeats.isNews(0, Values.encode(List.of(i)));
    }
    repeats.start(1);
    assertThat(repeats.isNews(0, Values.encode(List.of(0L)))).isTrue();
  }

  @Test
  void tuplesWithTheirTimeAreNotExamined() {
    Repeats repeats = sending("t");
    assertThat(repeats.isNews(0, LEG)).isTrue();
    assertThat(repeats.isNews(0, LEG)).isTrue();
  }

  private static Repeats sending(String time) {
    Schema schema =
        Language.schema(new Source("schema", ".stream s(depot: symbol owner, at: time clock)"))
            .orElseThrow();
    var program = new Source("p", ".decl r(at: time) .output r r(" + time + ") :- s(_, t).");
    return new Repeats(
        Compiler.compile(schema, program, new Layout.Fleet(1)).orElseThrow().stages().getFirst());
  }
}
