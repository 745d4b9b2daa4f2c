package dev.tallymark.engine.query;

import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.math.BigInteger;
import java.util.function.LongUnaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The time of a wait, computed over the integers, as the analyzer derived it. Only the final value
 * is cut to 64 bits: a time beyond them is for ever, and one below them asks for no wait.
 */
public final class WaitTime {
  private static final BigInteger NEVER = BigInteger.valueOf(Time.NEVER);
  private static final BigInteger FOR_EVER = BigInteger.valueOf(Time.FOR_EVER);

  /** Null for a leaf, whose value is in the register. */
  private final @Nullable Functor functor;

  private final int register;
  private final WaitTime[] arguments;

  /**
   * Finds the start or the end of a period of the calendar, and for other functors does nothing.
   */
  private LongUnaryOperator periodEdge = LongUnaryOperator.identity();

  /** {@code leaves} gives a register for each part of the term that is not arithmetic. */
  public WaitTime(Term term, ToIntFunction<Term> leaves) {
    if (term instanceof Term.Call call && CalendarPeriods.areUsedBy(call)) {
      functor = call.functor();
      register = -1;
      arguments = new WaitTime[] {new WaitTime(call.arguments().getFirst(), leaves)};
      periodEdge = CalendarPeriods.function(call);
    } else if (term instanceof Term.Call call && isArithmetic(call)) {
      functor = call.functor();
      register = -1;
      arguments =
          call.arguments().stream().map(a -> new WaitTime(a, leaves)).toArray(WaitTime[]::new);
    } else {
      functor = null;
      register = leaves.applyAsInt(term);
      arguments = new WaitTime[0];
    }
  }

  static boolean isArithmetic(Term term) {
    if (CalendarPeriods.areUsedBy(term)) {
      return true;
    }
    return term instanceof Term.Call call
        && call.arguments().stream().allMatch(a -> a.type() == Type.NUMBER || a.type() == Type.TIME)
        && switch (call.functor()) {
          case NEGATE, ADD, SUBTRACT, MULTIPLY, DIVIDE, BUCKET, MIN, MAX, TO_NUMBER -> true;
          default -> false;
        };
  }

  /** Puts the time in the register {@code result}, and says whether it has a value. */
  public boolean compute(long[] registers, int result) {
    try {
      registers[result] = narrow(registers);
      return true;
    } catch (ArithmeticException overflowOrNoValue) {
      try {
        registers[result] = wide(registers).max(NEVER).min(FOR_EVER).longValue();
        return true;
      } catch (ArithmeticException noValue) {
        return false;
      }
    }
  }

  private long narrow(long[] registers) {
    if (functor == null) {
      return registers[register];
    }
    long value = arguments[0].narrow(registers);
    for (int i = 1; i < arguments.length; i++) {
      long next = arguments[i].narrow(registers);
      value =
          switch (functor) {
            case ADD -> Math.addExact(value, next);
            case SUBTRACT -> Math.subtractExact(value, next);
            case MULTIPLY -> Math.multiplyExact(value, next);
            case DIVIDE -> Math.divideExact(value, next);
            case BUCKET -> Math.subtractExact(value, Math.floorMod(value, Math.max(next, 0)));
            case MIN -> Math.min(value, next);
            default -> Math.max(value, next);
          };
    }
    return functor == Functor.NEGATE ? Math.negateExact(value) : periodEdge.applyAsLong(value);
  }

  private BigInteger wide(long[] registers) {
    if (functor == null) {
      return BigInteger.valueOf(registers[register]);
    }
    BigInteger value = arguments[0].wide(registers);
    for (int i = 1; i < arguments.length; i++) {
      BigInteger next = arguments[i].wide(registers);
      value =
          switch (functor) {
            case ADD -> value.add(next);
            case SUBTRACT -> value.subtract(next);
            case MULTIPLY -> value.multiply(next);
            case DIVIDE -> value.divide(next);
            case BUCKET -> value.subtract(value.mod(next));
            case MIN -> value.min(next);
            default -> value.max(next);
          };
    }
    if (functor == Functor.NEGATE) {
      return value.negate();
    }
    return value.bitLength() < Long.SIZE
        ? BigInteger.valueOf(periodEdge.applyAsLong(value.longValue()))
        : value;
  }
}
