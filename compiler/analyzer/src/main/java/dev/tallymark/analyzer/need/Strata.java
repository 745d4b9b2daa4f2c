package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The order in which a program's relations are worked out.
 *
 * @param components every relation is in one, after all that feed it
 * @param orders for each rule that recurses through a point, the term that orders its candidates
 */
public record Strata(List<Component> components, Map<Rule, Term> orders) {

  /**
   * Relations that feed each other.
   *
   * @param temporal whether they do so through a point, with time falling around the cycle
   */
  public record Component(
      List<String> relations, List<Rule> rules, boolean recursive, boolean temporal) {}

  public static Result<Strata> of(Program program) {
    return of(Needs.of(program));
  }

  /** The strata of the program that these needs are for. */
  public static Result<Strata> of(Needs needs) {
    Dependencies dependencies = needs.dependencies();
    var components = new ArrayList<Component>();
    var orders = new LinkedHashMap<Rule, Term>();
    var diagnostics = new ArrayList<Diagnostic>();
    for (List<String> relations : dependencies.components()) {
      int position = components.size();
      Predicate<Literal> inside =
          literal ->
              Literals.atoms(List.of(literal)).stream()
                  .anyMatch(atom -> dependencies.componentOf(atom.relation()) == position);
      List<Rule> rules = relations.stream().flatMap(r -> dependencies.rules(r).stream()).toList();
      List<Rule> deciding =
          rules.stream()
              .filter(rule -> Literals.points(rule.body()).stream().anyMatch(inside))
              .toList();
      components.add(
          new Component(relations, rules, dependencies.recursive(relations), !deciding.isEmpty()));
      if (!deciding.isEmpty()) {
        List<Edge> edges =
            rules.stream()
                .flatMap(rule -> Edge.of(rule, inside, needs.invariants()).stream())
                .toList();
        Timeline.of(edges, needs.invariants())
            .ifPresentOrElse(
                timeline -> deciding.forEach(rule -> orders.put(rule, timeline.level(rule.head()))),
                () -> diagnostics.add(BadCycle.describe(edges, needs.invariants())));
      }
    }
    return Result.of(new Strata(List.copyOf(components), orders), diagnostics);
  }

  /**
   * Present if the rule recurses through a point. Its points read only tuples that candidates with
   * a lower value lead to, in whichever rule of the component, so equal values are independent.
   */
  public Optional<Term> order(Rule rule) {
    return Optional.ofNullable(orders.get(rule));
  }
}
