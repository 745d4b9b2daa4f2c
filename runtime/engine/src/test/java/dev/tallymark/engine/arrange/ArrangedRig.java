package dev.tallymark.engine.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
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
import java.util.TreeMap;

/** The shard's stage of a program, over arrangements of its own, with two depots. */
final class ArrangedRig {
  static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
                  .stream hold(parcel: symbol, depot: symbol owner, at: time clock)
                  .stream damage(parcel: symbol, depot: symbol owner, at: time clock)
                  .stream leg(parcel: symbol, depot: symbol owner, at: time clock, due: time)"""))
          .orElseThrow();

  final List<List<Object>> answers = new ArrayList<>();
  final Stage stage;
  final ArrangedEngine engine;
  private final Map<String, Arrangement> byStream = new TreeMap<>();

  ArrangedRig(String program, LocalWork localWork, ArrangementLimits limits) {
    stage =
        Compiler.compile(SCHEMA, new Source("p", program), new Layout.Fleet(1, localWork))
            .orElseThrow()
            .stages()
            .get(1);
    List<ArrangedRead> reads = ArrangedReads.of(SCHEMA, stage);
    var context = new ArrangementContext(new MemoryFiles(), 1, limits);
    reads.stream()
        .sorted(Comparator.comparingInt(read -> read.spec().width()))
        .forEach(
            read -> byStream.put(streamOf(read), new Arrangement(SCHEMA, read.spec(), context)));
    var setup = new Engine.Setup(SCHEMA, stage, Map.of(), Time.NEVER);
    var wiring = new ArrangedEngine.Wiring(setup, reads, read -> rowsOf(streamOf(read)));
    Engine inner =
        Engines.create(wiring.setup(), (_, tuple) -> answers.add(Values.decode(tuple.values())));
    engine = new ArrangedEngine(wiring, inner, new RowBatch(limits), () -> 0, _ -> {});
  }

  static Cut closedThrough(long time) {
    return Cut.level(new Roster(List.of("d0", "d1")), SCHEMA.streams().size(), time);
  }

  Arrangement rowsOf(String stream) {
    return requireNonNull(byStream.get(stream), stream);
  }

  void append(String stream, Object... row) {
    rowsOf(stream).append(Values.encode(List.of(row)));
    finish();
  }

  void advance(Cut cut) {
    engine.advance(cut);
    finish();
  }

  void finish() {
    while (!engine.run(1_000)) {}
  }

  private static String streamOf(ArrangedRead read) {
    return SCHEMA.streams().get(read.spec().stream()).name();
  }
}
