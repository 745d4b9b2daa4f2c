package dev.tallymark.engine.arrange;

import dev.tallymark.engine.arrange.BatchExpression.Constant;
import dev.tallymark.engine.arrange.BatchExpression.OwnColumn;
import dev.tallymark.engine.arrange.BatchExpression.SymbolConstant;
import dev.tallymark.engine.arrange.BatchOperator.Filter;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.storage.row.Segment;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that have the constants of some pipelines, in the segments' indexes. So a program
 * for one depot pays for that depot's rows, however many others the arrangement has.
 */
final class ConstantGuards {
  private record Guard(int column, long word) {}

  /** By pipeline. A row passes one only if it has all its constants. */
  private final List<List<Guard>> guards;

  private ConstantGuards(List<List<Guard>> guards) {
    this.guards = guards;
  }

  /** Null unless each pipeline compares some column with a constant. */
  static @Nullable ConstantGuards of(List<List<BatchOperator>> pipelines) {
    List<List<Guard>> guards =
        pipelines.stream()
            .map(pipeline -> pipeline.stream().flatMap(ConstantGuards::guardsOf).toList())
            .distinct()
            .toList();
    return guards.stream().anyMatch(List::isEmpty) ? null : new ConstantGuards(guards);
  }

  private static Stream<Guard> guardsOf(BatchOperator operator) {
    return operator instanceof Filter(Operator test, var left, var right) && test == Operator.EQUAL
        ? Stream.concat(guardOf(left, right), guardOf(right, left))
        : Stream.empty();
  }

  private static Stream<Guard> guardOf(BatchExpression tested, BatchExpression value) {
    if (!(tested instanceof OwnColumn(_, int column))) {
      return Stream.empty();
    }
    return switch (value) {
      case Constant(long word) -> Stream.of(new Guard(column, word));
      case SymbolConstant(_, long word) -> Stream.of(new Guard(column, word));
      default -> Stream.empty();
    };
  }

  /** The first row of a segment, from this one on, that may pass. Its size if there is none. */
  int firstRow(Segment segment, int from) {
    int[] first = {segment.size()};
    for (List<Guard> some : guards) {
      Guard guard = narrowest(some, segment);
      var _ = segment.findEqual(guard.column, guard.word, from, first[0], first);
    }
    return first[0];
  }

  /** Fills the batch with the rows of a range that may pass, and returns how far it has looked. */
  int select(RowBatch batch, Segment segment, int from, int to) {
    int[] selected = batch.rows.slots;
    int[] found = batch.passing.slots;
    int count = 0;
    int end = to;
    for (List<Guard> some : guards) {
      Guard guard = narrowest(some, segment);
      int more = segment.findEqual(guard.column, guard.word, from, end, found);
      count = unite(selected, count, found, more, batch.searching.slots);
      end = count == selected.length ? selected[count - 1] + 1 : end;
    }
    for (int slot = 0; slot < count; slot++) {
      batch.positions[slot] = segment.start() + selected[slot];
    }
    batch.selectFirst(count);
    return end;
  }

  /** Adds ascending rows to others, and keeps as many of the first as there is room for. */
  private static int unite(int[] rows, int count, int[] others, int otherCount, int[] scratch) {
    System.arraycopy(rows, 0, scratch, 0, count);
    int size = 0;
    for (int i = 0, j = 0; (i < count || j < otherCount) && size < rows.length; size++) {
      int own = i < count ? scratch[i] : Integer.MAX_VALUE;
      int other = j < otherCount ? others[j] : Integer.MAX_VALUE;
      rows[size] = Math.min(own, other);
      i += own <= other ? 1 : 0;
      j += other <= own ? 1 : 0;
    }
    return size;
  }

  private static Guard narrowest(List<Guard> some, Segment segment) {
    Guard best = some.getFirst();
    for (int i = 1; i < some.size(); i++) {
      if (segment.distinctWords(some.get(i).column) > segment.distinctWords(best.column)) {
        best = some.get(i);
      }
    }
    return best;
  }
}
