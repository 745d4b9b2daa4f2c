package dev.tallymark.engine.query;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.engine.Constants;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The time of a wait over a table's columns, for a row that lies outside any engine. */
public final class RowTime {
  private final List<Variable> columns;
  private final List<Term> leaves = new ArrayList<>();
  private final WaitTime time;

  /** The term may have no other variables. */
  public RowTime(Term term, List<Variable> columns) {
    this.columns = columns;
    time =
        new WaitTime(
            term,
            leaf -> {
              leaves.add(leaf);
              return leaves.size() - 1;
            });
  }

  /** Empty if it has no value. The row is in the form of {@link Values}. */
  public OptionalLong of(byte[] row) {
    long[] registers = new long[leaves.size()];
    for (int i = 0; i < registers.length; i++) {
      OptionalLong value =
          switch (leaves.get(i)) {
            case Term.Numeric(long bits, Type _) -> OptionalLong.of(bits);
            case Variable column -> OptionalLong.of(Values.number(row, columns.indexOf(column)));
            case Term other -> compiled(other, row);
          };
      if (value.isEmpty()) {
        return value;
      }
      registers[i] = value.getAsLong();
    }
    return time.compute(registers, 0) ? OptionalLong.of(registers[0]) : OptionalLong.empty();
  }

  /** Few waits have a part that is no arithmetic, so that is compiled for each row. */
  private OptionalLong compiled(Term term, byte[] row) {
    List<Term> values = Constants.of(row, List.copyOf(columns));
    var scope = new Scope(new Machine(Pages.HEAP));
    var checks = new ArrayList<Check>();
    try {
      int result =
          scope.compileTime(
              Substitution.by(column -> values.get(columns.indexOf(column))).apply(term), checks);
      return Check.all(checks.toArray(Check[]::new), scope.registers())
          ? OptionalLong.of(scope.registers()[result])
          : OptionalLong.empty();
    } catch (Runaway _) {
      return OptionalLong.empty();
    }
  }
}
