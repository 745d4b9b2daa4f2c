package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Cut;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a depot decides or counts by itself stays there until that depot has closed. */
final class MissingShares {
  /** The relations that may lack tuples. */
  private final Set<String> partial = new HashSet<>();

  /** Those that may also have false ones, since a point beneath them has read a partial one. */
  private final Set<String> doubtful = new HashSet<>();

  /** For a preview under the cut {@code wished}. */
  MissingShares(Planned planned, Cut real, Cut wished) {
    boolean isADepotBehind =
        planned.streams().stream()
            .anyMatch(
                stream ->
                    real.roster().names().stream()
                        .anyMatch(
                            depot -> real.through(stream, depot) < wished.through(stream, depot)));
    if (!isADepotBehind) {
      return;
    }
    List<Stage> stages = planned.plan().stages();
    for (int before = -1; before != partial.size() + doubtful.size(); ) {
      before = partial.size() + doubtful.size();
      for (int stage = 0; stage < stages.size(); stage++) {
        boolean isAtDepots = stage == 0;
        stages
            .get(stage)
            .strata()
            .forEach(steps -> steps.forEach(step -> follow(step, isAtDepots)));
      }
    }
  }

  boolean areAny() {
    return !partial.isEmpty();
  }

  boolean mayFalsify(String relation) {
    return doubtful.contains(relation);
  }

  private void follow(Step step, boolean isAtDepots) {
    List<Literal> body = Steps.asRule(step).body();
    if (readsAny(body, partial) || (isAtDepots && step instanceof Step.Decide)) {
      partial.add(step.head().relation());
    }
    if (readsAny(body, doubtful) || (!isAtDepots && readsAny(Literals.points(body), partial))) {
      doubtful.add(step.head().relation());
    }
  }

  private static boolean readsAny(List<? extends Literal> body, Set<String> relations) {
    return Literals.atoms(body).stream().anyMatch(atom -> relations.contains(atom.relation()));
  }
}
