package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.engine.arrange.RowBatch;
import dev.tallymark.node.RunawayGuard;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One stage of one program on one twin. */
@SuppressWarnings("ReferenceEquality") // A new cut is a new object; comparing would cost as much.
final class TallyStage {
  private static final long BYTES_WORTH_A_THREAD = 4_096;

  private final Engine engine;
  private final TickLimit ticks;
  private final int number;
  private @Nullable Cut given;

  /** What the engine was handed for the cut that was given. */
  private @Nullable Cut handed;

  private @Nullable Cut finished;
  private boolean isHeldBack;

  /** Since the cut was given. */
  private boolean hasCeilingMoved;

  // Of the last slice: what the engine had finished before it, and whether it left nothing to do.
  private @Nullable Cut before;
  private boolean done = true;

  TallyStage(Engine engine, TickLimit ticks, int number) {
    this.engine = engine;
    this.ticks = ticks;
    this.number = number;
    given = last();
    handed = given;
    finished = given;
  }

  /** The stage that a send leads to, or -1 for answers. */
  static int targetOf(Send send) {
    return switch (send) {
      case Send.ByKey byKey -> byKey.stage();
      case Send.Broadcast broadcast -> broadcast.stage();
      case Send.Answer _ -> -1;
    };
  }

  Engine engine() {
    return engine;
  }

  @Nullable Cut finished() {
    return finished;
  }

  /** Unlike {@link #finished}, it is true as soon as the engine has, in the middle of a slice. */
  boolean hasFinishedItsCut() {
    return last() == handed;
  }

  boolean awaits(@Nullable Cut cut) {
    return cut != null && cut != given && (engine.awaitsToDerive(limit(cut)) || hasTicksLeft(cut));
  }

  /** Of a cut that it has slept through. */
  boolean couldForgetUnder(@Nullable Cut cut) {
    return cut != null && cut != given && engine.awaits(limit(cut));
  }

  /** The cut, with no more ticks than the engine should make next. */
  Cut limit(Cut cut) {
    return ticks.apply(cut, ticksReached(), engine, number);
  }

  /** See {@link ArrangedEngine#readUpTo}. */
  void readUpTo(long ceiling) {
    if (engine instanceof ArrangedEngine arranged) {
      arranged.readUpTo(ceiling);
      hasCeilingMoved = true;
    }
  }

  /** Whether it came to rest with rows left in the store, and maybe with its cut unfinished. */
  boolean isHeldBack() {
    return isHeldBack;
  }

  /** The engine was at rest, and did not await this cut. */
  void sleptThrough(@Nullable Cut cut) {
    finished = cut;
  }

  /**
   * Before a slice. The engine is given one cut at a time, so a busy one skips those that were
   * overtaken meanwhile.
   */
  void beginSlice(@Nullable Cut cut) {
    before = last();
    if (cut != null && before == handed && (cut != given || hasTicksLeft(cut))) {
      given = cut;
      hasCeilingMoved = false;
      handed = limit(cut);
      engine.advance(handed);
    }
  }

  /** Whether its slice is likely to be worth a thread. */
  boolean isBusy() {
    return !done || engine.queuedBytes() > BYTES_WORTH_A_THREAD;
  }

  /** It touches nothing of the program's other stages, so they may run meanwhile. */
  void runSlice(RunawayGuard guard, RowBatch batch, BooleanSupplier mustYield) {
    if (engine instanceof ArrangedEngine arranged) {
      arranged.useBatch(batch);
    }
    done = guard.run(engine, mustYield);
  }

  /** After a slice: whether it has come to rest under the cut. */
  boolean endSlice(@Nullable Cut cut) {
    finished = last() == before ? finished : last() == handed ? given : last();
    isHeldBack =
        done
            && engine instanceof ArrangedEngine arranged
            && (last() != handed || arranged.hasRowsAboveCeiling());
    if (isHeldBack && last() != handed) {
      boolean couldGoFurther = cut != null && (cut != given || hasCeilingMoved);
      handed = last();
      given = null;
      return !couldGoFurther;
    }
    return done && (cut == null || (cut == given && !hasTicksLeft(cut)));
  }

  List<Engine.Holdup> tickHoldups(Cut cut) {
    return ticks.holdupsForRoom(cut, ticksReached(), engine, number);
  }

  private boolean hasTicksLeft(Cut cut) {
    return ticks.hasStepLeft(cut, ticksReached(), engine, number);
  }

  private long ticksReached() {
    return handed == null ? Time.NEVER : handed.horizon();
  }

  private @Nullable Cut last() {
    return engine.finished().orElse(null);
  }
}
