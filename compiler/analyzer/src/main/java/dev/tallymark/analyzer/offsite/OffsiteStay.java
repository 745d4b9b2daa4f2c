package dev.tallymark.analyzer.offsite;

import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * The longest time for which the shards keep a row with a value of a single fact of a stream,
 * counted in event time from the fact's clock. Answers are not counted: they have a retention of
 * their own.
 *
 * @param millis {@link Order#UNBOUNDED} if no constant bounds it
 * @param table the one that keeps its rows longest
 * @param place a rule that makes it do so
 */
public record OffsiteStay(Relation stream, long millis, String table, Span place) {

  /** Many scanners count whole seconds, so a narrower bucket can be the fact's own time. */
  private static final long LEAST_ROUNDING_MILLIS = 60_000;

  /** Empty if no such row leaves a depot, but for answers. */
  public static Optional<OffsiteStay> of(Plan plan, Relation stream) {
    var columns = new FactColumns(plan, stream, LEAST_ROUNDING_MILLIS);
    var carried = new CarriedValues(plan, stream, columns);
    return longest(
        plan,
        stream,
        columns,
        (row, waits) -> Math.max(columns.lag(row, waits), carried.lag(row, waits)));
  }

  /** How long after a fact's clock all these waits of a row are met, at most. */
  private interface Lag {
    long of(Atom row, List<Wait> waits);
  }

  /** The same, counted from the latest fact behind each row, and with any bucket as rounded. */
  private static Optional<OffsiteStay> ofRows(Plan plan, Relation stream) {
    var columns = new FactColumns(plan, stream, 1);
    return longest(plan, stream, columns, columns::lag);
  }

  private static Optional<OffsiteStay> longest(
      Plan plan, Relation stream, FactColumns columns, Lag lag) {
    return plan.stages().stream()
        .skip(1)
        .flatMap(stage -> in(stage, plan, stream, columns, lag).stream())
        .max(Comparator.comparingLong(OffsiteStay::millis));
  }

  public static OptionalLong limitOf(Relation stream) {
    return ((Relation.Stream) stream.kind()).offsite();
  }

  /** Refuses a plan that would keep rows for longer than their stream's {@code offsite} allows. */
  public static Result<Plan> check(Plan plan) {
    return Result.of(plan, tooLong(plan, OffsiteStay::ofRows).map(OffsiteStay::refusal).toList());
  }

  /**
   * For a plan that has passed {@link #check}: where a recursion or a narrow bucket keeps a value
   * for too long.
   */
  public static List<Diagnostic> ofKeptValues(Plan plan) {
    return tooLong(plan, OffsiteStay::of).map(OffsiteStay::refusalOfKeptValue).toList();
  }

  private static Stream<OffsiteStay> tooLong(
      Plan plan, BiFunction<Plan, Relation, Optional<OffsiteStay>> measure) {
    return plan.schema().streams().stream()
        .filter(stream -> limitOf(stream).isPresent() && plan.streams().contains(stream.name()))
        .flatMap(stream -> measure.apply(plan, stream).stream())
        .filter(stay -> stay.millis > limitOf(stay.stream).getAsLong());
  }

  private static List<OffsiteStay> in(
      Stage stage, Plan plan, Relation stream, FactColumns columns, Lag lag) {
    List<Step> steps = stage.strata().stream().flatMap(List::stream).toList();
    var readers = new HashMap<String, Span>();
    steps.forEach(
        step ->
            Steps.atoms(step).forEach(atom -> readers.put(atom.relation(), step.head().span())));
    var windows = new HashMap<String, Long>();
    ArrangedReads.of(plan.schema(), stage)
        .forEach(read -> windows.put(read.relation(), read.windowMillis()));
    var stays = new ArrayList<OffsiteStay>();
    for (Table table : stage.tables()) {
      String name = table.relation().name();
      if (!columns.hasSingleFacts(name)
          || isRecomputed(name, stage)
          || (isAnswered(name, stage) && !readers.containsKey(name))) {
        continue;
      }
      var row = new Atom(name, List.copyOf(table.row()), table.relation().span());
      long millis =
          windows.get(name) instanceof Long window
              ? window
              : Math.max(lag.of(row, table.complete()), lag.of(row, table.spent()));
      stays.add(new OffsiteStay(stream, millis, name, readers.getOrDefault(name, row.span())));
    }
    for (Step step : steps) {
      if (step instanceof Step.Decide(_, Atom candidate, var point, _, var need, _)
          && columns.hasSingleFacts(candidate.relation())) {
        long millis = lag.of(candidate, need);
        stays.add(new OffsiteStay(stream, millis, candidate.relation(), point.span()));
      }
    }
    // Of equal stays the first counts, and a point says most about the cause.
    return stays.reversed();
  }

  private static boolean isRecomputed(String table, Stage stage) {
    return stage.compactions().stream()
        .anyMatch(
            one -> one instanceof Compaction.Recomputed some && some.tables().contains(table));
  }

  private static boolean isAnswered(String table, Stage stage) {
    return stage.sends().stream()
        .anyMatch(send -> send instanceof Send.Answer && send.relation().equals(table));
  }

  private Diagnostic refusalOfKeptValue() {
    return refusal()
        .note(
            "a recursion hands a value of an earlier fact on from row to row, or a value that is computed from its time, such as a median or a `bucket` of under 1m, keeps that")
        .help(
            ("keep that fact's time beside the value and bound the whole recursion by it, as in `u <="
                    + " first + %s`, or round that time with a `bucket` of at least 1m")
                .formatted(Printer.duration(limitOf(stream).getAsLong())));
  }

  private Diagnostic refusal() {
    String limit = Printer.duration(limitOf(stream).getAsLong());
    boolean bounded = millis != Order.UNBOUNDED;
    return Diagnostic.error(
            "offsite-limit",
            "rows for single facts of `%s` would be kept away from their depot %s"
                .formatted(
                    stream.name(), bounded ? "for " + Printer.duration(millis) : "without a bound"),
            place,
            "this needs the rows of `%s` for that long".formatted(table))
        .note("the schema allows at most %s, by `offsite %s`".formatted(limit, limit))
        .help(
            bounded
                ? "shorten its windows, or give the atoms the same owner so that one depot does"
                    + " the work, as in `scan{depot: d}, scan{depot: d}`"
                : "keep the fact's time in every relation, and join rows only within a bounded time"
                    + " of each other, as in `t < u, u <= t + %s`".formatted(limit));
  }
}
