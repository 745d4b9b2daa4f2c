package dev.tallymark.node;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Page;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Runaway;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one program's engines a slice at a time, and stops it if it runs away, so that it cannot
 * take the node and the other programs with it. A stopped program is never sealed further.
 *
 * <p>A runaway is told from a busy program by proportion: each input earns work and output, and
 * only what it uses beyond that counts against its quotas.
 *
 * <p>Several of its engines may {@link #run} at once. All else is for one thread at a time.
 */
public final class RunawayGuard {
  /**
   * What it has cost here. What is owed is beyond what it has earned, and counts against quotas.
   */
  public record Bill(long work, long stateBytes, long workOwed, long outputOwed) {}

  private static final Logger LOG = LoggerFactory.getLogger(RunawayGuard.class);

  /** Under a millisecond, or several if the steps search cold files. */
  private static final long SLICE = 8_000;

  private static final int PARTS_OF_A_SLICE = 16;

  private static final int BYTES_PER_INPUT = 128;
  private static final long WORK_PER_INPUT = 50_000;
  private static final long WORK_PER_MILLI = 1_000;
  private static final long OUTPUT_PER_INPUT = 1_024;
  private static final long OUTPUT_PER_MILLI = 64;
  private static final long STATE_PER_INPUT = 512;

  /** One close may turn each waiting row into several. */
  private static final long SPILL_PER_EXPLAINED = 4;

  private static final long LEAST_SWELLING_BYTES = 8 << 20;

  /** One close may make it work through all that it keeps, and send all that. */
  private static final long WORK_SAVED_PER_BYTE = 16;

  private static final long OUTPUT_SAVED_PER_BYTE = 2;

  /** About what the last pages of its tables leave free. */
  private static final long PARTLY_FILLED_BYTES = 2 << 20;

  /** Of the lane's free memory. Many programs may be reading ahead at once. */
  private static final long READ_AHEAD_PART = 32;

  private static final long LEAST_READ_AHEAD_BYTES = 512 << 10;
  private static final long MOST_READ_AHEAD_BYTES = 32 << 20;

  private static final long STRAIN_MILLIS = 5_000;
  private static final long STRAIN_WORK = 100_000_000;
  private static final long FLOOD_BYTES = 256 << 10;
  private static final int TUPLE_OVERHEAD_BYTES = 16;
  private static final int MAX_TUPLE_BYTES = Network.MAX_BODY_BYTES / 2;

  private final MemoryPool pool;
  private final Watchdog watchdog;
  private final long program;
  private final long mark;
  private final int multiple;
  private final long maxWork;
  private final long maxOutput;
  private final Clock clock;
  private final Runnable wake;
  private final PagePlacement.Room room;
  private final Debt workDebt;
  private final Debt outputDebt;
  private long work;
  private long explainedBytes;

  /** So many stored rows account for some of that. */
  private long foundInputs;

  private long stateBytes;
  private long mostStateBytes;

  private long pendingCandidates;
  private long outputSinceRest;
  private boolean resting = true;
  private boolean swollen;
  private long excusedBytes;

  /** What its rules take of the node's room for rules, and what they take of its lane's quota. */
  private long excusedRuleBytes;

  private long weighedRuleBytes;
  private long excusedSlackBytes;

  /** When it last came to rest, or left it. */
  private long since;

  private volatile @Nullable String stopped;

  RunawayGuard(
      MemoryPool pool,
      Quotas quotas,
      Watchdog watchdog,
      Deployment deployment,
      Clock clock,
      Runnable wake) {
    this.watchdog = watchdog;
    mark = deployment.mark();
    program = deployment.id();
    multiple = deployment.quotas();
    this.pool = pool;
    this.clock = clock;
    this.wake = wake;
    // A runaway is kept on the heap, where it soon meets its limit.
    room = pool.room(() -> swelling() == 0);
    workDebt = new Debt(WORK_PER_INPUT * multiple, WORK_PER_MILLI * multiple);
    outputDebt = new Debt(OUTPUT_PER_INPUT * multiple, OUTPUT_PER_MILLI * multiple);
    maxWork = quotas.work() * multiple;
    maxOutput = quotas.outputBytes() * multiple;
    since = clock.steadyMillis();
    watchdog.verdict(mark).ifPresent(this::stop);
  }

  /** Empty, and the program stopped, if no engine can be made for it. */
  public Optional<Engine> create(Engine.Setup setup, Engine.Sink sink) {
    if (stopped != null) {
      return Optional.empty();
    }
    try {
      Engine engine = watchdog.watch(mark, 0, () -> Engines.create(setup, sink, room));
      keepsRules(engine.basicCodeBytes());
      if (!pool.admits(engine.stateBytes() + weighedRuleBytes)) {
        stop(
            "a node has no room for its rules and static relations, which take %d KiB; look for long rules, or remove other programs"
                .formatted((engine.stateBytes() + weighedRuleBytes) >> 10));
        letGoOfPages();
        return Optional.empty();
      }
      weigh(stateBytes + engine.stateBytes());
      return Optional.of(engine);
    } catch (RuntimeException | StackOverflowError e) {
      failed(e);
      return Optional.empty();
    }
  }

  /**
   * Its rules take so much more of the heap, beside its state. That counts at its next weighing.
   */
  public void keepsRules(long bytes) {
    long excused = pool.forRules().exchange(0, bytes);
    excusedRuleBytes += excused;
    weighedRuleBytes += bytes - excused;
  }

  /** Where an engine of the program must keep its state. */
  public Pages pages() {
    return room;
  }

  /** What an engine of the program must send through. */
  public Engine.Sink metered(Engine.Sink sink) {
    return (send, tuple) -> {
      if (tuple.values().length > MAX_TUPLE_BYTES) {
        throw new Runaway(
            "a tuple of more than " + (MAX_TUPLE_BYTES >> 20) + " MiB cannot be sent");
      }
      synchronized (this) {
        outputDebt.spend(tuple.values().length + TUPLE_OVERHEAD_BYTES);
        outputSinceRest += tuple.values().length + TUPLE_OVERHEAD_BYTES;
      }
      sink.accept(send, tuple);
    };
  }

  /**
   * How many inputs a fact or tuple counts as. A wide one counts as several, or else a scanner
   * could have every program that passes its values on suspended.
   */
  public static long inputsIn(byte[] values) {
    return 1 + values.length / BYTES_PER_INPUT;
  }

  public static long inputsIn(List<byte[]> facts) {
    return facts.stream().mapToLong(RunawayGuard::inputsIn).sum();
  }

  /** The program has been given facts or tuples. */
  public void fed(long inputs) {
    stir();
    earn(inputs);
  }

  /** What it was just {@link #fed} follows from ticks alone, which account for no state. */
  public synchronized void wasFedTicks(long inputs) {
    explainedBytes -= inputs * STATE_PER_INPUT;
  }

  /** Rows have been sifted for it, which does not end its rest. */
  public synchronized void earn(long inputs) {
    workDebt.earn(inputs);
    outputDebt.earn(inputs);
    explainedBytes += inputs * STATE_PER_INPUT;
  }

  /**
   * Its searches have found rows among those that are stored for it, of which some have since gone.
   */
  public synchronized void found(long inputs, long stored, long dropped) {
    workDebt.draw(inputs, stored, dropped);
    outputDebt.draw(inputs, stored, dropped);
    long further = Math.clamp(stored - foundInputs, 0, inputs);
    foundInputs += further;
    explainedBytes += further * STATE_PER_INPUT;
  }

  /** To be saved with the program. */
  public synchronized Balance balance() {
    return new Balance(!resting, workDebt.owed(), outputDebt.owed(), explainedBytes, foundInputs);
  }

  /** After {@link #restored} and {@link #waitsWith}. Older checkpoints have no balance. */
  public void resumeWith(Optional<Balance> saved) {
    if (!(saved.orElse(null) instanceof Balance balance)) {
      explainedBytes = Math.max(explainedBytes, pendingCandidates * STATE_PER_INPUT);
      return;
    }
    explainedBytes = balance.explainedBytes();
    foundInputs = balance.foundInputs();
    if (balance.isAtWork()) {
      stir();
      workDebt.resumeWith(balance.workOwed());
      outputDebt.resumeWith(balance.outputOwed());
    } else {
      // Nobody knows for how long it has rested since, so it has what a long rest would leave.
      workDebt.resumeWith(Math.min(balance.workOwed(), -stateBytes * WORK_SAVED_PER_BYTE));
      outputDebt.resumeWith(Math.min(balance.outputOwed(), -stateBytes * OUTPUT_SAVED_PER_BYTE));
    }
  }

  /** It is given back so many bytes of its own answers, which may spill but earn nothing. */
  public synchronized void restoredAnswers(long bytes) {
    explainedBytes += bytes;
  }

  /** It starts from a checkpoint, with the savings that so much state allows. */
  public void restored(long bytes) {
    stateBytes = bytes;
    fed(bytes / Long.BYTES);
    explainedBytes = bytes;
    rest();
  }

  /** Whether the engine has done all that it was given. Never true once it is stopped. */
  public boolean run(Engine engine) {
    stir();
    return charge(engine, () -> engine.run(SLICE));
  }

  /** The same, but the slice ends early once {@code mustYield} says so. */
  public boolean run(Engine engine, BooleanSupplier mustYield) {
    stir();
    return charge(
        engine,
        () -> {
          long until = engine.work() + SLICE;
          for (int part = 1; !engine.run(Math.ceilDiv(SLICE, PARTS_OF_A_SLICE)); part++) {
            if (part == PARTS_OF_A_SLICE || engine.work() >= until || mustYield.getAsBoolean()) {
              return false;
            }
          }
          return true;
        });
  }

  /**
   * Runs a step of the engine within the program's bounds, without ending its rest. Returns what
   * the step says, or false if the program is stopped.
   */
  public boolean charge(Engine engine, Supplier<Boolean> step) {
    if (stopped != null) {
      return false;
    }
    long before = engine.work();
    boolean done;
    try {
      done = watchdog.watch(mark, stateBytes, step);
    } catch (RuntimeException | StackOverflowError e) {
      failed(e);
      return false;
    }
    watchdog.verdict(mark).ifPresent(this::stop);
    spend(engine.work() - before).ifPresent(this::stop);
    return done && stopped == null;
  }

  /** Returns why it must be stopped, if it must. */
  private synchronized Optional<String> spend(long steps) {
    work += steps;
    workDebt.spend(steps);
    if (workDebt.owed() > maxWork) {
      return Optional.of(
          "it worked for "
              + maxWork
              + " steps more than its input accounts for; look for a recursion that never ends, a"
              + " huge range, or atoms that share no variable");
    }
    if (outputDebt.owed() > maxOutput) {
      return Optional.of(
          "it derived "
              + (maxOutput >> 10)
              + " KiB more than its input accounts for; look for atoms that share no variable, a"
              + " recursion that never ends, a huge range, or a short tick with an early `since`");
    }
    return Optional.empty();
  }

  /**
   * A checkpoint has waited for so many steps, which all went into one row. Until that ends nothing
   * is saved, so no fact expires and no outbox is trimmed. A row may take what it could if it came
   * alone after a rest, but not what other input has earned meanwhile.
   */
  public synchronized void keepsSaveWaiting(long steps) {
    long earned = stateBytes * WORK_SAVED_PER_BYTE + foundInputs * WORK_PER_INPUT * multiple;
    if (steps - earned > maxWork) {
      stop(
          "it worked for over "
              + maxWork
              + " steps on one row, and could not be saved meanwhile; look for a huge range, or"
              + " atoms that share no variable");
    }
  }

  /** Says how much memory it has now. That may stop it, or another. */
  public void weigh(long bytes) {
    weigh(bytes, () -> Math.max(0, bytes - room.heapBytes() - room.diskBytes()));
  }

  /** {@code unpaged} is the part that is not in {@link #pages}. It is seldom asked for. */
  public void weigh(long bytes, LongSupplier unpaged) {
    stateBytes = bytes;
    mostStateBytes = Math.max(mostStateBytes, bytes);
    room.moveToDisk(pool.bytesToMove());
    long onDisk = room.diskBytes();
    // An engine keeps many of the pages that it has emptied, and its size leaves those out.
    long slack = onDisk == 0 ? Math.max(0, room.heapBytes() + room.smallArrayBytes() - bytes) : 0;
    excusedSlackBytes =
        pool.forSlack().exchange(excusedSlackBytes, Math.min(slack, PARTLY_FILLED_BYTES));
    long onHeap =
        onDisk == 0
            ? bytes + slack - excusedSlackBytes
            : room.heapBytes() + Math.max(room.smallArrayBytes(), unpaged.getAsLong());
    pool.weigh(
        this,
        onHeap + weighedRuleBytes + Page.checksumBytes(onDisk),
        onDisk,
        bytes + weighedRuleBytes - explainedBytes,
        // A program that is at its largest has emptied nothing, however loosely its pages are
        // filled.
        Math.clamp(onHeap + onDisk - bytes, 0, mostStateBytes - bytes));
    long swelling = swelling() < LEAST_SWELLING_BYTES ? 0 : swelling();
    if (swelling > 0 || swollen) {
      pool.swollen(this, swelling, multiple);
    }
    swollen = swelling > 0;
  }

  /** Says how much input waits for it, and returns the part that need not be weighed. */
  public long queue(long bytes) {
    if (bytes != excusedBytes) {
      excusedBytes = pool.requeue(excusedBytes, bytes);
    }
    return excusedBytes;
  }

  /** So many of its candidates wait. Each keeps what one input earns, however long that takes. */
  public void waitsWith(long candidates) {
    pendingCandidates = candidates;
  }

  /** The program has nothing left to do. */
  public void rest() {
    if (!resting) {
      resting = true;
      since = clock.steadyMillis();
      outputSinceRest = 0;
    }
  }

  /** Whether it may be running away. Neither health nor a checkpoint waits for such a program. */
  public boolean strains() {
    return isInDebt() || (!resting && clock.steadyMillis() - since > STRAIN_MILLIS);
  }

  /** Whether it has used far more than its input accounts for, however busy the node is. */
  public boolean isInDebt() {
    return workDebt.owed() > STRAIN_WORK || outputDebt.owed() > maxOutput / 8;
  }

  /** Whether it sends so much that it should wait for the receivers, and let the others by. */
  public boolean floods() {
    return Math.max(outputSinceRest, outputDebt.owed()) > FLOOD_BYTES;
  }

  /** What has spilled of its state. */
  public long diskBytes() {
    return room.diskBytes();
  }

  /** Whether it takes much of the room that its lane uses. */
  public boolean isLarge() {
    return pool.isLarge(this);
  }

  /**
   * How much it may grow by input that could as well wait for its closes. A large program needs
   * more than most, or its stages would take turns.
   */
  public long readAheadBytes() {
    long ofAny =
        Math.clamp(
            pool.freeBytes() / READ_AHEAD_PART, LEAST_READ_AHEAD_BYTES, MOST_READ_AHEAD_BYTES);
    return Math.max(ofAny, pool.shareOfSpareBytes(stateBytes));
  }

  /** Whether it could keep so much more that no input explains, and be far from being stopped. */
  public boolean hasRoomToSpare(long furtherBytes) {
    return pool.hasRoomToSpare(this, furtherBytes, multiple);
  }

  /** While a depot that is behind keeps it from forgetting, its lane may overrun the quota. */
  public void setDelayed(boolean isDelayed) {
    pool.setDelayed(this, isDelayed);
  }

  /** Steps of the engine since this node started the program. */
  public long work() {
    return work;
  }

  public Bill bill() {
    return new Bill(work, stateBytes, Math.max(0, workDebt.owed()), Math.max(0, outputDebt.owed()));
  }

  /** From any thread. The first reason stays. */
  public void stop(String reason) {
    synchronized (this) {
      if (stopped != null) {
        return;
      }
      stopped = reason;
    }
    wake.run();
  }

  /** It is stopped, and the heap of an engine that is dropped must be free before its release. */
  public void letGoOfPages() {
    room.stopMoving();
  }

  /** Its engines have been dropped, and are never touched again. */
  public void release() {
    var _ = queue(0);
    excusedRuleBytes = pool.forRules().exchange(excusedRuleBytes, 0);
    weighedRuleBytes = 0;
    excusedSlackBytes = pool.forSlack().exchange(excusedSlackBytes, 0);
    pool.release(this);
    room.vacate();
  }

  /** Why it was stopped, in words for its author. */
  public Optional<String> stopped() {
    return Optional.ofNullable(stopped);
  }

  long program() {
    return program;
  }

  /** The part of its state that no honest use of its input is likely to account for. */
  private synchronized long swelling() {
    long allowed = Math.max(1, multiple) * SPILL_PER_EXPLAINED;
    return stateBytes / allowed <= explainedBytes ? 0 : stateBytes - allowed * explainedBytes;
  }

  private synchronized void stir() {
    if (resting) {
      resting = false;
      long now = clock.steadyMillis();
      workDebt.idle(now - since, stateBytes * WORK_SAVED_PER_BYTE, pendingCandidates);
      outputDebt.idle(now - since, stateBytes * OUTPUT_SAVED_PER_BYTE, pendingCandidates);
      since = now;
    }
  }

  private void failed(Throwable e) {
    if (e instanceof Runaway) {
      stop("it passed a bound of the engine: " + e.getMessage());
      return;
    }
    // Only the class and the place: a message might quote a private value (I1).
    LOG.warn(
        "an evaluation failed with {} at {}",
        e.getClass(),
        Arrays.stream(e.getStackTrace()).limit(8).toList());
    stop(
        "the engine failed on it ("
            + e.getClass().getSimpleName()
            + "); the node's log says where");
  }
}
