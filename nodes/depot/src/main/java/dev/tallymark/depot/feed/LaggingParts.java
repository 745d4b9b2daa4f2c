package dev.tallymark.depot.feed;

import dev.tallymark.depot.Entry;
import dev.tallymark.seal.Cut;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The stateful parts that are behind the {@link Dispatcher}. Those at one position share a pass
 * over the log.
 *
 * <p>Two passes run in turn. One moves the hindmost parts, which pick the others up on their way,
 * so that a burst of new programs costs about one reading of the log. The other moves the foremost,
 * so that a program that needs little history does not wait for one that needs all of it. A part
 * that does not finish an entry in one slice of time goes on alone, and holds up neither.
 */
final class LaggingParts {
  /** What the dispatcher does for a part. */
  interface Owner {
    /** Gives it one slice of time for the entries before {@code end}, and says what it spent. */
    long run(StatefulPart part, long end, Fuel fuel);

    /** It is no longer behind. */
    void caughtUp(StatefulPart part);
  }

  /** Parts that are not far ahead of the hindmost move this much slower, so that they meet. */
  private static final int SLOWDOWN = 8;

  /** While they yield, they rest this many times as long as they have worked. */
  private static final int REST_FACTOR = 3;

  private final Works works;
  private final GuardIndex<StatefulPart> index;
  private final Owner owner;
  private final DutyCycle duty;
  private final GuardPrefetch prefetch;

  /** Each is either alone, or waits at its position, or is in the middle of a pass's entry. */
  private final Set<StatefulPart> all = new LinkedHashSet<>();

  private final LinkedHashSet<StatefulPart> alone = new LinkedHashSet<>();
  private final TreeMap<Long, Set<StatefulPart>> waiting = new TreeMap<>();
  private final Pass foremost = new Pass(false);
  private final Pass hindmost = new Pass(true);
  private final List<Pass> passes = List.of(foremost, hindmost);
  private long turns;
  private boolean yielding;

  /** The index has every part of the depot's lane. */
  LaggingParts(Works works, GuardIndex<StatefulPart> index, Owner owner) {
    this.works = works;
    this.index = index;
    this.owner = owner;
    prefetch = new GuardPrefetch(works, all);
    duty = new DutyCycle(works.host().clock(), REST_FACTOR);
  }

  /** Not to be changed. */
  Collection<StatefulPart> all() {
    return all;
  }

  boolean contains(StatefulPart part) {
    return all.contains(part);
  }

  void add(StatefulPart part) {
    if (all.add(part)) {
      alone.add(part);
    }
  }

  void remove(StatefulPart part) {
    if (all.remove(part)) {
      alone.remove(part);
      waiting.values().removeIf(group -> group.remove(part) && group.isEmpty());
      for (Pass pass : passes) {
        pass.members.remove(part);
        pass.woken.remove(part);
      }
    }
  }

  /** The workers' jobs have been cancelled. */
  void forgetPrefetched() {
    prefetch.clear();
  }

  /** Whether a call of {@link #work} could bring any nearer to the end. */
  boolean hasWork(long end) {
    boolean awaitWorkers =
        hindmost.awaitsWorkers && (foremost.awaitsWorkers || !isAnyFarAhead(end));
    return (!waiting.isEmpty() && !awaitWorkers)
        || passes.stream().anyMatch(pass -> !pass.members.isEmpty())
        || alone.stream().anyMatch(part -> part.position() < end);
  }

  /**
   * Whether to leave most of the thread to the flows. Every twin keeps the depots level, so rows
   * that wait at one depot hold up the backfill of the whole fleet.
   */
  void yieldToFlows(boolean flowsAreBusy) {
    yielding = flowsAreBusy;
  }

  /** Works on the entries before {@code end}, which is where the dispatcher stands. */
  void work(long end, Supplier<Fuel> fuels) {
    long began = works.now();
    if (all.isEmpty()) {
      prefetch.clear();
    }
    passes.forEach(pass -> pass.awaitsWorkers = false);
    if (all.isEmpty() || (yielding && duty.isResting())) {
      return;
    }
    Fuel fuel = fuels.get();
    for (int left = alone.size(); left > 0 && fuel.isLeft(); left--) {
      StatefulPart part = alone.removeFirst();
      if (!part.maySleep()) {
        owner.run(part, Math.min(part.position() + 1, end), fuel);
      }
      file(part, end);
    }
    foremost.work(end, ++turns % SLOWDOWN == 0 || isAnyFarAhead(end), fuels.get());
    hindmost.work(end, true, fuels.get());
    duty.workedSince(began);
  }

  /** Whether some parts have at most half as far to go as the hindmost. */
  private boolean isAnyFarAhead(long end) {
    if (waiting.isEmpty()) {
      return false;
    }
    long last = hindmost.members.isEmpty() ? waiting.firstKey() : hindmost.position;
    return end - waiting.lastKey() <= (end - last) / 2;
  }

  private void file(StatefulPart part, long end) {
    if (!part.maySleep()) {
      alone.add(part);
    } else if (part.position() < end) {
      waiting.computeIfAbsent(part.position(), _ -> new LinkedHashSet<>()).add(part);
    } else {
      all.remove(part);
      owner.caughtUp(part);
    }
  }

  /** Takes the parts at one position through one entry, and then chooses a position again. */
  private final class Pass {
    final boolean fromBehind;
    final LinkedHashSet<StatefulPart> woken = new LinkedHashSet<>();
    Set<StatefulPart> members = new LinkedHashSet<>();
    long position;

    /** Whether its last turn ended because its next entry is being read on another thread. */
    boolean awaitsWorkers;

    Pass(boolean fromBehind) {
      this.fromBehind = fromBehind;
    }

    /** Ends the entry that it is in, and goes on to others only if it may. */
    void work(long end, boolean mayBegin, Fuel fuel) {
      while (fuel.isLeft() && (!members.isEmpty() || (mayBegin && !waiting.isEmpty()))) {
        if (members.isEmpty()) {
          var group = fromBehind ? waiting.firstEntry() : waiting.lastEntry();
          awaitsWorkers =
              group.getValue().size() > 1 && prefetch.awaits(group.getKey(), end, group.getValue());
          if (awaitsWorkers) {
            return;
          }
          waiting.remove(group.getKey());
          begin(group, end, fuel);
        } else if (!woken.isEmpty()) {
          StatefulPart part = woken.removeFirst();
          owner.run(part, position + 1, fuel);
          if (part.position() <= position || !part.maySleep()) {
            members.remove(part);
            alone.add(part);
          }
        } else {
          finish(end);
        }
      }
    }

    private void begin(Map.Entry<Long, Set<StatefulPart>> group, long end, Fuel fuel) {
      position = group.getKey();
      if (group.getValue().size() == 1) {
        // Its own guard is cheaper than the index of all. It stops where it finds company.
        StatefulPart part = group.getValue().iterator().next();
        owner.run(part, waiting.higherKey(position) instanceof Long next ? next : end, fuel);
        file(part, end);
        fuel.spend(1);
        return;
      }
      members = group.getValue();
      fuel.spend(Fuel.A_READ + members.size() / 4);
      GuardPrefetch.Selection selected = prefetch.take(position, members);
      switch (selected == null ? works.log().read(position) : works.log().peek(position)) {
        case Entry.Facts _ when selected != null -> selected.byPart().forEach(this::offerAll);
        case Entry.Facts facts ->
            index.findAll(facts, works.added().get(facts.stream()), this::offer, fuel);
        case Entry.Close(var marks) -> {
          Cut cut = works.cut(marks);
          members.stream().filter(part -> part.awaits(cut)).forEach(woken::add);
        }
        default -> {}
      }
    }

    private void offerAll(StatefulPart part, List<byte[]> facts) {
      if (members.contains(part)) {
        woken.add(part);
        facts.forEach(part::offer);
      }
    }

    private void offer(StatefulPart part, byte[] fact) {
      if (members.contains(part)) {
        woken.add(part);
        part.offer(fact);
      }
    }

    private void finish(long end) {
      Set<StatefulPart> moved = members;
      members = new LinkedHashSet<>();
      moved.forEach(part -> part.wakeAt(position + 1));
      if (position + 1 < end && !waiting.containsKey(position + 1)) {
        waiting.put(position + 1, moved);
      } else {
        moved.forEach(part -> file(part, end));
      }
    }
  }
}
