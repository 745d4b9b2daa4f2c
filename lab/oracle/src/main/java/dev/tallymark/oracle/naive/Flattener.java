package dev.tallymark.oracle.naive;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.syntax.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;

/** Multiplies out {@code ;}, and gives a name to each argument, aggregate and range. */
final class Flattener {
  /** Starts the name of a variable that stands for {@code _}. */
  static final String WILDCARD = "?";

  private final Function<String, List<String>> columns;
  private final BiPredicate<String, String> isTime;
  private final Function<String, Optional<ReferenceTable>> references;
  private Set<String> times = Set.of();
  private Map<String, String> shadowed = new HashMap<>();

  /** By the result of each aggregate, the names that its target's variables have got inside it. */
  private final Map<String, Map<String, String>> targets = new HashMap<>();

  private int names;

  Flattener(
      Function<String, List<String>> columns,
      BiPredicate<String, String> isTime,
      Function<String, Optional<ReferenceTable>> references) {
    this.references = references;
    this.columns = columns;
    this.isTime = isTime;
  }

  List<Clause> clauses(Statement.Clause clause) {
    var clauses = new ArrayList<Clause>();
    for (Statement.Head head : clause.heads()) {
      String name = head.atom().relation().text();
      String relation =
          switch (head.effect()) {
            case DERIVE -> name;
            case INSERT -> Clause.inserts(name);
            case DELETE -> Clause.deletes(name);
          };
      times = TimeVariables.of(head.atom(), clause.body(), columns, isTime);
      for (List<Subgoal> branch : branches(clause.body(), true)) {
        var body = new ArrayList<>(branch);
        List<String> arguments = arguments(head.atom(), body);
        head.atom().time().ifPresent(time -> arguments.add(name(time, body)));
        clauses.add(new Clause(relation, arguments, withWitnessesOfTargets(body, arguments)));
      }
    }
    return clauses;
  }

  /** A variable of a target is a witness after all, if the rule uses it and does not bind it. */
  private List<Subgoal> withWitnessesOfTargets(List<Subgoal> body, List<String> head) {
    var loose = new HashSet<>(head);
    body.stream()
        .filter(one -> !(one instanceof Subgoal.Point))
        .forEach(one -> loose.addAll(one.variables()));
    loose.removeAll(Scoping.grounded(body, Set.of(), null));
    return body.stream()
        .map(one -> one instanceof Subgoal.Fold fold ? showing(loose, fold) : one)
        .toList();
  }

  private Subgoal showing(Set<String> loose, Subgoal.Fold fold) {
    List<Subgoal> copies =
        targets.getOrDefault(fold.result(), Map.of()).entrySet().stream()
            .filter(name -> Scoping.isExtreme(fold) && loose.contains(name.getKey()))
            .<Subgoal>map(
                name ->
                    new Subgoal.Compare(
                        Literal.Operator.EQUAL,
                        true,
                        variable(name.getKey()),
                        variable(name.getValue())))
            .toList();
    return copies.isEmpty()
        ? fold
        : new Subgoal.Fold(
            fold.result(),
            fold.fold(),
            fold.places(),
            fold.target(),
            fold.body().stream()
                .map(branch -> Stream.concat(branch.stream(), copies.stream()).toList())
                .toList());
  }

  private List<List<Subgoal>> branches(Goal goal, boolean expected) {
    var body = new ArrayList<Subgoal>();
    switch (goal) {
      case Goal.Not not -> {
        return branches(not.goal(), !expected);
      }
      case Goal.All all -> {
        return expected ? product(all.goals(), true) : union(all.goals(), false);
      }
      case Goal.Any any -> {
        return expected ? union(any.goals(), true) : product(any.goals(), false);
      }
      case Goal.NoneOf none -> {
        Subgoal point = new Subgoal.None(branches(none.body(), true));
        body.add(expected ? point : not(point));
      }
      case Goal.Atom atom -> {
        Subgoal match = match(atom, body);
        body.add(expected ? match : not(match));
      }
      case Goal.Comparison(var operator, var left, var right, _) ->
          body.add(new Subgoal.Compare(operator, expected, plain(left, body), plain(right, body)));
    }
    return List.of(body);
  }

  private static Subgoal not(Subgoal subgoal) {
    return new Subgoal.None(List.of(List.of(subgoal)));
  }

  private List<List<Subgoal>> union(List<Goal> goals, boolean expected) {
    return goals.stream().flatMap(goal -> branches(goal, expected).stream()).toList();
  }

  private List<List<Subgoal>> product(List<Goal> goals, boolean expected) {
    List<List<Subgoal>> product = List.of(List.of());
    for (Goal goal : goals) {
      var longer = new ArrayList<List<Subgoal>>();
      for (List<Subgoal> right : branches(goal, expected)) {
        product.forEach(left -> longer.add(Stream.concat(left.stream(), right.stream()).toList()));
      }
      product = longer;
    }
    return product;
  }

  private Subgoal match(Goal.Atom atom, List<Subgoal> body) {
    String relation = atom.relation().text();
    if (relation.equals("tick") && columns.apply(relation).isEmpty()) {
      Object period = requireNonNull(Expressions.value(atom.arguments().getFirst(), Map.of()));
      return new Subgoal.Tick((Long) period, name(atom.arguments().getLast(), body));
    }
    List<String> arguments = arguments(atom, body);
    return atom.time().isPresent()
        ? new Subgoal.Read(
            relation, arguments, name(atom.time().get(), body), references.apply(relation))
        : new Subgoal.Match(relation, arguments);
  }

  private List<String> arguments(Goal.Atom atom, List<Subgoal> body) {
    List<String> declared = columns.apply(atom.relation().text());
    List<String> given =
        atom.columns().map(list -> list.stream().map(Name::text).toList()).orElse(declared);
    var arguments = new ArrayList<String>();
    for (String column : declared) {
      int position = given.indexOf(column);
      arguments.add(
          position < 0 || position >= atom.arguments().size()
              ? WILDCARD + names++
              : name(atom.arguments().get(position), body));
    }
    return arguments;
  }

  private String name(Expr expr, List<Subgoal> body) {
    Expr plain = plain(expr, body);
    if (plain instanceof Expr.Variable variable) {
      return variable.name();
    }
    String name = fresh();
    body.add(new Subgoal.Compare(Literal.Operator.EQUAL, true, variable(name), plain));
    return name;
  }

  private Expr plain(Expr expr, List<Subgoal> body) {
    return switch (expr) {
      case Expr.Variable(String name, _) -> variable(shadowed.getOrDefault(name, name));
      case Expr.Wildcard _ -> variable(WILDCARD + names++);
      case Expr.Cast cast -> plain(cast.value(), body);
      case Expr.Call(var functor, var arguments, var span) ->
          new Expr.Call(functor, arguments.stream().map(a -> operand(a, body)).toList(), span);
      case Expr.Range(var from, var to, var step, _) -> {
        String value = fresh();
        var limits = Stream.concat(Stream.of(from, to), step.stream());
        body.add(new Subgoal.Range(value, limits.map(limit -> plain(limit, body)).toList()));
        yield variable(value);
      }
      case Expr.Aggregate aggregate -> variable(fold(aggregate, body));
      default -> expr;
    };
  }

  /** A variable that is a time is marked by a cast, since arithmetic on times does not wrap. */
  private Expr operand(Expr expr, List<Subgoal> body) {
    Expr plain = plain(expr, body);
    return expr instanceof Expr.Variable(String name, var span) && times.contains(name)
        ? new Expr.Cast(plain, new Name("time", span), span)
        : plain;
  }

  private String fold(Expr.Aggregate aggregate, List<Subgoal> body) {
    Map<String, String> outside = shadowed;
    shadowed = new HashMap<>(outside);
    Expr target = aggregate.target().orElse(new Expr.Text(Expressions.EACH, Span.NOWHERE));
    long places = 1;
    if (Scoping.ranks(aggregate.fold()) && target instanceof Expr.Call marked) {
      target = marked.arguments().getFirst();
      places = (Long) requireNonNull(Expressions.value(marked.arguments().getLast(), Map.of()));
    }
    var own = new TreeMap<String, String>();
    Expressions.variables(target).forEach(name -> own.put(name, fresh()));
    shadowed.putAll(own);
    var binding = new ArrayList<Subgoal>();
    String value = name(target, binding);
    List<List<Subgoal>> branches =
        branches(aggregate.body(), true).stream()
            .map(branch -> Stream.concat(branch.stream(), binding.stream()).toList())
            .toList();
    shadowed = outside;
    String result = fresh();
    targets.put(result, own);
    body.add(new Subgoal.Fold(result, aggregate.fold(), places, value, branches));
    return result;
  }

  private String fresh() {
    return "#" + names++;
  }

  private static Expr variable(String name) {
    return new Expr.Variable(name, Span.NOWHERE);
  }
}
