package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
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

  /** The values of these terms over the body's bindings, unless that takes too much work. */
  Optional<List<List<Object>>> rows(List<Term> terms, List<Literal> body) {
    return tables.answers(question(terms, body));
  }

  /** The greatest number there is, if counting them takes too much work. */
  int rowsOf(Literal.Atom atom) {
    return tables
        .answers(question(atom.arguments(), List.of(atom)))
        .map(List::size)
        .orElse(Integer.MAX_VALUE);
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
