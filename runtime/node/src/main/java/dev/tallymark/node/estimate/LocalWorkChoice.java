package dev.tallymark.node.estimate;

import dev.tallymark.analyzer.offsite.OffsiteLimits;
import dev.tallymark.analyzer.place.SentFacts;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.node.estimate.KeptRows.Kept;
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
  public record Option(Plan plan, CompiledProgram compiled, Estimate estimate) {
    boolean hasBroadDepotEngine() {
      List<Send> sends = plan.stages().getFirst().sends();
      return compiled.outline().remainder().stream()
          .anyMatch(
              engine ->
                  !engine.sends().stream()
                      .map(send -> sends.get(send).relation())
                      .allMatch(SentFacts.narrownessIn(plan)::isNarrow));
    }

    List<Kept> tables() {
      return KeptRows.of(plan, compiled.lookBack().earliest());
    }
  }

  /** A program that keeps less by itself gives no reason for more rows to leave the depots. */
  private static final long SMALL_STATE_BYTES = 4 << 20;

  /** So much may a program keep of the narrow side of a join, to be spared the broad one. */
  private static final long MAX_ADDED_STATE_BYTES = 256 << 20;

  /** A stream may be kept for ever where one with so many times its facts is. */
  private static final int MINOR_STREAM_RATIO = 2;

  private static final long LARGE_STREAM_FACTS = 1_000_000;

  /** The depots read fewer facts in a moment. */
  private static final long SHORT_HISTORY_FACTS = 100_000;

  private final FleetProfile fleet;
  private final KeptRows stored;
  private final Function<LocalWork, Optional<Option>> planner;

  private LocalWorkChoice(
      FleetProfile fleet, KeptRows stored, Function<LocalWork, Optional<Option>> planner) {
    this.fleet = fleet;
    this.stored = stored;
    this.planner = planner;
  }

  /** The planner is asked at most once for each choice, and gives nothing if it refuses. */
  public static LocalWork choose(
      FleetProfile fleet, KeptRows stored, Function<LocalWork, Optional<Option>> planner) {
    var choice = new LocalWorkChoice(fleet, stored, planner);
    // On a busy fleet most programs can read the store alone, and need no other plan.
    Optional<Option> fromStore =
        stored.all().findAny().flatMap(_ -> choice.fitting(LocalWork.ALL_ON_SHARDS));
    // Sharing sends more than one program needs, so under a limit its author must ask for it.
    if (fromStore.filter(option -> OffsiteLimits.applyTo(option.plan)).isEmpty()
        && fromStore.filter(choice::needsOnlyTheStore).isPresent()) {
      return LocalWork.ALL_ON_SHARDS;
    }
    return planner
        .apply(LocalWork.AT_DEPOTS)
        .filter(atDepots -> !OffsiteLimits.applyTo(atDepots.plan))
        .map(atDepots -> choice.best(atDepots, fromStore))
        .orElse(LocalWork.AT_DEPOTS);
  }

  private boolean needsOnlyTheStore(Option option) {
    return partsAtDepots(option) == 0
        && option.estimate.copiedBytes() <= MAX_ADDED_STATE_BYTES
        && isStoredIn(stored, option, List.of());
  }

  private LocalWork best(Option atDepots, Optional<Option> fromStore) {
    Optional<Option> onShards =
        onlySelects(atDepots.plan)
            ? Optional.empty()
            : fitting(LocalWork.ON_SHARDS).filter(option -> isBetter(option, atDepots));
    if (fromStore
        .filter(option -> sparesTheDepots(option, onShards.orElse(atDepots)))
        .isPresent()) {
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
    return costsNothingNew(onShards, atDepots, stored);
  }

  private boolean sparesTheDepots(Option fromStore, Option other) {
    KeptRows leaving =
        other.hasBroadDepotEngine() && partsAtDepots(fromStore) == 0
            ? withColumnsOf(fromStore)
            : stored;
    KeptRows allowed =
        leaving
            .with(other.tables())
            .with(fromStore.tables().stream().filter(this::mayBeKeptForEver).toList());
    return partsAtDepots(fromStore) < partsAtDepots(other)
        && isStoredIn(allowed, fromStore, other.tables())
        && costsNothingNew(fromStore, other, leaving);
  }

  /**
   * An engine for most facts of a large stream, at every depot, is reason enough for further
   * columns.
   */
  private KeptRows withColumnsOf(Option option) {
    return stored.withColumnsOf(
        KeptRows.broadOf(option.plan, option.compiled.lookBack().earliest()).stream()
            .filter(table -> fleet.factsStored(table.spec().stream()) > LARGE_STREAM_FACTS)
            .toList());
  }

  private static boolean costsNothingNew(Option option, Option other, KeptRows leaving) {
    return option.estimate.copiedBytes() <= other.estimate.copiedBytes() + MAX_ADDED_STATE_BYTES
        && sendsNothingNew(option.plan, other.plan, leaving);
  }

  /** A further broad extract shows nothing new either, but would be a private copy of a stream. */
  private static boolean sendsNothingNew(Plan plan, Plan other, KeptRows stored) {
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
                stored.all().map(Kept::spec))
            .distinct()
            .toList();
    return (!further.isEmpty() || selections.size() < anyway.size())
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

  /** Each has the depots read their logs for it. */
  private static int partsAtDepots(Option option) {
    var outline = option.compiled.outline();
    return outline.extracts().size()
        + outline.remainder().map(engine -> engine.sends().size()).orElse(0);
  }

  /**
   * Whether the plan reads arrangements, and would have no row of them sent again or kept longer.
   *
   * @param backfilled tables whose history is sent anyway
   */
  private boolean isStoredIn(KeptRows rows, Option option, List<Kept> backfilled) {
    long present = fleet.present();
    boolean hasShortHistory = option.estimate.backfillFacts() <= SHORT_HISTORY_FACTS;
    List<Kept> tables = option.tables();
    return !tables.isEmpty()
        && tables.stream()
            .allMatch(
                table ->
                    rows.covering(table)
                        .anyMatch(
                            kept ->
                                kept.windowMillis() >= table.windowMillis()
                                    && (hasShortHistory
                                        || kept.reachesBackTo(table.since(), present)
                                        || backfilled.stream()
                                            .anyMatch(sent -> sent.hasHistoryOf(table)))));
  }

  /**
   * The changes of a state, and the links of a recursion, lie in the store for ever, where each
   * program would keep only what holds. One copy for all is worth that, unless the store would grow
   * much faster for it.
   */
  private boolean mayBeKeptForEver(Kept table) {
    long facts = fleet.factsStored(table.spec().stream());
    return table.isForEver()
        && stored
            .all()
            .anyMatch(
                kept ->
                    kept.isForEver()
                        && kept.spec().guards().isEmpty()
                        && MINOR_STREAM_RATIO * facts < fleet.factsStored(kept.spec().stream()));
  }
}
