package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Searches for a proof that a body of one version holds wherever a body of another does, by mapping
 * the wanted subgoals onto the given ones.
 *
 * @param forth what the wanted version has of the given one's relations
 * @param back the reverse, for negations
 */
record Implication(Inclusions forth, Inclusions back) {
  private static final int MAX_MAPPINGS = 64;

  /** Any amount that is not negative. */
  private static final Variable EXCESS = new Variable("any excess", Type.NUMBER);

  /**
   * @param fixed the given terms that some wanted variables stand for
   * @param settled as for {@link Inclusions#hold}
   * @param accepts a further test of the mapping
   */
  boolean holds(
      List<Literal> given,
      List<Literal> wanted,
      Map<Variable, Term> fixed,
      Set<Variable> settled,
      Predicate<Map<Variable, Term>> accepts) {
    List<Map<Variable, Term>> found =
        mappings(given, wanted, fixed).stream().filter(accepts).toList();
    Predicate<Map<Variable, Term>> proves =
        images -> wanted.stream().allMatch(one -> follows(one, given, images));
    if (found.stream().noneMatch(proves)) {
      return false;
    }
    var lacking = new ArrayList<Literal.Atom>();
    for (Literal literal : wanted) {
      if (literal instanceof Literal.Atom atom
          && !forth.hold(
              atom, usedBeside(atom, wanted, fixed.keySet()), settled, Optional.empty())) {
        lacking.add(atom);
      }
    }
    if (lacking.size() != 1) {
      return lacking.isEmpty();
    }
    // A table may give a bound, such as the length of a wait, and have moved all its values one
    // way.
    Literal.Atom table = lacking.getFirst();
    Set<Variable> used = usedBeside(table, wanted, fixed.keySet());
    Set<Variable> bounds = Variables.of(table);
    bounds.removeAll(
        usedBeside(
            table,
            wanted.stream()
                .filter(
                    one -> !(one instanceof Literal.Comparison || one instanceof Literal.Negation))
                .toList(),
            fixed.keySet()));
    return bounds.stream()
        .filter(one -> used.contains(one) && !settled.contains(one) && Linear.isInteger(one.type()))
        .flatMap(
            one -> Stream.of(new Inclusions.Shift(one, true), new Inclusions.Shift(one, false)))
        .anyMatch(
            shift ->
                found.stream().map(images -> shifted(images, shift)).anyMatch(proves)
                    && forth.hold(table, used, settled, Optional.of(shift)));
  }

  private static Map<Variable, Term> shifted(Map<Variable, Term> images, Inclusions.Shift shift) {
    var moved = new HashMap<>(images);
    moved.computeIfPresent(
        shift.bound(),
        (_, value) ->
            new Term.Call(
                shift.isUp() ? Functor.ADD : Functor.SUBTRACT,
                List.of(value, EXCESS),
                value.type()));
    return moved;
  }

  /** The same, where both bodies mean the same by these variables. */
  boolean holds(List<Literal> given, List<Literal> wanted, Collection<Variable> shared) {
    var fixed = new HashMap<Variable, Term>();
    shared.forEach(one -> fixed.put(one, one));
    return holds(given, wanted, fixed, Set.of(), _ -> true);
  }

  private static Set<Variable> usedBeside(
      Literal.Atom atom, List<Literal> body, Set<Variable> fixed) {
    var others = new ArrayList<>(body);
    others.remove(atom);
    Set<Variable> used = Variables.of(others);
    used.addAll(fixed);
    Variables.of(atom).stream()
        .filter(one -> Collections.frequency(atom.arguments(), one) > 1)
        .forEach(used::add);
    return used;
  }

  /** The ways to map the wanted subgoals that bind variables. */
  private List<Map<Variable, Term>> mappings(
      List<Literal> given, List<Literal> wanted, Map<Variable, Term> fixed) {
    List<Map<Variable, Term>> found = List.of(fixed);
    var left = new ArrayList<>(wanted);
    left.sort(Comparator.comparing(one -> !(one instanceof Literal.Atom)));
    while (!found.isEmpty()) {
      Set<Variable> bound = found.getFirst().keySet();
      if (!(left.stream().filter(one -> binds(one, bound)).findFirst().orElse(null)
          instanceof Literal next)) {
        return bound.containsAll(Variables.of(left)) ? found : List.of();
      }
      left.remove(next);
      found =
          found.stream()
              .flatMap(images -> extended(images, next, given))
              .limit(MAX_MAPPINGS)
              .toList();
    }
    return found;
  }

  private static boolean binds(Literal literal, Set<Variable> bound) {
    return switch (literal) {
      case Literal.Atom _ -> true;
      case Literal.Range range -> bound.containsAll(Variables.ofTerms(Formulas.boundsOf(range)));
      case Literal.Aggregate fold -> bound.containsAll(fold.outer());
      case Literal.Comparison test -> Variables.bound(List.of(test), bound).size() > bound.size();
      case Literal.Negation _ -> false;
    };
  }

  private Stream<Map<Variable, Term>> extended(
      Map<Variable, Term> images, Literal wanted, List<Literal> given) {
    var all = new ArrayList<Map<Variable, Term>>();
    for (Literal candidate : given) {
      var longer = new HashMap<>(images);
      if (matches(wanted, candidate, longer)) {
        all.add(longer);
      }
    }
    return all.stream();
  }

  private boolean matches(Literal wanted, Literal given, Map<Variable, Term> images) {
    return switch (wanted) {
      case Literal.Atom a ->
          given instanceof Literal.Atom b
              && LateUnions.writtenName(a.relation()).equals(LateUnions.writtenName(b.relation()))
              && matches(a.arguments(), b.arguments(), images);
      case Literal.Comparison a ->
          given instanceof Literal.Comparison b
              && a.operator() == b.operator()
              && matches(List.of(a.left(), a.right()), List.of(b.left(), b.right()), images);
      case Literal.Range a ->
          given instanceof Literal.Range b
              && Substitution.of(images).terms(Formulas.boundsOf(a)).equals(Formulas.boundsOf(b))
              && matches(List.of(a.value()), List.of(b.value()), images);
      case Literal.Aggregate a ->
          given instanceof Literal.Aggregate b
              && foldAlike(a, b, images)
              && matches(List.of(a.result()), List.of(b.result()), images);
      case Literal.Negation _ -> false;
    };
  }

  private boolean foldAlike(
      Literal.Aggregate wanted, Literal.Aggregate given, Map<Variable, Term> images) {
    var plain = new Formulas(one -> "<" + one.name() + ">", name -> name);
    var mapped = new Formulas(one -> plain.of(images.getOrDefault(one, one)), name -> name);
    return mapped.of(wanted).equals(plain.of(given))
        && Literals.atoms(wanted.body()).stream()
            .allMatch(one -> forth.isUnchanged(one.relation()));
  }

  /** Under a later schema an atom may have more columns, of which it then must ask nothing. */
  static boolean matches(List<Term> own, List<Term> others, Map<Variable, Term> images) {
    for (int i = 0; i < own.size(); i++) {
      Term other =
          i < others.size()
              ? others.get(i)
              : new Variable("added " + images.size(), own.get(i).type());
      boolean isAlike =
          switch (own.get(i)) {
            case Variable variable -> images.computeIfAbsent(variable, _ -> other).equals(other);
            case Term.Call call ->
                other instanceof Term.Call like
                    && call.functor() == like.functor()
                    && call.arguments().size() == like.arguments().size()
                    && matches(call.arguments(), like.arguments(), images);
            case Term constant -> constant.equals(other);
          };
      if (!isAlike) {
        return false;
      }
    }
    return true;
  }

  private boolean follows(Literal wanted, List<Literal> given, Map<Variable, Term> images) {
    return switch (wanted) {
      case Literal.Comparison _ ->
          follows((Literal.Comparison) Substitution.of(images).apply(wanted), given);
      case Literal.Negation negation -> {
        // Whatever would refute the wanted negation must refute a given one.
        String mark = "/refuting " + Literals.points(negation.body()).size();
        List<Literal> refuting =
            Substitution.by(
                    one ->
                        negation.outer().contains(one)
                            ? images.getOrDefault(one, one)
                            : new Variable(one.name() + mark, one.type()))
                .body(negation.body());
        yield given.stream()
            .anyMatch(
                one ->
                    one instanceof Literal.Negation known
                        && new Implication(back, forth)
                            .holds(refuting, known.body(), known.outer()));
      }
      default -> true;
    };
  }

  private static boolean follows(Literal.Comparison wanted, List<Literal> given) {
    if (wanted.operator() == Literal.Operator.NOT_EQUAL
        && wanted.left() instanceof Term.Symbol one
        && wanted.right() instanceof Term.Symbol other) {
      return !one.equals(other);
    }
    return (wanted.operator() == Literal.Operator.EQUAL
            && !(wanted.left() instanceof Term.Call)
            && wanted.left().equals(wanted.right()))
        || given.stream()
            .anyMatch(one -> one instanceof Literal.Comparison known && implies(known, wanted));
  }

  private static boolean implies(Literal.Comparison known, Literal.Comparison wanted) {
    if (known.operator() == wanted.operator()
        && known.left().equals(wanted.left())
        && known.right().equals(wanted.right())) {
      return true;
    }
    try {
      return slack(known)
          .flatMap(has -> slack(wanted).map(needs -> needs.minus(has)))
          .filter(
              more ->
                  more.constant() >= 0
                      && more.parts().entrySet().stream()
                          .allMatch(
                              part ->
                                  part.getKey().equals(new Linear.Leaf(EXCESS))
                                      && part.getValue() > 0))
          .isPresent();
    } catch (ArithmeticException _) {
      return false;
    }
  }

  /** What an order between integers says is not negative. */
  private static Optional<Linear> slack(Literal.Comparison test) {
    if (!Linear.isInteger(test.left().type()) || !Linear.isInteger(test.right().type())) {
      return Optional.empty();
    }
    Linear rise = Linear.of(test.right()).minus(Linear.of(test.left()));
    return switch (test.operator()) {
      case LESS -> Optional.of(rise.plus(-1));
      case LESS_OR_EQUAL -> Optional.of(rise);
      case GREATER -> Optional.of(rise.times(-1).plus(-1));
      case GREATER_OR_EQUAL -> Optional.of(rise.times(-1));
      default -> Optional.empty();
    };
  }
}
