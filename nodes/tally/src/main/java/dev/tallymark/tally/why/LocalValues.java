package dev.tallymark.tally.why;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.tally.question.QuestionFailed;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A verdict's probe sends a key for each candidate. If those are many, it leaves out the values
 * that the program keeps at the depots (I1), as it does private ones.
 */
final class LocalValues {
  /** A search for a rule's keys, and those of their variables that stay at the depots. */
  private record Keys(Search search, List<Variable> local) {}

  private LocalValues() {}

  /** {@code rules} are the ways to derive a row. */
  static Set<Variable> toWithhold(
      Subject subject,
      Probes probes,
      TickArithmetic ticks,
      List<Rule> rules,
      boolean inLayers,
      long expiredThrough) {
    if (probes.localWork().offloads()) {
      return Set.of();
    }
    List<Keys> keys =
        probes.compute(
            () ->
                rules.stream()
                    .flatMap(rule -> searchFor(subject, probes, ticks, rule, inLayers).stream())
                    .toList());
    List<Sampler.Wanted> wanted =
        keys.stream()
            .map(
                one ->
                    new Sampler.Wanted(
                        List.of(one.search), Probes.FEW_ROWS, Probes.FEW_ROWS + 1, (_, _) -> true))
            .toList();
    var withheld = new HashSet<Variable>();
    if (wanted.isEmpty()) {
      return withheld;
    }
    try {
      Sampler.Outcome outcome = Sampler.find(subject, probes, expiredThrough, wanted);
      for (int i = 0; i < wanted.size(); i++) {
        if (outcome.samples().get(i).found() > Probes.FEW_ROWS || outcome.keys().logs().isEmpty()) {
          withheld.addAll(keys.get(i).local);
        }
      }
    } catch (QuestionFailed failed) {
      if (failed.kind() == QuestionFailed.Kind.UNAVAILABLE) {
        throw failed;
      }
      // They may be many.
      keys.forEach(one -> withheld.addAll(one.local));
    }
    return withheld;
  }

  /** For those of the rule's keys that stay at the depots, and that no wait is computed from. */
  private static Optional<Keys> searchFor(
      Subject subject, Probes probes, TickArithmetic ticks, Rule rule, boolean inLayers) {
    List<Phase> phases = Candidates.phasesOf(subject, ticks, rule, Set.of(), inLayers);
    if (phases.isEmpty()) {
      return Optional.empty();
    }
    var local = new ArrayList<>(phases.getFirst().key());
    List<Literal> comparisons =
        rule.body().stream().filter(Literal.Comparison.class::isInstance).toList();
    local.removeAll(Variables.bound(comparisons, Set.of()));
    phases.forEach(phase -> local.removeAll(phase.awaitedBy(subject)));
    if (!local.isEmpty()) {
      SharedValues.of(subject, probes, rule.body()).ifPresent(local::removeAll);
    }
    Phase first = phases.getFirst();
    return Optional.of(
            new Keys(new Search(first.body(), List.of(), first.key(), Optional.empty()), local))
        .filter(_ -> !local.isEmpty());
  }
}
