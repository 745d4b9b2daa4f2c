package dev.tallymark.engine.query;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Type;

/** The values of {@code range(from, to, step)}. It ends where a step would leave the type. */
final class Sequence extends Level {
  private final Type type;
  private final int[] arguments;
  private final int result;
  private long value;
  private long to;
  private long step;
  private int direction;
  private boolean more;

  Sequence(Type type, int[] arguments, int result) {
    this.type = type;
    this.arguments = arguments;
    this.result = result;
  }

  int result() {
    return result;
  }

  @Override
  void open(long[] registers) {
    value = registers[arguments[0]];
    to = registers[arguments[1]];
    if (arguments.length > 2) {
      step = registers[arguments[2]];
      direction = compare(step, 0);
    } else {
      direction = compare(to, value) < 0 ? -1 : 1;
      step = type == Type.FLOAT ? Values.bits(direction) : direction;
    }
    more = direction == 0 ? value != to : compare(to, value) == direction;
  }

  @Override
  Outcome next(long[] registers) {
    if (!more) {
      return Outcome.DONE;
    }
    long current = value;
    registers[result] = current;
    value = type == Type.FLOAT ? Values.bits(real(current) + real(step)) : current + step;
    more =
        direction != 0 && compare(value, current) == direction && compare(to, value) == direction;
    return Outcome.FOUND;
  }

  private int compare(long a, long b) {
    return switch (type) {
      case FLOAT -> real(a) < real(b) ? -1 : real(a) > real(b) ? 1 : 0;
      case UNSIGNED -> Integer.signum(Long.compareUnsigned(a, b));
      default -> Long.compare(a, b);
    };
  }

  private static double real(long bits) {
    return Double.longBitsToDouble(bits);
  }
}
