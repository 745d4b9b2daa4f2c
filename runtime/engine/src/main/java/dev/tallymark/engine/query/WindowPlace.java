package dev.tallymark.engine.query;

import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.List;

/** Finds the key and the interval of one candidate's {@link SlidingWindow}. */
final class WindowPlace {
  /** Times up to this can be shifted by as much with no overflow, and have names as blocks. */
  static final long FAR = 1L << 59;

  private final Machine machine;
  private final List<Variable> key;
  private final Limit[] ends;
  private final int[] keyRegisters;
  private final int fromRegister;
  private final int throughRegister;
  private final long[] interval = new long[2];
  private final Out text = new Out();
  private boolean hasNoBeginning;

  /**
   * @param scope that in which the window's body was compiled
   */
  WindowPlace(Scope scope, List<Variable> key, Limit[] ends) {
    machine = scope.machine();
    this.key = key;
    this.ends = ends;
    keyRegisters = key.stream().mapToInt(one -> scope.register(one.name())).toArray();
    fromRegister = scope.register(SlidingWindow.FROM.name());
    throughRegister = scope.register(SlidingWindow.THROUGH.name());
  }

  static boolean isNear(long time) {
    return -FAR <= time && time <= FAR;
  }

  /** False unless the interval is exact, and has a time. */
  boolean find(long[] registers) {
    interval[0] = Long.MIN_VALUE;
    interval[1] = Long.MAX_VALUE;
    boolean isShifted = false;
    for (Limit end : ends) {
      if (!Check.all(end.compute(), registers) || !isNear(registers[end.operand()])) {
        return false;
      }
      end.narrow(registers, -FAR, FAR, interval);
      isShifted |= end.shape() != Limit.Shape.SHIFTED || registers[end.operand()] != 0;
    }
    hasNoBeginning = interval[0] == Long.MIN_VALUE && !isShifted;
    interval[0] = hasNoBeginning ? -FAR : interval[0];
    return isNear(interval[0]) && isNear(interval[1]) && interval[0] <= interval[1];
  }

  long from() {
    return interval[0];
  }

  long through() {
    return interval[1];
  }

  /** Whether the times before {@link #from} are in the window too. */
  boolean hasNoBeginning() {
    return hasNoBeginning;
  }

  /** The window's body then reads only these times. */
  void restrict(long[] registers, long from, long through) {
    registers[fromRegister] = from;
    registers[throughRegister] = through;
  }

  ByteBuffer keyIn(long[] registers) {
    return nameOf(key, registers, keyRegisters);
  }

  /**
   * Of the values at some places. It has their texts, since a symbol's word may pass to another.
   */
  ByteBuffer nameOf(List<Variable> variables, long[] words, int[] places) {
    text.clear();
    for (int i = 0; i < places.length; i++) {
      if (variables.get(i).type() == Type.SYMBOL) {
        machine.symbols().write(words[places[i]], text);
      } else {
        text.fixed(words[places[i]]);
      }
    }
    machine.spend(1 + text.size() / Texts.BYTES_PER_FUEL);
    return ByteBuffer.wrap(text.toBytes());
  }
}
