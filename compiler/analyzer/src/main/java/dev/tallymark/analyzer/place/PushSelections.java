package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tests a constant where the facts are read, if every use of a derived relation tests it. So {@code
 * lost(p, "r042")} makes the rule for {@code lost} look at one route, and not at all of them.
 */
final class PushSelections {
  /** Stands for the tested column, so that the tests of different uses can be compared. */
  private static final Variable VALUE = new Variable("", Type.SYMBOL);

  private final List<Step> steps;
  private final Feeds feeds;
  private final Map<String, List<Integer>> readers = new HashMap<>();
  private final Map<String, List<Integer>> definitions = new HashMap<>();

  private PushSelections(List<Step> steps, Feeds feeds) {
    this.steps = new ArrayList<>(steps);
    this.feeds = feeds;
    for (int i = 0; i < steps.size(); i++) {
      definitions.computeIfAbsent(steps.get(i).head().relation(), _ -> new ArrayList<>()).add(i);
      for (String input : new LinkedHashSet<>(Steps.inputs(steps.get(i)))) {
        readers.computeIfAbsent(input, _ -> new ArrayList<>()).add(i);
      }
    }
  }

  static List<Step> apply(List<Step> steps, List<String> outputs, Namespace names) {
    var pass = new PushSelections(steps, Feeds.of(Steps.program(steps, names)));
    pass.steps.replaceAll(
        step -> step instanceof Step.Decide decide ? pass.withTestsOfCandidates(decide) : step);
    Dependencies dependencies = pass.feeds.dependencies();
    for (List<String> component : dependencies.components().reversed()) {
      String relation = component.getFirst();
      if (pass.feeds.feed(relation) == Feeds.Feed.STREAMS
          && !dependencies.recursive(component)
          && !outputs.contains(relation)
          && pass.definitions.containsKey(relation)) {
        for (int column = 0; column < names.relation(relation).columns().size(); column++) {
          if (names.relation(relation).columns().get(column).type() == Type.SYMBOL) {
            pass.push(relation, column);
          }
        }
      }
    }
    return List.copyOf(pass.steps);
  }

  /**
   * A point that is asked only about the depots of one region, each hour, need look at no others.
   */
  private Step withTestsOfCandidates(Step.Decide decide) {
    Atom candidate = decide.candidate();
    List<Integer> rules = definitions.getOrDefault(candidate.relation(), List.of());
    if (feeds.feed(candidate.relation()) != Feeds.Feed.TICKS
        || rules.size() != 1
        || !(steps.get(rules.getFirst()) instanceof Step.Join asking)) {
      return decide;
    }
    var body = new LinkedHashSet<>(decide.point().body());
    Set<Variable> matched =
        Variables.of(
            body.stream().filter(one -> one instanceof Atom && !feeds.fixed(one)).toList());
    for (Variable outer : decide.point().outer()) {
      if (matched.contains(outer)) {
        List<Literal> tests =
            testsOf(
                asking.head().arguments().get(candidate.arguments().indexOf(outer)), asking.body());
        body.addAll(Substitution.of(Map.of(VALUE, outer)).body(tests));
      }
    }
    return new Step.Decide(
        decide.head(),
        candidate,
        Points.with(decide.point(), List.copyOf(body)),
        decide.then(),
        decide.need(),
        decide.order());
  }

  private void push(String relation, int column) {
    List<Literal> tests =
        readers.getOrDefault(relation, List.of()).stream()
            .flatMap(
                reader -> testsOfUses(Steps.asRule(steps.get(reader)).body(), relation, column))
            .reduce((some, others) -> some.stream().filter(others::contains).toList())
            .orElse(List.of());
    for (int at :
        tests.isEmpty() ? List.<Integer>of() : definitions.getOrDefault(relation, List.of())) {
      if (steps.get(at).head().arguments().get(column) instanceof Variable value) {
        steps.set(at, with(steps.get(at), Substitution.of(Map.of(VALUE, value)).body(tests)));
      }
    }
  }

  /** A decision takes only comparisons. They go on to its candidates when those have their turn. */
  private static Step with(Step step, List<Literal> tests) {
    return switch (step) {
      case Step.Join(var head, var body) ->
          new Step.Join(head, Stream.concat(body.stream(), tests.stream()).distinct().toList());
      case Step.Decide(var head, var candidate, var point, var then, var need, var order) ->
          new Step.Decide(
              head,
              candidate,
              point,
              Stream.concat(then.stream(), tests.stream().filter(Comparison.class::isInstance))
                  .toList(),
              need,
              order);
      case Step.Rank _ -> step;
    };
  }

  /** For each atom of the relation, what the body around it asks of that column alone. */
  private Stream<List<Literal>> testsOfUses(List<Literal> body, String relation, int column) {
    return body.stream()
        .flatMap(
            literal ->
                switch (literal) {
                  case Atom atom when atom.relation().equals(relation) ->
                      Stream.of(testsOf(atom.arguments().get(column), body));
                  case Literal.Point point -> testsOfUses(point.body(), relation, column);
                  default -> Stream.empty();
                });
  }

  private List<Literal> testsOf(Term value, List<Literal> body) {
    if (!(value instanceof Variable variable)) {
      return value instanceof Term.Symbol ? List.of(Literals.equal(VALUE, value)) : List.of();
    }
    Substitution anonymous = Substitution.of(Map.of(variable, VALUE));
    var tests = new ArrayList<Literal>();
    for (Literal literal : CompileBudget.read(body)) {
      if (literal instanceof Comparison(Operator operator, Term left, Term.Symbol constant, _)
          && operator == Operator.EQUAL
          && left.equals(value)) {
        tests.add(Literals.equal(VALUE, constant));
      } else if (literal instanceof Atom table
          && Variables.of(table).equals(Set.of(variable))
          && feeds.fixed(table)) {
        tests.add(anonymous.apply(table));
      }
    }
    return tests;
  }
}
