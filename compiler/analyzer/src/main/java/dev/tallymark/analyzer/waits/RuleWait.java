package dev.tallymark.analyzer.waits;

import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.waits.PlanWays.Placed;
import dev.tallymark.analyzer.waits.PlanWays.Ways;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What one rule of a plan waits for after its fact, in a form that can be held against another
 * plan's.
 *
 * @param outputs the positions of those that it feeds
 * @param way empty if it joins several facts
 * @param witnesses each single fact that refutes it. None if it does not wait, and empty if it
 *     counts, or has waited before.
 * @param longestMillis after the fact's clock
 */
record RuleWait(
    PlanWays plan,
    Set<Integer> outputs,
    Optional<FactWay> way,
    Optional<List<FactWay>> witnesses,
    long longestMillis) {
  static List<RuleWait> in(PlanWays plan) {
    var rules = new ArrayList<RuleWait>();
    for (WaitingStep waiting : WaitingStep.ownIn(plan)) {
      Set<Integer> outputs = plan.outputsAbove(waiting.step().head().relation());
      long longest = waiting.longestMillis();
      if (plan.ofCandidates(waiting.step()).orElse(null) instanceof Ways ways) {
        for (FactWay way : ways.each()) {
          Optional<List<FactWay>> witnesses =
              plan.ofWitnesses(waiting.step(), way).filter(_ -> way.waitsIn().isEmpty());
          rules.add(new RuleWait(plan, outputs, Optional.of(way), witnesses, longest));
        }
      } else {
        rules.add(new RuleWait(plan, outputs, Optional.empty(), Optional.empty(), longest));
      }
    }
    for (Placed placed : plan.steps()) {
      if (placed.step() instanceof Step.Join join && plan.inputsOf(join).size() > 1) {
        Set<Integer> outputs = plan.outputsAbove(join.head().relation());
        rules.add(
            new RuleWait(
                plan, outputs, Optional.empty(), Optional.empty(), RetentionLag.UNBOUNDED));
      }
    }
    plan.answers()
        .forEach(
            answer ->
                plan.ofRows(answer.relation()).stream()
                    .flatMap(ways -> ways.each().stream())
                    .filter(way -> way.waitsIn().isEmpty())
                    .map(Optional::of)
                    .map(
                        way ->
                            new RuleWait(
                                plan, Set.of(answer.output()), way, Optional.of(List.of()), 0))
                    .forEach(rules::add));
    return rules;
  }

  /** All that makes a fact a witness, but for the bounds of its time that play no part here. */
  static Set<String> conditions(FactWay witness, FactWay candidate, PlanWays plan) {
    Set<Variable> outer = Variables.ofTerms(candidate.row());
    Set<String> texts =
        witness.tests().stream()
            .filter(test -> !witness.isDeadline(test, outer) && witness.leastClock(test).isEmpty())
            .map(plan::text)
            .collect(Collectors.toCollection(HashSet::new));
    texts.add(witness.fact().relation());
    return texts;
  }

  /** Whether it can give a row after {@code start} for a fact from before {@code first}. */
  boolean outlasts(long first, long start) {
    return longestMillis >= LookBack.LAST_CLOCK || first - 1 + longestMillis > start;
  }

  boolean waits() {
    return !witnesses.equals(Optional.of(List.<FactWay>of()));
  }

  /** Whether it waits as that rule does, and for no other witnesses. Its deadline may differ. */
  boolean follows(RuleWait old) {
    if (witnesses.isEmpty() || old.witnesses.isEmpty()) {
      return witnesses.isEmpty()
          && old.witnesses.isEmpty()
          && way.isPresent() == old.way.isPresent()
          && (longestMillis < LookBack.LAST_CLOCK || old.longestMillis >= LookBack.LAST_CLOCK);
    }
    List<Set<String>> sought = old.conditions();
    return waits() == old.waits()
        && conditions().stream().allMatch(one -> sought.stream().anyMatch(one::containsAll));
  }

  /**
   * Whether, of the facts after a time, the very same refute it and that rule. The two may ask
   * other things of tables, and have other starts.
   */
  boolean isRefutedLike(RuleWait old, long time) {
    return outputs.equals(old.outputs)
        && witnesses.isPresent()
        && old.witnesses.isPresent()
        && ownTests().equals(old.ownTests())
        && exactConditions(time).equals(old.exactConditions(time));
  }

  private List<Set<String>> conditions() {
    return witnesses.orElseThrow().stream()
        .map(one -> conditions(one, way.orElseThrow(), plan))
        .toList();
  }

  private Set<String> ownTests() {
    return way.orElseThrow().tests().stream()
        .filter(test -> !FactWay.hasAFixedTime(test) && !FactWay.readsATable(test))
        .map(plan::text)
        .collect(Collectors.toSet());
  }

  private Set<Set<String>> exactConditions(long after) {
    var all = new HashSet<Set<String>>();
    for (FactWay witness : witnesses.orElseThrow()) {
      var texts = new HashSet<>(Set.of(witness.fact().relation()));
      witness.tests().stream()
          .filter(test -> witness.leastClock(test).filter(least -> least <= after).isEmpty())
          .map(plan::text)
          .forEach(texts::add);
      all.add(texts);
    }
    return all;
  }
}
