package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Column;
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
import java.util.OptionalLong;
import java.util.Set;

/** Evaluates bodies that read only what a version's text and tables fix. */
record FixedRules(Analysis analysis, TableChange.Probe tables) {
  private static final Relation ANSWER =
      new Relation(
          "fixed/answer",
          List.of(new Column("at", Type.TIME, Column.Role.PLAIN)),
          new Relation.Derived(),
          Span.NOWHERE);

  /** Empty if the body has no binding, or takes too much work. */
  OptionalLong greatest(Term time, List<Literal> body) {
    Program program = analysis.program();
    Set<String> read = readBy(body);
    var rules = new ArrayList<>(program.rules());
    rules.removeIf(rule -> !read.contains(rule.head().relation()));
    rules.add(
        new Rule(new Literal.Atom(ANSWER.name(), List.of(time), Span.NOWHERE), body, Span.NOWHERE));
    var relations = new LinkedHashMap<>(program.relations());
    relations.put(ANSWER.name(), ANSWER);
    return tables
        .answers(new Program(program.schema(), relations, rules, List.of(ANSWER.name())))
        .stream()
        .flatMap(List::stream)
        .mapToLong(row -> (Long) row.getFirst())
        .max();
  }

  /** Whether the text alone gives the body a binding, whatever the tables hold. */
  boolean alwaysHolds(List<Literal> body) {
    return readBy(body).stream()
            .allMatch(name -> analysis.program().relation(name).kind() instanceof Relation.Derived)
        && greatest(new Term.Numeric(0, Type.TIME), body).isPresent();
  }

  private Set<String> readBy(List<Literal> body) {
    List<String> names = Literals.atoms(body).stream().map(Literal.Atom::relation).toList();
    return analysis.needs().dependencies().beneath(names, _ -> false);
  }
}
