package dev.tallymark.tally.answers;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.query.RowTime;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The latest stamp that any derivation of an answer can have, from the analysis that lets the
 * engine forget it. Until that time has expired, the row could come again and pass for new.
 */
final class LastChance {
  private record Bound(Term term, List<Term.Variable> row) {}

  /** For each output, the waits after which it is complete, in each stage that sends it. */
  private final Map<Integer, List<Optional<Table>>> tables = new HashMap<>();

  private final Map<Bound, Optional<RowTime>> times = new HashMap<>();

  LastChance(Plan plan) {
    for (Stage stage : plan.stages()) {
      for (Send send : stage.sends()) {
        if (send instanceof Send.Answer(String relation, int output)) {
          tables
              .computeIfAbsent(output, _ -> new ArrayList<>())
              .add(
                  stage.tables().stream()
                      .filter(it -> it.relation().name().equals(relation))
                      .findFirst());
        }
      }
    }
  }

  /** {@code Time.FOR_EVER} if nothing in the row bounds it. */
  long of(int output, byte[] row) {
    // A plan that this node cannot run has no sends, though other nodes give its answers.
    long latest = tables.containsKey(output) ? Time.NEVER : Time.FOR_EVER;
    for (Optional<Table> table : tables.getOrDefault(output, List.of())) {
      if (table.isEmpty() || table.get().complete().isEmpty()) {
        return Time.FOR_EVER;
      }
      for (Wait wait : table.get().complete()) {
        long least = Time.FOR_EVER;
        for (Term term : wait.through()) {
          least = Math.min(least, valueOf(term, table.get(), row).orElse(Time.FOR_EVER));
        }
        latest = Math.max(latest, least);
      }
    }
    return latest;
  }

  /** Empty if it has no value, which errs on the side of remembering. */
  private OptionalLong valueOf(Term term, Table table, byte[] row) {
    return times
        .computeIfAbsent(
            new Bound(term, table.row()),
            _ ->
                Optional.of(table.row())
                    .filter(columns -> columns.containsAll(Variables.of(term)))
                    .map(columns -> new RowTime(term, columns)))
        .map(time -> time.of(row))
        .orElse(OptionalLong.empty());
  }
}
