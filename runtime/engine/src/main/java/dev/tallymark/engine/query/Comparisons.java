package dev.tallymark.engine.query;

import com.google.re2j.Pattern;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Type;
import java.util.Optional;
import java.util.function.LongBinaryOperator;

/** Compiles comparisons. Equality is that of tuples, so the one NaN equals itself. */
final class Comparisons {

  /** A match visits each instruction of its pattern once for each character, at worst. */
  private static final int MATCH_VISITS_PER_FUEL = 8;

  private Comparisons() {}

  static Check of(Machine machine, Operator operator, Type type, int a, int b) {
    return switch (operator) {
      case EQUAL -> r -> r[a] == r[b];
      case NOT_EQUAL -> r -> r[a] != r[b];
      case LESS -> less(machine, type, a, b);
      case GREATER -> less(machine, type, b, a);
      case LESS_OR_EQUAL -> atMost(machine, type, a, b);
      case GREATER_OR_EQUAL -> atMost(machine, type, b, a);
      case MATCH -> match(machine, a, b, true);
      case NOT_MATCH -> match(machine, a, b, false);
      case CONTAINS -> r -> contains(machine, r[a], r[b]);
      case NOT_CONTAINS -> r -> !contains(machine, r[a], r[b]);
    };
  }

  /** The greater or the lesser of two values. A NaN wins, so that their order does not matter. */
  static LongBinaryOperator extreme(Machine machine, Type type, boolean greater) {
    return switch (type) {
      case NUMBER, TIME -> greater ? Math::max : Math::min;
      case UNSIGNED -> (x, y) -> Long.compareUnsigned(x, y) > 0 == greater ? x : y;
      case SYMBOL -> (x, y) -> machine.compare(x, y) > 0 == greater ? x : y;
      case FLOAT ->
          (x, y) -> Values.bits(greater ? Math.max(real(x), real(y)) : Math.min(real(x), real(y)));
    };
  }

  private static Check less(Machine machine, Type type, int a, int b) {
    return switch (type) {
      case NUMBER, TIME -> r -> r[a] < r[b];
      case UNSIGNED -> r -> Long.compareUnsigned(r[a], r[b]) < 0;
      case FLOAT -> r -> real(r[a]) < real(r[b]);
      case SYMBOL -> r -> machine.compare(r[a], r[b]) < 0;
    };
  }

  private static Check atMost(Machine machine, Type type, int a, int b) {
    return switch (type) {
      case NUMBER, TIME -> r -> r[a] <= r[b];
      case UNSIGNED -> r -> Long.compareUnsigned(r[a], r[b]) <= 0;
      case FLOAT -> r -> real(r[a]) <= real(r[b]);
      case SYMBOL -> r -> machine.compare(r[a], r[b]) <= 0;
    };
  }

  private static double real(long bits) {
    return Double.longBitsToDouble(bits);
  }

  private static boolean contains(Machine machine, long part, long whole) {
    Symbols symbols = machine.symbols();
    if (symbols.length(part) > symbols.length(whole)) {
      return false;
    }
    machine.charge((symbols.length(part) + symbols.length(whole)) / TextSearch.BYTES_PER_FUEL);
    return new TextSearch(symbols.utf8(part)).find(symbols.utf8(whole), 0) >= 0;
  }

  // A pattern that is malformed neither matches nor fails to.
  private static Check match(Machine machine, int pattern, int subject, boolean wanted) {
    return r -> {
      Optional<Pattern> compiled = machine.patterns().get(r[pattern]);
      if (compiled.isEmpty()) {
        return machine.noValue();
      }
      long length = 1L + machine.symbols().length(r[subject]);
      machine.charge(length + length * compiled.get().programSize() / MATCH_VISITS_PER_FUEL);
      return compiled.get().matches(machine.symbols().text(r[subject])) == wanted;
    };
  }
}
