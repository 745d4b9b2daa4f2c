package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells the plans that answer a row at once. It decides only how soon they are shown new rows. */
final class StreamedAnswers {
  private StreamedAnswers() {}

  /** Whether some chain of steps leads from a fact to an answer, and none of them waits. */
  static boolean canFollowFromRows(Plan plan) {
    var prompt = new HashSet<String>();
    for (int before = -1; before != prompt.size(); ) {
      before = prompt.size();
      plan.stages().forEach(stage -> addPrompt(stage, prompt));
    }
    return plan.stages().stream()
        .flatMap(stage -> stage.sends().stream())
        .anyMatch(send -> send instanceof Send.Answer && prompt.contains(send.relation()));
  }

  private static void addPrompt(Stage stage, Set<String> prompt) {
    for (Table table : stage.tables()) {
      if (table.arranged().isPresent() || table.relation().kind() instanceof Relation.Stream) {
        prompt.add(table.relation().name());
      }
    }
    stage.strata().stream()
        .flatMap(List::stream)
        .filter(step -> passesOn(step, prompt))
        .forEach(step -> prompt.add(step.head().relation()));
  }

  private static boolean passesOn(Step step, Set<String> prompt) {
    return switch (step) {
      case Step.Join join ->
          join.body().stream()
              .anyMatch(
                  literal -> literal instanceof Atom atom && prompt.contains(atom.relation()));
      case Step.Rank rank -> prompt.contains(rank.members().relation());
      case Step.Decide decide ->
          decide.need().isEmpty() && prompt.contains(decide.candidate().relation());
    };
  }
}
