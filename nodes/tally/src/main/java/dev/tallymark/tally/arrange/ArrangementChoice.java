package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.link.RowSelection.Filter;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a new table its arrangement.
 *
 * <p>A stream and key has one <i>whole</i> arrangement while some table reads all its rows. Tables
 * with constants read that too, if it has their columns and their window. The others share a
 * <i>union</i> of their filters with those whose windows are about as long. Outside a crowd they
 * must also read the same columns, since only such unions can be merged later.
 *
 * <p>Once an arrangement is ordered it never gains a column or a row, since the facts behind it may
 * have expired. A table that needs more gets a new one: see {@link Gathering}, {@link Succession}
 * and {@link Rewrites} for how those stay few.
 */
final class ArrangementChoice {
  /**
   * A backfill may be shared with one that has up to this many times as far to go. Those that stay
   * apart differ by more, so together they add little to the longest.
   */
  private static final long LONGEST_DETOUR = 8;

  /** Once a stream and key has so many arrangements, any backfill is better than one more. */
  private static final int MANY = 6;

  /** One that lacks more than this may have been restored in the middle of its first backfill. */
  private static final long LONGEST_LAPSE_MILLIS = 3_600_000;

  private final ArrangementStore store;
  private final RowIntake intake;
  private final Gathering gathering;

  ArrangementChoice(ArrangementStore store, RowIntake intake, Gathering gathering) {
    this.store = store;
    this.intake = intake;
    this.gathering = gathering;
  }

  /**
   * @param siblings the other tables of its program that have the same rows
   * @param earliestKept the depots are sure to have the facts from this time on
   * @param firstRead it reads a reference as of no earlier time
   */
  SharedArrangement choose(
      ArrangedRead read, Demand own, Stream<Demand> siblings, long earliestKept, long firstRead) {
    List<SharedArrangement> kin =
        StreamKey.group(store.all()).getOrDefault(StreamKey.of(read.spec()), List.of());
    List<SharedArrangement> unpurged =
        kin.stream().filter(one -> one.firstRead <= firstRead).toList();
    SharedArrangement chosen =
        existing(unpurged, read, own)
            .orElseGet(() -> widen(kin, read, own, siblings, earliestKept));
    // Only one that has yet to be ordered can have been too late.
    chosen.firstRead = Math.min(chosen.firstRead, firstRead);
    return chosen;
  }

  /** One that has caught up is best, since the reader is then live at once. */
  private Optional<SharedArrangement> existing(
      List<SharedArrangement> kin, ArrangedRead read, Demand own) {
    Filter filter = own.filterIn(read.spec());
    long since = filter.since();
    Set<Long> behind = new HashSet<>(intake.backfilling());
    kin.stream().filter(this::hasOnlyFallenBehind).forEach(one -> behind.remove(one.id));
    return kin.stream()
        .filter(one -> one.suits(read, filter.equalities()))
        .filter(one -> one.floorFor(own.table()) <= since)
        .filter(one -> !one.mayHaveLostRowsFrom(since))
        .filter(one -> !one.supply.isAside || read.windowMillis() <= one.windowMillis)
        .filter(
            one ->
                !behind.contains(one.id)
                    || kin.size() >= MANY
                    || gathering.burst().isCrowd()
                    || isWorthWaitingFor(one, since))
        .min(
            Comparator.comparing((SharedArrangement one) -> behind.contains(one.id))
                .thenComparing(Succession.preferenceFor(filter.equalities())));
  }

  /** A twin that cannot keep up with its rows is not helped by a second copy of them. */
  private boolean hasOnlyFallenBehind(SharedArrangement one) {
    return one.hasCaughtUp
        && one.cut instanceof Cut cut
        && Saturating.subtract(intake.present(), cut.through(one.spec().stream()))
            < LONGEST_LAPSE_MILLIS;
  }

  /**
   * Before a backfill has begun, nothing tells where the depots' logs begin. It is then given the
   * benefit of the doubt, unless the table needs next to no history.
   */
  private boolean isWorthWaitingFor(SharedArrangement one, long since) {
    return one.backfilledThrough == Time.NEVER
        ? patienceFor(since) > 0 || patienceFor(one.floor) == 0
        : isNearEnough(one.backfilledThrough, since, intake.present());
  }

  /** Adds the table to an arrangement that has yet to be ordered, or else makes one. */
  private SharedArrangement widen(
      List<SharedArrangement> kin,
      ArrangedRead read,
      Demand own,
      Stream<Demand> siblings,
      long earliestKept) {
    Filter filter = own.filterIn(read.spec());
    long patience = patienceFor(filter.since());
    SharedArrangement open =
        kin.stream()
            .filter(
                one ->
                    one.supply.phase == (patience > 0 ? Supply.Phase.GATHERING : Supply.Phase.DUE))
            .filter(one -> mayTake(one, read, filter))
            .max(
                Comparator.comparing((SharedArrangement one) -> one.supply.filters().isWhole())
                    .thenComparingLong(one -> one.id))
            .orElse(null);
    boolean isAside =
        (open == null || open.supply.isAside)
            && kin.stream().anyMatch(elder -> shouldStay(elder, read, own.table()));
    List<SharedArrangement> replaced = isAside ? List.of() : kin;
    long since = Math.min(filter.since(), eldersSince(replaced, filter, earliestKept));
    List<Demand> demands = new ArrayList<>(List.of(own));
    siblings.forEach(demands::add);
    demands.addAll(demandsOfSameRows(own.table(), replaced, since));
    SharedArrangement chosen =
        open != null && demands.stream().map(Demand::spec).allMatch(open.spec()::covers)
            ? open
            : create(demands, open);
    chosen.supply.isAside = isAside;
    if (!chosen.equals(open) && store.isOfAReference(chosen)) {
      chosen.firstRead = open == null ? earliestKept : open.firstRead;
    }
    if (patience > 0) {
      gathering.widened(chosen, open == null ? chosen : open, patience);
    } else {
      gathering.makeDue(chosen);
    }

    if (filter.equalities().isEmpty()) {
      gathering.widenedForAll(chosen);
      demands.addAll(narrowerDemands(replaced, read, since, earliestKept));
    }
    for (Demand demand : demands) {
      if (chosen.spec().covers(demand.spec())) {
        chosen.supply.add(demand);
        chosen.floor = Math.min(chosen.floor, demand.since());
      }
    }
    return chosen;
  }

  /**
   * Whether an arrangement of the same rows should keep its readers. Either the new table lacks
   * only older rows, and can move there before its backfill ends, or no second copy would fit.
   */
  private boolean shouldStay(SharedArrangement elder, ArrangedRead read, TableRows table) {
    if (elder.supply.mayGrow() || elder.supply.isAside || !elder.hasExactly(table.equalities())) {
      return false;
    }
    long window = read.windowMillis();
    return !store.hasRoomForCopyOf(elder)
        || (window != RetentionLag.UNBOUNDED
            && window <= elder.windowMillis
            && elder.supply.covers(read.spec(), table.equalities())
            && elder.floorFor(table) <= Saturating.subtract(intake.present(), window - 1));
  }

  /** It has room for the values of these tables, and takes the place of the open one. */
  private SharedArrangement create(List<Demand> demands, @Nullable SharedArrangement open) {
    Demand first = demands.getFirst();
    ArrangementSpec spec = unguarded(first.spec());
    spec = open == null ? spec : spec.withColumnsOf(open.supply.values());
    spec = demands.stream().map(Demand::spec).reduce(spec, ArrangementSpec::withColumnsOf);
    SharedArrangement created = store.create(spec, first.since());
    if (open == null) {
      created.supply = new Supply(spec, List.of(first));
    } else {
      created.supply = open.supply.within(spec);
      created.floor = Math.min(created.floor, open.floor);
      created.windowMillis = open.windowMillis;
      open.supply.isSuperseded = true;
    }
    intake.added(created);
    return created;
  }

  private boolean mayTake(SharedArrangement one, ArrangedRead read, Filter filter) {
    boolean isAlike =
        one.supply.filters().isWhole()
            ? filter.equalities().isEmpty()
                || (read.windowMillis() <= one.windowMillis
                    && mayGoTogether(filter.since(), one.floor)
                    && one.supply.covers(read.spec(), filter.equalities()))
            : !filter.equalities().isEmpty()
                && (gathering.burst().isCrowd() || one.spec().equals(unguarded(read.spec())))
                && WindowClass.of(read.windowMillis()) == WindowClass.of(one.windowMillis);
    return isAlike && one.spec().withFlags(read.spec().flags()).isPresent();
  }

  /** Whether a backfill from one time may take along one that has further to go. */
  private boolean mayGoTogether(long longer, long wanted) {
    return gathering.burst().isCrowd() || isNearEnough(longer, wanted, intake.present());
  }

  /**
   * With their values, the other readers of the same rows can move to it. No others count, and none
   * for a row that is too old for it (I1).
   */
  private static Collection<Demand> demandsOfSameRows(
      TableRows own, List<SharedArrangement> kin, long since) {
    var firstClocks = new LinkedHashMap<TableRows, Long>();
    kin.stream()
        .flatMap(one -> one.readers.stream())
        .filter(reader -> own.hasSameRows(reader.table))
        .forEach(reader -> firstClocks.merge(reader.table, reader.floorForMoving(), Math::min));
    return firstClocks.entrySet().stream()
        .map(first -> new Demand(first.getKey(), Math.max(since, first.getValue())))
        .toList();
  }

  /** Those of the narrow tables that still lack their past, and could read a whole arrangement. */
  private List<Demand> narrowerDemands(
      List<SharedArrangement> kin, ArrangedRead read, long since, long earliestKept) {
    long window =
        kin.stream()
            .filter(one -> one.supply.filters().isWhole())
            .mapToLong(one -> one.windowMillis)
            .reduce(read.windowMillis(), Math::max);
    return kin.stream()
        .filter(one -> one.supply.mayGrow() || (one.supply.filters().isWhole() && !one.hasCaughtUp))
        .filter(one -> one.floor < since && mayGoTogether(one.floor, since))
        .flatMap(one -> one.readers.stream())
        .filter(reader -> !reader.equalities.isEmpty() && reader.windowMillis <= window)
        .map(reader -> new Demand(reader.table, reader.floorForMoving()))
        .filter(demand -> demand.since() >= earliestKept)
        .toList();
  }

  /** From when a new arrangement must have a filter's rows, for their older readers to move now. */
  private long eldersSince(List<SharedArrangement> kin, Filter filter, long earliestKept) {
    return kin.stream()
        .filter(elder -> elder.hasExactly(filter.equalities()))
        .filter(elder -> patienceFor(filter.since()) > 0 || patienceFor(elder.floor) == 0)
        .filter(elder -> isNearEnough(elder.oldestClock(), filter.since(), intake.present()))
        .mapToLong(
            elder -> Math.max(elder.floor, elder.supply.filters().since(filter.equalities())))
        .map(floor -> Math.max(floor, earliestKept))
        .min()
        .orElse(Time.FOR_EVER);
  }

  private long patienceFor(long since) {
    return gathering.patienceMillis(Saturating.subtract(intake.present(), since));
  }

  static ArrangementSpec unguarded(ArrangementSpec spec) {
    return new ArrangementSpec(
        spec.stream(), spec.key(), spec.columns(), List.of(), spec.home(), spec.flags());
  }

  /** Whether a backfill from one time reaches the present not much later than from the other. */
  static boolean isNearEnough(long longer, long wanted, long present) {
    return longer >= wanted
        || Saturating.subtract(present, longer) / LONGEST_DETOUR
            <= Saturating.subtract(present, wanted);
  }
}
