package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Sorts the literals of a selection from arranged rows by who can evaluate them. The operators
 * <i>compute</i> comparisons, arithmetic and calendars. Whatever else the selection tests or
 * derives, such as a join with a static table, needs an engine, and depends on the row only through
 * its <i>inputs</i>.
 */
public final class RowTerms {
  /** A definition that is used many times would otherwise make a term of any size. */
  public static final int MAX_NODES = 64;

  private static final Set<Functor> ARITHMETIC =
      Set.of(
          Functor.ADD,
          Functor.SUBTRACT,
          Functor.MULTIPLY,
          Functor.DIVIDE,
          Functor.MODULO,
          Functor.MIN,
          Functor.MAX,
          Functor.BUCKET,
          Functor.IS_EQUAL,
          Functor.IS_LESS,
          Functor.IS_AT_MOST,
          Functor.LOGICAL_AND,
          Functor.LOGICAL_OR);

  final List<Variable> row = new ArrayList<>();
  final Variable key;
  final Variable clock;
  boolean needsEngine;
  final Set<Term> inputs = new LinkedHashSet<>();
  private final List<Comparison> filters = new ArrayList<>();
  private final Map<Variable, Term> definitions = new LinkedHashMap<>();

  /** What an aggregate or a range binds, which an equality only tests. */
  private final Set<Variable> results = new HashSet<>();

  /** The variables that range over the multiples of a number. */
  private final Map<Term, Long> steps = new HashMap<>();

  RowTerms(Atom atom, ArrangementSpec spec, Schema schema, List<Literal> others) {
    for (Literal literal : others) {
      switch (literal) {
        case Aggregate aggregate -> results.add(aggregate.result());
        case Literal.Range range -> {
          results.add(range.value());
          if (range.from() instanceof Term.Numeric(long from, _)
              && from == 0
              && range.step().orElse(null) instanceof Term.Numeric(long step, _)) {
            steps.put(range.value(), step);
          }
        }
        default -> {}
      }
    }
    var left = new ArrayList<>(others);
    for (Term argument : atom.arguments()) {
      if (argument instanceof Variable variable && !row.contains(variable)) {
        row.add(variable);
      } else {
        row.add(new Variable("column " + row.size(), argument.type()));
        left.add(Literals.equal(row.getLast(), argument));
      }
    }
    key = row.get(spec.keyIndex());
    clock = row.get(spec.clockIndex(schema));
    while (left.removeIf(this::define)) {
      // Each definition may make another possible.
    }
    for (Literal literal : defined().body(left)) {
      if (literal instanceof Comparison test && isComputed(test)) {
        filters.add(
            new Comparison(test.operator(), plain(test.left()), plain(test.right()), test.span()));
      } else {
        needsEngine = true;
        addInputsOf(literal);
      }
    }
  }

  /** Whether the operators compute this function of two signed integers. */
  public static boolean isArithmetic(Term.Call call) {
    return ARITHMETIC.contains(call.functor())
        && call.arguments().size() == 2
        && call.arguments().stream().allMatch(argument -> Linear.isInteger(argument.type()));
  }

  /** Whether it is a number that a calendar gives for its first argument. */
  public static boolean isCalendar(Term.Call call) {
    return call.functor().readsCalendar() && call.type() != Type.SYMBOL;
  }

  Substitution defined() {
    return Substitution.of(definitions);
  }

  /** A definition fails where it has no value, so one that is not among these becomes a filter. */
  List<Comparison> filtersBeside(List<Term> evaluated) {
    return Stream.concat(
            filters.stream(),
            definitions.values().stream()
                .filter(term -> term instanceof Term.Call && !evaluated.contains(term))
                .distinct()
                .map(term -> Literals.equal(term, term)))
        .toList();
  }

  List<Term> computedOrElseInputs(List<Term> targets) {
    targets.stream().filter(target -> !isInteger(target)).forEach(this::addInputsOf);
    return targets.stream().filter(this::isInteger).map(RowTerms::plain).toList();
  }

  /** Adds the largest parts of the term that are computed. */
  void addInputsOf(Term term) {
    if (row.contains(term) || (isComputed(term) && !Variables.of(term).isEmpty())) {
      inputs.add(plain(term));
    } else if (term instanceof Term.Call window
        && window.functor() == Functor.BUCKET
        && window.arguments().getFirst() instanceof Term.Call shifted
        && shifted.functor() == Functor.SUBTRACT
        && shifted.arguments().getFirst().equals(clock)
        && window.arguments().getLast() instanceof Term.Numeric(long step, _)
        && step > 0
        && steps.getOrDefault(shifted.arguments().getLast(), 0L) == step) {
      // The windows of a `hop` follow from the latest of them.
      inputs.add(
          new Term.Call(
              Functor.BUCKET, List.of(clock, window.arguments().getLast()), window.type()));
    } else if (term instanceof Term.Call call) {
      call.arguments().forEach(this::addInputsOf);
    }
  }

  private void addInputsOf(Literal literal) {
    switch (literal) {
      case Atom atom -> atom.arguments().forEach(this::addInputsOf);
      case Comparison test -> List.of(test.left(), test.right()).forEach(this::addInputsOf);
      default -> Variables.of(literal).forEach(this::addInputsOf);
    }
  }

  boolean isComputed(Term term) {
    return switch (plain(term)) {
      case Variable variable ->
          row.contains(variable) && !variable.equals(key) && variable.type() != Type.FLOAT;
      case Term.Call call ->
          nodesOf(call) <= MAX_NODES
              && (isArithmetic(call) || isCalendar(call))
              && call.arguments().stream().allMatch(this::isComputed);
      case Term.Symbol _, Term.Numeric _ -> term.type() != Type.FLOAT;
    };
  }

  private boolean isComputed(Comparison test) {
    return switch (test.operator()) {
      case EQUAL, NOT_EQUAL -> isComputed(test.left()) && isComputed(test.right());
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          isInteger(test.left()) && isInteger(test.right());
      default -> false;
    };
  }

  private boolean isInteger(Term term) {
    return Linear.isInteger(term.type()) && isComputed(term);
  }

  private boolean define(Literal literal) {
    return literal instanceof Comparison(Operator operator, Term left, Term right, _)
        && operator == Operator.EQUAL
        && (define(left, right) || define(right, left));
  }

  private boolean define(Term name, Term term) {
    Term value = defined().apply(term);
    return name instanceof Variable variable
        && !row.contains(variable)
        && !results.contains(variable)
        && isComputed(value)
        && definitions.putIfAbsent(variable, plain(value)) == null;
  }

  /** Without the marks that say what an overflow means. A batch with one is left to the engine. */
  private static Term plain(Term term) {
    if (!(term instanceof Term.Call(Functor functor, List<Term> arguments, Type type))) {
      return term;
    }
    return functor == Functor.WAIT_TIME || functor == Functor.WRAPPING
        ? plain(arguments.getFirst())
        : new Term.Call(functor, arguments.stream().map(RowTerms::plain).toList(), type);
  }

  private static int nodesOf(Term term) {
    return term instanceof Term.Call call
        ? 1 + call.arguments().stream().mapToInt(RowTerms::nodesOf).sum()
        : 1;
  }
}
