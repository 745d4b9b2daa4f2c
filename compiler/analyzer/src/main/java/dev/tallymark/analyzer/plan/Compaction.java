package dev.tallymark.analyzer.plan;

import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;

/**
 * A way to drop rows of a table that no close makes {@linkplain Table#spent spent}. An engine that
 * ignores one gives the same answers, and keeps more.
 */
public sealed interface Compaction {
  String relation();

  /**
   * Steps only ever want the latest row before some time, as a read of a state does. So a row goes
   * when a later one has taken its place for every read that is still to come.
   *
   * @param timeColumn rows that agree in every other column take each other's place
   * @param by the table of the later rows: the relation itself, or one with the same columns whose
   *     rows delete it. A row of such another table goes with the rows that it deletes.
   * @param after over the {@linkplain Table#row row} of that table: once met, all earlier rows have
   *     arrived, and nothing will look at them again
   * @param columns empty, unless {@code by} has only these of the relation's columns. It then has
   *     the changes of a reference, and the rows that they end must leave the disk too.
   */
  record Superseded(
      String relation, int timeColumn, String by, List<Wait> after, List<Integer> columns)
      implements Compaction {
    public Superseded(String relation, int timeColumn, String by, List<Wait> after) {
      this(relation, timeColumn, by, after, List.of());
    }
  }

  /**
   * No step looks a row up, and whoever gets it next can tell a repeat. So the table holds only so
   * many of its latest rows, which spares the network most repeats. It may hold none.
   */
  record Recent(String relation, int rows) implements Compaction {}

  /**
   * Each tuple of these tables follows from the rows of one key of an arranged table, by joins and
   * ranks alone. So they can be derived again whenever that key has a new row, and need not be
   * kept.
   *
   * @param relation the arranged table, which no other step reads. Its rows are spent only when
   *     every derivation that uses them has been made.
   */
  record Recomputed(String relation, List<String> tables) implements Compaction {}

  /**
   * The plan's steps, in this stage and later ones, want only a few tuples of each group: enough to
   * reach a threshold, and those at which some terms are least or greatest. So the others need not
   * be derived. All terms are over the {@linkplain Table#row row} of the relation.
   *
   * @param enough so many different tuples of a group have the effect of any more
   */
  record Summarized(
      String relation, List<Variable> group, long enough, List<Term> least, List<Term> greatest)
      implements Compaction {}

  /**
   * The arranged rows of a reference may be purged through any time that is past. An engine's own
   * rows of one have this only if the waits have no end, and else are {@link Superseded}.
   *
   * @param after over {@code time}: once met, no step reads the reference as of that time or an
   *     earlier one
   */
  record Purged(String relation, Variable time, List<Wait> after) implements Compaction {}
}
