package dev.tallymark.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PseudonymizedStageTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream pay(shop: symbol owner, at: time clock, pin: number private)"))
          .orElseThrow();

  private final List<Object> answers = new ArrayList<>();
  private final Engine.Sink sink =
      (_, tuple) -> answers.add(Values.decode(tuple.values()).getFirst());

  @Test
  void theOrderOfAnswersDoesNotCompareAPrivateValueWithAConstant() {
    Engine.Setup setup =
        setup(
            """
            .decl sorted(d: symbol, k: number, tag: number)
            sorted(d, k, 1) :- pay{shop: d, pin: k, at: 1}.
            sorted(d, 5000, 2) :- pay{shop: d, at: 1}.
            out(tag) :- pay{shop: d, at: 2, pin: j}, sorted(d, k, tag), j != k.
            """);
    assertThat(order(setup, true, 1234)).hasSize(2).isEqualTo(order(setup, true, 8765));
    assertThat(order(setup, false, 1234)).as("without").isNotEqualTo(order(setup, false, 8765));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void savedStateGoesOnWithOrWithoutPseudonyms(boolean pseudonyms) throws IOException {
    Engine.Setup setup =
        setup(
            "out(u) :- pay{shop: d, pin: k, at: t}, pay{shop: d, pin: k, at: u}, t < u, k != 2 ^ 3.");
    Engine engine = StageEngine.create(setup, sink, Pages.HEAP, pseudonyms);
    long at = 0;
    for (long pin : new long[] {7, 8, 9, 8, 7}) {
      pay(engine, ++at, pin);
      var saved = new ByteArrayOutputStream();
      engine.save(saved);
      engine = Engines.restore(setup, sink, new ByteArrayInputStream(saved.toByteArray()));
    }
    assertThat(answers).containsExactly(5L);
  }

  private List<Object> order(Engine.Setup setup, boolean pseudonyms, long pin) {
    answers.clear();
    Engine engine =
        pseudonyms
            ? Engines.create(setup, sink)
            : StageEngine.create(setup, sink, Pages.HEAP, false);
    pay(engine, 1, pin);
    pay(engine, 2, 0);
    return List.copyOf(answers);
  }

  private static void pay(Engine engine, long at, long pin) {
    engine.fact(0, Values.encode(List.of("d0", at, pin)));
    assertThat(engine.run(100_000)).isTrue();
  }

  private static Engine.Setup setup(String rules) {
    var source = new Source("program", ".decl out(x: number) .output out " + rules);
    var plan = Compiler.compile(SCHEMA, source, new Layout.Fleet(1)).orElseThrow();
    return new Engine.Setup(SCHEMA, plan.stages().getFirst(), Map.of(), 0);
  }
}
