package dev.tallymark.node.estimate;

import dev.tallymark.analyzer.place.SentFacts;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.node.estimate.StoredRows.Kept;
import dev.tallymark.node.fleet.CompiledProgram;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Chooses the {@link LocalWork} of a program whose author has not. The shards do the work if
 * nothing more has to leave the depots for that (I1), or if it spares the program most of a large
 * state.
 */
public final class LocalWorkChoice {
  /** One way to run the program. */
  public record Option(Plan plan, CompiledProgram compiled, Estimate estimate) {}

  /** A program that keeps less by itself gives no reason for more rows to leave the depots. */
  private static final long SMALL_STATE_BYTES = 4 << 20;

  /** So much may a program keep of the narrow side of a join, to be spared the broad one. */
  private static final long MAX_ADDED_STATE_BYTES = 256 << 20;

  /** The depots read fewer facts in a moment, and after that an extract costs least. */
  private static final long SHORT_HISTORY_FACTS = 100_000;

  private final FleetProfile fleet;
  private final List<Kept> stored;
  private final Function<LocalWork, Optional<Option>> planner;

  private LocalWorkChoice(
      FleetProfile fleet, List<Kept> stored, Function<LocalWork, Optional<Option>> planner) {
    this.fleet = fleet;
    this.stored = stored;
    this.planner = planner;
  }

  /** The planner is asked at most once for each choice, and gives nothing if it refuses. */
  public static LocalWork choose(
      FleetProfile fleet, List<Kept> stored, Function<LocalWork, Optional<Option>> planner) {
    return planner
        .apply(LocalWork.AT_DEPOTS)
        .map(new LocalWorkChoice(fleet, stored, planner)::bestBeside)
        .orElse(LocalWork.AT_DEPOTS);
  }

  private LocalWork bestBeside(Option atDepots) {
    Optional<Option> onShards =
        onlySelects(atDepots.plan)
            ? Optional.empty()
            : fitting(LocalWork.ON_SHARDS).filter(option -> isBetter(option, atDepots));
    if (readsLongLogs(onShards.orElse(atDepots))
        && stored.stream()
            .anyMatch(
                kept ->
                    kept.reachesBackTo(atDepots.compiled.lookBack().earliest(), fleet.present()))
        && fitting(LocalWork.ALL_ON_SHARDS).filter(this::hasItsHistoryStored).isPresent()) {
      return LocalWork.ALL_ON_SHARDS;
    }
    return onShards.isPresent() ? LocalWork.ON_SHARDS : LocalWork.AT_DEPOTS;
  }

  private Optional<Option> fitting(LocalWork where) {
    return planner.apply(where).filter(option -> option.estimate.refusal().isEmpty());
  }

  private boolean isBetter(Option onShards, Option atDepots) {
    if (onShards.compiled.plan().equals(atDepots.compiled.plan())) {
      return false;
    }
    Estimate before = atDepots.estimate;
    if ((before.copiedBytes() > SMALL_STATE_BYTES || before.crowdsADepot(fleet))
        && onShards.estimate.isFarBetterThan(before)) {
      return true;
    }
    return onShards.estimate.copiedBytes() <= before.copiedBytes() + MAX_ADDED_STATE_BYTES
        && sendsNothingNew(onShards.plan, atDepots.plan);
  }

  /** A further broad extract shows nothing new either, but would be a private copy of a stream. */
  private boolean sendsNothingNew(Plan plan, Plan other) {
    Map<String, SentFacts> selections = SentFacts.of(plan);
    List<String> sentByOther = sentRelations(other);
    if (!sentRelations(plan).stream()
        .allMatch(name -> selections.containsKey(name) || sentByOther.contains(name))) {
      return false;
    }
    Collection<SentFacts> anyway = SentFacts.of(other).values();
    List<SentFacts> further =
        selections.values().stream().filter(sent -> !anyway.contains(sent)).toList();
    List<ArrangementSpec> leaving =
        Stream.concat(
                anyway.stream().filter(SentFacts::hasMost).map(SentFacts::rows),
                stored.stream().map(Kept::spec))
            .distinct()
            .toList();
    return !further.isEmpty()
        && further.stream()
            .allMatch(
                sent ->
                    (sent.isArranged() || sent.isNarrow()) && sent.rows().showsNoMoreThan(leaving));
  }

  private static List<String> sentRelations(Plan plan) {
    return plan.stages().getFirst().sends().stream().map(Send::relation).toList();
  }

  private static boolean onlySelects(Plan plan) {
    return plan.stages().getFirst().stateless()
        && plan.stages().stream().skip(1).allMatch(stage -> stage.strata().isEmpty());
  }

  private static boolean readsLongLogs(Option option) {
    return !readsNoLog(option) && option.estimate.backfillFacts() > SHORT_HISTORY_FACTS;
  }

  private static boolean readsNoLog(Option option) {
    return option.compiled.outline().extracts().isEmpty()
        && option.compiled.outline().remainder().isEmpty();
  }

  private boolean hasItsHistoryStored(Option option) {

    long present = fleet.present();
    return readsNoLog(option)
        && StoredRows.of(option.plan, option.compiled.lookBack().earliest()).stream()
            .allMatch(
                wanted ->
                    wanted
                        .spec()
                        .showsNoMoreThan(
                            stored.stream()
                                .filter(
                                    one ->
                                        one.spec().key() == wanted.spec().key()
                                            && one.spec().home().equals(wanted.spec().home()))
                                .filter(one -> one.reachesBackTo(wanted.since(), present))
                                .map(Kept::spec)
                                .toList()));
  }
}
