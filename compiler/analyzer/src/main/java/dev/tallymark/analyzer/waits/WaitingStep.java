package dev.tallymark.analyzer.waits;

import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.waits.PlanWays.Placed;
import dev.tallymark.analyzer.waits.PlanWays.Ways;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * A step whose candidates rest on facts, and how to tell those of old facts from the others.
 *
 * @param clockColumn present if each candidate shows the clock of its one fact
 * @param tellsItsAge whether that column, or else its stamp, has that clock. If not, any may be
 *     old.
 * @param longestMillis for how long after that clock a candidate can wait
 * @param model the position among the plan's waiting steps of the one whose candidates these are.
 *     That is another only for {@linkplain TakeOver those that it has taken over}.
 * @param crossesStages whether its candidates have passed a wait in another stage
 * @param trails whether they have passed a wait that ends no sooner than this one. It then holds no
 *     open wait of its own, only rows that the old version is about to give.
 */
public record WaitingStep(
    int stage,
    Step.Decide step,
    OptionalInt clockColumn,
    boolean tellsItsAge,
    long longestMillis,
    int model,
    boolean crossesStages,
    boolean trails) {
  /** Begins the name of each relation that a take-over adds. Its model's position follows. */
  static final String TAKEN = "taken over/";

  /** Those that a take-over adds come last, so the others keep their positions. */
  public static List<WaitingStep> in(Plan plan) {
    return in(new PlanWays(plan));
  }

  static List<WaitingStep> in(PlanWays plan) {
    var own = new ArrayList<WaitingStep>();
    var taken = new ArrayList<Placed>();
    for (Placed placed : plan.steps()) {
      if (placed.step() instanceof Step.Decide step && !step.need().isEmpty()) {
        if (step.candidate().relation().startsWith(TAKEN)) {
          taken.add(placed);
        } else {
          of(placed.stage(), step, own.size(), plan).ifPresent(own::add);
        }
      }
    }
    for (Placed placed : taken) {
      var step = (Step.Decide) placed.step();
      int model = Integer.parseInt(step.candidate().relation().split("/", -1)[1]);
      own.add(
          new WaitingStep(
              placed.stage(),
              step,
              OptionalInt.empty(),
              false,
              RetentionLag.UNBOUNDED,
              model,
              false,
              false));
    }
    return List.copyOf(own);
  }

  /** Without those that a take-over has added. */
  static List<WaitingStep> ownIn(PlanWays plan) {
    return in(plan).stream().filter(step -> !step.isTakenOver()).toList();
  }

  private boolean isTakenOver() {
    return step.candidate().relation().startsWith(TAKEN);
  }

  /** The candidates of facts before {@code first} are among those from before this time. */
  public long oldBefore(long first) {
    return trails ? Time.NEVER : tellsItsAge ? first : Time.FOR_EVER;
  }

  private static long longestMillis(Step.Decide step, FactWay way) {
    List<Term> row = step.candidate().arguments();
    Substitution overFact =
        Substitution.by(one -> way.overColumns(way.row().get(row.indexOf(one))));
    return step.need().stream()
        .mapToLong(
            wait ->
                overFact.terms(wait.through()).stream()
                    .mapToLong(time -> Order.excess(Linear.of(time), Linear.of(way.clock())))
                    .min()
                    .orElse(Order.UNBOUNDED))
        .max()
        .orElseThrow();
  }

  private static Optional<WaitingStep> of(int stage, Step.Decide step, int at, PlanWays plan) {
    Optional<Ways> ways = plan.ofCandidates(step);
    List<FactWay> each = ways.map(Ways::each).orElse(List.of());
    if (ways.isPresent() && each.isEmpty()) {
      return Optional.empty();
    }
    List<Integer> columns =
        each.stream().map(way -> way.row().indexOf(way.clock())).distinct().toList();
    boolean showsClock = columns.size() == 1 && columns.getFirst() >= 0;
    boolean followsAWait =
        plan.beneath(List.of(step.candidate().relation())).stream()
            .flatMap(relation -> plan.deriving(relation).stream())
            .anyMatch(Step.Decide.class::isInstance);
    return Optional.of(
        new WaitingStep(
            stage,
            step,
            showsClock ? OptionalInt.of(columns.getFirst()) : OptionalInt.empty(),
            showsClock
                || (!followsAWait
                    && each.stream().allMatch(way -> !way.isLate() && way.waitsIn().isEmpty())),
            each.stream()
                .mapToLong(way -> longestMillis(step, way))
                .max()
                .orElse(RetentionLag.UNBOUNDED),
            at,
            each.stream().flatMap(way -> way.waitsIn().stream()).anyMatch(one -> one != stage),
            plan.trails(step)));
  }
}
