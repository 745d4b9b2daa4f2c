package dev.tallymark.node.lookup;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.SamplingSink;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.seal.Cut;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one stage of a lookup once, on the heap, and gives up at limits far below a program's
 * quotas. The question is then deployed, and it is those quotas that judge it.
 */
public final class BoundedEngine {
  public record Limits(long work, long stateBytes, long outputBytes) {}

  private static final Logger LOG = LoggerFactory.getLogger(BoundedEngine.class);
  private static final long STEPS_TO_CREATE = 5_000_000;
  private static final long WORK_A_SLICE = 2_000;
  private static final int TUPLE_OVERHEAD_BYTES = 16;

  private final Limits limits;
  private final List<LookupOutcome.Sent> sent = new ArrayList<>();
  private long outputBytes;

  /** Null once it has given up. */
  private @Nullable Engine engine;

  public BoundedEngine(Engine.Setup setup, Limits limits) {
    this.limits = limits;
    var budget = new CompileBudget(STEPS_TO_CREATE, () -> {});
    Engine.Sink sink = SamplingSink.of(setup.stage(), this::collect);
    guarded(() -> engine = budget.attempt(() -> Engines.create(setup, sink)).orElse(null));
  }

  /** Each input is worked through before the next, so the order of the calls decides the stamps. */
  public void give(Consumer<Engine> input) {
    if (engine instanceof Engine running) {
      guarded(
          () -> {
            input.accept(running);
            for (boolean done = false; !done; ) {
              done = running.run(WORK_A_SLICE);
              if (running.work() > limits.work || running.stateBytes() > limits.stateBytes) {
                throw new Runaway("it is too large for a lookup");
              }
            }
          });
    }
  }

  /** The steps that it has taken, or all that it may if it has given up. */
  public long work() {
    return engine == null ? limits.work : engine.work();
  }

  /** It has been given all that follows from this cut. */
  public Optional<LookupOutcome.Derived> finish(Cut cut) {
    give(running -> running.advance(cut));
    return Optional.ofNullable(engine)
        .map(finished -> new LookupOutcome.Derived(List.copyOf(sent), finished.undefinedResults()));
  }

  private void collect(int send, Tuple tuple) {
    outputBytes += TUPLE_OVERHEAD_BYTES + tuple.values().length + tuple.need().nameBytes();
    if (outputBytes > limits.outputBytes) {
      throw new Runaway("it derives too much for a lookup");
    }
    sent.add(new LookupOutcome.Sent(send, tuple));
  }

  private void guarded(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | StackOverflowError e) {
      engine = null;
      if (!(e instanceof Runaway)) {
        // Only the class and the place: a message might quote a private value (I1).
        LOG.warn(
            "a lookup failed with {} at {}",
            e.getClass(),
            Arrays.stream(e.getStackTrace()).limit(8).toList());
      }
    }
  }
}
