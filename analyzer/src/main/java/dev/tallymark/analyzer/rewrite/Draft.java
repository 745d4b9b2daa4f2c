package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A program between rewrites, before its rules are split into steps.
 *
 * @param written for each point whose body was rewritten, the point as it was. Needs are always
 *     derived from the analyst's program, so that no rewrite changes what an answer waits for.
 */
public record Draft(
    List<Clause> clauses, List<Step.Rank> ranks, Map<Literal.Point, Literal.Point> written) {

  public Program program(Namespace names) {
    return names.program(
        Stream.concat(clauses.stream().map(Clause::rule), ranks.stream().map(Steps::asRule))
            .toList());
  }
}
