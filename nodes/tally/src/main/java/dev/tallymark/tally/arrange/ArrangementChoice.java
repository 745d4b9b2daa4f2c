package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Time;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The rules by which tables share arrangements. They affect time and memory, and never an answer.
 *
 * <p>An arrangement never gains a column or older rows. When a program needs either, the twin
 * orders a new one that also suits the readers of the old, and they move over once it has caught
 * up.
 */
final class ArrangementChoice {
  /**
   * The broadest first. Of those, one that must keep its rows for ever anyway, and then the newest,
   * which has all the columns of its elders.
   */
  private static final Comparator<SharedArrangement> PREFERENCE =
      Comparator.comparingInt((SharedArrangement one) -> one.spec().guards().size())
          .thenComparing(one -> !one.keepsForEver())
          .thenComparingLong(one -> -one.id);

  /**
   * A backfill may be shared with one that has up to this many times as far to go. Those that stay
   * apart differ by more, so together they add little to the longest.
   */
  private static final long LONGEST_DETOUR = 8;

  /** To stay whole, an arrangement may keep this fraction of its window beyond that window. */
  private static final long SPARE_PART = 4;

  /** What to order when nothing suits a reader. */
  record Proposal(ArrangementSpec spec, long since) {}

  private ArrangementChoice() {}

  /**
   * One that has caught up is best, since the reader is then live at once.
   *
   * @param present how far most depots have closed
   */
  static Optional<SharedArrangement> existing(
      Collection<SharedArrangement> all,
      ArrangedRead read,
      long since,
      Set<Long> backfilling,
      long present) {
    return all.stream()
        .filter(one -> one.suits(read) && one.floor <= since && !one.mayHaveLostRowsFrom(since))
        .filter(
            one ->
                !backfilling.contains(one.id)
                    || isNearEnough(one.backfill.reached(), since, present))
        .min(
            Comparator.comparing((SharedArrangement one) -> backfilling.contains(one.id))
                .thenComparing(PREFERENCE));
  }

  /**
   * @param siblings the other tables of the reader's program
   * @param earliestKept the depots are sure to have the facts from this time on
   */
  static Proposal propose(
      Collection<SharedArrangement> all,
      ArrangedRead read,
      List<ArrangementSpec> siblings,
      long since,
      long earliestKept,
      long present) {
    ArrangementSpec spec = read.spec();
    for (ArrangementSpec sibling : siblings) {
      spec = spec.hasSameRows(sibling) ? spec.withColumnsOf(sibling) : spec;
    }
    long from = since;
    for (SharedArrangement elder : all) {
      if (spec.hasSameRows(elder.spec())) {
        for (ArrangementReader reader : elder.readers) {
          spec = spec.withColumnsOf(reader.input.read().spec());
        }
        if (isNearEnough(elder.oldestClock(), since, present)) {
          from = Math.min(from, Math.max(elder.floor, earliestKept));
        }
      }
    }
    return new Proposal(spec, from);
  }

  static Optional<SharedArrangement> successor(
      Collection<SharedArrangement> all, ArrangementReader reader) {
    return all.stream()
        .filter(one -> one.suits(reader.input.read()))
        .filter(reader::mayReach)
        .min(PREFERENCE)
        .filter(best -> PREFERENCE.compare(best, reader.current) < 0);
  }

  /**
   * Whether an arrangement that has all of history should keep the rows below a floor, because they
   * are few. Without them, each new program that reads everything would have all sent again.
   */
  static boolean staysWhole(SharedArrangement one, long floor) {
    return one.floor == Time.NEVER
        && Saturating.subtract(floor, one.rows.leastClock()) < one.windowMillis / SPARE_PART;
  }

  /** Whether a backfill from one time reaches the present not much later than from the other. */
  static boolean isNearEnough(long longer, long wanted, long present) {
    return longer >= wanted
        || Saturating.subtract(present, longer) / LONGEST_DETOUR
            <= Saturating.subtract(present, wanted);
  }
}
