package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Threshold;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.UnifyEqualVariables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Rewrites a question to be as of a time. Every clock ends there, which settles the points that
 * have no bound. A point with a later bound of its own holds for nothing, so neither a caller nor
 * another point takes a parcel for missing before its time.
 */
public final class AsOf {
  private final Program program;
  private final Needs needs;
  private final long time;
  private final boolean minimaEndEarly;
  private final StampTests tests = new StampTests("as of");

  /**
   * @param minimaEndEarly whether a minimum waits only for what could be less. An analysis has
   *     already made negations of those that do.
   */
  AsOf(Program rules, long time, boolean minimaEndEarly) {
    program = UnifyEqualVariables.apply(rules);
    needs = Needs.of(program);
    this.time = Math.clamp(time, -LookBack.LAST_CLOCK - 1, LookBack.LAST_CLOCK);
    this.minimaEndEarly = minimaEndEarly;
  }

  /** If not, its answers as of a time are those that are final by then. */
  public static boolean changes(Program rules) {
    var asOf = new AsOf(rules, 0, true);
    return Analyzer.analyze(rules).value().isEmpty()
        || asOf.program.rules().stream()
            .anyMatch(
                rule ->
                    rule.body().stream()
                        .anyMatch(
                            one ->
                                one instanceof Literal.Point point
                                    && !asOf.streams(rule, point)
                                    && asOf.isUnbounded(point)));
  }

  public static Program apply(Program rules, long time) {
    return new AsOf(rules, time, true).decided();
  }

  Program program() {
    return program;
  }

  Term time() {
    return new Term.Numeric(time, Type.TIME);
  }

  Program decided() {
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> new Rule(rule.head(), ended(guarded(rule, rule.body())), rule.span()))
            .toList();
    return new Program(
        program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  private List<Literal> guarded(Rule rule, List<Literal> body) {
    var guarded = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Point point) {
        guarded.add(withGuardsInside(rule, point));
        ownBounds(rule, point)
            .forEach(wait -> guarded.add(tests.noLater(wait, known(point), time)));
      } else {
        guarded.add(literal);
      }
    }
    return guarded;
  }

  /** A point's own bounds cover those of the points inside it, if it has all of them. */
  Literal.Point withGuardsInside(Rule rule, Literal.Point point) {
    return streams(rule, point) || isUnbounded(point)
        ? Points.with(point, guarded(rule, point.body()))
        : point;
  }

  /** The same body, which reads no later fact or tick. */
  List<Literal> ended(List<Literal> body) {
    var ended = new LinkedHashSet<Literal>();
    for (Literal literal : body) {
      switch (literal) {
        case Literal.Point point -> ended.add(Points.with(point, ended(point.body())));
        case Literal.Atom atom -> ended.addAll(ended(atom));
        default -> ended.add(literal);
      }
    }
    return List.copyOf(ended);
  }

  private List<Literal> ended(Literal.Atom atom) {
    // A late fact's own time is no later than its stamp. A refusal reads the rules without those.
    Relation relation = program.relations().get(LateUnions.withoutLateFacts(atom).relation());
    int column = relation == null ? -1 : LookBackAnalysis.clockOf(relation);
    if (column < 0) {
      return List.of(atom);
    }
    var arguments = new ArrayList<>(atom.arguments());
    Term clock = arguments.get(column);
    if (clock instanceof Term.Numeric(long later, _) && later > time) {
      // The test fails anyway, but a need would still go by the constant.
      arguments.set(column, time());
    }
    return List.of(
        new Literal.Atom(atom.relation(), List.copyOf(arguments), atom.span()),
        Literals.compare(Literal.Operator.LESS_OR_EQUAL, clock, time()));
  }

  /** The waits of a point that the rules bound. They name only {@link #known} variables. */
  List<Wait> ownBounds(Rule rule, Literal.Point point) {
    if (needs.timeless(point) || streams(rule, point)) {
      return List.of();
    }
    if (isUnbounded(point)) {
      // A need with no bound hides a bounded one of the same stream.
      List<Literal> conditions = point.body().stream().filter(needs::timeless).toList();
      return point.body().stream()
          .filter(one -> one instanceof Literal.Atom && !needs.timeless(one))
          .map(atom -> Literals.concat(List.of(atom), conditions))
          .flatMap(body -> needs.settle(body, Set.copyOf(point.outer())).stream())
          .filter(wait -> !wait.through().isEmpty())
          .toList();
    }
    if (point instanceof Literal.Aggregate least && endsEarly(least)) {
      Literal less =
          Literals.compare(Literal.Operator.LESS, least.target().orElseThrow(), least.result());
      return needs.settle(Literals.concat(least.body(), List.of(less)), known(least));
    }
    return needs.need(point);
  }

  Set<Variable> known(Literal.Point point) {
    var known = new LinkedHashSet<>(point.outer());
    if (point instanceof Literal.Aggregate least && endsEarly(least)) {
      known.add(least.result());
    }
    return known;
  }

  boolean streams(Rule rule, Literal.Point point) {
    return point instanceof Literal.Aggregate aggregate
        && rule.body().contains(aggregate)
        && Threshold.of(aggregate, rule, needs.ranges()).isPresent();
  }

  boolean isUnbounded(Literal.Point point) {
    return needs.need(point).stream().anyMatch(wait -> wait.through().isEmpty());
  }

  private boolean endsEarly(Literal.Aggregate aggregate) {
    return minimaEndEarly
        && aggregate.fold() == Literal.Fold.MIN
        && Linear.isInteger(aggregate.result().type());
  }
}
