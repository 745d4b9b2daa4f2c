package dev.tallymark.tally.answers;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/**
 * The latest stamp that any derivation of an answer can have, from the analysis that lets the
 * engine forget it. Until that time has expired, the row could come again and pass for new.
 */
final class LastChance {
  /** For each output, the waits after which it is complete, in each stage that sends it. */
  private final Map<Integer, List<Optional<Table>>> tables = new HashMap<>();

  private final Map<Term.Call, LongUnaryOperator> edges = new HashMap<>();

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

  /** Empty for all but plain arithmetic, which errs on the side of remembering. */
  private Optional<Long> valueOf(Term term, Table table, byte[] row) {
    if (term.type() != Type.TIME && term.type() != Type.NUMBER) {
      return Optional.empty();
    }
    return switch (term) {
      case Term.Numeric number -> Optional.of(number.bits());
      case Term.Variable variable when table.row().contains(variable) ->
          Optional.of(Values.number(row, table.row().indexOf(variable)));
      case Term.Call call when CalendarPeriods.areUsedBy(call) ->
          valueOf(call.arguments().getFirst(), table, row)
              .map(edges.computeIfAbsent(call, CalendarPeriods::function)::applyAsLong);
      case Term.Call call when call.arguments().size() == 2 ->
          valueOf(call.arguments().getFirst(), table, row)
              .flatMap(
                  a ->
                      valueOf(call.arguments().getLast(), table, row)
                          .flatMap(b -> apply(call.functor(), a, b)));
      default -> Optional.empty();
    };
  }

  private static Optional<Long> apply(Functor functor, long a, long b) {
    try {
      return switch (functor) {
        case ADD -> Optional.of(Math.addExact(a, b));
        case SUBTRACT -> Optional.of(Math.subtractExact(a, b));
        case MULTIPLY -> Optional.of(Math.multiplyExact(a, b));
        case MIN -> Optional.of(Math.min(a, b));
        case MAX -> Optional.of(Math.max(a, b));
        case BUCKET ->
            b > 0 ? Optional.of(Math.subtractExact(a, Math.floorMod(a, b))) : Optional.empty();
        default -> Optional.empty();
      };
    } catch (ArithmeticException _) {
      return Optional.empty();
    }
  }
}
