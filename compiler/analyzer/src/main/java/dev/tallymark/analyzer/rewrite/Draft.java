package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.need.Needs;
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

  /** The point that the analyst wrote, however often it has been rewritten since. */
  public Literal.Point asWritten(Literal.Point point) {
    Literal.Point before = written.get(point);
    return before == null ? point : asWritten(before);
  }

  /** {@code needs} is that of the program as it was written. */
  public Homes homes(Needs needs, Namespace names) {
    return Homes.of(program(names), point -> needs.need(asWritten(point)));
  }

  public Program program(Namespace names) {
    return names.program(
        Stream.concat(clauses.stream().map(Clause::rule), ranks.stream().map(Steps::asRule))
            .toList());
  }
}
