package dev.tallymark.engine.query;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Which variables are known, and in which registers. Terms compile to checks that fill more. */
public final class Scope {
  /** With its name, or the check that fills it. */
  private static final int REGISTER_BYTES = 64;

  // Shared with inner scopes. The array is final once compiling is over.
  private static final class Frame {
    private long[] registers = new long[8];
    private int used;
  }

  /** What becomes of signed arithmetic that leaves 64 bits. */
  private enum Overflow {
    WRAPS_EXCEPT_IN_TIMES,
    HAS_NO_VALUE,
    WRAPS
  }

  private final Machine machine;
  private final Frame frame;
  private final Map<String, Integer> known = new LinkedHashMap<>();

  public Scope(Machine machine) {
    this(machine, new Frame());
  }

  private Scope(Machine machine, Frame frame) {
    this.machine = machine;
    this.frame = frame;
  }

  /** A scope on the same registers that knows only these variables. */
  public Scope inner(Collection<String> names) {
    var inner = new Scope(machine, frame);
    names.forEach(name -> inner.known.put(name, register(name)));
    return inner;
  }

  public long[] registers() {
    return frame.registers;
  }

  Machine machine() {
    return machine;
  }

  List<String> names() {
    return CompileBudget.read(List.copyOf(known.keySet()));
  }

  public boolean knows(String name) {
    return known.containsKey(name);
  }

  /** Ordering a long body asks this millions of times, so it allocates nothing. */
  boolean knows(Term term) {
    return switch (term) {
      case Variable variable -> known.containsKey(variable.name());
      case Term.Call call -> knowsAll(call.arguments());
      case Term.Symbol _, Term.Numeric _ -> true;
    };
  }

  boolean knowsAll(List<? extends Term> terms) {
    for (int i = 0; i < terms.size(); i++) {
      if (!knows(terms.get(i))) {
        return false;
      }
    }
    return true;
  }

  public int register(String name) {
    return requireNonNull(known.get(name), name);
  }

  /** Registers are numbered from 0, in the order that they are asked for. */
  public int fresh() {
    machine.countCode(REGISTER_BYTES);
    if (frame.used == frame.registers.length) {
      frame.registers = Arrays.copyOf(frame.registers, 2 * frame.used);
    }
    return frame.used++;
  }

  public int bind(String name, int register) {
    known.put(name, register);
    return register;
  }

  /** The register that holds the term's value once the checks that this appends have held. */
  public int compile(Term term, List<Check> checks) {
    return compile(term, checks, Overflow.WRAPS_EXCEPT_IN_TIMES);
  }

  /** The same for the time of a wait, which is computed over the integers. */
  public int compileTime(Term term, List<Check> checks) {
    if (!WaitTime.isArithmetic(term)) {
      return compile(term, checks, Overflow.WRAPS);
    }
    var time = new WaitTime(term, leaf -> compile(leaf, checks, Overflow.WRAPS));
    int result = fresh();
    checks.add(registers -> time.compute(registers, result));
    return result;
  }

  private int compile(Term term, List<Check> checks, Overflow around) {
    return switch (term) {
      case Variable variable -> register(variable.name());
      case Term.Symbol(var text) -> constant(machine.symbols().constant(text));
      case Term.Numeric(long bits, Type type) ->
          constant(type == Type.FLOAT ? Values.bits(Double.longBitsToDouble(bits)) : bits);
      case Term.Call call when call.functor() == Functor.IF ->
          conditional(call.arguments(), checks, overflowOf(call, around));
      case Term.Call call when call.functor() == Functor.WAIT_TIME ->
          waitTime(call.arguments().getFirst(), checks);
      case Term.Call call -> {
        Overflow overflow = overflowOf(call, around);
        int[] arguments =
            call.arguments().stream().mapToInt(a -> compile(a, checks, overflow)).toArray();
        int result = fresh();
        var functors = new Functors(machine, call, arguments, result);
        checks.add(overflow == Overflow.HAS_NO_VALUE ? functors.exact() : functors.wrapping());
        yield result;
      }
    };
  }

  private int waitTime(Term term, List<Check> checks) {
    var own = new ArrayList<Check>();
    int time = compileTime(term, own);
    Check[] compute = own.toArray(Check[]::new);
    int result = fresh();
    checks.add(
        registers -> {
          registers[result] = Check.all(compute, registers) ? registers[time] : Time.NEVER;
          return true;
        });
    return result;
  }

  /** Only the chosen branch is evaluated, so the other need not have a value. */
  private int conditional(List<Term> parts, List<Check> checks, Overflow overflow) {
    int condition = compile(parts.getFirst(), checks, overflow);
    int result = fresh();
    Check then = branch(parts.get(1), result, overflow);
    Check otherwise = branch(parts.get(2), result, overflow);
    checks.add(registers -> (registers[condition] != 0 ? then : otherwise).holds(registers));
    return result;
  }

  private Check branch(Term term, int result, Overflow overflow) {
    var checks = new ArrayList<Check>();
    int value = compile(term, checks, overflow);
    return registers -> {
      machine.spend(checks.size() / Machine.WORDS_PER_FUEL);
      for (Check check : checks) {
        if (!check.holds(registers)) {
          return false;
        }
      }
      registers[result] = registers[value];
      return true;
    };
  }

  private static Overflow overflowOf(Term.Call call, Overflow around) {
    if (call.functor() == Functor.WRAPPING) {
      return Overflow.WRAPS;
    }
    return around == Overflow.WRAPS_EXCEPT_IN_TIMES && call.sumsTimes()
        ? Overflow.HAS_NO_VALUE
        : around;
  }

  private int constant(long value) {
    int register = fresh();
    frame.registers[register] = value;
    return register;
  }
}
