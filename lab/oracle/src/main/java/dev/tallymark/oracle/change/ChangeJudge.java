package dev.tallymark.oracle.change;

import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.change.Goal.Breach;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Holds what subscribers got from one output, over a chain of changes, against the goals. */
public final class ChangeJudge {
  /**
   * What the author of a program knows of it, and the product does not.
   *
   * @param subject what a row is about, whatever else it shows: a parcel, or a depot's day
   * @param hasOneTotal whether it is a report whose rows show all that groups their totals
   */
  public record Reading(Function<List<Object>, Object> subject, boolean hasOneTotal) {
    public static final Reading EACH_ROW = new Reading(row -> row, false);
  }

  private final Succession chain;
  private final List<Set<List<Object>>> given;
  private final List<Breach> breaches = new ArrayList<>();

  private ChangeJudge(Succession chain, List<Set<List<Object>>> given) {
    this.chain = chain;
    this.given = given;
  }

  /**
   * @param given for each version, the rows that came under its number
   */
  public static List<Breach> breaches(
      Succession chain, Reading reading, List<Set<List<Object>>> given) {
    var judge = new ChangeJudge(chain, given);
    for (int place = 0; place < given.size(); place++) {
      for (List<Object> row : given.get(place)) {
        judge.checkAllowed(place, row);
      }
    }
    judge.checkOwed(row -> row);
    judge.checkOwed(reading.subject());
    if (chain.isIdle()) {
      judge.checkNothingIsAltered();
    }
    if (reading.hasOneTotal()) {
      judge.checkTotals(reading.subject());
    }
    return judge.breaches.stream().distinct().toList();
  }

  private void checkAllowed(int place, List<Object> row) {
    String what = "version %d gives %s".formatted(place + 1, row);
    if (!chain.rows(place).contains(row)) {
      breaches.add(Goal.NO_FALSE_ROW.breach("%s", what));
    } else if (!chain.mayBeFinalByItsEnd(place, row)) {
      breaches.add(Goal.OLD_VERSION_STOPS.breach("%s after %d", what, chain.until(place)));
    } else if (!chain.mayBeFinalAfterItBegan(place, row) && !chain.mayCatchUp(place, row)) {
      breaches.add(Goal.HISTORY_STAYS.breach("%s from before %d", what, chain.from(place)));
    }
  }

  /** This knows nothing of keys or of open waits, and so has no excuse to make. */
  private void checkNothingIsAltered() {
    long start = chain.from(0);
    for (List<Object> row : chain.rows(0)) {
      boolean came = given.stream().anyMatch(rows -> rows.contains(row));
      if (came ? !chain.mayBeFinalAfterItBegan(0, row) : isFinalAfter(0, row, start)) {
        breaches.add(Goal.IDLE_CHANGE_ALTERS_NOTHING.breach("%s %s", came ? "has" : "lacks", row));
      }
    }
  }

  private void checkOwed(Function<List<Object>, Object> subjectOf) {
    List<Map<Object, List<List<Object>>>> derived =
        IntStream.range(0, given.size()).mapToObj(i -> grouped(chain.rows(i), subjectOf)).toList();
    var unanswered = new LinkedHashSet<Object>();
    derived.forEach(rows -> unanswered.addAll(rows.keySet()));
    given.forEach(rows -> rows.forEach(row -> unanswered.remove(subjectOf.apply(row))));
    for (Object subject : unanswered) {
      var rows = derived.stream().map(all -> all.getOrDefault(subject, List.of())).toList();
      IntStream.range(0, rows.size())
          .filter(place -> isOwedBy(place, rows) && !mayYield(place, rows.get(place)))
          .findFirst()
          .ifPresent(
              place ->
                  breaches.add(
                      Goal.NOTHING_OWED_IS_LOST.breach("version %d owes %s", place + 1, rows)));
    }
  }

  /**
   * @param rows what each version derives about one subject, for which no row has come
   */
  private boolean isOwedBy(int place, List<List<List<Object>>> rows) {
    List<List<Object>> own = rows.get(place);
    if (own.stream().anyMatch(row -> chain.mayBeLeftOut(place, row))) {
      return false;
    }
    if (own.stream().anyMatch(row -> chain.isFinalInForce(place, row))) {
      return true;
    }
    return own.stream().anyMatch(row -> isFinalByItsEnd(place, row))
        && (isHandedTo(place, rows)
            || chain
                .predecessors(place)
                .anyMatch(
                    old ->
                        rows.get(old).stream()
                            .filter(open -> isFinalAfter(old, open, chain.from(place)))
                            .anyMatch(open -> hasAStandIn(old, open, place, own))));
  }

  /**
   * Whether the version before it had it after it began, or was handed it in turn. As that one has
   * not given it, it had it open. So this holds even where the oracle cannot tell final times.
   */
  private boolean isHandedTo(int place, List<List<List<Object>>> rows) {
    int old = place - 1;
    if (old < 0
        || mayYield(old, rows.get(old))
        || rows.get(old).stream().anyMatch(row -> chain.mayBeLeftOut(old, row))) {
      return false;
    }
    boolean wasHanded = isHandedTo(old, rows);
    return rows.get(old).stream()
        .filter(open -> wasHanded || isFinalAfter(old, open, chain.from(old)))
        .anyMatch(open -> hasAStandIn(old, open, place, rows.get(place)));
  }

  private boolean hasAStandIn(int old, List<Object> open, int place, List<List<Object>> rows) {
    return rows.stream().anyMatch(past -> chain.standsInFor(old, open, place, past));
  }

  private boolean isFinalByItsEnd(int place, List<Object> row) {
    return chain.times(place, row).anyMatch(time -> time.latest() <= chain.until(place));
  }

  private boolean isFinalAfter(int place, List<Object> row, long after) {
    return chain.times(place, row).anyMatch(time -> time.isSurelyWithin(after, Event.FOR_EVER));
  }

  private boolean mayYield(int place, List<List<Object>> rows) {
    List<List<Object>> earlier = given.subList(0, place).stream().flatMap(Set::stream).toList();
    return rows.stream()
        .allMatch(
            row ->
                chain.mayYieldTo(place, row, earlier)
                    || chain.mayBeASecondTotal(place, row, earlier));
  }

  /** One version may have several rows for a key, such as tied winners. */
  private void checkTotals(Function<List<Object>, Object> keyOf) {
    var all = given.stream().flatMap(Set::stream).collect(Collectors.toSet());
    for (List<List<Object>> totals : grouped(all, keyOf).values()) {
      if (IntStream.range(0, given.size()).noneMatch(i -> chain.rows(i).containsAll(totals))) {
        breaches.add(Goal.ONE_TOTAL_FOR_A_KEY.breach("%s", totals));
      }
    }
  }

  private static Map<Object, List<List<Object>>> grouped(
      Set<List<Object>> rows, Function<List<Object>, Object> subjectOf) {
    return rows.stream()
        .collect(Collectors.groupingBy(subjectOf, LinkedHashMap::new, Collectors.toList()));
  }
}
