package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.ColumnRanges;
import dev.tallymark.analyzer.bound.Interval;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.PartialCalls;
import dev.tallymark.analyzer.bound.ValueRanges;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps {@link Functor#WAIT_TIME} out of the guards that can do without it, since a depot of an
 * earlier build halts on that functor. A time that always has a value and cannot overflow is the
 * same inside {@link Functor#WRAPPING}, from which no need takes a bound either.
 */
final class PlainGuards {
  /**
   * No clock is as far from 1970, and {@link #MOST_PARTS} of these stay well below {@link #FAR}.
   */
  private static final long NEAR = 1L << 55;

  private static final long FAR = 1L << 61;
  private static final int MOST_PARTS = 12;

  private final ColumnRanges columns;

  private PlainGuards(Program program) {
    columns = new ColumnRanges(program, Dependencies.of(program));
  }

  static Program apply(Program program) {
    var pass = new PlainGuards(program);
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> new Rule(rule.head(), pass.plain(rule.body(), List.of()), rule.span()))
            .toList();
    return new Program(
        program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  private List<Literal> plain(List<Literal> body, List<Literal> around) {
    List<Literal> holding = Stream.concat(around.stream(), body.stream()).toList();
    ValueRanges ranges = columns.within(holding);
    return body.stream()
        .map(
            literal ->
                switch (literal) {
                  case Literal.Comparison(var operator, var left, Term.Numeric limit, var span)
                      when isNear(limit.bits()) ->
                      new Literal.Comparison(operator, plain(left, ranges), limit, span);
                  case Literal.Point point -> Points.with(point, plain(point.body(), holding));
                  default -> literal;
                })
        .toList();
  }

  private static Term plain(Term time, ValueRanges ranges) {
    if (!(time instanceof Term.Call(var functor, var arguments, var type))) {
      return time;
    }
    return switch (functor) {
      case MAX ->
          new Term.Call(functor, arguments.stream().map(a -> plain(a, ranges)).toList(), type);
      case WAIT_TIME ->
          withoutOverflow(arguments.getFirst(), ranges)
              .<Term>map(safe -> new Term.Call(Functor.WRAPPING, List.of(safe), type))
              .orElse(time);
      default -> time;
    };
  }

  /** A term that cannot overflow, and lies on the same side of every near time as this one. */
  private static Optional<Term> withoutOverflow(Term time, ValueRanges ranges) {
    if (isExact(time, ranges)) {
      return Optional.of(time);
    }
    if (time instanceof Term.Call(var functor, var arguments, var type)
        && (functor == Functor.MIN || functor == Functor.MAX)) {
      List<Term> safe =
          arguments.stream().flatMap(one -> withoutOverflow(one, ranges).stream()).toList();
      return safe.size() == arguments.size()
          ? Optional.of(new Term.Call(functor, safe, type))
          : Optional.empty();
    }
    // A sum that has one wide part, such as a limit from a table, is far off whenever that is.
    int wide = 0;
    Linear sum = Linear.of(time);
    Term total = null;
    for (var part : sum.parts().entrySet()) {
      Term unit = new Linear(Map.of(part.getKey(), 1L), 0).toTerm();
      long factor = part.getValue();
      if (!isExact(unit, ranges) || !isNear(factor)) {
        return Optional.empty();
      }
      if (!isWithin(ranges.of(unit), NEAR / Math.abs(factor))) {
        wide++;
        long most = FAR / Math.abs(factor);
        unit = call(Functor.MIN, call(Functor.MAX, unit, number(-most)), number(most));
      }
      Term product = factor == 1 ? unit : call(Functor.MULTIPLY, unit, number(factor));
      total = total == null ? product : call(Functor.ADD, total, product);
    }
    if (total == null
        || wide > 1
        || sum.parts().size() > MOST_PARTS
        || !isNear(sum.constant())
        || !everyCall(time, _ -> true)) {
      return Optional.empty();
    }
    return Optional.of(
        sum.constant() == 0 ? total : call(Functor.ADD, total, number(sum.constant())));
  }

  private static boolean isExact(Term term, ValueRanges ranges) {
    return everyCall(term, call -> ranges.unwrapped(call, false).fits());
  }

  /** Whether each call in the term is of integers, always has a value, and passes the test. */
  private static boolean everyCall(Term term, Predicate<Term.Call> test) {
    return !(term instanceof Term.Call call)
        || (Linear.isInteger(call.type())
            && PartialCalls.alwaysHasValue(call)
            && test.test(call)
            && (CalendarPeriods.areUsedBy(call)
                ? everyCall(call.arguments().getFirst(), test)
                : call.arguments().stream().allMatch(argument -> everyCall(argument, test))));
  }

  private static boolean isNear(long value) {
    return -NEAR <= value && value <= NEAR;
  }

  private static boolean isWithin(Interval values, long most) {
    return values.low().abs().max(values.high().abs()).compareTo(BigInteger.valueOf(most)) <= 0;
  }

  private static Term call(Functor functor, Term left, Term right) {
    return new Term.Call(functor, List.of(left, right), Type.TIME);
  }

  private static Term number(long value) {
    return new Term.Numeric(value, Type.NUMBER);
  }
}
