package dev.tallymark.oracle.naive;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.syntax.Expr;
import dev.tallymark.oracle.naive.Scoping.Turn;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the bindings of a conjunction, by nested loops. */
final class Solver {
  /** Ticks hold from {@code since} to {@code horizon}. */
  record Ticks(long since, long horizon) {}

  private final Function<String, Rows> derived;
  private final Function<String, Rows> assumed;
  private final SummedRows summed;
  private final Ticks ticks;
  private final Budget budget;
  private final Map<List<Subgoal>, List<Turn>> orders;

  /** Points, and a state's deletes, see what is {@code assumed}; atoms see what is derived. */
  Solver(
      Function<String, Rows> derived,
      Function<String, Rows> assumed,
      SummedRows summed,
      Ticks ticks,
      Budget budget,
      Map<List<Subgoal>, List<Turn>> orders) {
    this.derived = derived;
    this.assumed = assumed;
    this.summed = summed;
    this.ticks = ticks;
    this.budget = budget;
    this.orders = orders;
  }

  List<Map<String, Object>> solve(
      List<Subgoal> body, Map<String, Object> given, Collection<String> wanted) {
    List<Map<String, Object>> solutions = List.of(given);
    for (Turn turn :
        orders.computeIfAbsent(body, _ -> Scoping.order(body, given.keySet(), wanted))) {
      var longer = new ArrayList<Map<String, Object>>();
      for (Map<String, Object> bindings : solutions) {
        int before = longer.size();
        extend(turn, bindings, longer);
        budget.spend(1 + longer.size() - before);
      }
      solutions = longer;
    }
    return solutions;
  }

  /** The subgoals of a body that has been solved. */
  List<Turn> turnsOf(List<Subgoal> body) {
    return requireNonNull(orders.get(body));
  }

  Set<List<Object>> rows(String relation) {
    return derived.apply(relation).all();
  }

  void extend(Turn turn, Map<String, Object> bindings, List<Map<String, Object>> out) {
    switch (turn.subgoal()) {
      case Subgoal.Match(String relation, List<String> arguments) ->
          matching(derived.apply(relation), arguments, bindings)
              .forEach(row -> bind(arguments, row, bindings, out));
      case Subgoal.Read read -> read(read, bindings, out);
      case Subgoal.Tick(long period, String time) -> {
        long first = Math.ceilDiv(ticks.since(), period) * period;
        for (long tick = first; tick <= ticks.horizon(); tick += period) {
          bind(List.of(time), List.of(tick), bindings, out);
        }
      }
      case Subgoal.Compare compare -> compare(compare, bindings, out);
      case Subgoal.Range range -> range(range, bindings, out);
      case Subgoal.None none -> {
        if (none.body().stream().allMatch(branch -> beneath(turn, branch, bindings).isEmpty())) {
          out.add(bindings);
        }
      }
      case Subgoal.Fold fold -> fold(turn, fold, bindings, out);
    }
  }

  /** "There is an insert at some a < t, and no delete at any b with a < b < t." */
  private void read(
      Subgoal.Read read, Map<String, Object> bindings, List<Map<String, Object>> out) {
    long t = (Long) requireNonNull(bindings.get(read.time()));
    if (read.reference().orElse(null) instanceof ReferenceTable table) {
      table
          .rowsAt(derived.apply(read.state()).all(), t)
          .forEach(row -> bind(read.arguments(), row, bindings, out));
      return;
    }
    Rows inserts = derived.apply(Clause.inserts(read.state()));
    Rows deletes = assumed.apply(Clause.deletes(read.state()));
    List<Integer> columns = IntStream.range(0, read.arguments().size()).boxed().toList();
    var inForce = new LinkedHashSet<List<Object>>();
    for (List<Object> insert : matching(inserts, read.arguments(), bindings)) {
      List<Object> row = insert.subList(0, columns.size());
      long a = (Long) insert.getLast();
      if (a < t
          && deletes.with(columns, row).stream()
              .mapToLong(delete -> (Long) delete.getLast())
              .noneMatch(b -> a < b && b < t)) {
        inForce.add(row);
      }
    }
    inForce.forEach(row -> bind(read.arguments(), row, bindings, out));
  }

  private void fold(
      Turn turn, Subgoal.Fold fold, Map<String, Object> bindings, List<Map<String, Object>> out) {
    var members = new LinkedHashSet<Map<String, Object>>();
    for (List<Subgoal> branch : fold.body()) {
      long atoms = branch.stream().filter(Solver::countsAsAnAtom).count();
      Set<String> added = summed.columnsOf(fold, branch, turn.outer());
      for (Map<String, Object> solution : beneath(turn, branch, bindings)) {
        var member = new HashMap<>(solution);
        member
            .keySet()
            .removeIf(
                name -> atoms > 1 && name.startsWith(Flattener.WILDCARD) && !added.contains(name));
        members.add(member);
      }
    }
    List<Object> targets = members.stream().map(member -> member.get(fold.target())).toList();
    for (Object result : Expressions.results(fold.fold(), fold.places(), targets)) {
      bindResult(turn, fold, result, members, bindings, out);
    }
  }

  private static void bindResult(
      Turn turn,
      Subgoal.Fold fold,
      Object result,
      Set<Map<String, Object>> members,
      Map<String, Object> bindings,
      List<Map<String, Object>> out) {
    if (turn.witnesses().isEmpty()) {
      bind(List.of(fold.result()), List.of(result), bindings, out);
      return;
    }
    List<String> names =
        Stream.concat(turn.witnesses().stream(), Stream.of(fold.result())).toList();
    // A witness that a member lacks is a mistake of ours, and must not pass for "no answer".
    members.forEach(member -> turn.witnesses().forEach(w -> requireNonNull(member.get(w), w)));
    members.stream()
        .filter(member -> result.equals(member.get(fold.target())))
        .map(member -> names.stream().map(name -> member.getOrDefault(name, result)).toList())
        .distinct()
        .forEach(values -> bind(names, values, bindings, out));
  }

  // As in Soufflé, an inner aggregate does and a negation does not.
  private static boolean countsAsAnAtom(Subgoal subgoal) {
    return !(subgoal instanceof Subgoal.Compare
        || subgoal instanceof Subgoal.Range
        || subgoal instanceof Subgoal.None);
  }

  List<Map<String, Object>> beneath(Turn turn, List<Subgoal> branch, Map<String, Object> bindings) {
    var outer = new HashMap<>(bindings);
    outer.keySet().retainAll(turn.outer());
    return new Solver(assumed, assumed, summed, ticks, budget, orders)
        .solve(branch, outer, turn.witnesses());
  }

  private static void compare(
      Subgoal.Compare compare, Map<String, Object> bindings, List<Map<String, Object>> out) {
    boolean flipped =
        compare.right() instanceof Expr.Variable(String name, _) && !bindings.containsKey(name);
    Expr left = flipped ? compare.right() : compare.left();
    Object value = Expressions.value(flipped ? compare.left() : compare.right(), bindings);
    if (value == null) {
      return;
    }
    if (left instanceof Expr.Variable(String name, _) && !bindings.containsKey(name)) {
      bind(List.of(name), List.of(value), bindings, out);
      return;
    }
    Object other = Expressions.value(left, bindings);
    if (other != null && Expressions.holds(compare.operator(), other, value, compare.expected())) {
      out.add(bindings);
    }
  }

  private static void range(
      Subgoal.Range range, Map<String, Object> bindings, List<Map<String, Object>> out) {
    var limits = new ArrayList<Long>();
    for (Expr limit : range.limits()) {
      if (!(Expressions.value(limit, bindings) instanceof Long value)) {
        return;
      }
      limits.add(value);
    }
    long from = limits.get(0);
    long to = limits.get(1);
    long step = limits.size() > 2 ? limits.get(2) : from <= to ? 1 : -1;
    for (long value = from; step > 0 ? value < to : step < 0 && value > to; value += step) {
      bind(List.of(range.value()), List.of(value), bindings, out);
    }
  }

  private static List<List<Object>> matching(
      Rows rows, List<String> arguments, Map<String, Object> bindings) {
    var columns = new ArrayList<Integer>();
    var values = new ArrayList<Object>();
    for (int i = 0; i < arguments.size(); i++) {
      Object value = bindings.get(arguments.get(i));
      if (value != null) {
        columns.add(i);
        values.add(value);
      }
    }
    return rows.with(columns, values);
  }

  private static void bind(
      List<String> names,
      List<Object> values,
      Map<String, Object> bindings,
      List<Map<String, Object>> out) {
    var longer = new HashMap<>(bindings);
    for (int i = 0; i < names.size(); i++) {
      Object earlier = longer.put(names.get(i), values.get(i));
      if (earlier != null && !earlier.equals(values.get(i))) {
        return;
      }
    }
    out.add(longer);
  }
}
