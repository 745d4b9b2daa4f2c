package dev.tallymark.analyzer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A program's relations, and names for those that the planner makes up. It only grows. */
public final class Namespace {
  private final Program source;
  private final Map<String, Relation> relations;
  private int variables;

  /** The names of its rules' variables, among them those that earlier passes have made up. */
  private final Set<String> inUse;

  public Namespace(Program source) {
    this(source, new HashSet<>());
    for (Rule rule : source.rules()) {
      Variables.deep(rule.body()).forEach(variable -> inUse.add(variable.name()));
    }
  }

  private Namespace(Program source, Set<String> inUse) {
    this.source = source;
    this.relations = new LinkedHashMap<>(source.relations());
    this.inUse = inUse;
  }

  /** The same names so far, for a trial whose own names must not use up these. */
  public Namespace copy() {
    var copy = new Namespace(source, inUse);
    copy.relations.putAll(relations);
    copy.variables = variables;
    return copy;
  }

  public Relation relation(String name) {
    return requireNonNull(relations.get(name), name);
  }

  public Schema schema() {
    return source.schema();
  }

  public List<Directive> directives() {
    return source.directives();
  }

  public boolean isStream(String name) {
    return relation(name).kind() instanceof Relation.Stream;
  }

  /** These rules over every relation so far. */
  public Program program(List<Rule> rules) {
    return new Program(source.schema(), new LinkedHashMap<>(relations), rules, source.outputs());
  }

  /** Adds a relation, with a number after its name if the name is taken. */
  public String declare(String name, List<Column> columns, Relation.Kind kind, Span span) {
    String free = unused(name, relations.keySet());
    relations.put(free, new Relation(free, columns, kind, span));
    return free;
  }

  /** Adds a relation that holds these variables of a body, and returns the atom that says so. */
  public Atom declare(String name, Collection<Variable> row, List<Literal> body, Span span) {
    return new Atom(
        declare(name, columns(row, body), new Relation.Derived(), span), List.copyOf(row), span);
  }

  /** The body's only atom, if it is derived and already has just these variables. */
  public Optional<Atom> holding(Collection<Variable> row, List<Literal> body) {
    return body.size() == 1
            && body.getFirst() instanceof Atom atom
            && relation(atom.relation()).kind() instanceof Relation.Derived
            && atom.arguments().size() == row.size()
            && atom.arguments().containsAll(row)
        ? Optional.of(atom)
        : Optional.empty();
  }

  /** Adds a derived relation with the columns of another. */
  public String declareLike(String name, String model) {
    Relation relation = relation(model);
    List<Column> columns =
        relation.columns().stream()
            .map(column -> new Column(column.name(), column.type(), Column.Role.PLAIN))
            .toList();
    return declare(name, columns, new Relation.Derived(), relation.span());
  }

  /** Columns for these variables, each named after the column of the body that it comes from. */
  public List<Column> columns(Collection<Variable> row, List<Literal> body) {
    var taken = new HashSet<String>();
    var columns = new ArrayList<Column>();
    for (Variable variable : row) {
      String name = unused(columnName(variable, body), taken);
      taken.add(name);
      columns.add(new Column(name, variable.type(), Column.Role.PLAIN));
    }
    return List.copyOf(columns);
  }

  /** A variable for each column of a relation, under the column's name. */
  public List<Variable> row(String relation) {
    var taken = new HashSet<String>();
    var row = new ArrayList<Variable>();
    for (Column column : relation(relation).columns()) {
      String name = unused(column.name(), taken);
      taken.add(name);
      row.add(new Variable(name, column.type()));
    }
    return List.copyOf(row);
  }

  /** The atom that matches every tuple of a relation. */
  public Atom whole(String relation) {
    return new Atom(relation, List.copyOf(row(relation)), relation(relation).span());
  }

  /** A variable that no rule has yet. */
  public Variable fresh(String hint, Type type) {
    String name;
    do {
      name = hint + "^" + ++variables;
    } while (inUse.contains(name));
    return new Variable(name, type);
  }

  /** The name of the variable of which this one is a fresh copy, or else its own. */
  public static String writtenName(Variable variable) {
    return variable.name().replaceFirst("\\^.*", "");
  }

  /** Replaces every variable but these by a fresh one. */
  public Substitution apart(Collection<Variable> kept) {
    var images = new HashMap<Variable, Variable>();
    return Substitution.by(
        v -> kept.contains(v) ? v : images.computeIfAbsent(v, _ -> fresh(v.name(), v.type())));
  }

  private String columnName(Variable variable, List<Literal> body) {
    for (Atom atom : Literals.atoms(body)) {
      int column = atom.arguments().indexOf(variable);
      // A tick's column has a name that nobody wrote.
      if (column >= 0 && !(relation(atom.relation()).kind() instanceof Relation.Tick)) {
        return relation(atom.relation()).columns().get(column).name();
      }
    }
    return variable.name().replaceFirst("\\^.*", "");
  }

  private static String unused(String name, Set<String> taken) {
    String free = name;
    for (int number = 2; taken.contains(free); number++) {
      free = CompileBudget.read(name + "." + number);
    }
    return free;
  }
}
