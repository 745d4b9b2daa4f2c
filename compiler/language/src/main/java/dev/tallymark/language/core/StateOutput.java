package dev.tallymark.language.core;

import java.util.ArrayList;
import java.util.List;

/**
 * The rows of an output that is a state: the state's columns, the time of a change, and its kind.
 * Of a tuple's changes, the one with the greatest time decides whether it holds.
 */
public final class StateOutput {
  public static final String AT = "at";
  public static final String CHANGE = "change";
  public static final String INSERT = "insert";
  public static final String DELETE = "delete";

  private StateOutput() {}

  public static boolean is(Relation output) {
    return !output.columns().isEmpty() && output.columns().getLast().role() == Column.Role.CHANGE;
  }

  public static boolean isAnyOf(Program program) {
    return program.outputs().stream().map(program::relation).anyMatch(StateOutput::is);
  }

  /** The output of a state that has these columns. */
  public static Relation changesOf(Relation state) {
    var columns = new ArrayList<>(state.columns());
    columns.add(new Column(AT, Type.TIME, Column.Role.PLAIN));
    columns.add(new Column(CHANGE, Type.SYMBOL, Column.Role.CHANGE));
    return new Relation(state.name(), List.copyOf(columns), new Relation.Derived(), state.span());
  }

  /** The reverse. */
  public static Relation tuplesOf(Relation output) {
    List<Column> own = output.columns().subList(0, output.columns().size() - 2);
    return new Relation(output.name(), List.copyOf(own), output.kind(), output.span());
  }

  /**
   * The time at which a version that begins after {@code start} gives the tuples that hold. A
   * change that was final by then lies at most a millisecond later, since it need not wait for its
   * own.
   */
  public static long firstChangeAfter(long start) {
    return start + 2;
  }
}
