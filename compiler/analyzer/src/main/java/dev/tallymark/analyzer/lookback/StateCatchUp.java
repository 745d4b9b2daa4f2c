package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * The changes of a state that catch up: those of a tuple and a date that the old version had not
 * settled when it stopped. Only the row is tested, since a wider test would reopen closed cases.
 */
public final class StateCatchUp {
  private StateCatchUp() {}

  static List<Rule> rulesOf(
      String state,
      Derivations next,
      List<CatchUpRules.Earlier> earlier,
      CatchUpRules.Times times) {
    var own = new StateWaits(next.needs(), next.program(), state);
    boolean stoppedEarly = times.stoppedAt() < times.until();
    var open = new LinkedHashSet<RowTest>(stoppedEarly ? own.latest() : List.of());
    for (CatchUpRules.Earlier old : earlier) {
      if (old.ranToTheChange() && old.outputs().contains(state)) {
        open.addAll(new StateWaits(old.analysis(), state).outlasting(own));
      }
    }
    return next.rulesOf(state).stream()
        .filter(rule -> !StateBeginnings.givesTuples(rule))
        .flatMap(rule -> open.stream().map(wait -> own.waitingAfter(times.stoppedAt(), wait, rule)))
        .toList();
  }

  /** The new version with only those changes of its states, and with all its other rows. */
  public static Analysis within(
      Analysis next, List<CatchUpRules.Earlier> earlier, CatchUpRules.Times times) {
    Program program = next.program();
    List<String> states = StateWaits.statesOf(program);
    if (states.isEmpty()) {
      return next;
    }
    var rules = new ArrayList<>(program.rules());
    rules.removeIf(rule -> states.contains(rule.head().relation()));
    var derivations = new Derivations(next);
    states.forEach(state -> rules.addAll(rulesOf(state, derivations, earlier, times)));
    return Analyzer.analyzeGuarded(ScopedProgram.withUsedRules(program, program.relations(), rules))
        .value()
        .orElse(next);
  }
}
