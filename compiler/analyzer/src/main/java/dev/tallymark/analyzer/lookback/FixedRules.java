package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Evaluates bodies that read only what a version's text and tables fix. */
record FixedRules(Analysis analysis, TableChange.Probe tables) {
  private static final String ANSWER = "fixed/answer";

  /** Empty if the body has no binding, or takes too much work. */
  OptionalLong greatest(Term time, List<Literal> body) {
    return tables.answers(question(List.of(time), body)).stream()
        .flatMap(List::stream)
        .mapToLong(row -> (Long) row.getFirst())
        .max();
  }

  /** Empty if it takes too much work. */
  Optional<Set<List<Term>>> rows(List<Term> row, List<Literal> body) {
    return tables.rows(question(row, body)).map(HashSet::new);
  }

  private Program question(List<Term> row, List<Literal> body) {
    Program program = analysis.program();
    Set<String> read = readBy(body);
    var rules = new ArrayList<>(program.rules());
    rules.removeIf(rule -> !read.contains(rule.head().relation()));
    rules.add(new Rule(new Literal.Atom(ANSWER, row, Span.NOWHERE), body, Span.NOWHERE));
    var relations = new LinkedHashMap<>(program.relations());
    relations.put(ANSWER, Candidates.derived(ANSWER, row));
    return new Program(program.schema(), relations, rules, List.of(ANSWER));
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
