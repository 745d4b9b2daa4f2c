package dev.tallymark.analyzer.plan;

import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;
import java.util.Optional;

/**
 * A relation as one stage holds it.
 *
 * @param received whether an earlier stage sends tuples of it
 * @param row a name for each column, for the waits
 * @param complete once met, the stage has the tuple if it will ever have it, so one that arrives
 *     later is a repeat. Empty if the relation never changes.
 * @param spent once met, no step of this stage can use the tuple again. It may be forgotten when it
 *     is both complete and spent; a relation that never changes is kept regardless.
 * @param arranged present if its tuples are rows of a stream that an arrangement can hold for it
 */
public record Table(
    Relation relation,
    boolean received,
    List<Variable> row,
    List<Wait> complete,
    List<Wait> spent,
    Optional<ArrangementSpec> arranged) {
  public Table(
      Relation relation,
      boolean received,
      List<Variable> row,
      List<Wait> complete,
      List<Wait> spent) {
    this(relation, received, row, complete, spent, Optional.empty());
  }
}
