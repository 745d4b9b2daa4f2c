package dev.tallymark.tally.why;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Asks the planner which values must leave the depots to find out whether a body holds. */
final class SharedValues {
  private SharedValues() {}

  /** Empty if the depots find that out by themselves, or if the body has no plan. */
  static Optional<Set<Variable>> of(Subject subject, Probes probes, List<Literal> body) {
    var probe = new ProbeProgram(subject);
    String output = probe.output(List.of(), body);
    return probes
        .draft(probe.build())
        .filter(
            plan ->
                plan.stages().getFirst().sends().stream()
                    .noneMatch(send -> send.relation().equals(output)))
        .map(plan -> usedByShards(plan, body));
  }

  private static Set<Variable> usedByShards(Plan plan, List<Literal> body) {
    Set<String> names =
        plan.stages().stream()
            .skip(1)
            .flatMap(stage -> stage.strata().stream())
            .flatMap(List::stream)
            .flatMap(step -> Variables.deep(Steps.asRule(step).body()).stream())
            .map(Namespace::writtenName)
            .collect(Collectors.toSet());
    Set<Variable> shared = Variables.of(body);
    shared.removeIf(variable -> !names.contains(variable.name()));
    return shared;
  }
}
