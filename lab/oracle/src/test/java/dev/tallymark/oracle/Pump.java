package dev.tallymark.oracle;

import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.Cut;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** An engine that is run in small sips, and now and then replaced by its own saved state. */
final class Pump {
  private static final long MOST_SIPS = 20_000_000;
  private static final int MOST_INTERRUPTIONS = 8;

  private final Engine.Setup setup;
  private final Engine.Sink sink;
  private final RandomGenerator random;
  private final long fuel;
  private final int restorePercent;
  private final RandomGenerator interruptions;
  private Engine engine;
  private Optional<Cut> lastCut = Optional.empty();

  /** A stage that takes facts is saved only at rest. */
  private int interruptionsLeft;

  Pump(Case subject, Plan plan, int stage, RandomGenerator random, Engine.Sink sink) {
    var statics = new LinkedHashMap<String, List<byte[]>>();
    subject
        .statics()
        .forEach((name, rows) -> statics.put(name, rows.stream().map(Values::encode).toList()));
    this.setup =
        new Engine.Setup(
            plan.schema(), forgetful(plan.stages().get(stage)), statics, subject.since());
    this.sink = sink;
    this.random = random;
    fuel = List.of(1L, 7L, 100_000L).get(random.nextInt(3));
    restorePercent = List.of(0, 0, 2, 15).get(random.nextInt(4));
    interruptions = new SplittableRandom(fuel + restorePercent + stage);
    interruptionsLeft = stage > 0 && restorePercent > 0 ? MOST_INTERRUPTIONS : 0;
    engine = Engines.create(setup, sink);
  }

  /** No case is large enough to fill a table of recent rows, so those are made tiny. */
  private static Stage forgetful(Stage stage) {
    List<Compaction> compactions =
        stage.compactions().stream()
            .map(
                one ->
                    one instanceof Compaction.Recent
                        ? new Compaction.Recent(one.relation(), 2)
                        : one)
            .toList();
    return new Stage(stage.tables(), stage.strata(), stage.sends(), stage.stateless(), compactions);
  }

  Engine engine() {
    return engine;
  }

  /** For a stage after the depots', whose cuts grow. */
  void advance(Cut cut) {
    lastCut = Optional.of(cut);
    engine.advance(cut);
  }

  /** Whether nothing is left to do. */
  boolean sip() {
    if (!engine.run(fuel)) {
      if (interruptionsLeft > 0 && interruptions.nextLong(100) < restorePercent * fuel) {
        interruptionsLeft--;
        restoreAtWork();
      }
      return false;
    }
    if (random.nextInt(100) < restorePercent) {
      restore();
    }
    return true;
  }

  void drain() {
    for (long sips = 0; !sip(); sips++) {
      if (sips == MOST_SIPS) {
        throw new Violation(Violation.Promise.ENDS, "the engine never ran out of work");
      }
    }
  }

  /** A stateless stage may be started anywhere in a depot's log. */
  void startAfresh() {
    drain();
    engine = Engines.create(setup, sink);
  }

  private void restoreAtWork() {
    try {
      var saved = new ByteArrayOutputStream();
      Engine.Saving saving = engine.beginLayer(false);
      while (saving.awaitsRow()) {
        var _ = engine.run(1);
      }
      var _ = saving.write(saved, Integer.MAX_VALUE);
      engine = Engines.restore(setup, sink, new ByteArrayInputStream(saved.toByteArray()));
      lastCut.ifPresent(engine::advance);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void restore() {
    try {
      var saved = new ByteArrayOutputStream();
      engine.save(saved);
      engine = Engines.restore(setup, sink, new ByteArrayInputStream(saved.toByteArray()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
