package dev.tallymark.oracle.naive;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The model of a program, computed as plainly as possible from its syntax tree.
 *
 * <p>It has no notion of a need, or of time falling around a cycle. For each set of relations that
 * depend on each other it assumes that they are empty, derives all that follows with the points
 * judged against that assumption, and assumes the result, until it derives just what it assumed. If
 * time falls around every cycle through a point, each round is right up to a later time.
 */
public final class Evaluator {
  private static final int MOST_ROUNDS = 10_000;

  private final Map<String, Statement.Declaration> declarations = new HashMap<>();
  private final List<Clause> clauses = new ArrayList<>();
  private final List<List<Clause>> components;
  private final Map<List<Subgoal>, List<Scoping.Turn>> orders = new IdentityHashMap<>();

  private final LateFacts late;
  private final SummedRows summed;

  public Evaluator(Tree schema, Tree program) {
    late = new LateFacts(schema, program);
    for (Tree tree : List.of(schema, program)) {
      tree.all(Statement.Declaration.class).forEach(d -> declarations.put(d.name().text(), d));
    }
    var flattener =
        new Flattener(
            this::columns, this::isTime, name -> ReferenceTable.of(declarations.get(name)));
    program.all(Statement.Clause.class).forEach(c -> clauses.addAll(flattener.clauses(c)));
    components = components();
    summed = new SummedRows(new Relations(declarations, clauses, late));
  }

  public boolean isReference(String relation) {
    return ReferenceTable.of(declarations.get(relation)).isPresent();
  }

  /** Gives the rows of any relation. Ticks hold from {@code since} to {@code horizon}. */
  public Function<String, Set<List<Object>>> model(
      Map<String, List<List<Object>>> inputs, long since, long horizon, Budget budget) {
    Function<String, Rows> model = settle(inputs, new Solver.Ticks(since, horizon), budget);
    return name ->
        isState(name)
            ? StateHistory.changes(
                model.apply(Clause.inserts(name)).all(), model.apply(Clause.deletes(name)).all())
            : model.apply(name).all();
  }

  private boolean isState(String name) {
    return declarations.get(name) instanceof Statement.Declaration declared
        && declared.keyword() == Statement.Keyword.STATE;
  }

  /** The same model, with the ways in which each row follows. */
  public Derivations derivations(Map<String, List<List<Object>>> inputs, long since, long horizon) {
    var ticks = new Solver.Ticks(since, horizon);
    var budget = new Budget(Long.MAX_VALUE);
    Function<String, Rows> model = settle(inputs, ticks, budget);
    var solver = new Solver(model, model, summed, ticks, budget, orders);
    return new Derivations(new Relations(declarations, clauses, late), inputs, solver, this::row);
  }

  private Function<String, Rows> settle(
      Map<String, List<List<Object>>> inputs, Solver.Ticks ticks, Budget budget) {
    var model = new HashMap<String, Rows>();
    Function<String, Rows> settled = name -> model.computeIfAbsent(name, _ -> new Rows());
    late.seen(inputs, ticks.since())
        .forEach((name, rows) -> rows.forEach(settled.apply(name)::add));
    for (List<Clause> component : components) {
      Map<String, Rows> assumed = empty(component);
      boolean recursive = isRecursive(component);
      for (int round = 0; ; round++) {
        Map<String, Rows> derived = derive(component, assumed, settled, ticks, budget);
        if (!recursive || same(derived, assumed)) {
          model.putAll(derived);
          break;
        }
        if (round == MOST_ROUNDS) {
          throw new IllegalArgumentException("no stratified model: " + derived.keySet());
        }
        assumed = derived;
      }
    }
    return settled;
  }

  private Map<String, Rows> derive(
      List<Clause> component,
      Map<String, Rows> assumed,
      Function<String, Rows> settled,
      Solver.Ticks ticks,
      Budget budget) {
    Map<String, Rows> derived = empty(component);
    var solver =
        new Solver(
            name -> derived.getOrDefault(name, settled.apply(name)),
            name -> assumed.getOrDefault(name, settled.apply(name)),
            summed,
            ticks,
            budget,
            orders);
    boolean recursive = isRecursive(component);
    boolean grew;
    do {
      grew = false;
      for (Clause clause : component) {
        Rows rows = requireNonNull(derived.get(clause.relation()));
        for (Map<String, Object> bindings : solver.solve(clause.body(), Map.of(), clause.head())) {
          grew |= rows.add(row(clause, bindings));
        }
      }
    } while (grew && recursive);
    return derived;
  }

  // A whole number in a float's place is that float.
  private List<Object> row(Clause clause, Map<String, Object> bindings) {
    Statement.Declaration declaration = declarations.get(clause.relation());
    var row = new ArrayList<Object>();
    for (String variable : clause.head()) {
      Object value = requireNonNull(bindings.get(variable), variable);
      boolean real =
          declaration != null
              && declaration.columns().get(row.size()).type().text().equals("float");
      row.add(real ? (Object) Expressions.real(value) : value);
    }
    return List.copyOf(row);
  }

  private List<String> columns(String relation) {
    Statement.Declaration declaration = declarations.get(relation);
    if (declaration != null) {
      return declaration.columns().stream().map(column -> column.name().text()).toList();
    }
    if (!relation.endsWith("_late")) {
      return List.of();
    }
    List<String> original = columns(relation.substring(0, relation.lastIndexOf('_')));
    return Stream.concat(original.stream(), Stream.of("recorded")).toList();
  }

  private boolean isTime(String relation, String column) {
    Statement.Declaration declaration = declarations.get(relation);
    if (declaration == null) {
      return column.equals("recorded")
          || isTime(relation.substring(0, relation.lastIndexOf('_')), column);
    }
    return declaration.columns().stream()
        .anyMatch(c -> c.name().text().equals(column) && c.type().text().equals("time"));
  }

  // Relations of one component reach the same set, and what a component reads reaches less.
  private List<List<Clause>> components() {
    var components = new LinkedHashMap<Set<String>, List<Clause>>();
    clauses.forEach(
        clause ->
            components
                .computeIfAbsent(reach(clause.relation()), _ -> new ArrayList<>())
                .add(clause));
    return components.entrySet().stream()
        .sorted(Comparator.comparingInt(component -> component.getKey().size()))
        .map(Map.Entry::getValue)
        .toList();
  }

  private Set<String> reach(String relation) {
    var reached = new HashSet<>(List.of(relation));
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Clause clause : clauses) {
        grew |= reached.contains(clause.relation()) && reached.addAll(clause.reads());
      }
    }
    return reached;
  }

  private static boolean isRecursive(List<Clause> component) {
    Set<String> heads = empty(component).keySet();
    return component.stream().anyMatch(clause -> !Collections.disjoint(clause.reads(), heads));
  }

  private static Map<String, Rows> empty(List<Clause> component) {
    var relations = new HashMap<String, Rows>();
    component.forEach(clause -> relations.put(clause.relation(), new Rows()));
    return relations;
  }

  private static boolean same(Map<String, Rows> left, Map<String, Rows> right) {
    return left.entrySet().stream()
        .allMatch(e -> e.getValue().all().equals(requireNonNull(right.get(e.getKey())).all()));
  }
}
