package dev.tallymark.engine;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A compiled program in one engine, with two depots, and the answers so far. */
final class Rig {
  private static final Roster ROSTER = new Roster(List.of("d0", "d1"));
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();

  final List<Tuple> sent = new ArrayList<>();
  Engine engine;
  private final Engine.Setup setup;
  final Plan plan;
  private final Engine.Sink sink = (_, tuple) -> sent.add(tuple);

  private final Pages pages;

  Rig(String program) {
    this(program, Pages.HEAP);
  }

  Rig(String program, Pages pages) {
    this.pages = pages;
    plan =
        Compiler.compile(SCHEMA, new Source("program", program), new Layout.OneProcess())
            .orElseThrow();
    setup = new Engine.Setup(SCHEMA, plan.stages().getFirst(), Map.of(), 0);
    engine = Engines.create(setup, sink, pages);
  }

  static Analysis analyze(String program) {
    return Language.check(SCHEMA, new Source("program", program))
        .then(Analyzer::analyze)
        .orElseThrow();
  }

  void scan(String parcel, String depot, long at) {
    engine.fact(0, Values.encode(List.of(parcel, depot, at)));
  }

  void close(long through) {
    engine.advance(Cut.level(ROSTER, SCHEMA.streams().size(), through));
  }

  /** Runs to the end, and returns how many portions of fuel that took. */
  long finish(long fuel) {
    long runs = 1;
    while (!engine.run(fuel)) {
      runs++;
    }
    return runs;
  }

  void restart() throws IOException {
    var saved = new ByteArrayOutputStream();
    engine.save(saved);
    restore(saved.toByteArray());
  }

  void restore(byte[] saved) throws IOException {
    engine = Engines.restore(setup, sink, pages, new ByteArrayInputStream(saved));
  }

  List<List<Object>> answers() {
    return sent.stream().map(tuple -> Values.decode(tuple.values())).toList();
  }
}
