package dev.tallymark.tally.why;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Builds a probe: some bodies over the relations of a {@link Subject}, each as an output. It pushes
 * their constants down into negations, aggregates and copies of derived relations. That changes no
 * row, but lets the depots read and send only what can match.
 */
final class ProbeProgram {
  /** Beyond this many, relations are read whole. */
  private static final int MAX_COPIES = 200;

  /** The rows of a relation that have these constants, by column. */
  private record Selection(String relation, SortedMap<Integer, Term> constants) {}

  private final Subject subject;
  private final Map<String, Relation> relations;
  private final List<Rule> rules = new ArrayList<>();
  private final List<String> outputs = new ArrayList<>();
  private final Map<String, List<Variable>> variablesOf = new LinkedHashMap<>();

  private final Set<Variable> namingDepots = new HashSet<>();
  private final Map<Selection, String> copies = new HashMap<>();
  private final Deque<Selection> unwritten = new ArrayDeque<>();

  ProbeProgram(Subject subject) {
    this.subject = subject;
    relations = new LinkedHashMap<>(subject.program().relations());
  }

  /** Returns the name of an output with the values of these variables. */
  String output(List<Variable> columns, List<Literal> body) {
    String name = "why/" + outputs.size();
    outputs.add(name);
    variablesOf.put(name, List.copyOf(columns));
    Literal.Atom head = declare(name, columns);
    var all = new ArrayList<>(columns);
    // For a threshold the depots would send its members, where the program has them send shares.
    if (all.addAll(
        subject.newThresholds(Subject.unified(new Rule(head, List.copyOf(body), Span.NOWHERE))))) {
      Literal.Atom exact = declare(name + "/exact", all);
      add(exact, body, Span.NOWHERE);
      rules.add(new Rule(head, List.of(exact), Span.NOWHERE));
    } else {
      add(head, body, Span.NOWHERE);
    }
    return name;
  }

  private Literal.Atom declare(String name, List<Variable> columns) {
    var declared = new ArrayList<Column>();
    columns.forEach(
        it -> declared.add(new Column("c" + declared.size(), it.type(), Column.Role.PLAIN)));
    relations.put(name, new Relation(name, declared, new Relation.Derived(), Span.NOWHERE));
    return new Literal.Atom(name, List.copyOf(columns), Span.NOWHERE);
  }

  /** Its values will be looked up in the roster. */
  void noteDepot(Variable variable) {
    namingDepots.add(variable);
  }

  /**
   * Whether the rows can be matched with each other as they are. They cannot if one variable has
   * both tokens and open values, such as a rule's constant.
   */
  boolean areComparable(ProbeRows rows) {
    var hidden = new HashSet<Variable>();
    var open = new HashSet<>(namingDepots);
    variablesOf.forEach(
        (output, columns) -> {
          for (List<Term> row : rows.of(output)) {
            for (int i = 0; i < row.size(); i++) {
              (HiddenValues.isHidden(row.get(i)) ? hidden : open).add(columns.get(i));
            }
          }
        });
    return Collections.disjoint(hidden, open);
  }

  Program build() {
    while (!unwritten.isEmpty()) {
      Selection selection = unwritten.remove();
      for (Rule rule : subject.rules(selection.relation)) {
        List<Term> head = rule.head().arguments();
        var body = new ArrayList<>(rule.body());
        selection.constants.forEach(
            (column, value) -> body.add(Literals.equal(head.get(column), value)));
        add(new Literal.Atom(nameOf(selection), head, rule.head().span()), body, rule.span());
      }
    }
    return new Program(
        subject.program().schema(),
        Collections.unmodifiableMap(relations),
        List.copyOf(rules),
        List.copyOf(outputs));
  }

  private void add(Literal.Atom head, List<Literal> body, Span span) {
    Rule rule = Subject.unified(new Rule(head, List.copyOf(body), span));
    rules.add(new Rule(rule.head(), narrowed(rule.body(), Map.of()), span));
  }

  /** {@code outer} has the constants that the enclosing bodies give to variables. */
  private List<Literal> narrowed(List<Literal> body, Map<Variable, Term> outer) {
    var known = new LinkedHashMap<>(outer);
    for (Literal literal : body) {
      if (literal instanceof Literal.Comparison(var operator, var left, var right, _)
          && operator == Literal.Operator.EQUAL) {
        note(left, right, known);
        note(right, left, known);
      }
    }
    var narrowed = new ArrayList<Literal>();
    var enforced = new HashSet<Term>();
    var unfiltered = new HashSet<Term>();
    var filtered = new HashSet<Term>();
    for (Literal literal : body) {
      narrowed.add(
          switch (literal) {
            case Literal.Atom atom ->
                narrowed(withConstants(atom, known, filtered), known, enforced, unfiltered);
            case Literal.Point point -> {
              var inherited = new LinkedHashMap<>(known);
              inherited.keySet().retainAll(point.outer());
              yield Points.with(point, narrowed(point.body(), inherited));
            }
            default -> literal;
          });
    }
    known.forEach(
        (variable, value) -> {
          Literal equation = Literals.equal(variable, value);
          if (unfiltered.contains(variable) && outer.containsKey(variable)) {
            narrowed.add(equation);
          } else if (variable.type() == Type.SYMBOL
              && enforced.contains(variable)
              && !unfiltered.contains(variable)) {
            // It could not be tested where a blinded value is only a token.
            narrowed.remove(equation);
          }
        });
    return List.copyOf(narrowed);
  }

  /**
   * The planner filters only one of the atoms that share a variable with an equation. So each later
   * atom of a stream gets the constant itself. Owners stay, since they show what is local.
   */
  private Literal.Atom withConstants(
      Literal.Atom atom, Map<Variable, Term> known, Set<Term> filtered) {
    Relation relation = subject.relation(atom.relation());
    var arguments = new ArrayList<>(atom.arguments());
    for (int i = 0; relation.kind() instanceof Relation.Stream && i < arguments.size(); i++) {
      Column.Role role = relation.columns().get(i).role();
      if (role != Column.Role.OWNER
          && role != Column.Role.PRIVATE
          && arguments.get(i) instanceof Variable variable
          && known.get(variable) instanceof Term.Symbol value
          && !filtered.add(variable)) {
        arguments.set(i, value);
      }
    }
    return new Literal.Atom(atom.relation(), List.copyOf(arguments), atom.span());
  }

  /** Equal floats need not be the same value, so those stay where they are. */
  private static void note(Term one, Term other, Map<Variable, Term> known) {
    if (one instanceof Variable variable
        && Subject.isConstant(other)
        && variable.type() != Type.FLOAT) {
      known.putIfAbsent(variable, other);
    }
  }

  private Literal narrowed(
      Literal.Atom atom, Map<Variable, Term> known, Set<Term> enforced, Set<Term> unfiltered) {
    String relation = atom.relation();
    var constants = new TreeMap<Integer, Term>();
    for (int column = 0; column < atom.arguments().size(); column++) {
      Term argument = atom.arguments().get(column);
      Term value = argument instanceof Variable variable ? known.get(variable) : argument;
      if (value != null
          && value.type() != Type.FLOAT
          && subject.isDerived(relation)
          && !subject.isPrivate(relation, column)
          && copies.size() < MAX_COPIES) {
        constants.put(column, value);
        enforced.add(argument);
      } else {
        unfiltered.add(argument);
      }
    }
    return subject.isDerived(relation)
        ? new Literal.Atom(
            nameOf(new Selection(relation, constants)), atom.arguments(), atom.span())
        : atom;
  }

  private String nameOf(Selection selection) {
    if (copies.get(selection) instanceof String name) {
      return name;
    }
    Relation whole = subject.relation(selection.relation);
    String name = whole.name() + (selection.constants.isEmpty() ? "" : "/why" + copies.size());
    relations.put(name, new Relation(name, whole.columns(), whole.kind(), whole.span()));
    copies.put(selection, name);
    unwritten.add(selection);
    return name;
  }
}
