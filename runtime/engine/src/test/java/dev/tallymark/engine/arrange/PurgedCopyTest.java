package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.MemoryFiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A read of a reference has two tables, and they move to a purged copy one after the other. */
class PurgedCopyTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
                  .reference account(customer: symbol key, at: time clock, tier: symbol)"""))
          .orElseThrow();

  private static final String READER =
      """
      .decl o(at: time, tier: symbol)
      .output o
      o(w, k) :- tick(10, w), account{customer: "ann", tier: k} @ w + 1.""";

  private static final ArrangementLimits LIMITS = new ArrangementLimits(6, 20, 8, 8, 16, 8, 64);
  private static final long CHANGES = 256;

  private final ArrangementContext context = new ArrangementContext(new MemoryFiles(), 1, LIMITS);

  @Test
  void aBusyKeyStaysDeletedWhileOnlyOneTableHasMoved() {
    Stage stage =
        Compiler.compile(SCHEMA, new Source("p", READER), new Layout.Fleet(1))
            .orElseThrow()
            .stages()
            .stream()
            .filter(one -> ArrangedReads.of(SCHEMA, one).size() == 2)
            .findFirst()
            .orElseThrow();
    for (long deleted = CHANGES + 5; deleted < 2 * CHANGES; deleted += 50) {
      var times = new ArrayList<Object>();
      var wiring = wiringOf(stage, deleted);
      Engine inner =
          Engines.create(
              wiring.setup(), (_, tuple) -> times.add(Values.decode(tuple.values()).getFirst()));
      var engine = new ArrangedEngine(wiring, inner, new RowBatch(LIMITS), () -> 0, _ -> {});
      close(engine, deleted + 20);

      ArrangedInput changes =
          engine.inputs().stream()
              .min(Comparator.comparingInt(input -> input.read().spec().width()))
              .orElseThrow();
      engine.move(changes, new Arrangement(SCHEMA, changes.read().spec(), context));
      close(engine, deleted + 100);

      assertThat(times)
          .containsExactlyInAnyOrderElementsOf(
              LongStream.rangeClosed(0, deleted / 10).map(tick -> 10 * tick).boxed().toList());
    }
  }

  private ArrangedEngine.Wiring wiringOf(Stage stage, long deleted) {
    return new ArrangedEngine.Wiring(
        new Engine.Setup(SCHEMA, stage, Map.of(), Time.NEVER),
        ArrangedReads.of(SCHEMA, stage),
        read -> {
          var rows = new Arrangement(SCHEMA, read.spec(), context);
          LongStream.range(0, CHANGES).forEach(at -> rows.append(row(read, "ann", at, "gold", 0L)));
          rows.append(row(read, "ann", deleted, "", 1L));
          return rows;
        });
  }

  private static byte[] row(ArrangedRead read, Object... values) {
    return Values.encode(read.spec().columns().stream().map(column -> values[column]).toList());
  }

  private static void close(ArrangedEngine engine, long through) {
    engine.advance(Cut.level(new Roster(List.of("d0")), SCHEMA.streams().size(), through));
    while (!engine.run(1_000)) {}
  }
}
