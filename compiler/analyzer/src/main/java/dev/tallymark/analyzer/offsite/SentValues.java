package dev.tallymark.analyzer.offsite;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** The values of facts that a plan lets leave the depots, to which another plan can be held. */
public record SentValues(Set<Value> values) {

  /**
   * A column of a stream, after what a depot does to it.
   *
   * @param reductions the functions, folds and tests that it has gone through
   */
  public record Value(String stream, String column, Set<Enum<?>> reductions) {
    private Value after(Enum<?> reduction) {
      var more = new HashSet<>(reductions);
      more.add(reduction);
      return new Value(stream, column, more);
    }

    private boolean isCoveredBy(Set<Value> others) {
      return others.stream()
          .anyMatch(
              other ->
                  other.stream.equals(stream)
                      && other.column.equals(column)
                      && reductions.containsAll(other.reductions));
    }
  }

  private enum Test {
    /** Only the rows that pass a negation, or a test of an aggregate, have the value. */
    PASSED
  }

  /** An answer's seal shows its need, so the values that a need is computed from count too. */
  public static SentValues of(Plan plan) {
    Stage depots = plan.stages().getFirst();
    var flow = new Flow(plan);
    var values = new HashSet<Value>();
    depots.sends().forEach(send -> values.addAll(flow.in(send.relation())));
    for (Step step : depots.strata().stream().flatMap(List::stream).toList()) {
      if (step instanceof Step.Decide decide) {
        Map<Variable, Set<Value>> known = flow.variablesOf(List.of(decide.candidate()), Map.of());
        decide.need().stream()
            .flatMap(wait -> Variables.ofTerms(wait.through()).stream())
            .forEach(variable -> values.addAll(Flow.in(variable, known)));
      }
    }
    return new SentValues(values);
  }

  /** The relations by which the plan's depots would send other values, and not only a sample. */
  public List<String> exceededBy(Plan plan) {
    var flow = new Flow(plan);
    return plan.stages().getFirst().sends().stream()
        .filter(send -> send.sample() == 0)
        .map(Send::relation)
        .distinct()
        .filter(sent -> !flow.in(sent).stream().allMatch(value -> value.isCoveredBy(values)))
        .toList();
  }

  /** Follows values through the depots' stage. An owner is left out, since it is the sender. */
  private static final class Flow {
    private final Map<String, Map<Integer, Set<Value>>> tables = new HashMap<>();

    Flow(Plan plan) {
      for (Relation stream : plan.schema().streams()) {
        Relation source = plan.schema().sourceOf(stream.name()).orElse(stream);
        for (int i = 0; i < stream.columns().size(); i++) {
          Column column = stream.columns().get(i);
          if (column.role() == Column.Role.CLOCK) {
            // The time at which a late fact was recorded goes with its own.
            column = source.columns().get(source.indexOf(Column.Role.CLOCK));
          }
          if (column.role() != Column.Role.OWNER) {
            at(stream.name(), i).add(new Value(source.name(), column.name(), Set.of()));
          }
        }
      }
      for (List<Step> stratum : plan.stages().getFirst().strata()) {
        for (boolean grew = true; grew; ) {
          grew = false;
          for (Step step : stratum) {
            grew |= follow(step);
          }
        }
      }
    }

    List<Value> in(String relation) {
      return tables.getOrDefault(relation, Map.of()).values().stream()
          .flatMap(Set::stream)
          .toList();
    }

    static List<Value> in(Term term, Map<Variable, Set<Value>> known) {
      return switch (term) {
        case Variable variable -> List.copyOf(known.getOrDefault(variable, Set.of()));
        case Term.Call call ->
            after(
                call.functor(),
                call.arguments().stream().flatMap(one -> in(one, known).stream()).toList());
        default -> List.of();
      };
    }

    private Set<Value> at(String relation, int column) {
      return tables
          .computeIfAbsent(relation, _ -> new HashMap<>())
          .computeIfAbsent(column, _ -> new HashSet<>());
    }

    private boolean follow(Step step) {
      Map<Variable, Set<Value>> known = variablesOf(Steps.asRule(step).body(), Map.of());
      boolean tests =
          step instanceof Step.Decide decide
              && (decide.point() instanceof Literal.Negation || !decide.then().isEmpty());
      boolean grew = false;
      for (int i = 0; i < step.head().arguments().size(); i++) {
        List<Value> values = in(step.head().arguments().get(i), known);
        grew |= add(tests ? after(Test.PASSED, values) : values, at(step.head().relation(), i));
      }
      return grew;
    }

    Map<Variable, Set<Value>> variablesOf(List<Literal> body, Map<Variable, Set<Value>> outer) {
      var known = new HashMap<Variable, Set<Value>>();
      Function<Variable, Set<Value>> of = one -> known.computeIfAbsent(one, _ -> new HashSet<>());
      outer.forEach((variable, values) -> of.apply(variable).addAll(values));
      Set<Variable> constant =
          Variables.bound(
              body.stream().filter(Literal.Comparison.class::isInstance).toList(), Set.of());
      for (Literal literal : body) {
        for (int i = 0; literal instanceof Literal.Atom atom && i < atom.arguments().size(); i++) {
          if (atom.arguments().get(i) instanceof Variable one && !constant.contains(one)) {
            add(at(atom.relation(), i), of.apply(one));
          }
        }
      }
      // An equation with one of these only tests it.
      var given = new HashSet<>(known.keySet());
      given.addAll(constant);
      BiPredicate<Term, List<Value>> define =
          (term, values) ->
              term instanceof Variable one && !given.contains(one) && add(values, of.apply(one));
      for (boolean grew = true; grew; ) {
        grew = false;
        for (Literal literal : body) {
          if (literal instanceof Literal.Comparison(var operator, Term left, Term right, _)
              && operator == Literal.Operator.EQUAL) {
            grew |= define.test(left, in(right, known));
            grew |= define.test(right, in(left, known));
          } else if (literal instanceof Literal.Range range) {
            grew |= define.test(range.value(), in(range.from(), known));
            grew |= define.test(range.value(), in(range.to(), known));
          } else if (literal instanceof Literal.Aggregate fold && fold.target().isPresent()) {
            List<Value> folded = in(fold.target().get(), variablesOf(fold.body(), known));
            grew |= define.test(fold.result(), after(fold.fold(), folded));
          }
        }
      }
      return known;
    }

    private static List<Value> after(Enum<?> reduction, List<Value> values) {
      return values.stream().map(value -> value.after(reduction)).toList();
    }

    private static boolean add(Collection<Value> values, Set<Value> known) {
      return known.addAll(values.stream().filter(value -> !value.isCoveredBy(known)).toList());
    }
  }
}
