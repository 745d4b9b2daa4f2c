package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Any tuple may come again, however late, also when it has been dropped with its delete. */
class SupersededRowsTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
                  .stream customs(parcel: symbol, depot: symbol owner, at: time clock, action: symbol)
                  """))
          .orElseThrow();
  private static final String RULES =
      """
      .state held(parcel: symbol)
      +held(p) @ t :- customs{parcel: p, at: t, action: "hold"}.
      -held(p) @ t :- customs{parcel: p, at: t, action: "release"}.
      .decl moved(parcel: symbol, at: time) .output moved
      moved(p, t) :- scan{parcel: p, depot: "d000", at: t}, held(p) @ t.
      """;

  private final List<List<Object>> answers = new ArrayList<>();
  private final Stage onShard =
      Compiler.compile(SCHEMA, new Source("moved", RULES), new Layout.Fleet(1))
          .orElseThrow()
          .stages()
          .getLast();
  private final Engine engine =
      Engines.create(
          new Engine.Setup(SCHEMA, onShard, Map.of(), Time.NEVER),
          (_, tuple) -> answers.add(Values.decode(tuple.values())));

  @Test
  void anInsertThatComesAgainAfterItsDeleteHasGoneDoesNotHold() {
    receive("+held", "released", 1);
    receive("-held", "released", 2);
    receive("+held", "kept", 1);
    closeThrough(10);
    assertThat(engine.size("+held")).isOne();
    assertThat(engine.size("-held")).isZero();

    receive("+held", "released", 1);
    receive("moved/candidates", "released", 20);
    receive("moved/candidates", "kept", 20);
    closeThrough(30);

    assertThat(answers).containsExactly(List.of("kept", 20L));
  }

  private void receive(String relation, String parcel, long at) {
    engine.receive(relation, new Tuple(Values.encode(List.of(parcel, at)), at, Need.NOTHING));
  }

  private void closeThrough(long time) {
    engine.advance(Cut.level(new Roster(List.of("d000")), SCHEMA.streams().size(), time));
    assertThat(engine.run(Integer.MAX_VALUE)).isTrue();
  }
}
