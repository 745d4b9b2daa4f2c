package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SiftedInputTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();

  private static final String MISSING =
      """
      .decl out(p: symbol, t: time)
      .output out
      out(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 6400 }.""";

  @Test
  void aProgramIsWokenByTheVeryCloseThatMakesACandidateDue() {
    Stage stage =
        Compiler.compile(SCHEMA, new Source("p", MISSING), new Layout.Fleet(1))
            .orElseThrow()
            .stages()
            .get(1);
    var alone =
        new StandaloneStage(new Engine.Setup(SCHEMA, stage, Map.of(), Time.NEVER), (_, _) -> {});
    var scan = new Tuple(Values.encode(List.of("a", 10L)), 10, Need.NOTHING);
    stage.tables().stream()
        .filter(table -> table.arranged().isPresent())
        .forEach(table -> alone.receive(table.relation().name(), scan));
    Engine engine = alone.engine();
    engine.advance(closedThrough(5_000));
    while (!engine.run(1_000)) {}
    for (long close = 5_001; close <= 6_400; close++) {
      boolean isWoken = engine.due().isReachedBy(closedThrough(close));
      long before = engine.pendingCandidates();
      engine.advance(closedThrough(close));
      while (!engine.run(1_000)) {}
      assertThat(isWoken || engine.pendingCandidates() == before).as("at %d", close).isTrue();
    }
    assertThat(engine.pendingCandidates()).isOne();

    assertThat(engine.due().isReachedBy(closedThrough(6_409))).isFalse();
    assertThat(engine.due().isReachedBy(closedThrough(6_410))).isTrue();
  }

  private static Cut closedThrough(long time) {
    return Cut.level(new Roster(List.of("d000")), SCHEMA.streams().size(), time);
  }
}
