package dev.tallymark.engine.run;

import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.QueryBuilder;
import dev.tallymark.engine.query.Variables;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spares a join the rows that differ from an earlier one only in columns that it does not use. In
 * {@code total(day, _, _), total(day, route, n)} each row would else meet all the others of its
 * day.
 *
 * <p>The earlier row must still be in its table. It has then met each partner that was there before
 * it, and each later partner has met it.
 */
final class RepeatedJoins {
  private static final int FUEL_WORTH_NOTING = 32;
  private static final int SLOTS = 4_096;

  private final Step.Join join;
  private final Atom atom;
  private final QueryBuilder.Sources sources;
  private final Machine machine;
  private final Store store;

  /** They are found after the first costly row, since a long rule would be slow to start. */
  private int[] used = {};

  private boolean hasLooked;

  /**
   * By the hash of its used columns, a row whose join was costly. Its number may have passed on.
   */
  private int @Nullable [] joined;

  private long spentBefore;

  /** For the atom at a position of the join. */
  RepeatedJoins(Step.Join join, int at, QueryBuilder.Sources sources, Machine machine) {
    this.join = join;
    this.sources = sources;
    this.machine = machine;
    atom = (Atom) join.body().get(at);
    store = sources.store(atom.relation());
  }

  boolean isRepeat(int row) {
    spentBefore = machine.spent();
    int earlier = joined == null ? Rows.NONE : joined[slotOf(row)];
    if (earlier == Rows.NONE || earlier == row || !store.holdsPublished(earlier)) {
      return false;
    }
    for (int column : used) {
      if (store.rows().get(earlier, column) != store.rows().get(row, column)) {
        return false;
      }
    }
    return true;
  }

  void noteJoined(int row) {
    if (machine.spent() - spentBefore < FUEL_WORTH_NOTING) {
      return;
    }
    if (!hasLooked) {
      hasLooked = true;
      used = usedColumns();
      if (used.length < atom.arguments().size() && joinsOwnTables()) {
        joined = new int[SLOTS];
        machine.countCache((long) Integer.BYTES * SLOTS);
      }
    }
    if (joined != null) {
      joined[slotOf(row)] = row;
    }
  }

  private boolean joinsOwnTables() {
    List<Atom> atoms =
        join.body().stream().filter(Atom.class::isInstance).map(Atom.class::cast).toList();
    return atoms.size() > 1
        && atoms.stream().allMatch(one -> sources.inPlace(one.relation()).isEmpty());
  }

  private int[] usedColumns() {
    Map<String, Long> uses =
        Stream.concat(Stream.of(join.head()), join.body().stream())
            .flatMap(Variables::of)
            .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
    return IntStream.range(0, atom.arguments().size())
        .filter(
            column ->
                !(atom.arguments().get(column) instanceof Term.Variable variable)
                    || uses.getOrDefault(variable.name(), 0L) > 1)
        .toArray();
  }

  private int slotOf(int row) {
    long hash = 0;
    for (int column : used) {
      hash = HashCommon.mix(hash + store.rows().get(row, column));
    }
    return (int) hash & (SLOTS - 1);
  }
}
