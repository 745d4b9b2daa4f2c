package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Schema;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds the tables that a shard need not keep, because it only sends them to a later stage, which
 * tells repeats itself. Keeping one would spare the network those repeats, so this takes only the
 * tables that have few: their tuples name a stored row's key or clock, or have passed a summary.
 */
final class UnkeptSends {
  private UnkeptSends() {}

  static void mark(Outline stage, Map<String, ArrangementSpec> arranged, Schema schema) {
    var sent = new LinkedHashSet<String>();
    stage.sends.forEach(send -> sent.add(send.relation()));
    stage.sends.stream()
        .filter(Send.Answer.class::isInstance)
        .forEach(send -> sent.remove(send.relation()));
    sent.removeAll(stage.received);
    for (Step step : stage.steps) {
      Steps.inputs(step).forEach(sent::remove);
      if (!isSummarized(step.head().relation(), stage) && !namesARow(step, arranged, schema)) {
        sent.remove(step.head().relation());
      }
    }
    sent.forEach(table -> stage.compactions.add(new Compaction.Recent(table, 0)));
  }

  private static boolean isSummarized(String table, Outline stage) {
    return stage.compactions.stream()
        .anyMatch(one -> one instanceof Compaction.Summarized && one.relation().equals(table));
  }

  private static boolean namesARow(
      Step step, Map<String, ArrangementSpec> arranged, Schema schema) {
    return Steps.atoms(step).stream()
        .anyMatch(
            atom ->
                arranged.get(atom.relation()) instanceof ArrangementSpec spec
                    && IntStream.of(spec.keyIndex(), spec.clockIndex(schema))
                        .mapToObj(atom.arguments()::get)
                        .anyMatch(step.head().arguments()::contains));
  }
}
