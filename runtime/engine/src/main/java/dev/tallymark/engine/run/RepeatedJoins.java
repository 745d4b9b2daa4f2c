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

  private final Machine machine;
  private final Store store;
  private final int[] used;

  /**
   * By the hash of its used columns, a row whose join was costly. Its number may have passed on.
   */
  private int @Nullable [] joined;

  private long spentBefore;

  private RepeatedJoins(Machine machine, Store store, int[] used) {
    this.machine = machine;
    this.store = store;
    this.used = used;
  }

  /** For the atom at a position of the join. Null if no row of it can be spared. */
  static @Nullable RepeatedJoins of(
      Step.Join join, int at, QueryBuilder.Sources sources, Machine machine) {
    List<String> relations =
        join.body().stream()
            .flatMap(one -> one instanceof Atom atom ? Stream.of(atom.relation()) : Stream.empty())
            .toList();
    if (relations.size() < 2
        || relations.stream().anyMatch(one -> sources.inPlace(one).isPresent())) {
      return null;
    }
    List<String> uses =
        Stream.concat(Stream.of(join.head()), join.body().stream()).flatMap(Variables::of).toList();
    var atom = (Atom) join.body().get(at);
    int[] used =
        IntStream.range(0, atom.arguments().size())
            .filter(
                column ->
                    !(atom.arguments().get(column) instanceof Term.Variable variable)
                        || uses.indexOf(variable.name()) < uses.lastIndexOf(variable.name()))
            .toArray();
    return used.length < atom.arguments().size()
        ? new RepeatedJoins(machine, sources.store(atom.relation()), used)
        : null;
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
    if (machine.spent() - spentBefore >= FUEL_WORTH_NOTING) {
      if (joined == null) {
        joined = new int[SLOTS];
        machine.countCache((long) Integer.BYTES * SLOTS);
      }
      joined[slotOf(row)] = row;
    }
  }

  private int slotOf(int row) {
    long hash = 0;
    for (int column : used) {
      hash = HashCommon.mix(hash + store.rows().get(row, column));
    }
    return (int) hash & (SLOTS - 1);
  }
}
