package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the relations in which a row can be final by one time, although none of its {@linkplain
 * CandidateRules candidates} is before another. There is none if the rules wait for longer than
 * those times are apart.
 */
final class EarlyRows {
  private final Analysis rules;
  private final long firstCandidate;
  private final long finalBy;
  private final Set<String> possible = new HashSet<>();

  EarlyRows(Analysis rules, long firstCandidate, long finalBy) {
    this.rules = rules;
    this.firstCandidate = firstCandidate;
    this.finalBy = finalBy;
    List<Rule> soonEnough = rules.program().rules().stream().filter(one -> !isLate(one)).toList();
    for (int known = -1; known < possible.size(); ) {
      known = possible.size();
      soonEnough.stream()
          .filter(rule -> rule.body().stream().allMatch(this::mayHold))
          .forEach(rule -> possible.add(rule.head().relation()));
    }
  }

  /** True unless it can be shown that the derived relation has no such row. */
  boolean mayBeIn(String relation) {
    return possible.contains(relation);
  }

  private boolean mayHold(Literal literal) {
    return !(literal instanceof Literal.Atom atom)
        || rules.needs().timeless(atom)
        || clockOf(atom) >= 0
        || possible.contains(atom.relation());
  }

  private boolean isLate(Rule rule) {
    var body = new ArrayList<>(rule.body());
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom && clockOf(atom) >= 0) {
        body.add(ImpliedBounds.atLeast(atom.arguments().get(clockOf(atom)), firstCandidate));
      }
    }
    var bounds = new ImpliedBounds(rules.needs(), body);
    for (Analysis.Verdict verdict : rules.points()) {
      if (verdict instanceof Analysis.Waits waits && rule.body().contains(waits.point())) {
        for (Wait wait : waits.need()) {
          if (!ExactStamps.mayHaveNoTime(wait)
              && AwaitedDepots.exist(wait, waits.point().outer(), rule.body(), rules.needs())
              && wait.through().stream().allMatch(time -> isTooLate(time, bounds))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean isTooLate(Term time, ImpliedBounds bounds) {
    return bounds.lowerBounds(List.of(time)).get(0) > finalBy;
  }

  private int clockOf(Literal.Atom atom) {
    return LookBackAnalysis.clockOf(rules.program().relation(atom.relation()));
  }
}
