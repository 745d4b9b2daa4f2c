package dev.tallymark.engine.query;

import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.NumberText;
import dev.tallymark.language.core.PinnedZone;
import dev.tallymark.language.core.PinnedZones;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.TimeFields;
import dev.tallymark.language.core.Type;
import java.util.HashMap;
import java.util.OptionalLong;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Compiles one call of a functor, with Soufflé's meaning. */
final class Functors {
  private static final int PARSING_FUEL_PER_BYTE = 4;

  /** The rules of a zone, with the years that they cache. */
  private static final int ZONE_BYTES = 32 << 10;

  private static final int ALL_ZONES_BYTES = 512 << 10;

  private final Machine machine;
  private final Term.Call call;
  private final Type type;
  private final int[] arguments;
  private final int a;
  private final int b;
  private final int result;

  Functors(Machine machine, Term.Call call, int[] arguments, int result) {
    this.machine = machine;
    this.call = call;
    this.arguments = arguments;
    this.result = result;
    type = arguments.length == 0 ? Type.SYMBOL : call.arguments().getFirst().type();
    a = arguments.length == 0 ? result : arguments[0];
    b = arguments.length < 2 ? a : arguments[1];
  }

  /** It wraps around as repeated multiplication would, and is cut towards zero as division is. */
  private boolean wholePower(long[] r, boolean unsigned) {
    long base = r[a];
    long exponent = r[b];
    if (exponent < 0 && !unsigned && base != 1 && base != -1) {
      return base == 0 ? machine.noValue() : put(r, 0);
    }
    long power = 1;
    for (; exponent != 0; exponent >>>= 1, base *= base) {
      power *= (exponent & 1) == 0 ? 1 : base;
    }
    return put(r, power);
  }

  Check wrapping() {
    boolean unsigned = type == Type.UNSIGNED;
    boolean real = type == Type.FLOAT;
    var texts = new Texts(machine);
    return switch (call.functor()) {
      case NEGATE -> real ? floats((x, _) -> -x) : unary(x -> -x);
      case ADD ->
          type == Type.SYMBOL
              ? texts.cat(arguments, result)
              : real ? floats(Double::sum) : r -> put(r, r[a] + r[b]);
      case SUBTRACT -> real ? floats((x, y) -> x - y) : r -> put(r, r[a] - r[b]);
      case MULTIPLY -> real ? floats((x, y) -> x * y) : r -> put(r, r[a] * r[b]);
      case DIVIDE ->
          unlessByZero(
              real
                  ? floats((x, y) -> x / y)
                  : binary(unsigned ? Long::divideUnsigned : (x, y) -> x / y));
      case MODULO ->
          unlessByZero(
              real
                  ? floats((x, y) -> x % y)
                  : binary(unsigned ? Long::remainderUnsigned : (x, y) -> x % y));
      case POWER -> real ? floats(StrictMath::pow) : r -> wholePower(r, unsigned);
      case WRAPPING, AT_PERCENTILE, WAIT_TIME -> unary(x -> x);
      case IS_KEPT -> binary(Functors::requireKept);
      case REVEAL -> throw new IllegalArgumentException("only a depot knows a token's value");
      case IF -> throw new IllegalArgumentException("a conditional is compiled with its branches");
      case IS_EQUAL, IS_LESS, IS_AT_MOST, IS_MATCH, IS_CONTAINED -> comparison();
      case ABS ->
          real
              ? floats((x, _) -> Math.abs(x))
              : r -> r[a] == Long.MIN_VALUE ? machine.noValue() : put(r, Math.abs(r[a]));
      case FLOOR -> floats((x, _) -> Math.floor(x));
      case CEIL -> floats((x, _) -> Math.ceil(x));
      case SQRT -> floats((x, _) -> StrictMath.sqrt(x));
      case LN -> floats((x, _) -> StrictMath.log(x));
      case EXP -> floats((x, _) -> StrictMath.exp(x));
      case ROUND ->
          costly(
              r ->
                  Decimals.allows(r[b])
                      ? put(r, Values.bits(Decimals.round(Double.longBitsToDouble(r[a]), r[b])))
                      : machine.noValue());
      case DIV_ROUND -> costly(r -> put(r, Decimals.divide(r[a], r[b])));
      case TO_FIXED ->
          costly(
              r -> {
                machine.charge(machine.symbols().length(r[a]) / Texts.BYTES_PER_FUEL);
                return put(r, Decimals.parse(machine.symbols().text(r[a]), r[b]));
              });
      case FORMAT_FIXED ->
          costly(
              r ->
                  Decimals.allows(r[b])
                      ? put(r, texts.of(Decimals.format(r[a], r[b])))
                      : machine.noValue());
      case UPPER -> unary(x -> texts.mapCharacters(x, Character::toUpperCase));
      case LOWER -> unary(x -> texts.mapCharacters(x, Character::toLowerCase));
      case TRIM -> unary(texts::trim);
      case REPLACE -> r -> put(r, texts.replace(r[a], r[b], r[arguments[2]]));
      case INDEX_OF -> binary(texts::indexOf);
      case SPLIT_PART -> r -> put(r, texts.splitPart(r[a], r[b], r[arguments[2]]));
      case START_OF, END_OF, PART_OF, FORMAT_TIME -> costly(unary(calendar(call, texts)));
      case IN_ZONE -> costly(inZone(texts));
      case SHARD_OF -> binary((symbol, shards) -> texts.shardOf(symbol, (int) shards));
      case BIT_NOT -> unary(x -> ~x);
      case BIT_AND -> binary((x, y) -> x & y);
      case BIT_OR -> binary((x, y) -> x | y);
      case BIT_XOR -> binary((x, y) -> x ^ y);
      case SHIFT_LEFT -> binary((x, y) -> x << y);
      case SHIFT_RIGHT -> binary(unsigned ? (x, y) -> x >>> y : (x, y) -> x >> y);
      case SHIFT_RIGHT_UNSIGNED -> binary((x, y) -> x >>> y);
      case LOGICAL_NOT -> unary(x -> x == 0 ? 1 : 0);
      case LOGICAL_AND -> binary((x, y) -> x != 0 && y != 0 ? 1 : 0);
      case LOGICAL_OR -> binary((x, y) -> x != 0 || y != 0 ? 1 : 0);
      case LOGICAL_XOR -> binary((x, y) -> (x != 0) != (y != 0) ? 1 : 0);
      case MIN -> fold(Comparisons.extreme(machine, type, false));
      case MAX -> fold(Comparisons.extreme(machine, type, true));
      case CAT -> texts.cat(arguments, result);
      case STRLEN -> unary(machine.symbols()::length);
      case SUBSTR -> r -> put(r, texts.substr(r[a], r[b], r[arguments[2]]));
      case TO_NUMBER -> convert(Type.NUMBER);
      case TO_UNSIGNED -> convert(Type.UNSIGNED);
      case TO_FLOAT -> convert(Type.FLOAT);
      case TO_STRING -> unary(x -> type == Type.SYMBOL ? x : texts.of(Numbers.toText(x, type)));
      case BUCKET -> r -> r[b] > 0 ? put(r, r[a] - Math.floorMod(r[a], r[b])) : machine.noValue();
    };
  }

  /**
   * Needs are derived over the integers, so a time that wrapped around could make an answer final
   * too soon. Here it has no value instead.
   */
  Check exact() {
    if (type != Type.NUMBER && type != Type.TIME) {
      return wrapping();
    }
    return switch (call.functor()) {
      case NEGATE -> r -> r[a] == Long.MIN_VALUE ? machine.noValue() : put(r, -r[a]);
      case ADD -> r -> unlessWrapped(r, r[a] + r[b], Saturating.add(r[a], r[b]));
      case SUBTRACT -> r -> unlessWrapped(r, r[a] - r[b], Saturating.subtract(r[a], r[b]));
      case MULTIPLY ->
          r ->
              Math.multiplyHigh(r[a], r[b]) == (r[a] * r[b]) >> 63
                  ? put(r, r[a] * r[b])
                  : machine.noValue();
      case BUCKET ->
          r -> {
            if (r[b] <= 0) {
              return machine.noValue();
            }
            long past = Math.floorMod(r[a], r[b]);
            return unlessWrapped(r, r[a] - past, Saturating.subtract(r[a], past));
          };
      default -> wrapping();
    };
  }

  private Check comparison() {
    Check test = Comparisons.of(machine, call.functor().comparison().orElseThrow(), type, a, b);
    return r -> {
      // A malformed pattern neither matches nor fails to, and shows itself only in the count.
      long undefined = machine.undefined();
      return put(r, test.holds(r) ? 1 : 0) && machine.undefined() == undefined;
    };
  }

  /** A name that is no zone's has no value. */
  private Check inZone(Texts texts) {
    PinnedZones zones = machine.zonesOf(call, ALL_ZONES_BYTES);
    var byName = new HashMap<String, LongUnaryOperator>();
    return r -> {
      machine.charge(machine.symbols().length(r[arguments[2]]) / Texts.BYTES_PER_FUEL);
      LongUnaryOperator function =
          byName.computeIfAbsent(
              machine.symbols().text(r[arguments[2]]),
              name -> zones.in(name).map(named -> calendar(named, texts)).orElse(null));
      return function == null ? machine.noValue() : put(r, function.applyAsLong(r[a]));
    };
  }

  private LongUnaryOperator calendar(Term.Call call, Texts texts) {
    machine.countCode(ZONE_BYTES);
    if (call.functor() != Functor.FORMAT_TIME) {
      return TimeFields.function(call);
    }
    PinnedZone zone = PinnedZone.of(call);
    String wanted = ((Term.Symbol) call.arguments().get(1)).value();

    var formatter = TimeFields.formatter(wanted).orElseThrow();
    return time -> texts.of(formatter.format(TimeFields.local(time, zone)));
  }

  private Check costly(Check check) {
    return r -> {
      machine.spend(Decimals.FUEL);
      return check.holds(r);
    };
  }

  private boolean unlessWrapped(long[] registers, long wrapped, long saturated) {
    return wrapped == saturated ? put(registers, wrapped) : machine.noValue();
  }

  private Check convert(Type to) {
    if (type == Type.SYMBOL) {
      return r -> {
        machine.charge(PARSING_FUEL_PER_BYTE * (1L + machine.symbols().length(r[a])));
        return put(r, NumberText.parsePrefix(machine.symbols().text(r[a]), to));
      };
    }
    boolean sameBits = (type == Type.FLOAT) == (to == Type.FLOAT);
    return unary(x -> sameBits ? x : Numbers.fromDouble(Numbers.toDouble(x, type), to));
  }

  // There is one zero among the floats too, and its bits are 0.
  private Check unlessByZero(Check division) {
    return r -> r[b] == 0 ? machine.noValue() : division.holds(r);
  }

  private Check unary(LongUnaryOperator operator) {
    return r -> put(r, operator.applyAsLong(r[a]));
  }

  private Check binary(LongBinaryOperator operator) {
    return r -> put(r, operator.applyAsLong(r[a], r[b]));
  }

  private Check floats(DoubleBinaryOperator operator) {
    return binary(
        (x, y) ->
            Values.bits(
                operator.applyAsDouble(Double.longBitsToDouble(x), Double.longBitsToDouble(y))));
  }

  private Check fold(LongBinaryOperator operator) {
    return r -> {
      machine.spend(arguments.length / Machine.WORDS_PER_FUEL);
      long value = r[a];
      for (int i = 1; i < arguments.length; i++) {
        value = operator.applyAsLong(value, r[arguments[i]]);
      }
      return put(r, value);
    };
  }

  private boolean put(long[] registers, OptionalLong value) {
    return value.isPresent() ? put(registers, value.getAsLong()) : machine.noValue();
  }

  private boolean put(long[] registers, long value) {
    registers[result] = value;
    return true;
  }

  /** To go on without the row would let the progress pass an answer that is true. */
  private static long requireKept(long time, long keptSince) {
    if (keptSince > time) {
      throw new Runaway(
          "a fact made it read a reference as of a time over one retention earlier, whose rows may"
              + " be purged (`late-read`). Replace it with rules that bound that time");
    }
    return 1;
  }
}
