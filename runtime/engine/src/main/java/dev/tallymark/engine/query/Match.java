package dev.tallymark.engine.query;

import dev.tallymark.engine.store.NeedUnion;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Matches the rows of a store with an atom's arguments, and remembers the last. */
final class Match {
  private final Store store;
  private final Rows rows;

  // Pairs of a column and a register.
  private final int[] binds;
  private final int[] tests;
  private int row;
  private @Nullable NeedUnion union;

  /** Binds the atom's new variables. The columns of {@code key} are known to match. */
  Match(Store store, Atom atom, int[] key, Scope scope, Predicate<String> used) {
    this.store = store;
    rows = store.rows();
    var binding = new IntArrayList();
    var testing = new IntArrayList();
    for (int column = 0; column < atom.arguments().size(); column++) {
      Term argument = atom.arguments().get(column);
      if (argument instanceof Variable variable && !scope.knows(variable)) {
        int register = scope.bind(variable.name(), scope.fresh());
        if (used.test(variable.name())) {
          binding.addAll(IntArrayList.of(column, register));
        }
      } else if (Arrays.binarySearch(key, column) < 0) {
        testing.addAll(IntArrayList.of(column, operand(argument, scope)));
      }
    }
    binds = binding.toIntArray();
    tests = testing.toIntArray();
  }

  static int operand(Term argument, Scope scope) {
    Invariant.check(!(argument instanceof Term.Call), "a body's atom has no functor");
    return scope.compile(argument, List.of());
  }

  boolean take(int candidate, long[] registers) {
    row = candidate;
    for (int i = 0; i < binds.length; i += 2) {
      registers[binds[i + 1]] = rows.get(row, binds[i]);
    }
    for (int i = 0; i < tests.length; i += 2) {
      if (registers[tests[i + 1]] != rows.get(row, tests[i])) {
        return false;
      }
    }
    return true;
  }

  /** Adds the last row's need to that of the rows before it in a binding. */
  Need addNeedTo(Need earlier) {
    Need own = store.need(row);
    if (earlier.parts().isEmpty() || own.parts().isEmpty()) {
      return earlier.and(own);
    }
    union = union == null ? new NeedUnion() : union;
    return union.of(earlier, own);
  }

  boolean reads(int column) {
    return Stream.of(binds, tests)
        .anyMatch(
            pairs -> IntStream.range(0, pairs.length / 2).anyMatch(i -> pairs[2 * i] == column));
  }

  boolean binds(int register) {
    for (int i = 1; i < binds.length; i += 2) {
      if (binds[i] == register) {
        return true;
      }
    }
    return false;
  }

  /** How many columns it reads. */
  int width() {
    return (binds.length + tests.length) / 2;
  }

  Store store() {
    return store;
  }

  int row() {
    return row;
  }
}
