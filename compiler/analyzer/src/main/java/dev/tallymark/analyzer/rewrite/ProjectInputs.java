package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Filters an atom, joins it with static relations and cuts it to the columns that its step uses, in
 * a step of its own. So a fact is never stored or sent whole. Equal projections exist once.
 */
public final class ProjectInputs {
  private final Namespace names;
  private final Feeds feeds;
  private final BlindedColumns blinded;
  private final List<Step> steps = new ArrayList<>();
  private final Map<String, String> known = new HashMap<>();

  private ProjectInputs(List<Step> steps, Namespace names) {
    this.names = names;
    this.feeds = Feeds.of(Steps.program(steps, names));
    this.blinded = BlindedColumns.of(steps, names);
  }

  /**
   * Projects the streams, and whatever else has to travel.
   *
   * @param travels whether a step reads a derived relation from across the network
   */
  public static List<Step> apply(
      List<Step> steps, BiPredicate<Step, String> travels, Namespace names) {
    var pass = new ProjectInputs(steps, names);
    for (Step step : steps) {
      Step projected = pass.project(step, name -> names.isStream(name) || travels.test(step, name));
      pass.steps.add(projected);
    }
    return List.copyOf(pass.steps);
  }

  private Step project(Step step, Predicate<String> wanted) {
    Span span = step.head().span();
    return switch (step) {
      case Step.Join(var head, var body) when changing(body) > 1 ->
          new Step.Join(head, project(body, Variables.of(head), wanted, span));
      case Step.Decide(var head, var candidate, var point, var then, var need, var order) ->
          new Step.Decide(head, candidate, project(point, wanted, span), then, need, order);
      default -> step;
    };
  }

  private long changing(List<Literal> body) {
    return Literals.atoms(body).stream().filter(atom -> !feeds.fixed(atom)).count();
  }

  private Literal.Point project(Literal.Point point, Predicate<String> wanted, Span span) {
    Set<Variable> used = Points.read(point);
    used.addAll(Points.counted(point));
    return Points.with(point, project(point.body(), used, wanted, span));
  }

  private List<Literal> project(
      List<Literal> body, Set<Variable> used, Predicate<String> wanted, Span span) {
    List<Literal> rest = body;
    var projected = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (literal instanceof Atom atom && wanted.test(atom.relation())) {
        var schedule = new Schedule(rest);
        List<Literal> group = gather(atom, schedule, used);
        rest = schedule.rest().stream().map(other -> byItsName(other, group)).toList();
        Set<Variable> outside = Variables.of(projected);
        outside.addAll(used);
        outside.addAll(Variables.of(rest));
        List<Variable> row = schedule.bound().stream().filter(outside::contains).toList();
        projected.add(projection(group, row, span));
      }
    }
    for (Literal literal : rest) {
      projected.add(
          literal instanceof Literal.Point point ? project(point, wanted, span) : literal);
    }
    return List.copyOf(projected);
  }

  /**
   * A {@code top} both names its value and tests it against the cutoff. If the test computed it
   * again, the engine could not tell that rows with one value give one result.
   */
  private static Literal byItsName(Literal literal, List<Literal> group) {
    if (literal
        instanceof Literal.Comparison(var test, Term.Call value, Variable cutoff, var span)) {
      for (Literal other : group) {
        if (other instanceof Literal.Comparison(var operator, Variable name, var term, var at)
            && operator == Literal.Operator.EQUAL
            && term.equals(value)
            && at.equals(span)
            && !span.equals(Span.NOWHERE)) {
          return new Literal.Comparison(test, name, cutoff, span);
        }
      }
    }
    return literal;
  }

  /**
   * The atom and what can be evaluated with it. A static relation is joined on the atom's own
   * columns only, and a range not at all, since either could multiply the tuples.
   */
  private List<Literal> gather(Atom atom, Schedule schedule, Set<Variable> used) {
    schedule.take(atom);
    Set<Variable> columns = Variables.of(atom);
    // Only the depot can compare a blinded value with a constant.
    var sentOpen = new HashSet<>(used);
    if (!blinded.in(atom.relation()).isEmpty()) {
      sentOpen.removeAll(
          blinded.variables(Stream.concat(Stream.of(atom), schedule.rest().stream()).toList()));
    }
    List<Literal> group =
        schedule.takeAll(
            literal ->
                switch (literal) {
                  case Literal.Range _ -> false;
                  case Atom other ->
                      feeds.fixed(other)
                          && (!Collections.disjoint(Variables.of(other), columns)
                              || schedule.bound().containsAll(Variables.of(other)));
                  default ->
                      feeds.fixed(literal)
                          && !savesNothing(literal, sentOpen)
                          && !onlyRenames(literal, columns, schedule.rest())
                          && !Collections.disjoint(Variables.of(literal), schedule.bound());
                });
    group.addFirst(atom);
    return group;
  }

  /**
   * Whether it rules out one value of a column that travels anyway. With such a test in it, nearly
   * a whole stream would travel once more for each program, since no two could share it.
   */
  private static boolean savesNothing(Literal literal, Set<Variable> used) {
    return literal instanceof Literal.Comparison(var operator, var left, var right, _)
        && operator == Literal.Operator.NOT_EQUAL
        && ((left instanceof Variable one && used.contains(one) && right instanceof Term.Symbol)
            || (right instanceof Variable other
                && used.contains(other)
                && left instanceof Term.Symbol));
  }

  /**
   * Whether it gives a column that is compared anyway a second name, by which nothing is joined. As
   * two columns, the engine could not tell that a bound on one is a bound on the other.
   */
  private static boolean onlyRenames(Literal literal, Set<Variable> columns, List<Literal> rest) {
    return literal instanceof Literal.Comparison(var operator, Variable name, Variable column, _)
        && operator == Literal.Operator.EQUAL
        && columns.contains(column)
        && !columns.contains(name)
        && rest.stream().filter(other -> Variables.of(other).contains(name)).count() == 1
        && rest.stream().filter(other -> Variables.of(other).contains(column)).count() > 1;
  }

  private Atom projection(List<Literal> group, List<Variable> row, Span span) {
    Atom atom = (Atom) group.getFirst();
    if (group.size() == 1 && atom.arguments().equals(row) && !names.isStream(atom.relation())) {
      return atom;
    }
    String relation = known.computeIfAbsent(shape(group, row), _ -> define(group, row, span));
    return new Atom(relation, List.copyOf(row), atom.span());
  }

  private String define(List<Literal> group, List<Variable> row, Span span) {
    String name =
        names.columns(row, group).stream()
            .map(Column::name)
            .collect(Collectors.joining(",", ((Atom) group.getFirst()).relation() + "/", ""));
    Atom head = names.declare(name, row, group, span);
    steps.add(new Step.Join(head, List.copyOf(group)));
    return head.relation();
  }

  /**
   * A text that two projections share only if they differ in nothing but their variables' names.
   */
  public static String shape(List<Literal> group, List<Variable> row) {
    var numbers = new HashMap<Variable, Integer>();
    var numbered =
        Substitution.by(
            variable -> {
              numbers.putIfAbsent(variable, numbers.size());
              return new Variable("v" + numbers.get(variable), variable.type());
            });
    var text = new StringBuilder();
    for (Literal literal : numbered.body(group)) {
      text.append(
          switch (literal) {
            case Atom atom -> List.of(atom.relation(), quoted(atom.arguments()));
            case Literal.Comparison(var operator, var left, var right, _) ->
                List.of(operator, quoted(List.of(left, right)));
            default -> List.of(literal, Printer.print(literal));
          });
    }
    return text.append(numbered.terms(row)).toString();
  }

  private static List<String> quoted(List<Term> terms) {
    return terms.stream().map(term -> term + Printer.print(term)).toList();
  }
}
