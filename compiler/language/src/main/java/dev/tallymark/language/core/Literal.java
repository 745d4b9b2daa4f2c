package dev.tallymark.language.core;

import dev.tallymark.language.core.Term.Variable;
import java.util.List;
import java.util.Optional;

/** One subgoal of a body. A body is a conjunction, and its order means nothing. */
public sealed interface Literal {
  Span span();

  /**
   * In a body, each argument is a variable or a constant, and {@code _} is a variable that occurs
   * once. In a head it may be any term.
   */
  record Atom(String relation, List<Term> arguments, Span span) implements Literal {
    public Atom {
      CompileBudget.make(arguments);
    }

    @Override
    public String relation() {
      return CompileBudget.read(relation);
    }

    @Override
    public List<Term> arguments() {
      return CompileBudget.read(arguments);
    }
  }

  /** {@code =} binds a variable that stands alone on one side, once the other side is known. */
  record Comparison(Operator operator, Term left, Term right, Span span) implements Literal {

    @Override
    public Operator operator() {
      CompileBudget.spend(1);
      return operator;
    }

    @Override
    public Term left() {
      return CompileBudget.read(left);
    }

    @Override
    public Term right() {
      return CompileBudget.read(right);
    }
  }

  /** {@code value = range(from, to, step)}: binds or tests {@code value}. */
  record Range(Variable value, Term from, Term to, Optional<Term> step, Span span)
      implements Literal {

    @Override
    public Term from() {
      return CompileBudget.read(from);
    }
  }

  /** A subgoal that more facts could make false, unless it reads only static relations. */
  sealed interface Point extends Literal {
    /** The variables that it takes from the enclosing bodies. All its others are its own. */
    List<Variable> outer();

    List<Literal> body();
  }

  /** No binding satisfies the body. */
  record Negation(List<Variable> outer, List<Literal> body, Span span) implements Point {
    public Negation {
      CompileBudget.make(body);
    }

    @Override
    public List<Variable> outer() {
      return CompileBudget.read(outer);
    }

    @Override
    public List<Literal> body() {
      return CompileBudget.read(body);
    }
  }

  /**
   * Binds {@code result}, which nothing else binds, to the fold of {@code target} over the distinct
   * bindings of {@code over}. The body's other variables only have to exist.
   *
   * <p>The planner splits a float sum into parts that must not be rounded. Such a part is a sum
   * whose result is a symbol that spells its exact value, and a sum of such symbols adds them up.
   *
   * @param target empty for {@code count}
   */
  record Aggregate(
      Variable result,
      Fold fold,
      Optional<Term> target,
      List<Variable> over,
      List<Variable> outer,
      List<Literal> body,
      Span span)
      implements Point {
    public Aggregate {
      CompileBudget.make(body);
    }

    @Override
    public List<Variable> outer() {
      return CompileBudget.read(outer);
    }

    @Override
    public List<Literal> body() {
      return CompileBudget.read(body);
    }
  }

  enum Fold {
    COUNT,
    SUM,
    MIN,
    MAX,
    MEAN,
    /** By nearest rank. Its target is a call of {@link Functor#AT_PERCENTILE}. */
    PERCENTILE,
    /**
     * The least of the so many greatest different values, NaN aside. Its target is marked as a
     * percentile's is. What is written {@code top} is this cutoff, and a join for the values at or
     * above it.
     */
    TOP,
    /** The opposite of {@link #TOP}. */
    BOTTOM;

    public static final long MOST_PLACES = 1_000;

    /** The hundredth percentile. Percentiles have three decimals. */
    public static final long WHOLE = 100_000;

    /** Whether the results for the parts of a set give the result for all of it. */
    public boolean isDistributive() {
      return this != MEAN && this != PERCENTILE && !isCutoff();
    }

    public boolean isCutoff() {
      return this == TOP || this == BOTTOM;
    }

    /** For an extreme or a cutoff: how the value of each witness compares with its result. */
    public Optional<Operator> witnessTest() {
      return switch (this) {
        case MIN, MAX -> Optional.of(Operator.EQUAL);
        case TOP -> Optional.of(Operator.GREATER_OR_EQUAL);
        case BOTTOM -> Optional.of(Operator.LESS_OR_EQUAL);
        case COUNT, SUM, MEAN, PERCENTILE -> Optional.empty();
      };
    }
  }

  /** {@code MATCH} and {@code CONTAINS} have the pattern on the left, as they are written. */
  enum Operator {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    MATCH,
    NOT_MATCH,
    CONTAINS,
    NOT_CONTAINS;

    /** For an equality or an order: the one that says the same with its sides swapped. */
    public Operator turned() {
      return switch (this) {
        case LESS -> GREATER;
        case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
        case GREATER -> LESS;
        case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
        default -> this;
      };
    }
  }
}
