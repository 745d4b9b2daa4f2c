package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The open waits of one output that no fact ties to the old version, and that the next one would
 * take for past. The old version keeps them.
 *
 * @param lastTick it keeps the ticks up to this one, as {@link TickWindow} says
 * @param deadlines it keeps these {@linkplain MovedDeadlines moved deadlines}
 * @param lastDeadline and none that is later
 * @param nextTables empty, unless a plan of store format 7 or earlier finds the deadlines in these
 *     tables. That plan can go on, but to make another, they must be listed first.
 * @param lastWindow if present, it keeps just the windows up to this edge, whatever their facts
 * @param endsTicks whether it gives a row of ticks and tables only if that is final by the change,
 *     or is among the deadlines
 * @param readsBack whether the next version gives all its open rows, however early their facts
 * @param widens whether the next version may derive a row from facts that it passes over, and owe
 *     it by a later one. A further change that drops such later facts must then overlap.
 * @param bridge it also keeps the rows that this finds
 */
public record PassedOver(
    long lastTick,
    DeadlineList deadlines,
    long lastDeadline,
    List<String> nextTables,
    Optional<WindowEdge> lastWindow,
    boolean endsTicks,
    boolean readsBack,
    boolean widens,
    Optional<Bridge> bridge) {
  static final PassedOver NONE = ticksUpTo(Time.NEVER);

  private PassedOver(
      long lastTick,
      DeadlineList deadlines,
      long lastDeadline,
      List<String> nextTables,
      Optional<WindowEdge> lastWindow) {
    this(
        lastTick,
        deadlines,
        lastDeadline,
        nextTables,
        lastWindow,
        false,
        false,
        false,
        Optional.empty());
  }

  static PassedOver ticksUpTo(long lastTick) {
    return of(lastTick, DeadlineList.NONE, Time.NEVER);
  }

  static PassedOver of(long lastTick, DeadlineList deadlines, long lastDeadline) {
    return new PassedOver(lastTick, deadlines, lastDeadline, List.of(), Optional.empty());
  }

  static PassedOver windowsUpTo(WindowEdge edge) {
    return new PassedOver(Time.NEVER, DeadlineList.NONE, Time.NEVER, List.of(), Optional.of(edge));
  }

  PassedOver endingTicks() {
    return with(true, readsBack, widens, bridge);
  }

  PassedOver readingBack(boolean does) {
    return with(endsTicks, does, widens, bridge);
  }

  PassedOver widening(boolean does) {
    return with(endsTicks, readsBack, does, bridge);
  }

  PassedOver with(Optional<Bridge> other) {
    return with(endsTicks, readsBack, widens, other);
  }

  private PassedOver with(boolean ends, boolean back, boolean wider, Optional<Bridge> other) {
    return new PassedOver(
        lastTick, deadlines, lastDeadline, nextTables, lastWindow, ends, back, wider, other);
  }

  /** The names of the next version's tables, if the old one reads them. */
  Stream<String> tables() {
    return Stream.concat(
        nextTables.stream(), bridge.stream().flatMap(one -> one.next().tables().stream()));
  }

  static void writeAll(SortedMap<String, PassedOver> byOutput, Out out) {
    out.list(byOutput.entrySet(), (one, o) -> one.getValue().write(o.text(one.getKey())));
    boolean overlaps =
        byOutput.values().stream()
            .anyMatch(one -> !one.equals(one.with(false, false, false, Optional.empty())));
    if (overlaps
        || byOutput.values().stream()
            .anyMatch(
                one -> !one.deadlines.equals(DeadlineList.NONE) || one.lastWindow.isPresent())) {
      for (PassedOver one : byOutput.values()) {
        one.deadlines.write(out);
        WindowEdge.write(one.lastWindow, out);
      }
    }
    if (overlaps) {
      for (PassedOver one : byOutput.values()) {
        out.flag(one.endsTicks).flag(one.readsBack).flag(one.widens).flag(one.bridge.isPresent());
        one.bridge.ifPresent(bridge -> bridge.write(out));
      }
    }
  }

  /** It must be all that is left to read. */
  static SortedMap<String, PassedOver> readAll(In in) {
    var byOutput = new TreeMap<String, PassedOver>();
    for (int left = in.index(); left > 0; left--) {
      byOutput.put(in.text(), read(in));
    }
    if (in.hasMore()) {
      byOutput.replaceAll(
          (_, one) ->
              new PassedOver(
                  one.lastTick,
                  DeadlineList.read(in),
                  one.lastDeadline,
                  one.nextTables,
                  WindowEdge.read(in)));
    }
    if (in.hasMore()) {
      byOutput.replaceAll(
          (_, one) ->
              one.with(
                  in.flag(),
                  in.flag(),
                  in.flag(),
                  in.flag() ? Optional.of(Bridge.read(in)) : Optional.empty()));
    }
    return Collections.unmodifiableSortedMap(byOutput);
  }

  private static PassedOver read(In in) {
    long lastTick = in.signed();
    List<String> nextTables = List.copyOf(in.list(In::text));
    var _ = in.signed(); // unused since format 8
    return new PassedOver(lastTick, DeadlineList.NONE, in.signed(), nextTables, Optional.empty());
  }

  private void write(Out out) {
    out.signed(lastTick).list(nextTables, (table, o) -> o.text(table));
    out.signed(Time.NEVER).signed(lastDeadline);
  }
}
