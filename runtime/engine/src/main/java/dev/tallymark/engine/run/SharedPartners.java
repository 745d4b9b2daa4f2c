package dev.tallymark.engine.run;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.engine.RowSource;
import dev.tallymark.engine.query.Refutation;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Spares a new row the partners that it shares with a neighbour, where the join only asks whether
 * there is such a row. In {@code gap(p, t) :- scan(p, t), void(p, u), t < u, u <= t + 24h} each
 * void would else meet a day of scans, of which the void before it has met nearly all.
 *
 * <p>The neighbour gives the same tuple with that partner. It may be passed over in turn, but that
 * comes to an end: a neighbour in the engine was published earlier, and one that is kept outside
 * has a lesser value.
 */
final class SharedPartners {
  private final Atom atom;

  /** The atom's variables that only comparisons use. */
  private final Set<Variable> own;

  private final List<Comparison> tests;

  private SharedPartners(Step.Join join, int at) {
    atom = (Atom) join.body().get(at);
    var others = new ArrayList<>(join.body());
    others.remove(at);
    own = new LinkedHashSet<>(Variables.of(atom));
    own.removeAll(Variables.of(join.head()));
    own.removeAll(
        Variables.of(others.stream().filter(one -> !(one instanceof Comparison)).toList()));
    tests =
        EarlierWitness.comparisons(others).stream()
            .filter(test -> !Collections.disjoint(Variables.of(test), own))
            .map(EarlierWitness::rising)
            .toList();
  }

  /**
   * For a new row of the atom at a position of the join.
   *
   * @param outside where that atom's rows are, if they are not in the engine
   */
  static List<Refutation> of(Step.Join join, int at, Optional<RowSource> outside) {
    return new SharedPartners(join, at).refutations(outside);
  }

  private List<Refutation> refutations(Optional<RowSource> outside) {
    List<Comparison> joining =
        tests.stream().filter(test -> !Variables.of(atom).containsAll(Variables.of(test))).toList();
    List<Variable> mine = Variables.of(joining).stream().filter(own::contains).toList();
    if (mine.size() != 1
        || !joining.stream().allMatch(EarlierWitness::isOrder)
        || !outside.stream().allMatch(rows -> isSearchedBy(mine.getFirst(), rows))) {
      return List.of();
    }
    Variable value = mine.getFirst();
    var found = new ArrayList<Refutation>();
    for (Variable partner : Variables.of(joining)) {
      if (!Variables.of(atom).contains(partner)
          && joining.stream().allMatch(test -> movesWith(value, partner, test))) {
        found.add(
            new Refutation(neighbour(value, Operator.LESS), List.of(), List.of(partner), true));
        if (outside.isEmpty()) {
          found.add(
              new Refutation(
                  neighbour(value, Operator.GREATER), List.of(partner), List.of(), true));
        }
      }
    }
    return found;
  }

  private boolean isSearchedBy(Variable value, RowSource rows) {
    return atom.arguments().get(rows.clockColumn()).equals(value)
        && !own.contains(atom.arguments().get(rows.keyColumn()));
  }

  /** Its body holds for another row that passes the same tests, on that side of the new one. */
  private Literal.Negation neighbour(Variable value, Operator side) {
    Substitution other =
        Substitution.by(
            one -> own.contains(one) ? new Variable(one.name() + " nearby", one.type()) : one);
    var body =
        new ArrayList<>(
            other.body(Stream.<Literal>concat(Stream.of(atom), tests.stream()).toList()));
    List<Variable> outer =
        Stream.concat(Variables.of(atom).stream(), Variables.of(tests).stream())
            .filter(one -> one.equals(value) || !own.contains(one))
            .distinct()
            .toList();
    body.add(new Comparison(side, other.apply(value), value, Span.NOWHERE));
    return new Literal.Negation(outer, List.copyOf(body), Span.NOWHERE);
  }

  /**
   * Whether the partners that pass the test move up with the row's value, or stay. A lesser row
   * that passes with one partner then does so with each lesser partner of the new row.
   */
  private static boolean movesWith(Variable value, Variable partner, Comparison test) {
    OptionalInt ofValue = slope(value, test);
    OptionalInt ofPartner = slope(partner, test);
    return ofValue.isPresent()
        && ofPartner.isPresent()
        && ofValue.getAsInt() * ofPartner.getAsInt() <= 0;
  }

  /** The sign with which the variable counts in the left side less the right, if it has one. */
  private static OptionalInt slope(Variable variable, Comparison test) {
    OptionalInt left = slope(variable, test.left());
    OptionalInt right = slope(variable, test.right());
    return left.isPresent() && right.isPresent() && left.getAsInt() * right.getAsInt() == 0
        ? OptionalInt.of(left.getAsInt() - right.getAsInt())
        : OptionalInt.empty();
  }

  private static OptionalInt slope(Variable variable, Term term) {
    if (!Variables.of(term).contains(variable)) {
      return OptionalInt.of(0);
    }
    if (term instanceof Term.Call(Functor functor, List<Term> parts, _)
        && Variables.of(term).size() > 1) {
      // Only a plain difference is known to have a value between two bindings in which it has one.
      return functor == Functor.SUBTRACT
              && term.sumsTimes()
              && Linear.isInteger(variable.type())
              && parts.stream().allMatch(Variable.class::isInstance)
          ? OptionalInt.of(parts.getFirst().equals(variable) ? 1 : -1)
          : OptionalInt.empty();
    }
    return EarlierWitness.risesWith(variable, term) ? OptionalInt.of(1) : OptionalInt.empty();
  }
}
