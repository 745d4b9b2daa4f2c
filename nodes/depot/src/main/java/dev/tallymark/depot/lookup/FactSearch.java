package dev.tallymark.depot.lookup;

import dev.tallymark.analyzer.lookup.FactSelector;
import dev.tallymark.engine.Values;
import dev.tallymark.node.lookup.LinkedValue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The entries in which the facts of one selector lie, and the test that picks those out. */
final class FactSearch {
  /** It goes by hashes, so it may let a useless fact pass, and never stops a useful one. */
  private static final class Condition {
    final int column;
    final LongSet hashes = new LongOpenHashSet(2);

    /** One bit for the last byte of each value, which spares most facts the hash. */
    private long endings;

    Condition(FactSelector.Condition written, Collection<LinkedValue> linked) {
      column = written.column();
      written.values().forEach(this::add);
      for (LinkedValue one : linked) {
        if (written.links().contains(one.link())) {
          add(one.value());
        }
      }
    }

    private void add(Object symbol) {
      byte[] value = Values.encode(List.of(symbol));
      hashes.add(Values.hash(value, 0, value.length));
      endings |= 1L << value[value.length - 1];
    }

    boolean holds(byte[] buffer, int[] starts) {
      int end = starts[column + 1];
      return (endings & 1L << buffer[end - 1]) != 0
          && hashes.contains(Values.hash(buffer, starts[column], end));
    }
  }

  private final int stream;
  private final Condition[] conditions;
  private final LongSet positions;
  private final int[] starts;

  private FactSearch(int stream, Condition[] conditions, LongSet positions, int lastColumn) {
    this.stream = stream;
    this.conditions = conditions;
    this.positions = positions;
    starts = new int[lastColumn + 2];
  }

  /**
   * Empty if each of its conditions is met too often.
   *
   * @param linked with no tokens
   */
  static Optional<FactSearch> of(
      FactSelector selector, Collection<LinkedValue> linked, SymbolIndex index, LogView log) {
    var conditions = new Condition[selector.conditions().size()];
    @Nullable LongSet fewest = null;
    int lastColumn = 0;
    for (int i = 0; i < conditions.length; i++) {
      conditions[i] = new Condition(selector.conditions().get(i), linked);
      lastColumn = Math.max(lastColumn, conditions[i].column);
      if ((fewest == null || !fewest.isEmpty())
          && index.find(selector.stream(), conditions[i].column, conditions[i].hashes).orElse(null)
              instanceof LongSet found
          && (fewest == null || found.size() < fewest.size())) {
        fewest = found;
      }
    }
    if (fewest == null) {
      return Optional.empty();
    }
    fewest.removeIf((long position) -> position < log.start());
    return Optional.of(new FactSearch(selector.stream(), conditions, fewest, lastColumn));
  }

  LongSet positions() {
    return positions;
  }

  boolean passes(int itsStream, byte[] buffer, int from, int to) {
    if (itsStream != stream) {
      return false;
    }
    Values.locate(buffer, from, to, starts);
    for (Condition condition : conditions) {
      if (!condition.holds(buffer, starts)) {
        return false;
      }
    }
    return true;
  }
}
