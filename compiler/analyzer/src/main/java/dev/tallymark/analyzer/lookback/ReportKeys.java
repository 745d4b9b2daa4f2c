package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the columns that say which total a row of a report is. A column is a total only if the
 * others fix its value, so two rows with one key are two answers to one question.
 */
public final class ReportKeys {
  /** Longer chains of relations could overflow the stack. */
  private static final int MAX_DEPTH = 200;

  private final Program program;
  private final Dependencies dependencies;
  private final Map<String, Set<Integer>> totals = new HashMap<>();
  private int depth;

  private ReportKeys(Program program) {
    this.program = program;
    dependencies = Dependencies.of(program);
  }

  /**
   * The columns of the output's key, in rising order. It may have none, as a grand total has.
   *
   * @param program as it was checked
   * @return empty unless the output shows an aggregate whose group its other columns give
   */
  public static Optional<List<Integer>> of(Program program, String output) {
    Set<Integer> totals = new ReportKeys(program).totalsOf(output);
    return totals.isEmpty() || StateOutput.is(program.relation(output))
        ? Optional.empty()
        : Optional.of(
            IntStream.range(0, program.relation(output).columns().size())
                .filter(column -> !totals.contains(column))
                .boxed()
                .toList());
  }

  /** A relation that is met again while it is being judged is recursive, and shows none there. */
  private Set<Integer> totalsOf(String relation) {
    if (totals.putIfAbsent(relation, Set.of()) == null
        && depth < MAX_DEPTH
        && !dependencies.timeless(relation)) {
      depth++;
      var found = new TreeSet<Integer>();
      dependencies.rules(relation).forEach(rule -> found.addAll(totalsOf(rule)));
      totals.put(relation, found);
      depth--;
    }
    return requireNonNull(totals.get(relation));
  }

  private Set<Integer> totalsOf(Rule rule) {
    List<Term> row = rule.head().arguments();
    Set<Variable> plain = Variables.bound(withoutTotals(rule.body()), Set.of());
    List<Term> key = row.stream().filter(term -> plain.containsAll(Variables.of(term))).toList();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Aggregate fold && picksAWinner(fold, rule.body())) {
        Fixed group = new Fixed(rule.body(), groupOf(fold, rule.body(), key));
        List<Term> shown = key.stream().filter(group::has).toList();
        if (new Fixed(rule.body(), shown).has(fold.result())) {
          return columns(row, term -> !shown.contains(term));
        }
      }
    }
    var fixed = new Fixed(rule.body(), key);
    return columns(row, term -> !key.contains(term) && fixed.has(term));
  }

  /** Those terms of the key that the aggregate cannot do without. */
  private List<Term> groupOf(Literal.Aggregate fold, List<Literal> body, List<Term> key) {
    var group = new ArrayList<>(key);
    for (Term term : key.reversed()) {
      var fewer = new ArrayList<>(group);
      if (fewer.remove(term) && new Fixed(body, fewer).has(fold.result())) {
        group = fewer;
      }
    }
    return group;
  }

  /** Whether its result picks among the values that the rest of the body has anyway. */
  private boolean picksAWinner(Literal.Aggregate fold, List<Literal> body) {
    List<Literal> others = body.stream().filter(one -> !one.equals(fold)).toList();
    return !dependencies.timeless(fold)
        && (fold.fold().isCutoff()
            || (Points.isExtreme(fold)
                && Variables.bound(others, Set.of()).contains(fold.result())));
  }

  private List<Literal> withoutTotals(List<Literal> body) {
    var rest = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Atom atom) {
        rest.add(new Literal.Atom(atom.relation(), keyOf(atom), atom.span()));
      } else if (dependencies.timeless(literal)) {
        rest.add(literal);
      }
    }
    return rest;
  }

  private List<Term> keyOf(Literal.Atom atom) {
    Set<Integer> own = totalsOf(atom.relation());
    return IntStream.range(0, atom.arguments().size())
        .filter(column -> !own.contains(column))
        .mapToObj(atom.arguments()::get)
        .toList();
  }

  private static Set<Integer> columns(List<Term> row, Predicate<Term> isTotal) {
    return IntStream.range(0, row.size())
        .filter(column -> isTotal.test(row.get(column)))
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The terms that have one value in all bindings of a body in which some given terms have. */
  private final class Fixed {
    private final Set<Term> terms = new HashSet<>();

    private final List<Literal> body;

    Fixed(List<Literal> body, List<Term> given) {
      this.body = body;
      given.forEach(this::add);
      for (int known = -1; known < terms.size(); ) {
        known = terms.size();
        body.forEach(this::learnFrom);
      }
    }

    boolean has(Term term) {
      return has(term, _ -> false);
    }

    private boolean has(Term term, Predicate<Variable> isLocal) {
      return terms.contains(term)
          || switch (term) {
            case Variable variable -> isLocal.test(variable);
            case Term.Call call -> call.arguments().stream().allMatch(one -> has(one, isLocal));
            case Term.Symbol _, Term.Numeric _ -> true;
          };
    }

    /** A window's end gives its start, and so may its date or its number. */
    private void add(Term term) {
      terms.add(term);
      if (term instanceof Term.Call call) {
        List<Term> parts = call.arguments();
        List<Term> open = parts.stream().filter(part -> !has(part)).toList();
        if (open.size() == 1
            && (isOneToOne(call.functor(), parts)
                || new TimeLabels(program, dependencies).namesItsTime(call, body))) {
          add(open.getFirst());
        }
      }
    }

    private void learnFrom(Literal literal) {
      switch (literal) {
        case Literal.Comparison(var operator, var left, var right, _) -> {
          if (operator == Literal.Operator.EQUAL && (has(left) || has(right))) {
            add(left);
            add(right);
          }
        }
        case Literal.Aggregate fold -> {
          Predicate<Variable> isLocal = variable -> !fold.outer().contains(variable);
          if (Stream.concat(fold.target().stream(), termsIn(fold.body()))
              .allMatch(term -> has(term, isLocal))) {
            add(fold.result());
          }
        }
        case Literal.Atom atom -> learnFrom(atom);
        case Literal.Negation _, Literal.Range _ -> {}
      }
    }

    private void learnFrom(Literal.Atom atom) {
      List<Term> arguments = atom.arguments();
      if (!totalsOf(atom.relation()).isEmpty() && keyOf(atom).stream().allMatch(this::has)) {
        arguments.forEach(this::add);
      } else if (isSetting(atom) && has(arguments.getFirst())) {
        arguments.forEach(this::add);
      }
    }

    /**
     * A table with no times, such as each depot's length of a window, is taken to have one row for
     * each value in its first column. That counts only beside a time that the row shows.
     */
    private boolean isSetting(Literal.Atom atom) {
      return dependencies.timeless(atom)
          && !atom.arguments().isEmpty()
          && program.relation(atom.relation()).columns().stream()
              .noneMatch(column -> column.type() == Type.TIME)
          && terms.stream().anyMatch(term -> term.type() == Type.TIME);
    }
  }

  private static boolean isOneToOne(Functor functor, List<Term> parts) {
    return switch (functor) {
      case ADD, SUBTRACT, NEGATE, TO_STRING -> true;
      case MULTIPLY -> parts.stream().anyMatch(p -> p instanceof Term.Numeric n && n.bits() != 0);
      default -> false;
    };
  }

  private static Stream<Term> termsIn(List<Literal> body) {
    return body.stream()
        .flatMap(
            literal ->
                switch (literal) {
                  case Literal.Atom atom -> atom.arguments().stream();
                  case Literal.Comparison test -> Stream.of(test.left(), test.right());
                  case Literal.Range _ -> Variables.of(literal).stream();
                  case Literal.Negation negation -> termsIn(negation.body());
                  case Literal.Aggregate fold ->
                      Stream.concat(fold.target().stream(), termsIn(fold.body()));
                });
  }
}
