package dev.tallymark.analyzer;

import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.ir.Subjects;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds a join that keeps a reference's keys for ever, so that an erased customer would stay in it.
 * A stream's column holds such keys if it has the name of a reference's only key column, or if the
 * rules look that key up by it.
 */
final class KeptKeys {
  private KeptKeys() {}

  static Optional<Diagnostic> in(Program program, Plan plan) {
    for (Relation reference : plan.schema().references()) {
      for (String column : columnsWithKeysOf(reference, program, plan)) {
        for (Stage stage : plan.stages()) {
          for (Table table : stage.tables()) {
            if (table.relation().columnNames().contains(column)
                && isJoinedForEver(plan, stage, table)) {
              return Optional.of(refusal(table, reference, column));
            }
          }
        }
      }
    }
    return Optional.empty();
  }

  /** Nearly every join goes by what its streams are about, such as parcels, so that is left out. */
  private static Set<String> columnsWithKeysOf(Relation reference, Program program, Plan plan) {
    List<Integer> keys = Reference.of(reference).key();
    Column key = reference.columns().get(keys.getFirst());
    var names = new TreeSet<String>();
    if (keys.size() > 1 || key.type() != Type.SYMBOL) {
      return names;
    }
    Set<SameValues.Place> alike =
        plan.streams().contains(reference.name())
            ? SameValues.as(new SameValues.Place(reference.name(), keys.getFirst()), program)
            : Set.of();
    for (Relation stream : plan.schema().streams()) {
      if (stream.isReference() || !plan.streams().contains(stream.name())) {
        continue;
      }
      for (int column = 0; column < stream.columns().size(); column++) {
        String name = stream.columns().get(column).name();
        if ((name.equals(key.name()) || alike.contains(new SameValues.Place(stream.name(), column)))
            && column != stream.indexOf(Column.Role.OWNER)
            && column != Subjects.columnOf(stream)) {
          names.add(name);
        }
      }
    }
    return names;
  }

  /** A state's own rules say how long it has a tuple, and a reference's rows are purged. */
  private static boolean isJoinedForEver(Plan plan, Stage stage, Table table) {
    String name = table.relation().name();
    return table.spent().stream().anyMatch(wait -> wait.through().isEmpty())
        && (table.arranged().isEmpty()
            || ArrangedReads.retention(plan.schema(), stage, table).stream()
                .anyMatch(lag -> lag.millis() == RetentionLag.UNBOUNDED))
        && !name.startsWith("+")
        && !name.startsWith("-")
        && table.arranged().filter(spec -> plan.schema().isReference(spec.stream())).isEmpty()
        && stage.compactions().stream()
            .filter(KeptKeys::endsKeys)
            .noneMatch(one -> one.relation().equals(name));
  }

  /** Where a table's rows only supersede each other, the best row of each key stays. */
  private static boolean endsKeys(Compaction compaction) {
    return compaction instanceof Compaction.Purged
        || (compaction instanceof Compaction.Superseded rows && !rows.by().equals(rows.relation()));
  }

  private static Diagnostic refusal(Table table, Relation reference, String column) {
    return Diagnostic.error(
            "keeps-erased",
            "this would keep each `%s` for ever, also after it is erased from `%s`"
                .formatted(column, reference.name()),
            table.relation().span(),
            "a fact of any later time may join these rows")
        .help(
            "join facts only within a bounded time of each other, as in `t <= u + 7d, u <= t + 7d`");
  }
}
