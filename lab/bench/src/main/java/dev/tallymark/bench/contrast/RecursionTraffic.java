package dev.tallymark.bench.contrast;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Roster;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The tuples that one recursive program sends over a script: on the production nodes, and with its
 * joins hashed across the depots.
 *
 * @param inputs the distinct tuples that it reads of the facts
 * @param steps the probes and tuples of one engine that runs all of our plan
 */
record RecursionTraffic(
    long inputs, Set<List<Object>> answers, SentTuples ours, long steps, HashedJoins naive) {

  /** {@code input} gives what the program reads of a fact, if anything. */
  static RecursionTraffic measure(
      Setting setting, Source program, Function<Fact, Stream<Object>> input) {
    var world = new World(setting.seed());
    var sent = new SentTuples(setting.genesis().fleet());
    world.network().tap(sent);
    var fleet = new RealFleet(world, setting, host -> host);
    Arrivals arrivals = fleet.deploy(program);
    fleet.play();
    world.run(Script.SECOND);
    OneEngine alone = OneEngine.run(setting, program);
    Invariant.check(
        alone.answers().equals(arrivals.rows()), "the fleet answers as one engine does");
    return new RecursionTraffic(
        setting.script().facts().flatMap(input).distinct().count(),
        alone.answers(),
        sent,
        alone.steps(),
        hashed(setting, program));
  }

  /** A dispatch counts only as a leg of its day or half day, however many parcels took it. */
  static Function<Fact, Stream<Object>> legs(long hours) {
    return fact ->
        fact instanceof Fact.Dispatch leg
            ? Stream.of(List.of(leg.depot(), leg.next(), leg.at() / (hours * Script.HOUR)))
            : Stream.empty();
  }

  static Stream<Object> scansAndPackings(Fact fact) {
    return fact instanceof Fact.Scan || fact instanceof Fact.Packed
        ? Stream.of(fact)
        : Stream.empty();
  }

  static HashedJoins hashed(Setting setting, Source source) {
    var underWay = new ArrayDeque<Runnable>();
    Program program = Language.check(setting.genesis().schema(), source).orElseThrow();
    var joins =
        new HashedJoins(program, setting.depots().size(), (_, _, arrive) -> underWay.add(arrive));
    var roster = new Roster(setting.depots());
    setting
        .script()
        .facts()
        .forEach(fact -> joins.add(roster.indexOf(fact.depot()), fact.stream(), fact.values()));
    while (!underWay.isEmpty()) {
      underWay.remove().run();
    }
    return joins;
  }
}
