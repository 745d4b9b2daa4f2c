package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A program of the founding schema that reads a later table of a static relation. */
class LaterTableTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
                  .static region(depot: symbol, name: symbol)"""))
          .orElseThrow();

  private static final String TABLE = RunScope.tableName("region", 1);

  @Test
  void aStaticRelationThatIsAnOutputGivesOnlyTheRowsOfItsTable() {
    assertThat(answersOf(".output region", List.of("d0", "south")))
        .containsExactly(List.of("d0", "south"));
  }

  @Test
  void aColumnThatWasAddedSinceThePlanIsLeftOut() {
    String program = ".decl out(d: symbol, r: symbol)\n.output out\nout(d, r) :- region(d, r).";
    var answers = new ArrayList<List<Object>>();
    assertThatCode(() -> answers.addAll(answersOf(program, List.of("d0", "south", 7L))))
        .doesNotThrowAnyException();
    assertThat(answers).containsExactly(List.of("d0", "south"));
  }

  private static List<List<Object>> answersOf(String program, List<Object> laterRow) {
    var scope = new RunScope(Time.FOR_EVER, RunScope.byRelation(List.of(TABLE)), List.of());
    var start = new StartPoint(Time.NEVER, OptionalLong.empty(), scope);
    Plan plan =
        Compiler.compile(SCHEMA, new Source("p", program), new Layout.OneProcess(), start)
            .orElseThrow()
            .plan();
    Map<String, List<byte[]>> statics =
        Map.of(
            "region",
            List.of(Values.encode(List.of("d0", "north"))),
            TABLE,
            List.of(Values.encode(laterRow)));
    var answers = new ArrayList<List<Object>>();
    Engine engine =
        Engines.create(
            new Engine.Setup(SCHEMA, plan.stages().getFirst(), statics, 0),
            (_, tuple) -> answers.add(Values.decode(tuple.values())));
    while (!engine.run(1_000)) {}
    return answers;
  }
}
