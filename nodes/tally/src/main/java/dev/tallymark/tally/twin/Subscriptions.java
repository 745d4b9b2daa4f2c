package dev.tallymark.tally.twin;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.RowOrder.Wanted;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The programs and arrangements that a twin wants every depot to feed, at one moment. */
final class Subscriptions {
  static final Subscriptions NONE = new Subscriptions(0, ProgramSet.NONE, List.of());

  /**
   * What an amendment has to say.
   *
   * @param rows the arrangements that are new, or are wanted otherwise
   * @param changesWork false if a depot would only charge the same rows to other readers
   */
  record Changes(
      ProgramSet added,
      ProgramSet removed,
      List<Wanted> rows,
      ProgramSet removedRows,
      boolean changesWork) {
    static final Changes NONE =
        new Changes(ProgramSet.NONE, ProgramSet.NONE, List.of(), ProgramSet.NONE, false);
  }

  private record Difference(long olderNumber, long arrangement) {}

  private final Map<Difference, Wanted> differences = new HashMap<>();
  private final long number;
  private final ProgramSet programs;
  private final List<Wanted> rows;

  /** By the number of the older one. Hundreds of depots ask for the same few. */
  private final Map<Long, Changes> comparisons = new HashMap<>();

  private Subscriptions(long number, ProgramSet programs, List<Wanted> rows) {
    this.number = number;
    this.programs = programs;
    this.rows = rows;
  }

  /** Only for the twin's newest. */
  Subscriptions next(ProgramSet newPrograms, List<Wanted> newRows) {
    return new Subscriptions(number + 1, newPrograms, newRows);
  }

  ProgramSet programs() {
    return programs;
  }

  ProgramSet arrangements() {
    return ProgramSet.of(rows.stream().map(Wanted::id).toList());
  }

  /** Some of its arrangements, as an amendment names them to a flow that has the older ones. */
  List<Wanted> rowsSince(Subscriptions older, ProgramSet arrangements) {
    return rows.stream()
        .filter(wanted -> arrangements.has(wanted.id()))
        .map(
            wanted ->
                differences.computeIfAbsent(
                    new Difference(older.number, wanted.id()), _ -> older.shorten(wanted)))
        .toList();
  }

  private Wanted shorten(Wanted newer) {
    return rows.stream()
        .filter(own -> own.id() == newer.id())
        .findFirst()
        .map(newer::differenceFrom)
        .orElse(newer);
  }

  Changes since(Subscriptions older) {
    if (older.number == number) {
      return Changes.NONE;
    }
    return comparisons.computeIfAbsent(older.number, _ -> compare(older));
  }

  private Changes compare(Subscriptions older) {
    var before = new HashMap<Long, Wanted>();
    older.rows.forEach(wanted -> before.put(wanted.id(), wanted));
    List<Wanted> changed =
        rows.stream()
            .filter(now -> !(before.get(now.id()) instanceof Wanted then && then.serves(now)))
            .toList();
    boolean hasOtherRows =
        changed.stream()
            .anyMatch(now -> !(before.get(now.id()) instanceof Wanted then && then.hasRowsOf(now)));
    rows.forEach(wanted -> before.remove(wanted.id()));
    return new Changes(
        programs.without(older.programs),
        older.programs.without(programs),
        changed,
        ProgramSet.of(before.keySet()),
        hasOtherRows || !before.isEmpty() || !programs.equals(older.programs));
  }
}
