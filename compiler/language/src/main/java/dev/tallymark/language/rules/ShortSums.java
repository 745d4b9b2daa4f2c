package dev.tallymark.language.rules;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds each {@code sum} and {@code mean} that takes equal values of different rows for one. In a
 * body with several atoms, {@code _} tells no rows apart. So an atom that leaves a column out must
 * say what does, or two sales at one price count once.
 */
public final class ShortSums {
  private final Aggregate sum;
  private final List<Atom> atoms = new ArrayList<>();

  /** For each variable, the terms that the body says it equals. */
  private final Map<Term, List<Term>> equals = new HashMap<>();

  private final Map<Variable, Integer> uses = new HashMap<>();

  private ShortSums(Aggregate sum) {
    this.sum = sum;
    Stream.concat(sum.target().stream(), sum.body().stream().flatMap(ShortSums::terms))
        .flatMap(ShortSums::variables)
        .forEach(variable -> uses.merge(variable, 1, Integer::sum));
    for (Literal literal : sum.body()) {
      if (literal instanceof Atom atom) {
        atoms.add(atom);
      } else if (literal instanceof Literal.Comparison(var operator, Term left, Term right, _)
          && operator == Literal.Operator.EQUAL) {
        equals.computeIfAbsent(left, _ -> new ArrayList<>()).add(right);
        equals.computeIfAbsent(right, _ -> new ArrayList<>()).add(left);
      }
    }
  }

  /** One error for each, however many rules its clause has become. */
  public static List<Diagnostic> in(Program program) {
    var found = new LinkedHashMap<Span, Diagnostic>();
    for (Aggregate sum : program.rules().stream().flatMap(rule -> sums(rule.body())).toList()) {
      var check = new ShortSums(sum);
      check
          .undercounted(program)
          .ifPresent(atom -> found.putIfAbsent(sum.span(), check.refusal(atom, program)));
    }
    return List.copyOf(found.values());
  }

  private static Stream<Aggregate> sums(List<Literal> body) {
    return body.stream()
        .flatMap(
            literal ->
                switch (literal) {
                  case Aggregate sum
                      when sum.fold() == Literal.Fold.SUM || sum.fold() == Literal.Fold.MEAN ->
                      Stream.concat(Stream.of(sum), sums(sum.body()));
                  case Literal.Point point -> sums(point.body());
                  default -> Stream.empty();
                });
  }

  /** An atom of which several rows may count as one. */
  private Optional<Atom> undercounted(Program program) {
    List<Atom> leavingOut = atoms.stream().filter(this::leavesOut).toList();
    if (leavingOut.isEmpty()) {
      return Optional.empty();
    }
    Set<Term> value = valueVariables();
    List<Atom> givers =
        atoms.stream().filter(atom -> atom.arguments().stream().anyMatch(value::contains)).toList();
    if (!givers.isEmpty()
        && givers.stream().flatMap(this::ownVariables).allMatch(value::contains)) {
      return Stream.concat(givers.stream().filter(this::leavesOut), leavingOut.stream())
          .findFirst();
    }
    boolean tablesAreLookedUp = !atoms.stream().allMatch(atom -> isTable(atom, program));
    return leavingOut.stream()
        .filter(atom -> givers.contains(atom) || !(tablesAreLookedUp && isTable(atom, program)))
        .filter(atom -> !namesItsRows(atom, program))
        .findFirst();
  }

  /**
   * Schemas declare no keys. But a variable with no other use is there only to tell rows apart. A
   * time or an owner cannot do that, since a batch of facts shares them. Nor can a status, if the
   * stream's first other column is left out, which usually says what a fact is about.
   */
  private boolean namesItsRows(Atom atom, Program program) {
    List<Column> columns = program.relation(LateUnions.writtenName(atom.relation())).columns();
    int[] telling =
        IntStream.range(0, columns.size())
            .filter(
                i ->
                    columns.get(i).type() != Type.TIME
                        && columns.get(i).role() != Column.Role.OWNER)
            .toArray();
    boolean leavesOutItsSubject =
        columns.stream().anyMatch(column -> column.role() == Column.Role.OWNER)
            && IntStream.of(telling).limit(1).anyMatch(i -> isUncounted(atom.arguments().get(i)));
    return IntStream.of(telling)
        .filter(i -> !leavesOutItsSubject || columns.get(i).role() == Column.Role.BLINDED)
        .mapToObj(atom.arguments()::get)
        .anyMatch(
            term ->
                term instanceof Variable own
                    && sum.over().contains(own)
                    && uses.getOrDefault(own, 0) == 1);
  }

  private static boolean isTable(Atom atom, Program program) {
    return program.relation(atom.relation()).kind() instanceof Relation.Static;
  }

  private Diagnostic refusal(Atom blamed, Program program) {
    String word = sum.fold().name().toLowerCase(Locale.ROOT);
    String once = "once(" + writtenVariables() + ")";
    return Diagnostic.error(
            "uncounted-wildcard",
            "this `%s` would count rows of `%s` once if they differ only in the columns left out"
                .formatted(word, LateUnions.writtenName(blamed.relation())),
            blamed.span(),
            "two rows with equal values count as one")
        .note("`_` counts as a variable in a body with one atom, and not in a body with several")
        .help(
            ("to count every row, give a variable to the columns that tell rows apart: `%s`. To"
                    + " count equal values once, derive them first, by `%s :- ...` with this"
                    + " body, and take the `%s` over `{ %s }`")
                .formatted(withEveryColumn(blamed, program), once, word, once));
  }

  private boolean leavesOut(Atom atom) {
    return atom.arguments().stream().anyMatch(this::isUncounted);
  }

  private boolean isUncounted(Term argument) {
    return argument instanceof Variable variable
        && Names.isWildcard(variable.name())
        && !Names.isCopy(variable.name())
        && !sum.over().contains(variable);
  }

  /** The local variables of atoms that the value is computed from. */
  private Set<Term> valueVariables() {
    Set<Term> read = argumentsOf(atoms.stream());
    var reached = new HashSet<Term>();
    var open = new ArrayDeque<>(variables(sum.target().orElseThrow()).toList());
    while (!open.isEmpty()) {
      Variable variable = open.remove();
      if (!sum.outer().contains(variable) && reached.add(variable) && !read.contains(variable)) {
        equals
            .getOrDefault(variable, List.of())
            .forEach(term -> variables(term).forEach(open::add));
      }
    }
    return reached;
  }

  /** Those that neither another atom nor the enclosing rule fixes, by an equality either. */
  private Stream<Variable> ownVariables(Atom atom) {
    Set<Term> fixed = argumentsOf(atoms.stream().filter(other -> !other.equals(atom)));
    fixed.addAll(sum.outer());
    return sum.over().stream()
        .filter(atom.arguments()::contains)
        .filter(variable -> !fixed.contains(variable))
        .filter(
            variable ->
                equals.getOrDefault(variable, List.of()).stream()
                    .noneMatch(term -> variables(term).allMatch(fixed::contains)));
  }

  private String withEveryColumn(Atom atom, Program program) {
    Set<String> taken =
        Stream.concat(sum.outer().stream(), sum.over().stream())
            .map(variable -> Names.written(variable.name()))
            .collect(Collectors.toSet());
    var fields = new ArrayList<String>();
    for (int i = 0; i < atom.arguments().size(); i++) {
      String column = program.relation(atom.relation()).columns().get(i).name();
      if (isUncounted(atom.arguments().get(i))) {
        fields.add(column + ": _" + column + (taken.contains("_" + column) ? "2" : ""));
      }
    }
    return LateUnions.writtenName(atom.relation()) + "{..., " + String.join(", ", fields) + "}";
  }

  private String writtenVariables() {
    Set<Term> read = argumentsOf(atoms.stream());
    return Stream.concat(sum.outer().stream().filter(read::contains), sum.over().stream())
        .map(variable -> Names.written(variable.name()))
        .collect(Collectors.joining(", "));
  }

  private static Set<Term> argumentsOf(Stream<Atom> atoms) {
    return atoms
        .flatMap(atom -> atom.arguments().stream())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static Stream<? extends Term> terms(Literal literal) {
    return switch (literal) {
      case Atom atom -> atom.arguments().stream();
      case Literal.Comparison test -> Stream.of(test.left(), test.right());
      case Literal.Range range ->
          Stream.concat(Stream.of(range.value(), range.from(), range.to()), range.step().stream());
      case Literal.Point point -> point.outer().stream();
    };
  }

  private static Stream<Variable> variables(Term term) {
    return switch (term) {
      case Variable variable -> Stream.of(variable);
      case Term.Call call -> call.arguments().stream().flatMap(ShortSums::variables);
      case Term.Symbol _, Term.Numeric _ -> Stream.empty();
    };
  }
}
