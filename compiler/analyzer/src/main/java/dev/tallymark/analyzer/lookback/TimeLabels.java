package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Says whether the text or number that a row shows for a window tells it from all others. */
record TimeLabels(Program program, Dependencies dependencies) {
  private static final int MAX_DEPTH = 8;
  private static final long DAY = Duration.ofDays(1).toMillis();

  /** All months count as this long, and years as twelve of them. */
  private static final long MONTH = 31 * DAY;

  /** The letters of {@code format_time} that show each unit, from the year down. */
  private static final List<Map.Entry<String, Long>> UNITS =
      List.of(
          Map.entry("YF", 12 * MONTH),
          Map.entry("mbBFj", MONTH),
          Map.entry("dFj", DAY),
          Map.entry("HT", DAY / 24),
          Map.entry("MT", 60_000L),
          Map.entry("ST", 1_000L));

  /** Whether the call has another value for each value that its first argument has in the body. */
  boolean namesItsTime(Term.Call label, List<Literal> body) {
    long resolution = resolutionOf(label);
    return resolution != Time.FOR_EVER
        && resolution <= spacing(label.arguments().getFirst(), body, 0);
  }

  /** The least distance at which two times must get different labels. */
  private static long resolutionOf(Term.Call label) {
    if (label.functor() == Functor.DIVIDE
        && label.arguments().getLast() instanceof Term.Numeric(long divisor, Type type)
        && Linear.isInteger(type)
        && divisor > 0) {
      return divisor;
    }
    long resolution = Time.FOR_EVER;
    if (label.functor() == Functor.FORMAT_TIME) {
      String pattern = ((Term.Symbol) label.arguments().get(1)).value().replace("%%", "");
      for (Map.Entry<String, Long> unit : UNITS) {
        if (unit.getKey().chars().noneMatch(letter -> pattern.contains("%" + (char) letter))) {
          break;
        }
        resolution = unit.getValue();
      }
    }
    return resolution;
  }

  /** A distance that any two values of the term have at least. */
  private long spacing(Term term, List<Literal> body, int depth) {
    if (depth == MAX_DEPTH) {
      return 1;
    }
    if (term instanceof Variable) {
      return body.stream()
          .mapToLong(one -> spacingBy(one, term, body, depth + 1))
          .reduce(1, Math::max);
    }
    if (!(term instanceof Term.Call(Functor functor, List<Term> parts, _))) {
      return 1;
    }
    return switch (parts.getLast()) {
      case Term.Numeric width when functor == Functor.BUCKET -> width.bits();
      case Term.Numeric _ when functor == Functor.ADD || functor == Functor.SUBTRACT ->
          spacing(parts.getFirst(), body, depth + 1);
      case Term.Call(var inner, var rest, _)
          when functor == Functor.SUBTRACT
              && inner == Functor.MODULO
              && rest.getFirst().equals(parts.getFirst())
              && rest.getLast() instanceof Term.Numeric width ->
          width.bits();
      case Term.Symbol _ when functor == Functor.START_OF || functor == Functor.END_OF ->
          switch (((Term.Symbol) parts.get(1)).value()) {
            case "year" -> 12 * MONTH;
            case "month", "quarter" -> MONTH;
            default -> DAY;
          };
      default -> 1;
    };
  }

  private long spacingBy(Literal literal, Term variable, List<Literal> body, int depth) {
    if (literal instanceof Literal.Comparison(var operator, var left, var right, _)
        && operator == Literal.Operator.EQUAL
        && (left.equals(variable) || right.equals(variable))) {
      return spacing(left.equals(variable) ? right : left, body, depth);
    }
    if (!(literal instanceof Literal.Atom atom) || !atom.arguments().contains(variable)) {
      return 1;
    }
    int column = atom.arguments().indexOf(variable);
    return program.relation(atom.relation()).kind() instanceof Relation.Tick tick
        ? tick.period()
        : dependencies.rules(atom.relation()).stream()
            .mapToLong(rule -> spacing(rule.head().arguments().get(column), rule.body(), depth))
            .min()
            .orElse(1);
  }
}
