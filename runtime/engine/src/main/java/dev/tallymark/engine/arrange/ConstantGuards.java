package dev.tallymark.engine.arrange;

import dev.tallymark.engine.arrange.BatchExpression.Constant;
import dev.tallymark.engine.arrange.BatchExpression.IsListed;
import dev.tallymark.engine.arrange.BatchExpression.OwnColumn;
import dev.tallymark.engine.arrange.BatchExpression.SymbolConstant;
import dev.tallymark.engine.arrange.BatchOperator.Filter;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.storage.row.Segment;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that have the constants of some pipelines, in the segments' indexes. So a program
 * for one depot or one region pays for its own rows, however many others the arrangement has.
 */
final class ConstantGuards {
  /** The column must have one of the words. */
  record Guard(int column, LongSet words) {}

  /** The rows that some guards have marked last on one thread, for the next batch to go on with. */
  static final class Marks {
    private final BitSet rows = new BitSet();
    private @Nullable ConstantGuards owner;
    private long from;
    private long to;
  }

  /** Marking so many rows costs at least as much as an operator pays for one value. */
  private static final int ROWS_PER_VALUE = 64;

  /** By pipeline. A row passes one only if it meets all its guards. */
  private final List<List<Guard>> guards;

  private ConstantGuards(List<List<Guard>> guards) {
    this.guards = guards;
  }

  /** Null unless each pipeline compares some column with a constant, or with a list. */
  static @Nullable ConstantGuards of(List<List<BatchOperator>> pipelines) {
    List<List<Guard>> guards =
        pipelines.stream()
            .map(
                pipeline ->
                    List.copyOf(pipeline.stream().flatMap(ConstantGuards::guardsOf).toList()))
            .distinct()
            .toList();
    return guards.stream().anyMatch(List::isEmpty) ? null : new ConstantGuards(List.copyOf(guards));
  }

  private static Stream<Guard> guardsOf(BatchOperator operator) {
    return switch (operator) {
      case Filter(Operator test, var left, var right) when test == Operator.EQUAL ->
          Stream.concat(guardOf(left, right), guardOf(right, left));
      case Filter(Operator test, IsListed(OwnColumn(_, int column), SymbolSet set), _)
          when test == Operator.NOT_EQUAL ->
          Stream.of(new Guard(column, set.words()));
      default -> Stream.empty();
    };
  }

  private static Stream<Guard> guardOf(BatchExpression tested, BatchExpression value) {
    if (!(tested instanceof OwnColumn(_, int column))) {
      return Stream.empty();
    }
    return switch (value) {
      case Constant(long word) -> Stream.of(new Guard(column, LongSet.of(word)));
      case SymbolConstant(_, long word) -> Stream.of(new Guard(column, LongSet.of(word)));
      default -> Stream.empty();
    };
  }

  List<List<Guard>> byPipeline() {
    return guards;
  }

  /** No row of the segment from one up to the result can pass. */
  int firstRow(Segment segment, int from) {
    int first = segment.size();
    for (List<Guard> some : guards) {
      Guard guard = narrowest(some, segment);
      first = Math.min(first, segment.skipOthers(guard.column, guard.words, from));
    }
    return first;
  }

  /** Fills the batch with the rows of a range that may pass, and returns how far it has looked. */
  long select(RowBatch batch, Segment segment, long from, long to) {
    BitSet marked = mark(batch, segment, from, to);
    long start = segment.start();
    int count = 0;
    int row = marked.nextSetBit((int) (from - start));
    for (; row >= 0 && start + row < to && count < batch.positions.length; count++) {
      batch.positions[count] = start + row;
      row = marked.nextSetBit(row + 1);
    }
    batch.selectFirst(count);
    return row < 0 ? to : Math.min(to, start + row);
  }

  /** By their numbers in the segment, the rows of a range that may pass, and perhaps others. */
  BitSet mark(RowBatch batch, Segment segment, long from, long to) {
    Marks marks = batch.marks;
    if (!equals(marks.owner) || from < marks.from || to > marks.to) {
      marks.owner = null;
      marks.rows.clear();
      for (List<Guard> some : guards) {
        Guard guard = narrowest(some, segment);
        int first = (int) (from - segment.start());
        segment.markAny(guard.column, guard.words, first, first + (int) (to - from), marks.rows);
      }
      batch.work += (to - from) / ROWS_PER_VALUE;
      marks.owner = this;
      marks.from = from;
      marks.to = to;
    }
    return marks.rows;
  }

  /** The one that names the least part of its column's values. */
  private static Guard narrowest(List<Guard> some, Segment segment) {
    Guard best = some.getFirst();
    for (int i = 1; i < some.size(); i++) {
      Guard other = some.get(i);
      if ((long) segment.distinctWords(other.column) * best.words.size()
          > (long) segment.distinctWords(best.column) * other.words.size()) {
        best = other;
      }
    }
    return best;
  }
}
