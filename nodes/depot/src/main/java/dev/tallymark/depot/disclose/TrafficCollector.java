package dev.tallymark.depot.disclose;

import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.ledger.Account;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Moves what the flows have counted into the ledger, every few seconds and when it is read. */
final class TrafficCollector {
  private static final long LEAST_PERIOD_MILLIS = 5_000;
  private static final long MOST_PERIOD_MILLIS = 60_000;

  /** Each collection visits every program. */
  private static final long PERIOD_MILLIS_PER_PROGRAM = 20;

  private final Clock clock;
  private final Genesis genesis;
  private final Ledger ledger;
  private final Alarm alarm;
  private final List<FlowTraffic> uncollected = new ArrayList<>();
  private final Map<Account, TrafficSums.Count> ofLookups = new TreeMap<>();

  /** For the programs that an earlier version stored without an outline. */
  private final Map<Long, Outline> compiled = new HashMap<>();

  /** Programs that have gone from the catalog lately. A flow may still have counts for them. */
  private List<Deployment> departed = new ArrayList<>();

  private List<Deployment> departedBefore = List.of();
  private Fleet fleet;

  TrafficCollector(Clock clock, Genesis genesis, Fleet fleet, Ledger ledger) {
    this.clock = clock;
    this.genesis = genesis;
    this.fleet = fleet;
    this.ledger = ledger;
    alarm = new Alarm(clock, this::collect);
  }

  void follow(Fleet newer) {
    if (!newer.onlyAddsProgramsTo(fleet) && departed.addAll(fleet.programsNotIn(newer))) {
      schedule();
    }
    fleet = newer;
  }

  void add(FlowTraffic flow) {
    uncollected.add(flow);
    schedule();
  }

  void add(Account account, long tuples, long bytes) {
    TrafficSums.Count count = ofLookups.computeIfAbsent(account, _ -> new TrafficSums.Count());
    count.tuples += tuples;
    count.bytes += bytes;
    schedule();
  }

  void collect() {
    if (!ledger.isCaughtUp()) {
      schedule();
      return;
    }
    if (!uncollected.isEmpty()) {
      var sums = new TrafficSums();
      uncollected.forEach(flow -> flow.collect(sums));
      uncollected.clear();
      charge(sums);
    }
    ofLookups.forEach((account, count) -> ledger.addTraffic(account, count.tuples, count.bytes));
    ofLookups.clear();
    departedBefore = departed;
    departed = new ArrayList<>();
  }

  private void charge(TrafficSums sums) {
    var runs = new TreeMap<Long, Deployment>();
    Stream.of(departedBefore, departed, fleet.programs().values())
        .flatMap(Collection::stream)
        .flatMap(Deployment::runs)
        .forEach(run -> runs.put(run.id(), run));
    compiled.keySet().retainAll(runs.keySet());
    Long2ObjectMap<TrafficSums.Count> charges =
        sums.shareOut(readersByExtract(sums.hasExtracts() ? runs.values() : List.of()));
    for (Deployment run : runs.values()) {
      if (charges.get(run.id()) instanceof TrafficSums.Count count) {
        ledger.addTraffic(Account.of(run.name(), run.author()), count.tuples, count.bytes);
      }
    }
  }

  private Long2ObjectMap<LongArrayList> readersByExtract(Collection<Deployment> runs) {
    var index = new Long2ObjectOpenHashMap<LongArrayList>();
    for (Deployment run : runs) {
      for (Extract extract : outlineOf(run).extracts()) {
        LongArrayList readers = index.computeIfAbsent(extract.id(), _ -> new LongArrayList());
        // Two sends of a plan may be one extract.
        if (readers.isEmpty() || readers.topLong() != run.id()) {
          readers.add(run.id());
        }
      }
    }
    return index;
  }

  private Outline outlineOf(Deployment program) {
    return program
        .outline()
        .orElseGet(
            () ->
                compiled.computeIfAbsent(
                    program.id(), _ -> Planned.of(program, genesis).outline()));
  }

  private void schedule() {
    long period =
        Math.min(
            LEAST_PERIOD_MILLIS + PERIOD_MILLIS_PER_PROGRAM * fleet.programs().size(),
            MOST_PERIOD_MILLIS);
    alarm.within(clock.millisToMidSecondWithin(period));
  }
}
