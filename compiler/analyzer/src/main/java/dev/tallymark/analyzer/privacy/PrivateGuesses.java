package dev.tallymark.analyzer.privacy;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.Clause;
import dev.tallymark.analyzer.rewrite.UnifyEqualVariables;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The constants that a program compares with private values, or stores among them. Each is a guess
 * that the answers can confirm, so their number is all that a program can learn of a value.
 */
public final class PrivateGuesses {
  /** For all columns together, since a rule may join one private column to another. */
  public static final int MOST = 64;

  private final PrivateColumns columns;
  private final Set<Term> all = new HashSet<>();
  private final SortedMap<String, Set<Term>> byColumn = new TreeMap<>();
  private Optional<Diagnostic> refusal = Optional.empty();

  private PrivateGuesses(PrivateColumns columns) {
    this.columns = columns;
  }

  /** Of a program as it was written. */
  public static PrivateGuesses of(Program written) {
    List<Rule> rules =
        written.rules().stream()
            .map(rule -> UnifyEqualVariables.apply(new Clause(rule, rule, Optional.empty())).rule())
            .toList();
    var unified =
        new Program(
            written.schema(), written.relations(), rules, written.outputs(), written.directives());
    return of(unified, new PrivateColumns(unified));
  }

  /** Of a program in which {@code x = y} has become one variable. */
  static PrivateGuesses of(Program program, PrivateColumns columns) {
    var guesses = new PrivateGuesses(columns);
    for (Rule rule : program.rules()) {
      PrivateFlow.atoms(rule).forEach(guesses::arguments);
      Map<Variable, String> secrets = columns.variables(rule.body());
      guesses.comparisons(rule.body(), secrets);
      Literals.points(rule.body()).forEach(point -> guesses.comparisons(point.body(), secrets));
    }
    return guesses;
  }

  /** How many different constants meet each private column, named as in {@code scan.signer}. */
  public SortedMap<String, Integer> counts() {
    var counts = new TreeMap<String, Integer>();
    byColumn.forEach((column, constants) -> counts.put(column, constants.size()));
    return counts;
  }

  /** The constants for each private column. */
  SortedMap<String, Set<Term>> byColumn() {
    return byColumn;
  }

  Optional<Diagnostic> refusal() {
    return refusal;
  }

  private void arguments(Atom atom) {
    for (int i = 0; i < atom.arguments().size(); i++) {
      Term argument = atom.arguments().get(i);
      columns.source(atom.relation(), i).ifPresent(source -> add(source, argument, atom.span()));
    }
  }

  private void comparisons(List<Literal> body, Map<Variable, String> secrets) {
    for (Literal literal : body) {
      if (literal instanceof Literal.Comparison(_, var left, var right, var span)) {
        if (left instanceof Variable variable && secrets.get(variable) instanceof String source) {
          add(source, right, span);
        }
        if (right instanceof Variable variable && secrets.get(variable) instanceof String source) {
          add(source, left, span);
        }
      }
    }
  }

  private void add(String source, Term term, Span span) {
    if (!Variables.of(term).isEmpty()) {
      return;
    }
    Term guess =
        term instanceof Term.Numeric(long bits, Type type) && type == Type.TIME
            ? new Term.Numeric(bits, Type.NUMBER)
            : term;
    byColumn.computeIfAbsent(source, _ -> new HashSet<>()).add(guess);
    if (all.add(guess) && all.size() == MOST + 1) {
      refusal = Optional.of(Refusals.guessed(source, span));
    }
  }
}
