package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.MemoryFiles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A stage that is built as a twin would build it, but on arrangements of its own, which stay on the
 * heap and forget nothing. It serves to find out what a stage costs before a twin is given it.
 */
public final class StandaloneStage {
  private final Map<String, Arrangement> arrangements = new HashMap<>();
  private final Engine engine;

  public StandaloneStage(Engine.Setup setup, Engine.Sink sink) {
    List<ArrangedRead> reads = ArrangedReads.of(setup.schema(), setup.stage());
    if (reads.isEmpty()) {
      engine = Engines.create(setup, sink);
      return;
    }
    ArrangementLimits limits = ArrangementLimits.DEFAULT;
    var context = new ArrangementContext(new MemoryFiles(), 0, limits);
    for (ArrangedRead read : reads) {
      arrangements.put(read.relation(), new Arrangement(setup.schema(), read.spec(), context));
    }
    var wiring =
        new ArrangedEngine.Wiring(
            setup, reads, read -> requireNonNull(arrangements.get(read.relation())));
    engine =
        new ArrangedEngine(
            wiring,
            Engines.create(wiring.setup(), sink),
            new RowBatch(limits),
            () -> Time.FOR_EVER,
            _ -> {});
  }

  public Engine engine() {
    return engine;
  }

  /** Takes a tuple that an earlier stage has sent. */
  public void receive(String relation, Tuple tuple) {
    if (arrangements.get(relation) instanceof Arrangement arrangement) {
      arrangement.append(tuple.values());
    } else {
      engine.receive(relation, tuple);
    }
  }
}
