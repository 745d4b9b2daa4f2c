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
  private static final int FEW_CANDIDATES = 50;

  private LocalValues() {}

  /** {@code rules} are the ways to derive a row. */
  static Set<Variable> toWithhold(
      Subject subject, Probes probes, TickArithmetic ticks, List<Rule> rules, long expiredThrough) {
    if (probes.localWork().offloads()) {
      return Set.of();
    }
    List<Sampler.Wanted> wanted =
        probes.compute(
            () ->
                rules.stream()
                    .flatMap(rule -> searchFor(subject, probes, ticks, rule).stream())
                    .map(
                        search ->
                            new Sampler.Wanted(
                                List.of(search),
                                FEW_CANDIDATES,
                                FEW_CANDIDATES + 1,
                                (_, _) -> true))
                    .toList());
    var withheld = new HashSet<Variable>();
    if (wanted.isEmpty()) {
      return withheld;
    }
    try {
      Sampler.Outcome outcome = Sampler.find(subject, probes, expiredThrough, wanted);
      for (int i = 0; i < wanted.size(); i++) {
        if (outcome.samples().get(i).found() > FEW_CANDIDATES || outcome.keys().logs().isEmpty()) {
          withheld.addAll(wanted.get(i).searches().getFirst().columns());
        }
      }
    } catch (QuestionFailed failed) {
      if (failed.kind() == QuestionFailed.Kind.UNAVAILABLE) {
        throw failed;
      }
      // They may be many.
      wanted.forEach(one -> withheld.addAll(one.searches().getFirst().columns()));
    }
    return withheld;
  }

  /** For those of the rule's keys that stay at the depots, and that no wait is computed from. */
  private static Optional<Search> searchFor(
      Subject subject, Probes probes, TickArithmetic ticks, Rule rule) {
    List<Phase> phases = Candidates.phasesOf(subject, ticks, rule, Set.of());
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
    return Optional.of(new Search(phases.getFirst().body(), List.of(), local, Optional.empty()))
        .filter(_ -> !local.isEmpty());
  }
}
