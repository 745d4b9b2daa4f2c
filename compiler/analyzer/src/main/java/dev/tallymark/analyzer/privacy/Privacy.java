package dev.tallymark.analyzer.privacy;

import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.rewrite.Clause;
import dev.tallymark.analyzer.rewrite.Draft;
import dev.tallymark.analyzer.rewrite.Homes;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Directive;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Rule;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Refuses a program that could let a private value out, or rewrites it so that none has to. */
public final class Privacy {
  private Privacy() {}

  public static Result<Draft> enforce(Draft draft, Needs needs, Namespace names) {
    Program program = draft.program(names);
    var columns = new PrivateColumns(program);
    var refusals = new LinkedHashSet<Diagnostic>();
    refusals.addAll(revealedStreams(names.directives(), program));
    program.rules().forEach(rule -> refusals.addAll(PrivateUses.check(rule, columns, program)));
    PrivateGuesses.of(program, columns).refusal().ifPresent(refusals::add);
    if (!refusals.isEmpty()) {
      return Result.refused(List.copyOf(refusals));
    }
    Homes homes = draft.homes(needs, names);
    for (Clause clause : draft.clauses()) {
      carried(clause.rule(), columns, homes).ifPresent(refusals::add);
    }
    if (!refusals.isEmpty()) {
      return Result.refused(List.copyOf(refusals));
    }
    Draft lifted = LiftPrivateTests.apply(draft, columns, homes);
    return ConfinePrivateValues.apply(lifted, columns, lifted.homes(needs, names), names);
  }

  /** A stream that is itself an output has no rule to check. */
  private static List<Diagnostic> revealedStreams(List<Directive> directives, Program program) {
    var refusals = new ArrayList<Diagnostic>();
    for (Directive directive : directives) {
      String name = directive.relation();
      for (Column column : program.relation(name).columns()) {
        if (column.role() == Column.Role.PRIVATE) {
          refusals.add(
              Refusals.output(name + "." + column.name(), name, column.name(), directive.span()));
        }
      }
    }
    return refusals;
  }

  /** A relation with a private column exists only at depots, so they must run all its rules. */
  private static Optional<Diagnostic> carried(Rule rule, PrivateColumns columns, Homes homes) {
    String relation = rule.head().relation();
    if (homes.local(rule.body())) {
      return Optional.empty();
    }
    return IntStream.range(0, rule.head().arguments().size())
        .mapToObj(column -> columns.source(relation, column))
        .flatMap(Optional::stream)
        .findFirst()
        .map(source -> Refusals.carried(source, relation, rule.span()));
  }
}
