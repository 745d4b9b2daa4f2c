package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;

/** Evaluates bodies that read only what a program's text and tables fix. */
record TableQuestions(Program program, TableReader tables) {
  private static final String ANSWER = "fixed/answer";

  /**
   * The range of each of these whole numbers over the body's bindings. The list is empty if it has
   * none, and there is no list if that takes too much work.
   */
  Optional<List<LongSummaryStatistics>> ranges(List<? extends Term> terms, List<Literal> body) {
    List<Term> row =
        terms.isEmpty() ? List.of(new Term.Numeric(0, Type.NUMBER)) : List.copyOf(terms);
    return tables
        .answers(question(row, body))
        .map(
            rows ->
                IntStream.range(0, rows.isEmpty() ? 0 : row.size())
                    .mapToObj(
                        i -> rows.stream().mapToLong(one -> (Long) one.get(i)).summaryStatistics())
                    .toList());
  }

  /** Of the numbers in the tables that its rules read, and of its sums over them. */
  List<ColumnRange> columnRanges() {
    Dependencies dependencies = Dependencies.of(program);
    var found = new ArrayList<>(FoldRanges.of(program, tables));
    for (String name : dependencies.beneath(program.outputs(), _ -> false)) {
      Relation table = program.relation(name);
      List<Term> row = RowTest.rowOf(table);
      List<Term> numbers = row.stream().filter(one -> Linear.isInteger(one.type())).toList();
      if (table.kind() instanceof Relation.Static && !numbers.isEmpty()) {
        ranges(numbers, List.of(new Literal.Atom(name, row, Span.NOWHERE)))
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

  private Program question(List<Term> row, List<Literal> body) {
    var rules = new ArrayList<>(program.rules());
    rules.add(new Rule(new Literal.Atom(ANSWER, row, Span.NOWHERE), body, Span.NOWHERE));
    var relations = new LinkedHashMap<>(program.relations());
    relations.put(ANSWER, ProgramDraft.derived(ANSWER, row));
    return ScopedProgram.withUsedRules(
        new Program(program.schema(), relations, List.of(), List.of(ANSWER)), relations, rules);
  }
}
