package dev.tallymark.tally.exchange;

import dev.tallymark.node.link.ProgramSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A value for each of many programs. Most have the usual one, and those that are listed share a few
 * others, so a function is applied once for each value and not for each program (I6). Immutable.
 */
public final class PerProgram<T> {
  /** Takes one listed program. */
  @FunctionalInterface
  public interface Visitor<T> {
    void accept(long program, T value);
  }

  private final ProgramSet listed;

  /** For each listed program, the index of its value. */
  private final int[] indexes;

  /** The usual one comes first. */
  private final List<T> values;

  public PerProgram(T usual) {
    this(ProgramSet.NONE, new int[0], List.of(usual));
  }

  private PerProgram(ProgramSet listed, int[] indexes, List<T> values) {
    this.listed = listed;
    this.indexes = indexes;
    this.values = values;
  }

  /** Lists those of the programs for which there is a value. It asks once each, in rising order. */
  public static <T> PerProgram<T> listing(
      T usual, ProgramSet programs, LongFunction<@Nullable T> valueOf) {
    var values = new ArrayList<>(List.of(usual));
    var known = new IdentityHashMap<T, Integer>();
    int[] indexes = new int[programs.size()];
    int[] count = {0};
    ProgramSet listed =
        programs.filter(
            program -> {
              T value = valueOf.apply(program);
              if (value == null) {
                return false;
              }
              int index = known.computeIfAbsent(value, _ -> values.size());
              if (index == values.size()) {
                values.add(value);
              }
              indexes[count[0]++] = index;
              return true;
            });
    return new PerProgram<>(listed, indexes, values);
  }

  public T usual() {
    return values.getFirst();
  }

  public ProgramSet listed() {
    return listed;
  }

  /** The usual value, and those of the listed programs. */
  public List<T> values() {
    return values;
  }

  public T of(long program) {
    int index = listed.search(program);
    return values.get(index < 0 ? 0 : indexes[index]);
  }

  /** Like {@link #of}, but far quicker, for a caller that asks in rising order. */
  public LongFunction<T> cursor() {
    ProgramSet.Cursor cursor = listed.cursor();
    return program -> values.get(indexAt(cursor, program));
  }

  public void forEachListed(Visitor<T> visitor) {
    for (int i = 0; i < listed.size(); i++) {
      visitor.accept(listed.id(i), values.get(indexes[i]));
    }
  }

  /** With other values for some programs. */
  public PerProgram<T> with(Map<Long, T> others) {
    return with(ProgramSet.of(others.keySet()), others::get);
  }

  /** With other values for some programs. Those for which there is none are no longer listed. */
  public PerProgram<T> with(ProgramSet programs, LongFunction<@Nullable T> valueOf) {
    LongFunction<T> own = cursor();
    ProgramSet.Cursor changed = programs.cursor();
    return programs.isEmpty()
        ? this
        : listing(
            usual(),
            listed.union(programs),
            program -> changed.has(program) ? valueOf.apply(program) : own.apply(program));
  }

  public <R> PerProgram<R> map(Function<T, R> function) {
    return new PerProgram<>(listed, indexes, values.stream().map(function).toList());
  }

  /** Applies the function once to each pair of values that some program has. */
  public <U, R> PerProgram<R> combine(PerProgram<U> other, BiFunction<T, U, R> function) {
    if (other.listed.isEmpty()) {
      return map(own -> function.apply(own, other.usual()));
    }
    ProgramSet both = listed.union(other.listed);
    var results = new ArrayList<>(List.of(function.apply(usual(), other.usual())));
    var byPair = new Long2IntOpenHashMap();
    int[] combined = new int[both.size()];
    ProgramSet.Cursor ours = listed.cursor();
    ProgramSet.Cursor theirs = other.listed.cursor();
    for (int i = 0; i < combined.length; i++) {
      int left = indexAt(ours, both.id(i));
      int right = other.indexAt(theirs, both.id(i));
      long pair = (long) left << Integer.SIZE | right;
      combined[i] = byPair.get(pair);
      if (combined[i] == 0) {
        combined[i] = results.size();
        byPair.put(pair, results.size());
        results.add(function.apply(values.get(left), other.values.get(right)));
      }
    }
    return new PerProgram<>(both, combined, results);
  }

  private int indexAt(ProgramSet.Cursor cursor, long program) {
    return cursor.has(program) ? indexes[cursor.index()] : 0;
  }
}
