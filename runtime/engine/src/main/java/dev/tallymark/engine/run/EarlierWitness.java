package dev.tallymark.engine.run;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.engine.query.Refutation;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the negations that a join can apply to its own candidates. "The next scan" joins each row
 * at {@code t} with every later one at {@code m}, and then asks that none lies between. One such
 * row refutes all greater {@code m} and all lesser {@code t}, so those pairs need not be formed.
 *
 * <p>Only candidates that have a witness are left out, and their decision would drop them anyway.
 */
final class EarlierWitness {
  private static final int MOST_DECISIONS = 4;

  /**
   * The join's tests and the negation's body, with each order turned to have its less side left.
   */
  private final List<Comparison> joinTests;

  private final List<Literal> body;
  private final Set<Variable> ofRows;
  private final Set<Variable> ofJoin;

  private EarlierWitness(Step.Join join, List<Literal> negated) {
    joinTests = comparisons(join.body()).stream().map(EarlierWitness::rising).toList();
    ofRows = Variables.of(join.body().stream().filter(Atom.class::isInstance).toList());
    ofJoin = Variables.of(join.body());
    body =
        negated.stream()
            .map(one -> one instanceof Comparison test ? spelledOut(rising(test)) : one)
            .toList();
  }

  /** Follows the join's tuples through the decisions that are all that becomes of them. */
  static List<Refutation> against(Step.Join join, Shape shape) {
    var found = new ArrayList<Refutation>();
    Atom derived = join.head();
    for (int depth = 1;
        depth <= MOST_DECISIONS
            && shape.changingAtoms(join).size() > 1
            && derived.arguments().stream().allMatch(Variable.class::isInstance)
            && shape.soleReader(derived.relation()).orElse(null) instanceof Step.Decide decide
            && decide.candidate().relation().equals(derived.relation())
            && decide.cancelsAtOnce()
            && decide.order().isEmpty();
        depth++) {
      Substitution names = inTermsOf(derived, decide.candidate(), depth);
      if (Variables.of(join.body()).containsAll(names.terms(decide.point().outer()))) {
        of(join, names.body(decide.point().body())).ifPresent(found::add);
      }
      derived = names.apply(decide.head());
    }
    return found;
  }

  /**
   * For the join of a new witness with the pending candidates that it cancels. Those that an
   * earlier published witness refutes are gone already, so it need not look back beyond that one.
   */
  static List<Refutation> appliedTo(Atom pending, Literal.Point point, Shape shape) {
    List<Atom> witnesses = shape.changingAtoms(new Step.Join(pending, point.body()));
    if (witnesses.size() != 1) {
      return List.of();
    }
    var cancelling = new ArrayList<>(point.body());
    cancelling.addFirst(pending);
    Substitution other =
        Substitution.by(
            one ->
                point.outer().contains(one)
                    ? one
                    : new Variable(one.name() + " before", one.type()));
    var found = new ArrayList<Refutation>();
    for (Variable time : Variables.of(witnesses)) {
      if (time.type() == Type.TIME && !point.outer().contains(time)) {
        var earlier = new ArrayList<>(other.body(point.body()));
        var test = new Comparison(Operator.LESS, other.apply(time), time, Span.NOWHERE);
        earlier.add(test);
        Refutation one =
            new EarlierWitness(new Step.Join(pending, cancelling), earlier)
                .refutation(test, (Variable) test.left(), time);
        found.add(new Refutation(one.negation(), one.upwards(), one.downwards(), true));
      }
    }
    return found;
  }

  /** For a negation with this body, which each of the join's tuples must pass. */
  static Optional<Refutation> of(Step.Join join, List<Literal> negated) {
    return new EarlierWitness(join, negated).find();
  }

  static Substitution inTermsOf(Atom derived, Atom candidate, int depth) {
    return Substitution.by(
        variable ->
            candidate.arguments().contains(variable)
                ? derived.arguments().get(candidate.arguments().indexOf(variable))
                : new Variable(variable.name() + " of decision " + depth, variable.type()));
  }

  /** Looks for the test which says that the witness comes before a row of the join. */
  private Optional<Refutation> find() {
    for (Comparison test : comparisons(body)) {
      if (test.operator() == Operator.LESS
          && subjectOf(test.left()) instanceof Variable witness
          && subjectOf(test.right()) instanceof Variable row
          && !ofJoin.contains(witness)
          && ofRows.contains(row)
          && risesWith(witness, test.left())
          && risesWith(row, test.right())
          && replacing(witness, row).apply(test.left()).equals(test.right())) {
        return Optional.of(refutation(test, witness, row));
      }
    }
    return Optional.empty();
  }

  /** An upper bound that the row keeps is kept by an earlier witness too, and so is left out. */
  private Refutation refutation(Comparison earlier, Variable witness, Variable row) {
    var needed = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (!(literal instanceof Comparison test && isOrder(test) && isSafe(test.left(), witness))) {
        needed.add(literal);
      } else if (test.equals(earlier)) {
        needed.add(
            hasAValue(test.right())
                ? new Comparison(Operator.LESS, witness, row, Span.NOWHERE)
                : test);
      } else if (Variables.of(test.right()).contains(witness)
          || !joinTests.contains(replacing(witness, row).apply(test))) {
        needed.add(test);
      }
    }
    List<Variable> outer = Variables.of(needed).stream().filter(ofJoin::contains).toList();
    return new Refutation(
        new Literal.Negation(outer, List.copyOf(needed), Span.NOWHERE),
        outer.stream().filter(one -> onlyBounds(one, needed, true)).toList(),
        outer.stream().filter(one -> onlyBounds(one, needed, false)).toList(),
        false);
  }

  /**
   * Whether the term rises strictly with the witness, and has a value if it has for a later one.
   */
  private boolean isSafe(Term term, Variable witness) {
    return term.equals(witness)
        || (term instanceof Term.Call(Functor functor, List<Term> parts, _)
            && functor == Functor.SUBTRACT
            && risesWith(witness, term)
            && parts.getLast() instanceof Variable start
            && comparisons(body).stream()
                .anyMatch(
                    test ->
                        isOrder(test)
                            && test.left().equals(start)
                            && test.right().equals(witness)));
  }

  /** Whether the variable occurs only in upper bounds, or only in lower ones, that rise with it. */
  private boolean onlyBounds(Variable variable, List<Literal> literals, boolean fromAbove) {
    return literals.stream()
        .filter(one -> Variables.of(one).contains(variable))
        .allMatch(
            one ->
                one instanceof Comparison test
                    && isOrder(test)
                    && !Variables.of(fromAbove ? test.left() : test.right()).contains(variable)
                    && risesWith(variable, fromAbove ? test.right() : test.left())
                    && hasAValue(fromAbove ? test.right() : test.left()));
  }

  /** In every binding of the join. */
  private boolean hasAValue(Term term) {
    return term instanceof Variable
        || joinTests.stream()
            .anyMatch(
                test ->
                    (isOrder(test) || test.operator() == Operator.EQUAL)
                        && List.of(test.left(), test.right()).contains(term));
  }

  /** From {@code u - t < g} and the join's {@code g = m - t}, it makes {@code u - t < m - t}. */
  private Comparison spelledOut(Comparison test) {
    return test.operator() == Operator.LESS
            && test.right() instanceof Variable name
            && Linear.isInteger(name.type())
            && !ofRows.contains(name)
        ? joinTests.stream()
            .filter(one -> one.operator() == Operator.EQUAL && one.left().equals(name))
            .findFirst()
            .map(one -> new Comparison(Operator.LESS, test.left(), one.right(), Span.NOWHERE))
            .orElse(test)
        : test;
  }

  /** Whether it never falls as the variable grows. Sums of times do not wrap around. */
  static boolean risesWith(Variable variable, Term term) {
    if (!Linear.isInteger(variable.type()) || !subjectOf(term).equals(variable)) {
      return false;
    }
    return !(term instanceof Term.Call(Functor functor, List<Term> parts, _))
        || (term.sumsTimes()
            && parts.size() == 2
            && !Variables.of(parts.getLast()).contains(variable)
            && (functor == Functor.ADD
                || functor == Functor.SUBTRACT
                || (functor == Functor.BUCKET
                    && parts.getLast() instanceof Term.Numeric(long width, _)
                    && width > 0)));
  }

  private static Term subjectOf(Term term) {
    return term instanceof Term.Call call && !call.arguments().isEmpty()
        ? call.arguments().getFirst()
        : term;
  }

  private static Substitution replacing(Variable old, Variable with) {
    return Substitution.by(variable -> variable.equals(old) ? with : variable);
  }

  static boolean isOrder(Comparison test) {
    return test.operator() == Operator.LESS || test.operator() == Operator.LESS_OR_EQUAL;
  }

  static Comparison rising(Comparison test) {
    return test.operator() == Operator.GREATER || test.operator() == Operator.GREATER_OR_EQUAL
        ? new Comparison(test.operator().turned(), test.right(), test.left(), Span.NOWHERE)
        : new Comparison(test.operator(), test.left(), test.right(), Span.NOWHERE);
  }

  static List<Comparison> comparisons(List<Literal> literals) {
    return literals.stream()
        .filter(Comparison.class::isInstance)
        .map(Comparison.class::cast)
        .toList();
  }
}
