package dev.tallymark.simulator;

import dev.tallymark.depot.Entry;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.copy.TwinStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Holds each expiry at a depot against I8, by what is then durable on every disk. */
final class Expiries {
  private final Cluster cluster;
  private long expiries;
  private long carries;
  private long states;

  Expiries(Cluster cluster) {
    this.cluster = cluster;
  }

  /** How long facts are kept, in some of the runs that are long enough for twins to save. */
  static OptionalLong draw(long seed, Shape shape) {
    var own = new Dice(new SplittableRandom(Long.reverse(seed) + 8));
    return shape.tallies() > 1 && shape.millis() >= 20_000 && own.percent(50)
        ? OptionalLong.of(own.between(1, shape.wallClock() ? 8_000 : 6))
        : OptionalLong.empty();
  }

  Map<String, Long> counts() {
    return new TreeMap<>(
        Map.of("logs shortened", expiries, "facts carried on", carries, "states logged", states));
  }

  void logged() {
    states++;
  }

  /** {@code gone} are the facts that the depot's log no longer has anywhere. */
  void check(DepotRecord depot, Entry.Expire expiry, List<Fact> gone) {
    expiries++;
    carries += expiry.carries() ? 1 : 0;
    Fleet fleet = cluster.newestFleet();
    Retention retention = fleet.retention();
    for (Fact fact : gone) {
      Violation.check(
          fact.clock() <= depot.closed(Revisions.NEWEST.streamNumber(fact.stream())),
          "only closed facts expire",
          fact);
      Violation.check(
          fact.clock() <= retention.expiredThrough(),
          "a fact expires only once the catalog knows that it may",
          fact);
      Violation.check(
          depot.closed(0) == Time.FOR_EVER
              || fact.clock() <= depot.horizon() - retention.factsMillis().orElseThrow(),
          "no fact expires before its time",
          fact);
    }
    long newest = gone.stream().mapToLong(Fact::clock).max().orElse(Time.NEVER);
    for (Deployment program : fleet.runs().toList()) {
      if (!gone.isEmpty()
          && program.since() <= newest
          && program.quotas() > 0
          && !hasMissedASite(program)) {
        IntStream.range(0, fleet.shardsOf(program.generation()).size())
            .forEach(shard -> checkSaved(depot.name(), expiry.start(), program, shard));
      }
    }
  }

  /** A suspended run holds no fact back. */
  private boolean hasMissedASite(Deployment run) {
    return cluster.tallies().stream()
        .filter(Machine::isUp)
        .flatMap(machine -> machine.node().tally().suspended(run).stream())
        .flatMap(reason -> MissedSites.namedIn(reason).stream())
        .anyMatch(depot -> cluster.missedSites().mayHaveMissed(run, depot));
  }

  private void checkSaved(String depot, long position, Deployment program, int shard) {
    long copies = 0;
    for (Machine<Node.AtTally> machine : cluster.tallies()) {
      Optional<Holdings> saved =
          TwinStore.holdingsOn(machine.disk().durableView(), new LaneShard(program.lane(), shard))
              .map(Holdings::decode);
      copies +=
          saved.filter(one -> one.position(depot, program.id()) >= position).isPresent() ? 1 : 0;
    }
    // A disk may be lost between a twin's word and the depot's deed.
    Violation.check(
        copies >= (cluster.copies().areShort() ? 1 : 2),
        "facts expire only once their effects are durable on two nodes",
        depot,
        "shard " + shard,
        program);
  }
}
