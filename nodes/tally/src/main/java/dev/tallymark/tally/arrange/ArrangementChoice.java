package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.node.link.RowSelection.Equality;
import dev.tallymark.node.link.RowSelection.Filter;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives a new table its arrangement.
 *
 * <p>A stream and key has one <i>whole</i> arrangement while some table reads all its rows. Tables
 * with constants read that too, if it has their columns and their window. The others share a
 * <i>union</i> of their filters with those that read the same columns, and whose windows are about
 * as long.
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

  private final ArrangementStore store;
  private final RowIntake intake;
  private final Gathering gathering;

  ArrangementChoice(ArrangementStore store, RowIntake intake, Gathering gathering) {
    this.store = store;
    this.intake = intake;
    this.gathering = gathering;
  }

  /**
   * @param siblings all the arranged tables of its program
   * @param earliestKept the depots are sure to have the facts from this time on
   */
  SharedArrangement choose(
      ArrangedRead read, long since, List<ArrangementSpec> siblings, long earliestKept) {
    gathering.noteTable();
    var filter = new Filter(Equality.of(read.spec()), since);
    List<SharedArrangement> kin =
        StreamKey.group(store.all()).getOrDefault(StreamKey.of(read.spec()), List.of());
    return existing(kin, read, filter)
        .orElseGet(() -> widen(kin, read, filter, siblings, earliestKept));
  }

  /** One that has caught up is best, since the reader is then live at once. */
  private Optional<SharedArrangement> existing(
      List<SharedArrangement> kin, ArrangedRead read, Filter filter) {
    long since = filter.since();
    Set<Long> behind = intake.backfilling();
    return kin.stream()
        .filter(one -> one.suits(read, filter.equalities()))
        .filter(one -> one.floorFor(filter.equalities()) <= since)
        .filter(one -> !one.mayHaveLostRowsFrom(since))
        .filter(
            one -> !behind.contains(one.id) || kin.size() >= MANY || isWorthWaitingFor(one, since))
        .min(
            Comparator.comparing((SharedArrangement one) -> behind.contains(one.id))
                .thenComparing(Succession.preferenceFor(filter.equalities())));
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
      Filter filter,
      List<ArrangementSpec> siblings,
      long earliestKept) {
    long patience = patienceFor(filter.since());
    SharedArrangement open =
        kin.reversed().stream()
            .filter(
                one ->
                    one.supply.phase == (patience > 0 ? Supply.Phase.GATHERING : Supply.Phase.DUE))
            .filter(one -> mayTake(one, read, filter))
            .findFirst()
            .orElse(null);
    var wanted =
        new Filter(
            filter.equalities(), Math.min(filter.since(), eldersSince(kin, filter, earliestKept)));
    SharedArrangement chosen;
    if (open != null && open.supply.hasValuesOf(read.spec())) {
      chosen = open;
      chosen.supply.add(wanted);
      chosen.floor = Math.min(chosen.floor, wanted.since());
    } else {
      var filters = new ArrayList<>(List.of(wanted));
      ArrangementSpec spec = unguarded(read.spec());
      if (open != null) {
        filters.addAll(open.supply.selection().filters());
        spec = spec.withColumnsOf(open.supply.values());
        open.supply.isSuperseded = true;
      }
      chosen = create(withColumnsOfOthers(spec, read, siblings, kin), filters);
      chosen.windowMillis = open == null ? 0 : open.windowMillis;
    }
    if (patience > 0) {
      gathering.widened(chosen, open == null ? chosen : open, patience);
    } else {
      gathering.makeDue(chosen);
      intake.reorder();
    }
    return chosen;
  }

  private SharedArrangement create(ArrangementSpec spec, List<Filter> filters) {
    long since = filters.stream().mapToLong(Filter::since).min().orElseThrow();
    SharedArrangement created = store.create(spec, since);
    created.supply = new Supply(spec, new RowSelection(filters, List.of()));
    intake.added(created);
    return created;
  }

  private static boolean mayTake(SharedArrangement one, ArrangedRead read, Filter filter) {
    boolean isAlike =
        one.supply.filters().isWhole()
            ? filter.equalities().isEmpty()
                || (read.windowMillis() <= one.windowMillis
                    && one.floor <= filter.since()
                    && one.supply.hasValuesOf(read.spec()))
            : !filter.equalities().isEmpty()
                && one.supply.values().equals(unguarded(read.spec()))
                && WindowClass.of(read.windowMillis()) == WindowClass.of(one.windowMillis);
    return isAlike && one.supply.values().withFlags(read.spec().flags()).isPresent();
  }

  /**
   * With their columns, the other readers of the same rows can move to it. No others count (I1).
   */
  private static ArrangementSpec withColumnsOfOthers(
      ArrangementSpec own,
      ArrangedRead read,
      List<ArrangementSpec> siblings,
      List<SharedArrangement> kin) {
    Stream<ArrangementSpec> others =
        kin.stream().flatMap(one -> one.readers.stream()).map(one -> one.input.read().spec());
    return Stream.concat(siblings.stream(), others)
        .filter(read.spec()::hasSameRows)
        .reduce(own, ArrangementSpec::withColumnsOf);
  }

  /** From when a new arrangement must have a filter's rows, for their older readers to move now. */
  private long eldersSince(List<SharedArrangement> kin, Filter filter, long earliestKept) {
    return kin.stream()
        .filter(elder -> elder.hasExactly(filter.equalities()))
        .filter(elder -> patienceFor(filter.since()) > 0 || patienceFor(elder.floor) == 0)
        .filter(elder -> isNearEnough(elder.oldestClock(), filter.since(), intake.present()))
        .mapToLong(elder -> Math.max(elder.floorFor(filter.equalities()), earliestKept))
        .min()
        .orElse(Time.FOR_EVER);
  }

  private long patienceFor(long since) {
    return gathering.patienceMillis(
        Saturating.subtract(intake.present(), since), intake.mostFacts());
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
