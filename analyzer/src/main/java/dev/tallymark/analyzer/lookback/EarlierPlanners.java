package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Planner;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.bound.PartialCalls;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells the runs that the planners of earlier builds could get wrong. */
public final class EarlierPlanners {
  private EarlierPlanners() {}

  /**
   * They had no guards for a start and wrong ones for an end. They trusted waits with no value, and
   * made equal variables one only after they had derived the waits.
   */
  public static boolean mayHaveErred(Program written, Analysis analysis, StartPoint startPoint) {
    boolean isCut = startPoint.start() != Time.NEVER || startPoint.scope().until() != Time.FOR_EVER;
    return written.rules().stream()
            .anyMatch(rule -> hasUnusualTimes(rule, EarlierPlanners::mayHaveNoValue))
        || (isCut && !ExactStamps.holdFor(analysis));
  }

  /**
   * Whether a stored plan may give false answers, or omit some that were not final at its start.
   * False if this build makes no plan to hold it against.
   */
  public static boolean mayBeUnsafe(
      Program written, Plan stored, Layout layout, StartPoint startPoint) {
    RunScope scope = startPoint.scope();
    if (!scope.predecessors().isEmpty()
        || hasGuards(stored, startPoint)
        || !(Analyzer.analyze(ScopedProgram.of(written, scope)).value().orElse(null)
            instanceof Analysis analysis)) {
      // Handovers and guards came with the fixes of those faults.
      return false;
    }
    return (scope.until() != Time.FOR_EVER && mayEndWrongly(analysis))
        || (written.rules().stream()
                .anyMatch(rule -> hasUnusualTimes(rule, EarlierPlanners::isPartialNumber))
            && Analyzer.analyzeGuarded(RestrictedProgram.of(analysis, startPoint).program())
                .then(restricted -> Planner.plan(restricted, layout))
                .value()
                .filter(own -> lacksAWaitOf(own, stored))
                .isPresent());
  }

  /** Whether the stored plan has each table and each wait of this build's plan for the same run. */
  public static boolean waitsAsLong(Plan stored, Plan own) {
    List<String> names = tablesOf(stored).map(table -> table.relation().name()).toList();
    return tablesOf(own).allMatch(table -> names.contains(table.relation().name()))
        && !lacksAWaitOf(own, stored);
  }

  private static boolean hasGuards(Plan plan, StartPoint startPoint) {
    return stepsOf(plan)
        .flatMap(step -> Steps.asRule(step).body().stream())
        .anyMatch(
            literal ->
                literal instanceof Literal.Comparison(_, Term.Call time, Term.Numeric limit, _)
                    && (time.functor() == Functor.WAIT_TIME || time.functor() == Functor.WRAPPING)
                    && (limit.bits() == startPoint.start()
                        || limit.bits() == startPoint.scope().until()));
  }

  /** The old guards of an end lost the rows whose wait names no depot or has no time. */
  private static boolean mayEndWrongly(Analysis analysis) {
    return !ExactStamps.holdFor(analysis)
        && analysis.points().stream()
            .anyMatch(
                verdict ->
                    verdict instanceof Analysis.Waits waits
                        && waits.need().stream()
                            .anyMatch(wait -> mayAskForNothing(wait, waits.point())));
  }

  /** The stored plan may then decide or forget something before all its facts have come. */
  private static boolean lacksAWaitOf(Plan own, Plan stored) {
    var unmatched =
        new ArrayList<>(shapesOf(decisionsOf(stored).flatMap(one -> one.need().stream())));
    var namesakes = new HashMap<String, Set<String>>();
    tablesOf(stored)
        .forEach(
            table ->
                namesakes
                    .computeIfAbsent(table.relation().name(), _ -> new HashSet<>())
                    .addAll(shapesOf(table.complete(), table.spent())));
    return !shapesOf(
                decisionsOf(own)
                    .flatMap(one -> asEarlier(one.need(), one.point().outer()).stream()))
            .stream()
            .allMatch(unmatched::remove)
        || tablesOf(own)
            .anyMatch(
                table ->
                    namesakes.get(table.relation().name()) instanceof Set<String> shapes
                        && !shapes.containsAll(
                            shapesOf(
                                asEarlier(table.complete(), table.row()),
                                asEarlier(table.spent(), table.row()))));
  }

  /**
   * Earlier builds awaited every depot where this one awaits those of a whole table, and so had no
   * use for another wait that is no longer. Of two that cover each other, one is kept.
   */
  private static List<Wait> asEarlier(List<Wait> waits, List<Term.Variable> given) {
    var kept = new ArrayList<>(waits);
    for (int i = kept.size() - 1; i >= 0; i--) {
      Wait wait = kept.remove(i);
      if (kept.stream().noneMatch(other -> wasCoveredBy(wait, other, given))) {
        kept.add(i, wait);
      }
    }
    return kept;
  }

  private static boolean wasCoveredBy(Wait wait, Wait other, List<Term.Variable> given) {
    return wait instanceof Wait.Close close
        && other instanceof Wait.Close(String stream, Wait.Group group, List<Term> times)
        && stream.equals(close.stream())
        && Wait.Group.isWholeTable(group.body(), given::contains)
        && times.stream()
            .allMatch(high -> close.through().stream().anyMatch(low -> isNoLater(low, high)));
  }

  private static boolean isNoLater(Term low, Term high) {
    return !mayHaveNoValue(low)
        && !mayHaveNoValue(high)
        && Order.atMost(Linear.of(low), Linear.of(high));
  }

  private static boolean mayAskForNothing(Wait wait, Literal.Point point) {
    return !AwaitedDepots.bodyOf(wait, point.outer()).isEmpty()
        || wait.through().stream().anyMatch(EarlierPlanners::mayHaveNoValue);
  }

  private static Stream<Step> stepsOf(Plan plan) {
    return plan.stages().stream().flatMap(stage -> stage.strata().stream()).flatMap(List::stream);
  }

  private static Stream<Step.Decide> decisionsOf(Plan plan) {
    return stepsOf(plan).filter(Step.Decide.class::isInstance).map(Step.Decide.class::cast);
  }

  private static Stream<Table> tablesOf(Plan plan) {
    return plan.stages().stream().flatMap(stage -> stage.tables().stream());
  }

  private static List<String> shapesOf(List<Wait> complete, List<Wait> spent) {
    return Stream.concat(
            complete.stream().map(wait -> shapeOf(wait, wait.through())),
            spent.stream().map(wait -> "spent " + shapeOf(wait, wait.through())))
        .toList();
  }

  /** The builds may call the variables of a rule differently. */
  private static List<String> shapesOf(Stream<Wait> needs) {
    var nameless = Substitution.by(variable -> new Term.Variable("_", variable.type()));
    return needs.map(wait -> shapeOf(wait, nameless.terms(wait.through()))).toList();
  }

  /**
   * No fault was about which depots are awaited, or about a constant, such as the old guards of an
   * end added.
   */
  private static String shapeOf(Wait wait, List<Term> times) {
    return (wait instanceof Wait.Close close ? close.stream() : "")
        + times.stream()
            .filter(time -> !(time instanceof Term.Numeric))
            .map(Printer::print)
            .sorted()
            .toList();
  }

  private static boolean hasUnusualTimes(Rule rule, Predicate<Term> isUnusual) {
    var literals = new ArrayList<>(rule.body());
    Literals.points(rule.body()).forEach(point -> literals.addAll(point.body()));
    var terms = new ArrayList<Term>(rule.head().arguments());
    for (Literal literal : literals) {
      if (literal instanceof Literal.Comparison comparison) {
        if (comparison.operator() == Literal.Operator.EQUAL
            && comparison.left() instanceof Term.Variable
            && comparison.right() instanceof Term.Variable) {
          return true;
        }
        terms.add(comparison.left());
        terms.add(comparison.right());
      } else if (literal instanceof Literal.Atom atom) {
        terms.addAll(atom.arguments());
      } else if (literal instanceof Literal.Range range) {
        terms.add(range.from());
        terms.add(range.to());
      } else if (literal instanceof Literal.Aggregate aggregate) {
        aggregate.target().ifPresent(terms::add);
      }
    }
    return terms.stream().anyMatch(isUnusual);
  }

  private static boolean isPartialNumber(Term term) {
    return Linear.isInteger(term.type()) && mayHaveNoValue(term);
  }

  private static boolean mayHaveNoValue(Term term) {
    return Linear.isInteger(term.type())
        ? PartialCalls.areIn(Linear.of(term))
        : term instanceof Term.Call;
  }
}
