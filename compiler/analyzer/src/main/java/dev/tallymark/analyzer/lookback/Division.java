package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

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
  /**
   * Whoever asks for a change.
   *
   * @param doubts is told each reason why a row could still fall between two versions
   * @param warnings is told those that take facts about one thing on both sides of the clock
   * @param keepsWorkAtDepots whether rows that one depot decides may leave it only as answers
   */
  public record Asker(
      Consumer<String> doubts, Consumer<String> warnings, boolean keepsWorkAtDepots) {}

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
   * can make a derivation with a later positive fact final by the time of the change. Where the
   * versions overlap, the clock may be later.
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
      long firstFact,
      Asker asker) {
    var passedOver = new TreeMap<String, PassedOver>();
    var clocks = new TreeMap<String, Long>();
    long until = at;
    ClockBounds evaluated = old.evaluating(tables.before());
    for (String output : next.outputs()) {
      long after = before.clockOf(output);
      long own = old.latestFact(output, at, tables);
      long latest = Math.max(own, next.latestFact(output, at, tables));
      long earliest = latest == Time.NEVER ? at : Math.max(after, latest);
      OutputCut.Outcome cut =
          new OutputCut(old, next, tables, output, at, earliest)
              .find(before, own != Time.NEVER, asker);
      long clock = cut.clock();
      if (cut.hasClock()) {
        clocks.put(output, clock);
      }
      PassedOver kept = cut.kept();
      passedOver.put(output, kept);
      if (kept.bridge().orElse(null) instanceof Bridge bridge) {
        until = Math.max(until, old.lastStamp(output, bridge, at));
      }
      until = Math.max(until, kept.lastDeadline());
      long last = Math.max(clock, kept.lastTick());
      boolean byWindows = kept.lastWindow().isPresent() || before.windowOf(output).isPresent();
      if (byWindows || ((after < last || before.readsBack(output)) && firstFact <= last)) {
        until = Math.max(until, (byWindows ? evaluated : old).lastStamp(output, clock, kept));
      }
    }
    passedOver.values().removeIf(PassedOver.NONE::equals);
    return new Division(
        Collections.unmodifiableSortedMap(clocks),
        at,
        until,
        Time.FOR_EVER,
        Collections.unmodifiableSortedMap(passedOver));
  }

  /** For a caller that has nobody to warn. */
  public static Division between(
      ClockBounds old,
      Division before,
      ClockBounds next,
      TableChange tables,
      long at,
      long firstFact,
      Consumer<String> doubts) {
    return between(old, before, next, tables, at, firstFact, new Asker(doubts, _ -> {}, false));
  }

  /** The same clocks and edges, with the earlier versions ended as by {@link #givingUp}. */
  public Division givingUpAt(long time) {
    var edges = new TreeMap<>(passedOver);
    edges.replaceAll(
        (_, kept) ->
            kept.lastWindow().isPresent()
                ? kept
                : PassedOver.NONE.readingBack(kept.readsBack()).widening(kept.widens()));
    edges.values().removeIf(PassedOver.NONE::equals);
    return new Division(
        clocks, Time.NEVER, Time.NEVER, time, Collections.unmodifiableSortedMap(edges));
  }

  /** The same, once the facts have shown that no candidate of the previous version waits longer. */
  public Division withLastWait(long time) {
    return new Division(
        clocks, factlessUntil, Math.max(time, factlessUntil), olderUntil, passedOver);
  }

  public Division withPassedOver(SortedMap<String, PassedOver> kept) {
    return new Division(clocks, factlessUntil, previousUntil, olderUntil, kept);
  }

  /**
   * For a change at a time. Earlier versions give nothing after {@code progress}, even before it.
   */
  public static Division skipping(long progress, long at) {
    return new Division(NONE.clocks, Time.NEVER, at, progress);
  }

  /** For ever, unless no version owes the answers between this time and the change. */
  public long skipsFrom() {
    return previousUntil == Time.NEVER ? Time.FOR_EVER : olderUntil;
  }

  public boolean givesUpEarlier() {
    return olderUntil != Time.FOR_EVER;
  }

  /** Whether the previous version ends by the clocks of its facts, and not by its stamps alone. */
  public boolean endsPreviousByClocks() {
    return !(clocks.isEmpty() && passedOver.isEmpty()) && !givesUpEarlier();
  }

  /** What its lists of moved deadlines and its bridges take when stored. */
  public int bytesOfDeadlines() {
    var out = new Out();
    passedOver.values().forEach(kept -> kept.deadlines().write(out));
    passedOver.values().forEach(kept -> kept.bridge().ifPresent(bridge -> bridge.write(out)));
    return out.toBytes().length;
  }

  /** If present, this divides the output in place of its clock. */
  public Optional<WindowEdge> windowOf(String output) {
    return passedOver.getOrDefault(output, PassedOver.NONE).lastWindow();
  }

  /**
   * The outputs whose rows may now rest on other facts, so that each version gives its open ones.
   */
  public List<String> overlapping() {
    var outputs = new TreeMap<>(passedOver);
    outputs.values().removeIf(kept -> !kept.readsBack() || kept.widens() || kept.endsTicks());
    return List.copyOf(outputs.keySet());
  }

  boolean readsBack(String output) {
    return passedOver.getOrDefault(output, PassedOver.NONE).readsBack();
  }

  boolean widens(String output) {
    return passedOver.getOrDefault(output, PassedOver.NONE).widens();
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
