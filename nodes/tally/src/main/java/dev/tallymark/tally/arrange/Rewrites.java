package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.arrange.EndedRows;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when readers get a new arrangement from the rows that the twin has already. It merges
 * unions of about one size, so that constants make few arrangements and no depot sends a row again.
 * It also purges what nobody reads any more (I1), and a reference's ended rows. One {@link RowCopy}
 * runs at a time.
 */
final class Rewrites {
  /** A union joins a merge if it is at most this many times as large as the smaller ones. */
  private static final int GROWTH = 2;

  private static final int MOST_SOURCES = 64;

  /** Moving a reader costs about as much as copying so many rows. */
  private static final long ROWS_A_READER = 1_000;

  /** An arrangement that has kept its readers through a rewrite is left alone this long. */
  private static final long RETRY_MILLIS = 60_000;

  /**
   * What unions must have in common to be merged. Rows have no names, so two with different values
   * of one fact could not be made one.
   */
  private record Kind(ArrangementSpec values, int windowClass) {}

  /** It comes before the copy of a reference, which is made only if it finds a row. */
  private record Search(SharedArrangement in, EndedRows ended) {}

  private final ArrangementStore store;
  private final RowIntake intake;
  private final Supplier<Schema> schema;
  private final SupplyLimits limits;
  private final Map<SharedArrangement, Long> restsUntil = new HashMap<>();
  private final Map<SharedArrangement, Long> searchedAt = new HashMap<>();
  private @Nullable RowCopy copy;
  private @Nullable Search search;

  /** A copy may take half of the room that was free when it began. */
  private long leastFreeBytes;

  Rewrites(ArrangementStore store, RowIntake intake, Supplier<Schema> schema, SupplyLimits limits) {
    this.store = store;
    this.intake = intake;
    this.schema = schema;
    this.limits = limits;
  }

  /** These must lose no row and no filter for now. */
  Set<SharedArrangement> sources() {
    return copy == null ? Set.of() : copy.sources();
  }

  /** Whether it has no readers only because it is being filled. */
  boolean isFilling(SharedArrangement one) {
    return copy != null && copy.target.equals(one);
  }

  /** Begins the next rewrite, or gives up one that cannot go on. */
  void review(long now, long earliestRead) {
    restsUntil.values().removeIf(until -> until <= now);
    if (search != null) {
      return;
    }
    if (copy != null) {
      copy =
          copy.sources().stream().allMatch(this::mayCopy) && store.freeBytes() >= leastFreeBytes
              ? copy
              : null;
      return;
    }
    List<SharedArrangement> settled =
        store.all().stream()
            .filter(one -> one.hasCaughtUp && !intake.backfilling().contains(one.id))
            .filter(one -> mayCopy(one) && !one.supply.isSuperseded && !restsUntil.containsKey(one))
            .toList();
    if (!settled.isEmpty()) {
      // Nothing else frees the room that a removed program's rows take in a union.
      copy =
          store.room() == RowRoom.AMPLE
              ? merge(settled).or(() -> purge(settled, now - limits.purgeMillis())).orElse(null)
              : purge(settled, now).orElse(null);
      copy = copy == null ? withoutLostRows(settled).orElse(null) : copy;
      copy = copy == null ? withoutOverdueRows(settled).orElse(null) : copy;
      leastFreeBytes = copy == null ? 0 : store.freeBytes() / 2;
      sources().forEach(source -> restsUntil.put(source, now + RETRY_MILLIS));
      if (copy == null) {
        searchAReference(settled, now, earliestRead);
      }
    }
  }

  private void searchAReference(List<SharedArrangement> settled, long now, long earliestRead) {
    searchedAt.keySet().retainAll(store.all());
    for (SharedArrangement one : settled) {
      if (one.firstRead == Time.NEVER || one.cut == null || isTooLargeToCopy(one)) {
        continue;
      }
      long through = Math.min(one.firstRead - 1, one.cut.through(one.spec().stream()));
      // The fleet's time rises in steps, and that of a reader which lags with every close.
      boolean isDue =
          through == earliestRead - 1
              || now >= searchedAt.computeIfAbsent(one, _ -> now) + RETRY_MILLIS;
      if (through > one.purgedThrough && isDue) {
        searchedAt.put(one, now);
        search = new Search(one, new EndedRows(one.rows, schema.get(), through));
        return;
      }
    }
  }

  private void searchOn(Search running) {
    SharedArrangement one = running.in;
    if (!mayCopy(one) || store.get(one.id) == null) {
      search = null;
    } else if (running.ended.search(limits.rowsPerCopy())) {
      search = null;
      if (running.ended.areAny()) {
        copy = begin(one.supply.values(), List.copyOf(one.readers), running.ended::has);
        copy.target.purgedThrough = running.ended.through();
        leastFreeBytes = store.freeBytes() / 2;
        restsUntil.put(one, searchedAt.getOrDefault(one, 0L) + RETRY_MILLIS);
      } else {
        one.purgedThrough = running.ended.through();
      }
    }
  }

  /** Copies a few rows. Says whether that has ended a rewrite, whose readers can now move. */
  boolean proceed() {
    if (search != null) {
      searchOn(search);
      return false;
    }
    if (!(copy instanceof RowCopy running) || running.copySome(limits.rowsPerCopy())) {
      return false;
    }
    copy = null;
    if (!running.sources().stream().allMatch(this::mayCopy)) {
      return false;
    }
    intake.inherit(running.target, running.sources());
    running.readers.forEach(reader -> reader.successor = running.target);
    return true;
  }

  boolean isUnderWay() {
    return copy != null || search != null;
  }

  private boolean mayCopy(SharedArrangement one) {
    return !one.readers.isEmpty() && !one.mayHaveLostRowsFrom(one.floor);
  }

  private Optional<RowCopy> merge(List<SharedArrangement> settled) {
    var byKind = new LinkedHashMap<Kind, List<SharedArrangement>>();
    settled.stream()
        .filter(one -> !one.supply.filters().isWhole() && one.supply.isUniform(one.floor))
        .sorted(Comparator.comparingLong(Rewrites::weight))
        .forEach(
            one ->
                byKind
                    .computeIfAbsent(
                        new Kind(one.supply.values(), WindowClass.of(one.windowMillis)),
                        _ -> new ArrayList<>())
                    .add(one));
    for (List<SharedArrangement> alike : byKind.values()) {
      List<SharedArrangement> run = ofAboutOneSize(alike);
      if (run.size() > 1) {
        List<ArrangementReader> readers =
            run.stream().flatMap(one -> one.readers.stream()).toList();
        return Optional.of(begin(run.getFirst().supply.values(), readers));
      }
    }
    return Optional.empty();
  }

  private static List<SharedArrangement> ofAboutOneSize(List<SharedArrangement> smallestFirst) {
    var run = new ArrayList<SharedArrangement>();
    long total = 0;
    for (SharedArrangement one : smallestFirst) {
      if (weight(one) > GROWTH * total || run.size() == MOST_SOURCES) {
        if (run.size() > 1) {
          break;
        }
        run.clear();
        total = 0;
      }
      run.add(one);
      total += weight(one);
    }
    return run;
  }

  private static long weight(SharedArrangement one) {
    return one.rows.rows() + ROWS_A_READER * one.readers.size();
  }

  /**
   * Where a reader has gone, those that remain may keep each other's rows for too long. They are
   * then given arrangements of their own, a class of windows at a time.
   */
  private Optional<RowCopy> purge(List<SharedArrangement> settled, long narrowedBy) {
    for (SharedArrangement one : settled) {
      List<ArrangementReader> readers = misfits(one);
      if (one.floor > one.supply.unreadThrough) {
        one.supply.narrowedAt = OptionalLong.empty();
      } else if (readers.isEmpty()
          && !isTooLargeToCopy(one)
          && one.supply.narrowedAt.stream().anyMatch(at -> at <= narrowedBy)) {
        readers = List.copyOf(one.readers);
      }
      if (!readers.isEmpty()) {
        ArrangementSpec spec =
            readers.stream()
                .map(reader -> reader.input.read().spec())
                .reduce(ArrangementSpec::withColumnsOf)
                .orElseThrow();
        return Optional.of(begin(ArrangementChoice.unguarded(spec), readers));
      }
    }
    return Optional.empty();
  }

  /** The copy of a whole arrangement has all its rows, so it would only be given up. */
  private boolean isTooLargeToCopy(SharedArrangement one) {
    return one.supply.filters().isWhole() && !store.hasRoomForCopyOf(one);
  }

  /** Rows leave in the order in which they came, which an offsite limit cannot always wait for. */
  private Optional<RowCopy> withoutOverdueRows(List<SharedArrangement> settled) {
    return settled.stream()
        .filter(one -> one.rows.hasOverdueRows(one.floor))
        .findFirst()
        .map(one -> begin(one.supply.values(), List.copyOf(one.readers)));
  }

  private Optional<RowCopy> withoutLostRows(List<SharedArrangement> settled) {
    return settled.stream()
        .filter(one -> one.lostAfter != Time.FOR_EVER && !isTooLargeToCopy(one))
        .filter(one -> one.readers.stream().allMatch(ArrangementReader::readsOnlyClosedRows))
        .findFirst()
        .map(
            one ->
                begin(
                    one.supply.values(),
                    List.copyOf(one.readers),
                    row -> one.rows.clockAt(row) > one.lostAfter));
  }

  private static List<ArrangementReader> misfits(SharedArrangement one) {
    int own = WindowClass.of(one.windowMillis);
    Set<List<RowSelection.Equality>> keptAnyway =
        one.hasOneFilter()
            ? Set.of()
            : one.readers.stream()
                .filter(reader -> reader.windowClass == own)
                .map(reader -> reader.equalities)
                .collect(Collectors.toSet());
    return one.readers.stream()
        .filter(
            reader ->
                reader.windowClass > own
                    || (!one.hasOneFilter()
                        && !keptAnyway.contains(reader.equalities)
                        && one.hasExactly(reader.equalities)))
        .findFirst()
        .map(
            first ->
                one.readers.stream()
                    .filter(reader -> reader.windowClass == first.windowClass)
                    .toList())
        .orElse(List.of());
  }

  private RowCopy begin(ArrangementSpec spec, List<ArrangementReader> readers) {
    return begin(spec, readers, _ -> false);
  }

  private RowCopy begin(
      ArrangementSpec spec, List<ArrangementReader> readers, LongPredicate isLeftOut) {
    var begun = new RowCopy(store, schema.get(), spec, readers, isLeftOut);
    intake.added(begun.target);
    return begun;
  }
}
