package dev.tallymark.node.link;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.ValueFlag;
import dev.tallymark.engine.Values;
import dev.tallymark.node.link.RowSelection.Equality;
import dev.tallymark.node.link.RowSelection.Filter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether encoded values pass any of many filters. It costs one look-up for each set of
 * columns that they test, however many constants there are. Any thread may use it.
 */
public final class RowMatcher {

  /** One filter, and the next with the same hash. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Constants(
      byte[][] values, FlagTest[] flags, long since, @Nullable Constants next) {}

  /** The filters that test the values at these positions. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Shape(int[] positions, Long2ObjectOpenHashMap<Constants> byHash) {}

  private final Shape[] shapes;

  private RowMatcher(Collection<Filter> filters, @Nullable ArrangementSpec rows) {
    var byPositions = new LinkedHashMap<List<Integer>, Shape>();
    for (Filter filter : filters) {
      var positions = new IntArrayList();
      var values = new ArrayList<byte[]>();
      var flags = new ArrayList<FlagTest>();
      long hash = 0;
      for (Equality test : filter.equalities()) {
        if (rows == null && test.value() instanceof ValueFlag flag) {
          flags.add(new FlagTest(flag));
        } else {
          positions.add(rows == null ? test.column() : test.positionIn(rows));
          values.add(Values.encode(List.of(test.value() instanceof ValueFlag ? 1L : test.value())));
          hash = combine(hash, values.getLast(), 0, values.getLast().length);
        }
      }
      Shape shape =
          byPositions.computeIfAbsent(
              positions, _ -> new Shape(positions.toIntArray(), new Long2ObjectOpenHashMap<>(1)));
      shape.byHash.put(
          hash,
          new Constants(
              values.toArray(byte[][]::new),
              flags.toArray(FlagTest[]::new),
              filter.since(),
              shape.byHash.get(hash)));
    }
    shapes = byPositions.values().toArray(Shape[]::new);
  }

  public static RowMatcher ofFacts(Collection<Filter> filters) {
    return new RowMatcher(filters, null);
  }

  public static RowMatcher ofRows(Collection<Filter> filters, ArrangementSpec spec) {
    return new RowMatcher(filters, spec);
  }

  /** {@code starts} is as {@link Values#locate} fills it. */
  public boolean passes(byte[] bytes, int[] starts, long clock) {
    for (Shape shape : shapes) {
      long hash = 0;
      for (int position : shape.positions) {
        hash = combine(hash, bytes, starts[position], starts[position + 1]);
      }
      for (Constants one = shape.byHash.get(hash); one != null; one = one.next) {
        if (clock >= one.since
            && areEqual(one.values, shape.positions, bytes, starts)
            && allHold(one.flags, bytes, starts)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean allHold(FlagTest[] tests, byte[] fact, int[] starts) {
    for (FlagTest test : tests) {
      if (!test.holds(fact, starts)) {
        return false;
      }
    }
    return true;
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
