package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How a change of text or table shares the derivations out between the version that it begins and
 * the earlier ones. Each output is divided at a clock, so that a derivation belongs to a version by
 * its facts, and not by the moment at which that version's own rules make it final.
 *
 * @param clocks by output. The new version gives the derivations with a positive fact after it, and
 *     the previous one those with a positive fact up to it. With no clocks, only the stamps count.
 * @param factlessUntil the previous version gives its derivations with no positive fact that are
 *     final by then
 * @param previousUntil no answer of the previous version is stamped later
 * @param olderUntil the versions before that one give up what they have not decided by then
 * @param passedOver by output, what else the previous version keeps, if anything
 */
public record Division(
    SortedMap<String, Long> clocks,
    long factlessUntil,
    long previousUntil,
    long olderUntil,
    SortedMap<String, PassedOver> passedOver) {
  /** Before a first version, and after the last. Between two, it is yet to be worked out. */
  public static final Division NONE =
      new Division(Collections.emptySortedMap(), Time.NEVER, Time.NEVER, Time.FOR_EVER);

  public Division(
      SortedMap<String, Long> clocks, long factlessUntil, long previousUntil, long olderUntil) {
    this(clocks, factlessUntil, previousUntil, olderUntil, Collections.emptySortedMap());
  }

  /** Earlier versions give nothing that is final both after this time and after their own end. */
  public static Division givingUp(long time) {
    return NONE.givingUpAt(time);
  }

  /**
   * Divides each output at the earliest clock, not below the one before, such that neither version
   * can make a derivation with a later positive fact final by the time of the change.
   *
   * @param before the division with which the old version began
   * @param firstFact the program sees no fact with an earlier clock
   */
  public static Division between(
      ClockBounds old,
      Division before,
      ClockBounds next,
      TableChange tables,
      long at,
      long firstFact) {
    var passedOver = new TreeMap<String, PassedOver>();
    var clocks = new TreeMap<String, Long>();
    long factlessUntil = at;
    long until = at;
    for (String output : next.outputs()) {
      long after = before.clockOf(output);
      long latest =
          Math.max(old.latestFact(output, at, tables), next.latestFact(output, at, tables));
      long clock = latest == Time.NEVER ? at : Math.max(after, latest);
      clocks.put(output, clock);
      factlessUntil = Math.max(factlessUntil, old.factlessUntil(output, next, at));
      PassedOver kept = old.passedOverBy(next, tables, output, clock, at);
      passedOver.put(output, kept);
      until = Math.max(until, kept.lastDeadline());
      long last = Math.max(clock, kept.lastTick());
      if (after < last && firstFact <= last) {
        until = Math.max(until, old.lastStamp(output, clock, kept));
      }
    }
    passedOver.values().removeIf(PassedOver.NONE::equals);
    return new Division(
        Collections.unmodifiableSortedMap(clocks),
        factlessUntil,
        Math.max(until, factlessUntil),
        Time.FOR_EVER,
        Collections.unmodifiableSortedMap(passedOver));
  }

  /** The same clocks, with the earlier versions ended as by {@link #givingUp}. */
  public Division givingUpAt(long time) {
    return new Division(clocks, Time.NEVER, Time.NEVER, time);
  }

  /** The same, once the facts have shown that no candidate of the previous version waits longer. */
  public Division withLastWait(long time) {
    return new Division(
        clocks, factlessUntil, Math.max(time, factlessUntil), olderUntil, passedOver);
  }

  public boolean givesUpEarlier() {
    return olderUntil != Time.FOR_EVER;
  }

  /** Whether the previous version ends by the clocks of its facts, and not by its stamps alone. */
  boolean endsPreviousByClocks() {
    return !clocks.isEmpty() && !givesUpEarlier();
  }

  long clockOf(String output) {
    return clocks.getOrDefault(output, Time.NEVER);
  }

  public void write(Out out) {
    out.list(clocks.entrySet(), (clock, o) -> o.text(clock.getKey()).signed(clock.getValue()));
    out.signed(factlessUntil).signed(previousUntil).signed(olderUntil);
    if (!passedOver.isEmpty()) {
      PassedOver.writeAll(passedOver, out);
    }
  }

  /** It must be all that is left to read. */
  public static Division read(In in) {
    var clocks = new TreeMap<String, Long>();
    for (int left = in.index(); left > 0; left--) {
      clocks.put(in.text(), in.signed());
    }
    return new Division(
        Collections.unmodifiableSortedMap(clocks),
        in.signed(),
        in.signed(),
        in.signed(),
        in.hasMore() ? PassedOver.readAll(in) : Collections.emptySortedMap());
  }
}
