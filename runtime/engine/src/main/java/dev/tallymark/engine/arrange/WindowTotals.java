package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.arrange.CountedWindow.Partition;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Invariant;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One program's place in a {@link WindowCounter}: which totals it has been given. Programs that
 * share a counter take its totals each under its own cuts.
 */
final class WindowTotals {
  /** A group's count, the position of one of its rows, and the closes that made it final. */
  record Total(long position, ByteBuffer labels, long count, long end, Depots owners) {}

  private final WindowCounter counter;
  private final int stream;

  /** By the end of a window, the numbers of its partitions whose totals have all been given. */
  private final TreeMap<Long, BitSet> given = new TreeMap<>();

  private final ArrayDeque<Partition> due = new ArrayDeque<>();

  /** The last total that has been given of the first due partition, if any has. */
  private int taken;

  /** It wants nothing of the windows that end before this time. */
  private long from;

  // Until there is a new partition, none but those that are due is closed by this cut.
  private @Nullable Cut searchedUnder;
  private long partitionsSearched;

  WindowTotals(WindowCounter counter, int stream, long from) {
    this.counter = counter;
    this.stream = stream;
    this.from = from;
  }

  WindowCounter counter() {
    return counter;
  }

  long from() {
    synchronized (counter) {
      return from;
    }
  }

  /** The last time of the earliest window that has a total to give. */
  OptionalLong firstEnd() {
    synchronized (counter) {
      for (CountedWindow window : counter.windowsEndingFrom(from)) {
        int first = given.get(window.end) instanceof BitSet done ? done.nextClearBit(0) : 0;
        if (first < window.ordered.size()) {
          return OptionalLong.of(window.end);
        }
      }
      return OptionalLong.empty();
    }
  }

  /** The depots that have yet to close a window which has a total to give. */
  List<Engine.Holdup> holdups(Cut cut) {
    synchronized (counter) {
      var first = new LinkedHashMap<String, Engine.Holdup>();
      for (CountedWindow window : counter.windowsEndingFrom(from)) {
        for (Partition partition : pendingIn(window).toList()) {
          List<String> depots = cut.awaited(stream, partition.owners);
          depots.stream()
              .filter(depot -> cut.through(stream, depot) < window.end)
              .forEach(
                  depot -> first.putIfAbsent(depot, new Engine.Holdup(depot, stream, window.end)));
        }
      }
      return List.copyOf(first.values());
    }
  }

  /** Whether the cut would make some total final. */
  boolean awaits(Cut cut) {
    synchronized (counter) {
      return closedBy(cut).findAny().isPresent();
    }
  }

  /** Whether a total is final under the cut. Every row from before the cut must be folded in. */
  boolean hasTotalUnder(Cut cut) {
    synchronized (counter) {
      if (due.isEmpty()
          && (!Objects.equals(cut, searchedUnder) || partitionsSearched != counter.partitions())) {
        searchedUnder = cut;
        partitionsSearched = counter.partitions();
        closedBy(cut).forEach(due::add);
      }
      return !due.isEmpty();
    }
  }

  /** Whether the window of the next total must be counted again, by a new counter. */
  boolean hasNextMoved() {
    return counter.hasMoved(due.element().window);
  }

  /** Takes one of the totals that {@link #hasTotalUnder} has found, earliest first. */
  Total takeTotal() {
    synchronized (counter) {
      Partition next = due.element();
      next.isOut = true;
      taken = taken == Rows.NONE ? next.first : next.window.after(taken);
      Invariant.check(taken != Rows.NONE, "a partition that is due has a total");
      Total total = next.window.total(next, taken);
      if (next.window.after(taken) == Rows.NONE) {
        taken = Rows.NONE;
        given.computeIfAbsent(next.window.end, _ -> new BitSet()).set(next.number);
        counter.releaseIfSpent(due.remove());
      }
      return total;
    }
  }

  boolean wants(Partition partition) {
    return partition.window.end >= from
        && !(given.get(partition.window.end) instanceof BitSet done && done.get(partition.number));
  }

  /** It has been given all the totals of the windows that end before this time. */
  void forgetBefore(long time) {
    synchronized (counter) {
      if (time > from) {
        from = time;
        given.headMap(time).clear();
        counter.forgetSpentWindows();
      }
    }
  }

  private Stream<Partition> pendingIn(CountedWindow window) {
    return window.ordered.stream().filter(this::wants);
  }

  private Stream<Partition> closedBy(Cut cut) {
    return counter.windowsEndingFrom(from).stream()
        .takeWhile(window -> window.end <= cut.furthest(stream))
        .flatMap(this::pendingIn)
        .filter(partition -> partition.window.end <= cut.through(stream, partition.owners));
  }
}
