package dev.tallymark.tally.twin;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.view.TwinView;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * What a twin can tell of its depots at one moment, for health and for people. It changes nothing.
 */
final class DepotStatus {
  private final DepotSource.Context context;
  private final Collection<DepotSource> sources;
  private final ProgramSet programs;
  private final boolean dormant;

  DepotStatus(
      DepotSource.Context context,
      Collection<DepotSource> sources,
      ProgramSet programs,
      boolean dormant) {
    this.context = context;
    this.sources = sources;
    this.programs = programs;
    this.dormant = dormant;
  }

  /** A depot that is far behind with {@code excused} programs alone counts as current. */
  boolean isCurrent(LongPredicate excused) {
    return dormant
        || sources.stream()
            .allMatch(
                source ->
                    (source.isCurrent() && !context.rows().isBehind(source.depot()))
                        || !context.terms().rowPace().stops().isEmpty()
                        || source.isUnresponsive()
                        || source.progress().isExcused(programs, excused));
  }

  /** The programs that are far behind at some depot. Empty until all within reach have said. */
  Optional<ProgramSet> farBehind() {
    ProgramSet behind = context.rows().readersOfBackfills();
    for (DepotSource source : sources) {
      if (!dormant && !source.isUnresponsive()) {
        if (!source.hasSealed()) {
          return Optional.empty();
        }
        behind = behind.union(source.progress().farBehind(programs));
      }
    }
    return Optional.of(behind);
  }

  /** For people. */
  String describeLag() {
    return "%d depots have more of their logs to send, %d programs are far behind"
        .formatted(
            sources.stream()
                .filter(source -> !source.isCurrent() || context.rows().isBehind(source.depot()))
                .count(),
            farBehind().orElse(programs).size());
  }

  /**
   * Whether every depot has sealed since the twin started, but for those that have left or may be
   * off. The office is no depot.
   */
  boolean hasHeardEveryDepot() {
    return dormant
        || sources.stream()
            .allMatch(
                source ->
                    source.hasSealed()
                        || source.isOffice()
                        || source.isFenced()
                        || source.hasLeft()
                        || source.isClosedAhead());
  }

  /** Whether there is an office, and the twin has never had anything of its log. */
  boolean lacksTheOffice() {
    return !dormant
        && sources.stream()
            .anyMatch(
                source ->
                    source.isOffice()
                        && !source.hasSealed()
                        && source.coverage().usual().position() == 0);
  }

  /** Whether the depots could now send again all that has come since that checkpoint. */
  boolean couldRepeatAllSince(Holdings saved) {
    return dormant
        || sources.stream()
            .allMatch(source -> source.couldRepeatFrom(saved.usualPosition(source.depot())));
  }

  /** Each depot tells every shard, so only the first counts them. */
  long undefinedResults(long program) {
    return context.remarks().undefinedResults(program, context.place().shard() == 0);
  }

  /** What the depots know of a program. */
  Meters meters(long program) {
    long now = context.host().clock().steadyMillis();
    Meters.Backfill backfill =
        sources.stream()
            .map(
                source ->
                    context
                        .rows()
                        .backfillOf(program, source.depot(), now)
                        .orElseGet(() -> source.progress().meters(program, now)))
            .reduce(Meters.Backfill.NONE, Meters.Backfill::plus);
    return new Meters(0, 0, 0, 0, undefinedResults(program), backfill);
  }

  List<TwinView.Depot> view() {
    Function<String, ProgramSet> readers = context.rows().readersOfBackfillsByDepot();
    return dormant
        ? List.of()
        : sources.stream().map(source -> source.view(readers.apply(source.depot()))).toList();
  }
}
