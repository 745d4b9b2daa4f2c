package dev.tallymark.language.rules;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Whose rows a {@code sum} or {@code mean} adds up: the facts of each stream's atom that gives its
 * value, or else those of its only stream's atom, if the value is a constant or comes from tables
 * and references. A reference that gives the value counts once for each key. The other atoms only
 * have to hold.
 */
final class SumRows {
  /** What an atom reads. */
  enum Kind {
    STREAM,
    /** A relation that follows from a stream or a tick. */
    DERIVED,
    TABLE,
    /** A reference, by its whole key. */
    LOOKUP,
    /** A reference, by less than its whole key. */
    KEYS
  }

  private final Aggregate sum;
  private final Function<Atom, Kind> kinds;
  private final List<Atom> atoms = new ArrayList<>();

  /** The local variables that the value is computed from. */
  private final Set<Variable> value = new HashSet<>();

  SumRows(Aggregate sum, Function<Atom, Kind> kinds) {
    this.sum = sum;
    this.kinds = kinds;
    var equals = new HashMap<Term, List<Term>>();
    for (Literal literal : sum.body()) {
      if (literal instanceof Atom atom) {
        atoms.add(atom);
      } else if (literal instanceof Literal.Comparison(var operator, Term left, Term right, _)
          && operator == Literal.Operator.EQUAL) {
        equals.computeIfAbsent(left, _ -> new ArrayList<>()).add(right);
        equals.computeIfAbsent(right, _ -> new ArrayList<>()).add(left);
      }
    }
    traceValue(equals);
  }

  private void traceValue(Map<Term, List<Term>> equals) {
    var read = new HashSet<Term>();
    atoms.forEach(atom -> read.addAll(atom.arguments()));
    var open = new ArrayDeque<>(variables(sum.target().orElseThrow()).toList());
    while (open.poll() instanceof Variable variable) {
      if (!sum.outer().contains(variable) && value.add(variable) && !read.contains(variable)) {
        equals
            .getOrDefault(variable, List.of())
            .forEach(term -> variables(term).forEach(open::add));
      }
    }
  }

  /** The columns left out of the atoms whose every fact counts. */
  List<Variable> alsoCounted() {
    return countedAtoms().stream().flatMap(this::leftOut).toList();
  }

  /** An atom of which several rows may still count as one, though they may be meant to add up. */
  Optional<Atom> doubtful() {
    List<Atom> counted = countedAtoms();
    boolean countsFacts = counted.stream().anyMatch(is(Kind.STREAM));
    boolean looksTablesUp = !atoms.stream().allMatch(is(Kind.TABLE, Kind.LOOKUP));
    boolean hasGiver = atoms.stream().anyMatch(this::givesValue);
    return atoms.stream()
        .filter(atom -> leftOut(atom).findAny().isPresent() && !counted.contains(atom))
        .filter(
            atom ->
                switch (kinds.apply(atom)) {
                  case STREAM, DERIVED, KEYS -> givesValue(atom) || !countsFacts;
                  case TABLE -> !looksTablesUp && (givesValue(atom) || !hasGiver);
                  case LOOKUP -> false;
                })
        .findFirst();
  }

  /** Whether formats 10 counted the keys of a reference alone, beside facts that may be several. */
  boolean onceCountedOnlyKeys() {
    return countedAtoms().stream().anyMatch(is(Kind.KEYS))
        && givers().stream().noneMatch(is(Kind.STREAM))
        && atoms.stream()
            .filter(is(Kind.STREAM))
            .anyMatch(atom -> leftOut(atom).findAny().isPresent());
  }

  Stream<Variable> leftOut(Atom atom) {
    return atom.arguments().stream()
        .filter(Variable.class::isInstance)
        .map(Variable.class::cast)
        .filter(variable -> Names.isWildcard(variable.name()) && !Names.isCopy(variable.name()))
        .filter(variable -> !sum.over().contains(variable));
  }

  private List<Atom> countedAtoms() {
    List<Atom> givers = givers();
    // A value that two atoms are joined on does not say whose rows are meant.
    if (value.stream()
        .anyMatch(one -> givers.stream().filter(atom -> binds(atom, one)).count() > 1)) {
      return List.of();
    }
    List<Atom> streams = atoms.stream().filter(is(Kind.STREAM)).toList();
    List<Atom> subjects =
        streams.isEmpty() ? atoms.stream().filter(is(Kind.KEYS)).toList() : streams;
    return subjects.size() == 1 && valueIsLookedUp()
        ? Stream.concat(givers.stream(), subjects.stream()).distinct().toList()
        : givers;
  }

  /** The atoms of streams and derived relations whose rows it is meant to add up. */
  List<Atom> changingGivers() {
    return atoms.stream().filter(is(Kind.STREAM, Kind.DERIVED)).filter(this::givesValue).toList();
  }

  private List<Atom> givers() {
    return atoms.stream().filter(is(Kind.STREAM, Kind.KEYS)).filter(this::givesValue).toList();
  }

  private boolean valueIsLookedUp() {
    return sum.body().stream()
        .filter(
            literal ->
                literal instanceof Atom atom
                    ? givesValue(atom)
                    : literal instanceof Aggregate inner && value.contains(inner.result()))
        .flatMap(SumRows::atomsIn)
        .noneMatch(is(Kind.STREAM, Kind.DERIVED));
  }

  private Predicate<Atom> is(Kind... wanted) {
    return atom -> List.of(wanted).contains(kinds.apply(atom));
  }

  private boolean givesValue(Atom atom) {
    return value.stream().anyMatch(variable -> binds(atom, variable));
  }

  private static boolean binds(Atom atom, Variable variable) {
    return atom.arguments().contains(variable);
  }

  static Stream<Atom> atomsIn(Literal literal) {
    return switch (literal) {
      case Atom atom -> Stream.of(atom);
      case Literal.Point point -> point.body().stream().flatMap(SumRows::atomsIn);
      default -> Stream.empty();
    };
  }

  static Stream<Variable> variables(Term term) {
    return switch (term) {
      case Variable variable -> Stream.of(variable);
      case Term.Call call -> call.arguments().stream().flatMap(SumRows::variables);
      case Term.Symbol _, Term.Numeric _ -> Stream.empty();
    };
  }
}
