package dev.tallymark.node;

import dev.tallymark.engine.Engine;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one program's engine a slice at a time, and stops it for good if it runs away, so that it
 * cannot take the node and the other programs with it. A stopped program is never sealed further.
 */
public final class Leash {
  private static final Logger LOG = LoggerFactory.getLogger(Leash.class);

  /** Well under a millisecond, which is how long one program can keep another waiting. */
  private static final long SLICE = 8_000;

  private final long maxFuel;
  private final long maxBytes;
  private long fuelSinceRest;
  private @Nullable String stopped;

  /**
   * @param maxFuel how much it may work without once coming to rest
   * @param heapShare how much of the heap its state may take
   */
  public Leash(long maxFuel, double heapShare) {
    this.maxFuel = maxFuel;
    maxBytes = (long) (heapShare * Runtime.getRuntime().maxMemory());
  }

  /** Whether the engine has done all that it was given. Never true once it is stopped. */
  public boolean run(Engine engine) {
    if (stopped != null) {
      return false;
    }
    boolean done;
    try {
      done = engine.run(SLICE);
    } catch (RuntimeException e) {
      // Only the class and the place: a message might quote a private value (I1).
      LOG.warn(
          "an evaluation failed with {} at {}",
          e.getClass(),
          Arrays.stream(e.getStackTrace()).limit(8).toList());
      stop("its evaluation went past a limit of the engine (" + e.getClass().getSimpleName() + ")");
      return false;
    }
    fuelSinceRest += done ? 0 : SLICE;
    if (fuelSinceRest > maxFuel) {
      stop(
          "it worked for "
              + maxFuel
              + " steps without finishing; look for a recursion that never ends, or a cross product");
    }
    checkMemory(engine.stateBytes());
    return done && stopped == null;
  }

  /** The program has nothing left to do. */
  public void rest() {
    fuelSinceRest = 0;
  }

  public void checkMemory(long bytes) {
    if (bytes > maxBytes) {
      stop(
          "it needs more than "
              + (maxBytes >> 20)
              + " MiB; explain shows what it keeps, and for how long");
    }
  }

  public void stop(String reason) {
    stopped = stopped == null ? reason : stopped;
  }

  /** Why it was stopped, in words for its author. */
  public Optional<String> stopped() {
    return Optional.ofNullable(stopped);
  }
}
