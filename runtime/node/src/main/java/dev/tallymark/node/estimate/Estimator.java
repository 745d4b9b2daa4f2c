package dev.tallymark.node.estimate;

import static dev.tallymark.node.estimate.InputStatistics.DAY_MILLIS;
import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.NumberFacts;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.fleet.Genesis;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Estimates a plan's state as each table's rows a day, times how long it keeps a row. A refusal
 * goes by the rows that can be counted on, since refusing a program that would fit is the worse
 * mistake.
 */
public final class Estimator {
  private static final double FOR_EVER = Double.POSITIVE_INFINITY;

  private enum Place {
    DEPOT,
    SHARDS,
    ARRANGEMENT
  }

  /**
   * {@code group} is the same for rows that are held once, however many tables name them. A {@code
   * result} is kept only to tell a repeat.
   */
  private record Kept(
      String relation,
      String group,
      Place place,
      OptionalInt home,
      RowRate rate,
      double days,
      boolean result) {}

  private final Genesis genesis;
  private final FleetProfile fleet;
  private final CostConstants costs;
  private final Plan plan;
  private final InputStatistics inputs;
  private final PlanRates rates;
  private final List<Kept> kept = new ArrayList<>();
  private final Map<String, Double> factsToRead = new LinkedHashMap<>();

  /** Only a few tuples of each group of these relations are derived. */
  private final Set<String> summarized = new HashSet<>();

  /** How many days after its own time a relation's row is derived, having waited for a need. */
  private final Map<String, Double> derivedAfter = new TreeMap<>();

  /** How many days of traffic the look-back holds, in the stream where that is most. */
  private double historyDays;

  private Estimator(Genesis genesis, FleetProfile fleet, CostConstants costs, Plan plan) {
    this.genesis = genesis;
    this.fleet = fleet;
    this.costs = costs;
    this.plan = plan;
    inputs = new InputStatistics(genesis, fleet);
    rates = new PlanRates(plan, inputs, costs);
  }

  public static Estimate estimate(
      Genesis genesis, FleetProfile fleet, CostConstants costs, Plan plan, LookBack lookBack) {
    return of(genesis, fleet, costs, plan, lookBack).result();
  }

  /**
   * The bytes that it is likely to need in each arrangement, by a name that is the same for all its
   * readers.
   */
  static Map<String, Double> arranged(
      Genesis genesis, FleetProfile fleet, CostConstants costs, Plan plan, LookBack lookBack) {
    Estimator estimator = of(genesis, fleet, costs, plan, lookBack);
    return estimator.byGroup(
        Place.ARRANGEMENT, one -> estimator.bytes(one, one.rate.likely(), estimator.historyDays));
  }

  private static Estimator of(
      Genesis genesis, FleetProfile fleet, CostConstants costs, Plan plan, LookBack lookBack) {
    var estimator = new Estimator(genesis, fleet, costs, NumberFacts.asItRuns(plan));
    estimator.findHistory(lookBack);
    plan.stages()
        .forEach(stage -> stage.strata().forEach(steps -> steps.forEach(estimator::noteDelay)));
    for (int stage = 0; stage < plan.stages().size(); stage++) {
      estimator.findState(
          estimator.plan.stages().get(stage), stage == 0 ? Place.DEPOT : Place.SHARDS);
    }
    return estimator;
  }

  private void findHistory(LookBack lookBack) {
    for (Relation stream : genesis.schema().streams()) {
      if (lookBack.readsFrom().get(stream.name()) instanceof Long from) {
        inputs
            .storedFrom(stream.name(), lookBack.earliest())
            .forEach((depot, facts) -> factsToRead.merge(depot, facts, Double::sum));
        double perDay = inputs.rateOf(stream, Optional.empty()).likely();
        double used = sum(inputs.storedFrom(stream.name(), from));
        historyDays = Math.max(historyDays, perDay == 0 ? 0 : used / perDay);
      }
    }
  }

  private void noteDelay(Step step) {
    double days = step instanceof Step.Decide decide ? days(decide.need()) : 0;
    for (Literal.Atom atom : Steps.atoms(step)) {
      days = Math.max(days, derivedAfter.getOrDefault(atom.relation(), 0.0));
    }
    derivedAfter.merge(step.head().relation(), days == FOR_EVER ? 0 : days, Math::max);
  }

  private void findState(Stage stage, Place place) {
    if (stage.stateless()) {
      return;
    }
    List<Step> steps = stage.strata().stream().flatMap(List::stream).toList();
    Map<String, Table> tables =
        stage.tables().stream().collect(Collectors.toMap(t -> t.relation().name(), t -> t));
    // A count that is folded from an arrangement needs a window of rows there, and none of its own.
    Set<String> folded = new HashSet<>();
    for (ArrangedRead read : ArrangedReads.of(genesis.schema(), stage)) {
      read.summary().ifPresent(summary -> summarized.add(summary.relation()));
      if (read.count().isPresent()) {
        read.count().get().replaced().forEach(step -> folded.add(step.head().relation()));
        keep(
            requireNonNull(tables.get(read.relation())),
            place,
            read.windowMillis() / DAY_MILLIS,
            1,
            false,
            false);
      }
    }
    Set<String> reduced = new HashSet<>();
    for (Step step : steps) {
      if (step instanceof Step.Rank
          || (step instanceof Step.Decide decide && decide.point() instanceof Literal.Aggregate)) {
        Steps.atoms(step).forEach(atom -> reduced.add(atom.relation()));
      }
    }
    Set<String> capped = new HashSet<>(summarized);
    for (Compaction compaction : stage.compactions()) {
      switch (compaction) {
        case Compaction.Summarized _, Compaction.Purged _ -> {}
        case Compaction.Recent recent -> capped.add(recent.relation());
        case Compaction.Superseded superseded -> reduced.add(superseded.relation());
        case Compaction.Recomputed recomputed -> capped.addAll(recomputed.tables());
      }
    }

    for (Table table : stage.tables()) {
      String name = table.relation().name();
      // Rows that are only passed on are kept just to know a repeat, and only where they are
      // derived.
      boolean derived = !table.received() && table.relation().kind() instanceof Relation.Derived;
      if (!table.complete().isEmpty()
          && !capped.contains(name)
          && !folded.contains(name)
          && (derived || !table.spent().isEmpty())) {
        // The engine may fold, supersede or filter some tables as their rows come.
        boolean sure =
            !reduced.contains(name) && table.relation().kind() instanceof Relation.Derived;
        keep(
            table,
            place,
            Math.max(days(table.complete()), days(table.spent())),
            1,
            sure,
            table.spent().isEmpty());
      }
    }

    for (Step step : steps) {
      // Candidates that come from an arrangement stay there until their need is nearly met.
      if (step instanceof Step.Decide decide
          && tables.get(decide.candidate().relation()) instanceof Table candidates
          && Steps.atoms(step).stream()
              .noneMatch(
                  atom ->
                      tables.get(atom.relation()) instanceof Table read
                          && read.arranged().isPresent())) {
        double share = decide.cancelsAtOnce() ? costs.survivingCandidates() : 1;
        keep(candidates, place, days(decide.need()), share, false, false);
      }
    }
  }

  private void keep(
      Table table, Place place, double until, double share, boolean sure, boolean result) {
    Relation relation = table.relation();
    double days = Math.max(0, until - derivedAfter.getOrDefault(relation.name(), 0.0));
    Optional<RowRate> known =
        relation.kind() instanceof Relation.Stream
            ? Optional.of(inputs.rateOf(relation, Optional.empty()))
            : rates.of(relation.name());
    known.ifPresent(
        rate -> {
          Optional<String> arrangement = arrangementOf(table);
          OptionalInt home =
              table.arranged().map(ArrangementSpec::home).orElse(OptionalInt.empty());
          double least = sure ? rate.least() : 0;
          var part = new RowRate(rate.likely() * share, least, rate.depotShare(), rate.columns());
          kept.add(
              arrangement.isPresent()
                  ? new Kept(
                      relation.name(),
                      arrangement.get(),
                      Place.ARRANGEMENT,
                      home,
                      rate,
                      days,
                      false)
                  : new Kept(relation.name(), "#" + kept.size(), place, home, part, days, result));
        });
  }

  private static Optional<String> arrangementOf(Table table) {
    return table.arranged().map(spec -> spec.stream() + " by " + spec.key() + " at " + spec.home());
  }

  /** How long after a row's own time all these waits are met. */
  private static double days(List<Wait> waits) {
    return waits.stream()
        .mapToDouble(
            wait -> wait.through().stream().mapToDouble(Estimator::days).min().orElse(FOR_EVER))
        .max()
        .orElse(0);
  }

  /** A wait that is not a fixed span after a column counts as none, so as never to overstate it. */
  private static double days(Term through) {
    return Variables.of(through).stream()
        .filter(variable -> Linear.isInteger(variable.type()))
        .mapToLong(time -> Order.excess(Linear.of(through), Linear.of(time)))
        .filter(millis -> millis != Order.UNBOUNDED)
        .mapToDouble(millis -> Math.max(0, millis) / DAY_MILLIS)
        .min()
        .orElse(0);
  }

  private Estimate result() {
    ToDoubleFunction<Kept> likely = one -> bytes(one, one.rate.likely(), historyDays);
    ToDoubleFunction<Kept> copied = one -> one.result ? 0 : likely.applyAsDouble(one);
    double growth =
        kept.stream()
            .filter(Estimator::grows)
            .mapToDouble(one -> one.rate.likely() * rowBytes(one))
            .sum();
    return new Estimate(
        Math.round(total(Place.SHARDS, likely)),
        Math.round(total(Place.ARRANGEMENT, likely)),
        Math.round(total(Place.DEPOT, atOneDepot(likely))),
        Math.round(total(Place.DEPOT, copied) + total(Place.SHARDS, copied)),
        Math.round(growth),
        Math.round(sum(factsToRead)),
        Math.round(1000 * backfillSeconds()),
        refusal(),
        new Footprint(
            kept.stream()
                .filter(one -> one.place != Place.DEPOT && bytes(one, one.rate.least(), 1) > 0)
                .map(this::claimOf)
                .toList()));
  }

  private Footprint.Claim claimOf(Kept one) {
    boolean arranged = one.place == Place.ARRANGEMENT;
    return new Footprint.Claim(
        Optional.of(one.group).filter(_ -> arranged),
        one.home,
        sureSize(one, historyDays),
        sureSize(one, historyDays + 1),
        advice(one));
  }

  /** A window may be longer than the days of traffic that it has had. */
  private Footprint.Size sureSize(Kept one, double days) {
    double rows = one.rate.least();
    double bytes = Math.min(bytes(one, rows, days), rows * days * rowBytes(one));
    return one.place == Place.ARRANGEMENT
        ? new Footprint.Size(0, bytes)
        : new Footprint.Size(bytes, 0);
  }

  private double backfillSeconds() {
    double busiest = factsToRead.values().stream().mapToDouble(facts -> facts).max().orElse(0);
    double rowsPerDay =
        plan.stages().getFirst().sends().stream()
            .flatMap(send -> rates.of(send.relation()).stream())
            .mapToDouble(RowRate::likely)
            .sum();
    int shards = fleet.room().map(TallyRoom::fleet).orElse(genesis.fleet()).shards().size();
    return Math.max(
        busiest / costs.depotFactsPerSecond(),
        rowsPerDay * historyDays / (shards * costs.shardRowsPerSecond()));
  }

  /** By the state that it is sure to have a day after it has caught up. */
  private Optional<String> refusal() {
    ToDoubleFunction<Kept> least = one -> bytes(one, one.rate.least(), historyDays + 1);

    double share = fleet.busiestNodeShare();
    return Stream.of(
            check(Place.SHARDS, least, share, fleet.freeBytes()),
            // An arrangement that is there already is not free, and yet costs nothing more.
            check(Place.ARRANGEMENT, least, share, fleet.roomBytes()),
            check(Place.DEPOT, atOneDepot(least), 1, fleet.depotRoomBytes()))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private Optional<String> check(
      Place place, ToDoubleFunction<Kept> bytes, double share, long roomBytes) {
    double needed = total(place, bytes) * share;
    long room = Math.max(0, roomBytes);
    if (needed <= room * costs.refusalMargin()) {
      return Optional.empty();
    }
    Kept largest =
        kept.stream()
            .filter(one -> one.place == place)
            .max(Comparator.comparingDouble(bytes))
            .orElseThrow();
    return Optional.of(
        "This program would not fit: within a day it would keep at least %s at %s, which has room for %s. %s"
            .formatted(
                size(needed),
                place == Place.DEPOT ? "the busiest depot" : "a tally node",
                size(room),
                advice(largest)));
  }

  private static String advice(Kept largest) {
    String rows = "Most of it is `" + largest.relation + "`, whose rows are kept ";
    return largest.days == FOR_EVER
        ? rows
            + "for ever. Join them only within a bounded time of each other, or select fewer facts."
        : rows
            + String.format(Locale.ROOT, "for %.1f hours. ", 24 * largest.days)
            + "Shorten that window, or select fewer facts, as of one region or route.";
  }

  private double total(Place place, ToDoubleFunction<Kept> bytes) {
    return sum(byGroup(place, bytes));
  }

  private Map<String, Double> byGroup(Place place, ToDoubleFunction<Kept> bytes) {
    var groups = new TreeMap<String, Double>();
    kept.stream()
        .filter(one -> one.place == place)
        .forEach(one -> groups.merge(one.group, bytes.applyAsDouble(one), Math::max));
    return groups;
  }

  private double bytes(Kept one, double rowsPerDay, double daysIfGrowing) {
    double days = grows(one) ? daysIfGrowing : one.days == FOR_EVER ? 1 : one.days;
    return rowsPerDay * days * rowBytes(one);
  }

  /** The part that the busiest depot has. */
  private static ToDoubleFunction<Kept> atOneDepot(ToDoubleFunction<Kept> bytes) {
    return one -> bytes.applyAsDouble(one) * one.rate.depotShare();
  }

  private static boolean grows(Kept one) {
    return one.days == FOR_EVER && !one.rate.isBounded();
  }

  private double rowBytes(Kept one) {
    return one.place == Place.ARRANGEMENT ? costs.arrangedRowBytes() : costs.engineRowBytes();
  }

  private static double sum(Map<String, Double> values) {
    return values.values().stream().mapToDouble(value -> value).sum();
  }

  static String size(double bytes) {
    return String.format(Locale.ROOT, "%,.0f MiB", Math.ceil(bytes / (1 << 20)));
  }
}
