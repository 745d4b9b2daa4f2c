package dev.tallymark.depot.feed;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.seal.Cut;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The stateful parts that are behind the {@link Dispatcher}. Those at one position share a pass
 * over the log, whose old entries the {@link HistorySpool} searches for them.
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

  /** The newest entries are in memory, and answers wait for them. */
  private static final int RECENT_ENTRIES = 64;

  private final Works works;
  private final GuardIndex<StatefulPart> index;
  private final Owner owner;
  private final DutyCycle duty;

  /** Each is either alone, or waits at its position, or is in the middle of a pass's entry. */
  private final Set<StatefulPart> all = new LinkedHashSet<>();

  private final LinkedHashSet<StatefulPart> alone = new LinkedHashSet<>();
  private final TreeMap<Long, Set<StatefulPart>> waiting = new TreeMap<>();
  private final Pass foremost;
  private final Pass hindmost;
  private final List<Pass> passes;
  private long turns;
  private boolean yielding;

  /** The index has every part of the depot's lane. */
  LaggingParts(Works works, HistorySpool spool, GuardIndex<StatefulPart> index, Owner owner) {
    this.works = works;
    this.index = index;
    this.owner = owner;
    foremost = new Pass(false, new OldEngineInput(works, spool, all));
    hindmost = new Pass(true, new OldEngineInput(works, spool, all));
    passes = List.of(foremost, hindmost);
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

  /** The spool has been emptied, or nobody needs it. */
  void leaveSpool() {
    passes.forEach(pass -> pass.input.close());
  }

  /** Whether a call of {@link #work} could bring any nearer to the end. */
  boolean hasWork(long end) {
    if (all.isEmpty()) {
      return false;
    }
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
      leaveSpool();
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
    final OldEngineInput input;
    final LinkedHashSet<StatefulPart> woken = new LinkedHashSet<>();
    Set<StatefulPart> members = new LinkedHashSet<>();
    long position;

    /** No fact between its position and this entry concerns the members. */
    long quietUntil;

    /** Whether its last turn ended because its next entry is being read on another thread. */
    boolean awaitsWorkers;

    Pass(boolean fromBehind, OldEngineInput input) {
      this.input = input;
      this.fromBehind = fromBehind;
    }

    /** Ends the entry that it is in, and goes on to others only if it may. */
    void work(long end, boolean mayBegin, Fuel fuel) {
      while (fuel.isLeft() && (!members.isEmpty() || (mayBegin && !waiting.isEmpty()))) {
        if (members.isEmpty()) {
          var group = fromBehind ? waiting.firstEntry() : waiting.lastEntry();
          boolean old = group.getKey() + RECENT_ENTRIES <= end;
          awaitsWorkers = old && !input.isReady(group.getKey(), end, group.getValue(), fuel);
          if (awaitsWorkers) {
            return;
          }
          position = group.getKey();
          members = group.getValue();
          waiting.remove(position);
          fuel.spend(Fuel.A_READ + members.size() / 4);
          if (old) {
            beginOld(fuel);
          } else {
            beginRecent(fuel);
          }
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

    private void beginOld(Fuel fuel) {
      quietUntil = input.next();
      if (input.matches().isEmpty()) {
        awaitingBefore(position + 1).forEach(woken::add);
        return;
      }
      var entry = (Entry.Facts) works.log().read(position);
      FactBatch batch = FactBatch.of(entry.rows());
      var fact = new LocatedFact();
      byte[][] copies = new byte[batch.size()][];
      for (Map.Entry<StatefulPart, BitSet> match : input.matches().entrySet()) {
        BitSet rows = match.getValue();
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
          if (copies[row] == null) {
            fact.open(batch, row, works.added().get(entry.stream()));
            copies[row] = fact.toBytes();
            fuel.spend(1);
          }
          offer(match.getKey(), copies[row]);
        }
      }
    }

    private void beginRecent(Fuel fuel) {
      quietUntil = position + 1;
      switch (works.log().read(position)) {
        case Entry.Facts facts ->
            index.findAll(facts, works.added().get(facts.stream()), this::offer, fuel);
        case Entry.Close _ -> awaitingBefore(position + 1).forEach(woken::add);
        default -> {}
      }
    }

    /** The members that a close before this entry gives work. */
    private Stream<StatefulPart> awaitingBefore(long entry) {
      if (members.stream().noneMatch(StatefulPart::hasEngine)) {
        return Stream.empty();
      }
      Cut cut = works.cut(works.log().prefix(entry).marks());
      return members.stream().filter(part -> part.awaits(cut));
    }

    private void offer(StatefulPart part, byte[] fact) {
      if (members.contains(part)) {
        woken.add(part);
        part.offer(fact);
      }
    }

    private void finish(long end) {
      long next = Math.min(quietUntil, waiting.higherKey(position) instanceof Long met ? met : end);
      long to =
          next > position + 1 && awaitingBefore(next).findAny().isEmpty() ? next : position + 1;
      Set<StatefulPart> moved = members;
      members = new LinkedHashSet<>();
      moved.forEach(part -> part.wakeAt(to));
      if (to < end && !waiting.containsKey(to)) {
        waiting.put(to, moved);
      } else {
        moved.forEach(part -> file(part, end));
      }
    }
  }
}
