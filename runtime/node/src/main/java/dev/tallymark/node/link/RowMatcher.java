package dev.tallymark.node.link;

import dev.tallymark.engine.Values;
import dev.tallymark.node.link.RowSelection.Equality;
import dev.tallymark.node.link.RowSelection.Filter;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether encoded values pass any of many filters. It costs one look-up for each set of
 * columns that they test, however many constants there are. Any thread may use it.
 */
public final class RowMatcher {
  /** One filter, and the next with the same hash. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Constants(byte[][] values, long since, @Nullable Constants next) {}

  /** The filters that test the values at these positions. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Shape(int[] positions, Long2ObjectOpenHashMap<Constants> byHash) {}

  private final Shape[] shapes;

  /** {@code positionOf} tells where a column of the stream is among the values. */
  public RowMatcher(Collection<Filter> filters, IntUnaryOperator positionOf) {
    var byColumns = new LinkedHashMap<List<Integer>, Shape>();
    for (Filter filter : filters) {
      Shape shape =
          byColumns.computeIfAbsent(
              filter.equalities().stream().map(Equality::column).toList(),
              columns ->
                  new Shape(
                      columns.stream().mapToInt(positionOf::applyAsInt).toArray(),
                      new Long2ObjectOpenHashMap<>(1)));
      byte[][] values =
          filter.equalities().stream()
              .map(test -> Values.encode(List.of(test.value())))
              .toArray(byte[][]::new);
      long hash = 0;
      for (byte[] value : values) {
        hash = combine(hash, value, 0, value.length);
      }
      shape.byHash.put(hash, new Constants(values, filter.since(), shape.byHash.get(hash)));
    }
    shapes = byColumns.values().toArray(Shape[]::new);
  }

  /** Passes the values of which some filter reads this position, whatever their clock. */
  public static RowMatcher reading(
      int position, Collection<Filter> filters, IntUnaryOperator positionOf) {
    return new RowMatcher(
        filters.stream()
            .filter(filter -> !filter.unread().contains(position))
            .map(filter -> new Filter(filter.equalities(), Time.NEVER))
            .toList(),
        positionOf);
  }

  /** {@code starts} is as {@link Values#locate} fills it. */
  public boolean passes(byte[] bytes, int[] starts, long clock) {
    for (Shape shape : shapes) {
      long hash = 0;
      for (int position : shape.positions) {
        hash = combine(hash, bytes, starts[position], starts[position + 1]);
      }
      for (Constants one = shape.byHash.get(hash); one != null; one = one.next) {
        if (clock >= one.since && areEqual(one.values, shape.positions, bytes, starts)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean areEqual(byte[][] values, int[] positions, byte[] bytes, int[] starts) {
    for (int i = 0; i < positions.length; i++) {
      int position = positions[i];
      if (!Arrays.equals(
          bytes, starts[position], starts[position + 1], values[i], 0, values[i].length)) {
        return false;
      }
    }
    return true;
  }

  private static long combine(long hash, byte[] bytes, int from, int to) {
    return 31 * hash + Values.hash(bytes, from, to);
  }
}
