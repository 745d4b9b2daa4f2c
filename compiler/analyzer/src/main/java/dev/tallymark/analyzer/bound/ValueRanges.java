package dev.tallymark.analyzer.bound;

import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The intervals in which the integer terms of one body lie. They show where arithmetic of 64 bits
 * is that of the integers, which the analyses of needs and thresholds may assume nowhere else.
 */
public final class ValueRanges {
  /** Members are counted one at a time, and ten million a second take a year to get this far. */
  private static final Interval COUNT = Interval.of(0, 1L << 48);

  /** How long a chain of comparisons may be and still pass a limit on. */
  private static final int ROUNDS = 4;

  private final ColumnRanges columns;
  private final List<Literal> body;
  private final Function<Variable, Interval> outer;
  private final Map<Variable, Interval> variables = new HashMap<>();
  private boolean narrowed;

  ValueRanges(ColumnRanges columns, List<Literal> body, Function<Variable, Interval> outer) {
    this.columns = columns;
    this.body = body;
    this.outer = outer;
  }

  /** The values of a term that is not part of a larger one. */
  public Interval of(Term term) {
    return of(term, false);
  }

  /**
   * What a call would give over the integers, from the real values of its arguments.
   *
   * @param inTimes whether the call is, or is within, a term that {@linkplain Term#sumsTimes sums
   *     times}
   */
  public Interval unwrapped(Term.Call call, boolean inTimes) {
    if (CalendarPeriods.areUsedBy(call)) {
      long longest = CalendarPeriods.of(call).longest();
      return of(call.arguments().getFirst(), true)
          .combine(Interval.of(-longest, longest), BigInteger::add);
    }
    if (!isInteger(call)) {
      return Interval.ALL;
    }
    List<Interval> arguments = call.arguments().stream().map(a -> of(a, inTimes)).toList();
    Interval left = arguments.getFirst();
    Interval right = arguments.getLast();
    boolean positive = right.low().signum() > 0;
    return switch (call.functor()) {
      case TO_NUMBER -> left;
      case NEGATE -> left.negate();
      case ADD -> left.combine(right, BigInteger::add);
      case SUBTRACT -> left.combine(right, BigInteger::subtract);
      case MULTIPLY -> left.combine(right, BigInteger::multiply);
      case DIVIDE ->
          positive || right.high().signum() < 0
              ? left.combine(right, BigInteger::divide)
              : left.union(left.negate());
      case MODULO -> positive ? right.union(right.negate()) : Interval.ALL;
      case BUCKET ->
          left.low().signum() >= 0
              ? left.union(Interval.of(0, 0))
              : left.union(left.combine(right, BigInteger::subtract));
      case MIN -> arguments.stream().reduce(left, (a, b) -> a.combine(b, BigInteger::min));
      case MAX -> arguments.stream().reduce(left, (a, b) -> a.combine(b, BigInteger::max));
      default -> Interval.ALL;
    };
  }

  /**
   * A term of the same value when it is read over the integers: each part that may wrap around is
   * put inside {@link Functor#WRAPPING}, about which {@link Linear} assumes nothing.
   */
  public Term exact(Term term) {
    return marked(term, Interval::fits);
  }

  /** The same, but it may be greater: a sum that can only overflow wraps to a lesser value. */
  public Term atLeast(Term term) {
    return marked(term, values -> !values.mayUnderflow());
  }

  /** The same, but it may be less. */
  public Term atMost(Term term) {
    return marked(term, values -> !values.mayOverflow());
  }

  private Term marked(Term term, Predicate<Interval> safe) {
    if (!(term instanceof Term.Call call)
        || !isInteger(call)
        || call.sumsTimes()
        || call.functor() == Functor.WRAPPING) {
      return term;
    }
    return safe.test(unwrapped(call, false))
        ? new Term.Call(
            call.functor(), call.arguments().stream().map(this::exact).toList(), call.type())
        : new Term.Call(Functor.WRAPPING, List.of(call), call.type());
  }

  private Interval of(Term term, boolean withinTimes) {
    narrow();
    return switch (term) {
      case Variable variable -> variables.computeIfAbsent(variable, outer);
      case Term.Numeric(long bits, Type type) when Linear.isInteger(type) ->
          Interval.of(bits, bits);
      case Term.Call call -> {
        boolean inTimes = withinTimes || call.sumsTimes();
        Interval values = unwrapped(call, inTimes);
        boolean neverWraps = values.fits() || (inTimes && call.functor() != Functor.DIVIDE);
        yield neverWraps ? Interval.ALL.intersect(values) : Interval.ALL;
      }
      default -> Interval.ALL;
    };
  }

  /** Most bodies have no arithmetic that could wrap, so this is put off until it is needed. */
  private void narrow() {
    if (narrowed) {
      return;
    }
    narrowed = true;
    for (int round = 0; round < ROUNDS; round++) {
      for (Literal literal : body) {
        switch (literal) {
          case Atom atom -> {
            for (int i = 0; i < atom.arguments().size(); i++) {
              limit(atom.arguments().get(i), columns.of(atom.relation(), i));
            }
          }
          case Aggregate aggregate -> {
            // Only once, or nested aggregates would cost a power of the rounds.
            if (round == 1) {
              limit(aggregate.result(), resultOf(aggregate));
            }
          }
          case Comparison(var operator, var left, var right, _) -> {
            limit(left, operator, right);
            limit(right, operator.turned(), left);
          }
          case Literal.Range range -> limit(range.value(), of(range.from()).union(of(range.to())));
          default -> {}
        }
      }
    }
  }

  private Interval resultOf(Aggregate aggregate) {
    return switch (aggregate.fold()) {
      case COUNT -> COUNT;
      case MIN, MAX ->
          new ValueRanges(columns, aggregate.body(), this::of).of(aggregate.target().orElseThrow());
      case SUM, MEAN, PERCENTILE, TOP, BOTTOM -> Interval.ALL;
    };
  }

  private void limit(Term term, Operator operator, Term other) {
    if (term instanceof Variable && Linear.isInteger(term.type())) {
      Interval values = of(other);
      switch (operator) {
        case EQUAL -> limit(term, values);
        case LESS ->
            limit(term, values.combine(Interval.of(1, 1), BigInteger::subtract).andBelow());
        case LESS_OR_EQUAL -> limit(term, values.andBelow());
        case GREATER -> limit(term, values.combine(Interval.of(1, 1), BigInteger::add).andAbove());
        case GREATER_OR_EQUAL -> limit(term, values.andAbove());
        default -> {}
      }
    }
  }

  private void limit(Term term, Interval values) {
    if (term instanceof Variable variable && Linear.isInteger(variable.type())) {
      variables.put(variable, of(variable).intersect(values));
    }
  }

  private static boolean isInteger(Term.Call call) {
    return Linear.isInteger(call.type())
        && call.arguments().stream().allMatch(argument -> Linear.isInteger(argument.type()));
  }
}
