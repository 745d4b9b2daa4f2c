package dev.tallymark.analyzer;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.need.SteppedRanges;
import dev.tallymark.analyzer.need.Strata;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.rewrite.UnifyEqualVariables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Decides what each point of a program waits for, or refuses the program. */
public final class Analyzer {
  private final Program program;
  private final Needs needs;
  private final List<Literal.Point> points;
  private final Set<String> feedingOutputs;
  private final Set<String> beneathPoints;
  private final List<Analysis.Verdict> verdicts = new ArrayList<>();

  /** Thresholds that must wait, although they could stream. */
  private final Set<Literal.Point> keptWaiting = new HashSet<>();

  private Analyzer(Program written) {
    this(written, Needs::of);
  }

  private Analyzer(Program written, Function<Program, Needs> needsOf) {
    // Needs must be derived from the very rules that are planned, or a point could be taken for
    // decided while its candidates still wait.
    program = UnifyEqualVariables.apply(written);
    needs = needsOf.apply(program);
    points =
        program.rules().stream().flatMap(rule -> Literals.points(rule.body()).stream()).toList();
    beneathPoints = beneath(points);
    feedingOutputs = feedingOutputs(program, needs);
  }

  public static Result<Analysis> analyze(Program program) {
    Result<Analysis> plain = analyzeWithBounds(program);

    return plain
        .value()
        .flatMap(
            it ->
                BoundedMinima.rewrite(
                    it,
                    name -> feedingOutputs(it.program(), it.needs()).contains(name),
                    sooner -> new Analyzer(sooner).run(true).value()))
        .map(sooner -> Result.of(sooner, plain.diagnostics()))
        .orElse(plain);
  }

  /** As the layout wants its minima to wait. */
  public static Result<Analysis> analyze(Program program, Layout layout) {
    return layout.awaitsBounds() ? analyzeWithBounds(program) : analyze(program);
  }

  /** Each minimum that has a bound waits for it. */
  public static Result<Analysis> analyzeWithBounds(Program program) {
    Result<Analysis> result = analyzeByEitherRangeEnds(program).then(Analyzer::withTimelyChanges);
    if (result.value().isPresent() || !LateUnions.areIn(program)) {
      return result;
    }
    // A refusal can point only at what was written.
    Result<Analysis> written = analyzeByEitherRangeEnds(LateUnions.asWritten(program));
    return written.value().isEmpty() ? written : result;
  }

  private static Result<Analysis> withTimelyChanges(Analysis found) {
    return Result.of(found, EarlyChanges.in(found))
        .then(
            accepted ->
                EarlyChanges.heldBack(accepted)
                    .map(Analyzer::analyzeGuarded)
                    .orElseGet(() -> Result.of(accepted, List.of())));
  }

  private static Result<Analysis> analyzeByEitherRangeEnds(Program program) {
    Result<Analysis> result = analyzeOrRewrite(program, !SteppedRanges.areIn(program));
    if (result.value().isPresent() || !SteppedRanges.areIn(program)) {
      return result;
    }
    // A rule may need the longer wait, if its window ends just before its tick.
    Result<Analysis> retried = analyzeOrRewrite(SteppedRanges.endingAtLimits(program), false);
    // Last, so that a program which is deployed with that longer wait keeps its stamps.
    retried = retried.value().isPresent() ? retried : analyzeOrRewrite(program, true);
    return retried.value().isPresent() ? retried : result;
  }

  private static Result<Analysis> analyzeOrRewrite(Program program, boolean holdsReadsBack) {
    var asWritten = new Analyzer(program);
    Result<Analysis> result = asWritten.run(true);
    if (result.value().isPresent()) {
      return result;
    }
    Program rewritten = EarliestByNegation.rewrite(asWritten.program, asWritten.verdicts);
    Analyzer last = rewritten.equals(asWritten.program) ? asWritten : new Analyzer(rewritten);
    Result<Analysis> retried = last.equals(asWritten) ? result : last.run(true);
    if (retried.value().isEmpty() && holdsReadsBack) {
      Program held = new TickRule(last.program, last.needs, last.verdicts).withReadsHeldBack();
      retried = held.equals(last.program) ? retried : new Analyzer(held).run(true);
    }
    return retried.value().isPresent() ? retried : result;
  }

  /**
   * For an accepted program that has been given a start or an end. Its guards can make a need seem
   * earlier than a tick, but it still gives only answers of that program.
   */
  public static Result<Analysis> analyzeGuarded(Program guarded) {
    return new Analyzer(guarded).run(false);
  }

  /**
   * For an accepted program whose rules are rewritten. Its guards and its look-back go by the first
   * analysis, so each point keeps its wait, even where the new rules show that less would do.
   */
  public static Result<Analysis> analyzeRewritten(Analysis first, UnaryOperator<Program> rewrite) {
    var origins = new PointOrigins(first.program());
    var second =
        new Analyzer(
            rewrite.apply(origins.marked()),
            program -> first.needs().carriedTo(program, origins.in(program)));
    var waited = new HashSet<Literal.Point>();
    first.points().stream()
        .filter(Analysis.Waits.class::isInstance)
        .forEach(verdict -> waited.add(verdict.point()));
    // Guards copy a threshold, and only the copy beneath another point waits. It does so anyway.
    first.points().stream()
        .filter(Analysis.Streams.class::isInstance)
        .forEach(verdict -> waited.remove(verdict.point()));
    origins
        .in(second.program)
        .forEach(
            (point, origin) -> {
              if (waited.contains(origin)) {
                second.keptWaiting.add(point);
              }
            });
    return second.run(false);
  }

  private Result<Analysis> run(boolean checksTicks) {
    program.rules().forEach(rule -> judge(rule, rule.body(), true));
    Result<Strata> strata = Strata.of(needs);
    var diagnostics = new ArrayList<>(strata.diagnostics());
    diagnostics.addAll(
        UnboundedNeeds.find(program, needs, verdicts, !strata.diagnostics().isEmpty()));
    if (checksTicks) {
      diagnostics.addAll(new TickRule(program, needs, verdicts).check());
    }
    // One written rule may have become several, and each would report the same place.
    var places = new HashSet<List<Object>>();
    diagnostics.removeIf(
        each -> !places.add(List.of(each.code(), each.labels().getFirst().span())));
    diagnostics.sort(Comparator.comparingInt(each -> each.labels().getFirst().span().start()));
    return strata
        .value()
        .map(
            order ->
                Result.of(
                    new Analysis(program, needs, order, List.copyOf(verdicts), Optional.empty()),
                    diagnostics))
        .orElseGet(() -> Result.refused(diagnostics));
  }

  private void judge(Rule rule, List<Literal> body, boolean outermost) {
    for (Literal literal : body) {
      if (!(literal instanceof Literal.Point point)) {
        continue;
      }
      Optional<Threshold> threshold =
          outermost && point instanceof Literal.Aggregate aggregate
              ? Threshold.of(aggregate, rule, needs.ranges())
              : Optional.empty();
      if (needs.timeless(point)) {
        verdicts.add(new Analysis.Timeless(rule, point));
      } else if (threshold.isPresent()
          && !keptWaiting.contains(point)
          && (feedingOutputs.contains(rule.head().relation()) || !beneathAnother(rule, point))) {
        verdicts.add(new Analysis.Streams(rule, threshold.get()));
        judge(rule, point.body(), false);
      } else {
        verdicts.add(new Analysis.Waits(rule, point, needs.need(point)));
      }
    }
  }

  /** The relations from which a tuple can reach a subscriber without passing a point that waits. */
  private static Set<String> feedingOutputs(Program program, Needs needs) {
    var found = new HashSet<>(program.outputs());
    var queue = new ArrayDeque<>(program.outputs());
    while (!queue.isEmpty()) {
      for (Rule rule : needs.dependencies().rules(queue.remove())) {
        var read = new ArrayList<>(rule.body());
        for (Literal literal : rule.body()) {
          if (literal instanceof Literal.Aggregate aggregate
              && Threshold.of(aggregate, rule, needs.ranges()).isPresent()) {
            read.addAll(aggregate.body());
          }
        }
        for (Literal literal : read) {
          if (literal instanceof Literal.Atom atom && found.add(atom.relation())) {
            queue.add(atom.relation());
          }
        }
      }
    }
    return found;
  }

  /** A threshold that only another point reads may as well wait with it, which costs less. */
  private boolean beneathAnother(Rule rule, Literal.Point point) {
    String head = rule.head().relation();
    if (!beneathPoints.contains(head)) {
      return false;
    }
    Dependencies dependencies = needs.dependencies();
    boolean recursive =
        dependencies.recursive(dependencies.components().get(dependencies.componentOf(head)));
    return !recursive
        || beneath(points.stream().filter(other -> !other.equals(point)).toList()).contains(head);
  }

  private Set<String> beneath(List<Literal.Point> above) {
    List<String> read = Literals.atoms(above).stream().map(Literal.Atom::relation).toList();
    return needs.dependencies().beneath(read, needs::timeless);
  }
}
