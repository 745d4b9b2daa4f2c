package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * The least and the greatest number in a column of one table, which goes by the name that a run has
 * for it. {@link FoldRanges} have names of their own.
 */
public record ColumnRange(String table, int column, long least, long greatest) {
  /** Of the numbers in the tables that a program reads, and of its sums over them. */
  public static List<ColumnRange> allIn(Program program, TableReader tables) {
    Dependencies dependencies = Dependencies.of(program);
    var found = new ArrayList<>(FoldRanges.of(program, tables));
    for (String name : dependencies.beneath(program.outputs(), _ -> false)) {
      Relation table = program.relation(name);
      List<Term> row = RowTest.rowOf(table);
      List<Term> numbers = row.stream().filter(one -> Linear.isInteger(one.type())).toList();
      if (table.kind() instanceof Relation.Static && !numbers.isEmpty()) {
        new TableQuestions(program, tables)
            .ranges(numbers, List.of(new Literal.Atom(name, row, Span.NOWHERE)))
            .ifPresent(
                ranges -> {
                  for (int i = 0; i < numbers.size(); i++) {
                    // Any range is true of a table with no rows.
                    long least = ranges.isEmpty() ? 0 : ranges.get(i).getMin();
                    long greatest = ranges.isEmpty() ? 0 : ranges.get(i).getMax();
                    found.add(new ColumnRange(name, row.indexOf(numbers.get(i)), least, greatest));
                  }
                });
      }
    }
    return List.copyOf(found);
  }

  /**
   * The same, but true only for the answers after a start. A list of deadlines then counts only
   * with its open rows, so it may keep those whose facts have long expired.
   */
  public static List<ColumnRange> after(long start, Analysis analysis, TableReader tables) {
    var found = new ArrayList<>(allIn(analysis.program(), tables));
    Map<String, Map<Integer, LongSummaryStatistics>> open =
        OpenListings.of(analysis, start, tables);
    found.replaceAll(
        whole ->
            open.getOrDefault(whole.table, Map.of()).get(whole.column)
                    instanceof LongSummaryStatistics range
                ? new ColumnRange(
                    whole.table,
                    whole.column,
                    Math.min(range.getMin(), whole.greatest),
                    whole.greatest)
                : whole);
    return List.copyOf(found);
  }

  /**
   * The program, with each of these tables derived by a rule that states its ranges. It is never
   * run.
   */
  static Program statedIn(Program program, List<ColumnRange> ranges) {
    var relations = new LinkedHashMap<>(program.relations());
    var rules = new ArrayList<>(program.rules());
    rules.replaceAll(
        one -> new Rule(one.head(), FoldRanges.statedIn(one.body(), ranges), one.span()));
    for (Relation table : program.relations().values()) {
      String name = table.name();
      List<ColumnRange> own = ranges.stream().filter(one -> one.table.equals(name)).toList();
      if (!own.isEmpty() && table.kind() instanceof Relation.Static) {
        String rows = "rows/" + name;
        relations.put(rows, new Relation(rows, table.columns(), table.kind(), table.span()));
        relations.put(
            name, new Relation(name, table.columns(), new Relation.Derived(), table.span()));
        Rule copy = ScopedProgram.copy(table, rows);
        var body = new ArrayList<>(copy.body());
        for (ColumnRange range : own) {
          Term value = copy.head().arguments().get(range.column);
          body.add(ImpliedBounds.atLeast(value, range.least));
          body.add(ImpliedBounds.atMost(value, range.greatest));
        }
        rules.add(new Rule(copy.head(), body, copy.span()));
      }
    }
    return new Program(program.schema(), relations, rules, program.outputs());
  }

  void write(Out out) {
    out.text(table).natural(column).signed(least).signed(greatest);
  }

  static ColumnRange read(In in) {
    return new ColumnRange(in.text(), in.index(), in.signed(), in.signed());
  }
}
