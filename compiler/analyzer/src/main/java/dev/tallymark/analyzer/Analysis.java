package dev.tallymark.analyzer;

import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.need.Strata;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A program whose every answer can become final, and what each of its points waits for.
 *
 * @param points in the order of the rules. A point inside a waiting point is part of that one.
 * @param withBoundsAwaited present if some minimum waits for less than its bound. It is of the same
 *     rules, in which each waits for its bound.
 */
public record Analysis(
    Program program,
    Needs needs,
    Strata strata,
    List<Verdict> points,
    Optional<Analysis> withBoundsAwaited) {
  Analysis withEarlyMinima(Analysis plain) {
    return new Analysis(program, needs, strata, points, Optional.of(plain));
  }

  public boolean earlyMinima() {
    return withBoundsAwaited.isPresent();
  }

  /** What one point does. */
  public sealed interface Verdict {
    Rule rule();

    Literal.Point point();
  }

  /** It reads only relations that never change. */
  public record Timeless(Rule rule, Literal.Point point) implements Verdict {}

  /** It is a threshold beneath no other point. Points inside it have verdicts of their own. */
  public record Streams(Rule rule, Threshold threshold) implements Verdict {
    @Override
    public Literal.Point point() {
      return threshold.aggregate();
    }
  }

  public record Waits(Rule rule, Literal.Point point, List<Wait> need) implements Verdict {}

  /** The aggregates of this rule that stream. */
  public List<Threshold> thresholds(Rule rule) {
    return points.stream()
        .flatMap(
            verdict ->
                verdict instanceof Streams streams && streams.rule().equals(rule)
                    ? Stream.of(streams.threshold())
                    : Stream.empty())
        .toList();
  }
}
