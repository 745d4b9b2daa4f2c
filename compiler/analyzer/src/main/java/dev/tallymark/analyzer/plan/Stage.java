package dev.tallymark.analyzer.plan;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What one engine runs. It computes for itself whatever follows from static relations and ticks.
 *
 * @param strata steps that feed each other are together, after all that feed them
 * @param stateless whether each fact can be evaluated alone and then forgotten. Such a stage keeps
 *     nothing, sends repeats as they come, and may be started anywhere in a depot's log.
 */
public record Stage(
    List<Table> tables,
    List<List<Step>> strata,
    List<Send> sends,
    boolean stateless,
    List<Compaction> compactions) {

  /** A stage that drops rows only when they are complete and spent. */
  public Stage(List<Table> tables, List<List<Step>> strata, List<Send> sends, boolean stateless) {
    this(tables, strata, sends, stateless, List.of());
  }

  /** The tables that lose rows to a {@link Compaction.Superseded}. */
  public Set<String> compacted() {
    var names = new LinkedHashSet<String>();
    for (Compaction compaction : compactions) {
      if (compaction instanceof Compaction.Superseded(var relation, _, var by, _, _)) {
        names.addAll(List.of(relation, by));
      }
    }
    return names;
  }

  /** Whether it keeps rows of a reference in tables of its own, and erases those that end. */
  public boolean erasesRows() {
    return compactions.stream()
        .anyMatch(one -> one instanceof Compaction.Superseded it && !it.columns().isEmpty());
  }

  /** The same stage with other tables and steps. */
  public Stage with(List<Table> otherTables, List<List<Step>> otherStrata) {
    return new Stage(otherTables, otherStrata, sends, stateless, compactions);
  }
}
