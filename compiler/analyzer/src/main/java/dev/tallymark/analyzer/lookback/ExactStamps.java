package dev.tallymark.analyzer.lookback;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.PartialCalls;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shows that all derivations of any one answer have the same stamp. Such a program can be ended at
 * a time while it runs, by dropping the answers with later stamps, and be started likewise. Any
 * other needs {@link EndGuards} and {@link StartGuards}.
 *
 * <p>The closes that settle a row bound its stamps from above. So it is enough that each rule has a
 * fact, a tick or a need which is as late as that bound.
 */
public final class ExactStamps {
  /** A longer chain of relations could overflow the stack, so nothing is shown of it. */
  private static final int MAX_DEPTH = 400;

  private final Analysis analysis;
  private final Needs needs;
  private final Map<String, Boolean> known = new HashMap<>();
  private int depth;

  public ExactStamps(Analysis analysis) {
    this.analysis = analysis;
    needs = analysis.needs();
  }

  /** False if it cannot be shown. */
  public static boolean holdFor(Analysis analysis) {
    return analysis.program().outputs().stream().allMatch(new ExactStamps(analysis)::isExact);
  }

  public boolean isExact(String name) {
    Relation relation = analysis.program().relation(name);
    if (needs.timeless(name) || LookBackAnalysis.clockOf(relation) >= 0) {
      return true;
    }
    // A relation that is met again while it is being judged is recursive, and counts as inexact.
    if (known.putIfAbsent(name, false) == null && depth < MAX_DEPTH) {
      depth++;
      known.put(name, needs.dependencies().rules(name).stream().allMatch(this::reachesBound));
      depth--;
    }
    return requireNonNull(known.get(name));
  }

  private boolean reachesBound(Rule rule) {
    var body = new ArrayList<>(rule.body());
    var row = new ArrayList<Term>();
    for (Term argument : rule.head().arguments()) {
      var column = new Term.Variable("column " + row.size(), argument.type());
      row.add(column);
      body.add(Literals.equal(column, argument));
    }
    List<Term> reached = timesReachedBy(rule);
    return settling(new Literal.Atom(rule.head().relation(), row, Span.NOWHERE)).stream()
        .allMatch(
            wait ->
                wait.through().stream()
                    .anyMatch(
                        bound ->
                            reached.stream()
                                .anyMatch(time -> needs.provesOfWaits(body, bound, time))));
  }

  /** Times that the stamp of every derivation by the rule is at least. */
  private List<Term> timesReachedBy(Rule rule) {
    var waits = new ArrayList<Wait>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom && isExact(atom.relation())) {
        waits.addAll(settling(atom));
      }
    }
    // With no fact behind it, a row whose wait has no time has no stamp, and no start may drop it.
    boolean stamped = !waits.isEmpty();
    for (Analysis.Verdict verdict : analysis.points()) {
      if (verdict instanceof Analysis.Waits point
          && point.rule().equals(rule)
          && rule.body().contains(point.point())) {
        point.need().stream()
            .filter(wait -> stamped || !mayHaveNoTime(wait))
            .filter(wait -> AwaitedDepots.exist(wait, point.point().outer(), rule.body(), needs))
            .forEach(waits::add);
      }
    }
    return waits.stream()
        .filter(wait -> wait.through().size() == 1)
        .map(wait -> wait.through().getFirst())
        .distinct()
        .toList();
  }

  /**
   * Of the bounds of a wait that settles an exact atom, one column alone if no stamp is below that.
   * A row with a clock and a sliding window has many more, which no sift can evaluate.
   */
  List<Term> simplest(List<Term> bounds, Literal.Atom atom) {
    List<Rule> rules = needs.dependencies().rules(atom.relation());
    for (int column = 0; bounds.size() > 1 && column < atom.arguments().size(); column++) {
      int own = column;
      if (bounds.contains(atom.arguments().get(own))
          && rules.stream()
              .allMatch(rule -> timesReachedBy(rule).contains(rule.head().arguments().get(own)))) {
        return List.of(atom.arguments().get(own));
      }
    }
    return bounds;
  }

  static boolean mayHaveNoTime(Wait wait) {
    return wait.through().stream().map(Linear::of).anyMatch(PartialCalls::areIn);
  }

  List<Wait> settling(Literal.Atom atom) {
    return needs.settle(List.of(atom), Variables.of(atom));
  }
}
