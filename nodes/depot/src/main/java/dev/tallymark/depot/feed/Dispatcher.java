package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.Readers;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Mark;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log once for all the stateful parts that are asleep, and wakes those that an entry
 * concerns. Each gets one slice of time before the entry counts as passed. A part that needs more
 * is left behind, among the {@link LaggingParts}, until it has caught up. So are all that a close
 * has waited for too long.
 */
final class Dispatcher implements LaggingParts.Owner {
  private static final long WORK_AN_ENTRY = 20;

  /** About 10 ms. Those that it leaves behind cost a second seal, so it is not less. */
  private static final long WORK_BEFORE_A_SEAL = 100_000;

  private final Works works;
  private final CommittedLog log;
  private final GuardIndex<StatefulPart> index;
  private final Savings savings;
  private final Set<StatefulPart> all = new LinkedHashSet<>();

  /** Those that have an engine. */
  private final Set<StatefulPart> begun = new LinkedHashSet<>();

  private final LinkedHashSet<StatefulPart> woken = new LinkedHashSet<>();
  private final LaggingParts behind;

  /** By when they last derived something. */
  private final TreeMap<Long, Set<StatefulPart>> byQuiet = new TreeMap<>();

  private long passed;
  private boolean withinEntry;
  private long changes;
  private long lastClose = Long.MAX_VALUE;
  private long closeBeforeLast = Long.MAX_VALUE;

  /** What the parts may yet take while a close waits behind them. Null if none does. */
  private @Nullable Fuel patience;

  private @Nullable List<DepotClaim.Holding> holding;

  Dispatcher(Works works, HistorySpool spool, Runnable again) {
    this.works = works;
    log = works.log();
    index = new GuardIndex<>(works.streams());
    behind = new LaggingParts(works, spool, index, this);
    savings = new Savings(works, again);
    passed = log.length();
  }

  /** Every part that is not {@link #behind} has evaluated the entries before this one. */
  long passed() {
    return passed;
  }

  Collection<StatefulPart> behind() {
    return behind.all();
  }

  Collection<StatefulPart> begun() {
    return begun;
  }

  /** Rises whenever a part has worked. */
  long changes() {
    return changes;
  }

  /** What the candidates that are pending here wait for. */
  List<DepotClaim.Holding> holding() {
    if (begun.isEmpty()) {
      return List.of();
    }
    if (holding == null) {
      List<Mark> marks = log.prefix(passed).marks();
      holding =
          begun.stream()
              .flatMap(
                  part ->
                      part.holding().stream()
                          .filter(
                              one ->
                                  behind.contains(part)
                                      || Mark.of(marks, one.stream()).through() < one.needed()))
              .sorted(Comparator.comparingLong(DepotClaim.Holding::needed))
              .toList();
    }
    return holding;
  }

  /** The part has evaluated the entries before this one. */
  long evaluated(StatefulPart part) {
    return behind.contains(part) ? part.position() : passed;
  }

  /** Its position, or {@code Long.MAX_VALUE} until two closes have gone by. */
  long closeBeforeLast() {
    return closeBeforeLast;
  }

  /** Those that have derived something at this position or after it. */
  Collection<Set<StatefulPart>> derivingFrom(long position) {
    return byQuiet.tailMap(position, false).values();
  }

  /** Every part has evaluated the entries before this one. */
  long slowest() {
    return behind.all().stream().mapToLong(StatefulPart::position).reduce(passed, Math::min);
  }

  Optional<Readers.Snapshot> snapshot(StatefulPart part) {
    return withinEntry
        ? Optional.empty()
        : part.snapshot(behind.contains(part) ? part.position() : passed);
  }

  /** The log's start has moved. False if some part cannot go on as it is. */
  boolean outlastExpiry() {
    behind.leaveSpool();
    return slowest() >= log.start() && all.stream().allMatch(StatefulPart::outlastExpiry);
  }

  /**
   * Nothing in the log before {@code first} concerns it. False if what has expired does, and no
   * state makes up for that.
   */
  boolean add(StatefulPart part, LongSupplier first) {
    LongSupplier from = () -> Math.min(first.getAsLong(), passed);
    if (!part.resume(savings.idleThrough(part), from)) {
      if (part.hasCheckpoint()) {
        savings.forget(part);
      }
      if (!part.beginAgain(from)) {
        return false;
      }
    }
    all.add(part);
    behind.add(part);
    index.add(part.guard(), part);
    note(part, 0);
    return true;
  }

  void remove(StatefulPart part) {
    Stream.of(all, begun, woken).forEach(parts -> parts.remove(part));
    behind.remove(part);
    index.remove(part.guard(), part);
    unfile(part, part.derivations().quietFrom());
    savings.remove(part);
    changes++;
    holding = null;
  }

  void yieldToFlows(boolean flowsAreBusy) {
    behind.yieldToFlows(flowsAreBusy);
  }

  void stop() {
    savings.stop();
  }

  /** Says whether there is more to do. {@code complete} if every program's part has been added. */
  boolean work(Fuel live, Supplier<Fuel> forOld, boolean complete) {
    if (patience == null && isCloseWaiting()) {
      patience = new Fuel(WORK_BEFORE_A_SEAL, works.host().clock());
    }
    while (live.isLeft() && (withinEntry || passed < log.length())) {
      if (!withinEntry) {
        dispatch(live);
        withinEntry = true;
      } else if (woken.isEmpty()) {
        withinEntry = false;
        passed++;
      } else if (patience == null) {
        runLive(woken.removeFirst(), live);
      } else if (patience.isLeft()) {
        patience.spend(runLive(woken.removeFirst(), live));
      } else {
        woken.forEach(behind::add);
        woken.clear();
      }
    }
    if (patience != null && !isCloseWaiting()) {
      patience = null;
    }
    // In the middle of an entry a part must not fall asleep, for it has not been shown that entry.
    if (!withinEntry) {
      behind.work(passed, forOld);
    }
    return savings.work(forOld.get(), complete && !withinEntry ? this::savedThrough : null)
        || withinEntry
        || passed < log.length()
        || behind.hasWork(passed);
  }

  private boolean isCloseWaiting() {
    return !all.isEmpty()
        && passed < log.length()
        && !log.prefix(passed).marks().equals(log.prefix(log.length()).marks());
  }

  private Savings.Idle savedThrough() {
    var through = new TreeMap<Long, Long>();
    for (StatefulPart part : all) {
      through.put(part.program(), part.savedThrough(evaluated(part)));
    }
    return new Savings.Idle(passed, through);
  }

  private void dispatch(Fuel fuel) {
    fuel.spend(WORK_AN_ENTRY);
    switch (log.read(passed)) {
      case Entry.Facts facts when !all.isEmpty() ->
          index.findAll(facts, works.added().get(facts.stream()), this::offer, fuel);
      case Entry.Close(var marks) -> {
        if (!begun.isEmpty()) {
          wakeAwaiting(works.cut(marks));
        }
        savings.closed();

        closeBeforeLast = lastClose;
        lastClose = passed;
        holding = null;
      }
      default -> {}
    }
  }

  private void wakeAwaiting(Cut cut) {
    for (StatefulPart part : begun) {
      if (part.awaits(cut)) {
        wake(part);
      }
    }
  }

  private void offer(StatefulPart part, byte[] fact) {
    if (wake(part)) {
      part.offer(fact);
    }
  }

  private boolean wake(StatefulPart part) {
    if (behind.contains(part)) {
      return false;
    }
    part.wakeAt(passed);
    woken.add(part);
    return true;
  }

  /** Gives what it has spent. */
  private long runLive(StatefulPart part, Fuel fuel) {
    long spent = run(part, passed + 1, fuel);
    if (part.position() <= passed || !part.maySleep()) {
      behind.add(part);
    }
    return spent;
  }

  @Override
  public long run(StatefulPart part, long end, Fuel fuel) {
    long quietFrom = part.derivations().quietFrom();
    long spent = part.work(end, fuel);
    note(part, quietFrom);
    return spent;
  }

  @Override
  public void caughtUp(StatefulPart part) {
    note(part, part.derivations().quietFrom());
  }

  private void note(StatefulPart part, long wasQuietFrom) {
    if (part.undefinedResults() > 0) {
      works.undefinedChanges().note();
    }
    changes++;
    holding = null;
    long quietFrom = part.derivations().quietFrom();
    if (quietFrom != wasQuietFrom) {
      unfile(part, wasQuietFrom);
      byQuiet.computeIfAbsent(quietFrom, _ -> new LinkedHashSet<>()).add(part);
    }
    if (part.hasEngine()) {
      begun.add(part);
    }
    savings.note(part);
  }

  private void unfile(StatefulPart part, long quietFrom) {
    byQuiet.computeIfPresent(
        quietFrom, (_, parts) -> parts.remove(part) && parts.isEmpty() ? null : parts);
  }
}
