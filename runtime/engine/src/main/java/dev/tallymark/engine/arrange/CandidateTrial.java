package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Tuple;
import dev.tallymark.seal.Cut;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tries the earliest candidates that are still in an arrangement on an engine of their own, to
 * learn which depots they would wait for. It works in slices, and changes nothing in the program.
 */
final class CandidateTrial {
  /** The rows that one input has not handed over yet. */
  interface Preview {
    /** Shows the survivors of one more batch, or says that no batch is left. */
    boolean showNext(RowBatch batch, Consumer<Tuple> survivors);
  }

  private record Source(String receiver, Preview preview) {}

  private static final long MAX_ROWS = 100_000;
  private static final long MAX_FUEL = 1_000_000;

  private final Supplier<Engine> newEngine;
  private final RowBatch batch;
  private final Deque<Source> sources = new ArrayDeque<>();

  /** It is made for the first survivor, and mostly there is none. */
  private @Nullable Engine engine;

  private long spent;

  CandidateTrial(Supplier<Engine> newEngine, List<ArrangedInput> inputs, RowBatch batch) {
    this.newEngine = newEngine;
    this.batch = batch;
    long delayed = inputs.stream().filter(input -> input.read().delay().isPresent()).count();
    for (ArrangedInput input : inputs) {
      input
          .previewCandidates(MAX_ROWS / Math.max(1, delayed))
          .ifPresent(preview -> sources.add(new Source(input.read().relation(), preview)));
    }
  }

  /** Says whether it is done. A candidate that passes a bound of the engine ends only the trial. */
  boolean run(long fuel) {
    try {
      return tryMore(fuel);
    } catch (Runaway | StackOverflowError _) {
      engine = null;
      sources.clear();
      return true;
    }
  }

  private boolean tryMore(long fuel) {
    if (engine != null && engine.work() >= MAX_FUEL) {
      return true;
    }
    if (engine != null && !engine.run(fuel)) {
      return false;
    }
    long until = spent + fuel;
    while (spent < until && sources.poll() instanceof Source source) {
      long before = batch.work;
      if (source.preview.showNext(batch, tuple -> receive(source.receiver, tuple))) {
        sources.add(source);
      }
      spent += 1 + (batch.work - before) / RowBatch.VALUES_PER_FUEL;
    }
    return (engine == null || engine.run(fuel)) && sources.isEmpty();
  }

  /** Of the candidates that it has tried so far. */
  List<Engine.Holdup> holdups(Cut cut) {
    return engine == null ? List.of() : engine.holdups(cut);
  }

  private void receive(String relation, Tuple tuple) {
    if (engine == null) {
      engine = newEngine.get();
    }
    engine.receive(relation, tuple);
    spent += ArrangedEngine.FUEL_PER_SURVIVOR;
  }
}
