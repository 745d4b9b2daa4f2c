package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.OfficeFleet.SCHEMA;
import static dev.tallymark.simulator.ReferenceCampaignTest.SHAPES;
import static dev.tallymark.simulator.ScriptedFleet.site;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.SnapshotOutcome;
import dev.tallymark.depot.SnapshotStep;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.Permit;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The office loses its disks in the middle of a random history. To the oracle, the changes that it
 * had not closed never came, and each snapshot is one more change of every key.
 */
class LostOfficeCampaignTest {
  private static final int READERS = 8;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("references.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReaderGoesOn(long seed) {
    var play = new ReferencePlay(seed);
    OfficeFleet fleet = play.fleet.withOffice();
    play.sites.add(OFFICE);
    IntStream.range(0, 20).forEach(_ -> play.change(Reference.BEGINNING));
    for (int i = 0; i < READERS; i++) {
      String source = SHAPES.get((int) ((seed * READERS + i) % SHAPES.size()));
      LocalWork work = play.pick(List.of(LocalWork.values()));
      play.readers.add(
          new ReferencePlay.Reader(
              fleet.deploy("p" + i, source, StartPoint.BEGINNING, work), source, 0));
    }
    playSteps(play, 0, 6);
    long closed = play.closes.merge(OFFICE, 4_499L, Math::max);
    fleet.close(closed, OFFICE);
    fleet.nodes.world.run(60_000);

    site(OFFICE).forEach(member -> fleet.nodes.member(member).wipe());
    site(OFFICE).forEach(member -> fleet.nodes.member(member).start());
    fleet.nodes.world.run(30_000);
    fleet.nodes.member("office-a").disk().grant(Permit.REFERENCES_LOST);
    fleet.facts.removeIf(fact -> fact.depot().equals(OFFICE) && fact.clock() > closed);
    fleet.nodes.world.run(play.random.nextInt(20_000));
    SCHEMA.references().forEach(reference -> sendSnapshot(play, reference, closed + 1));
    play.closes.put(OFFICE, closed + 2);
    playSteps(play, 6, 14);
    play.sites.forEach(site -> fleet.close(Time.FOR_EVER, site));
    fleet.nodes.world.run(60_000);

    play.readers.forEach(play::judge);
  }

  private static void playSteps(ReferencePlay play, int from, int to) {
    for (int step = from; step < to; step++) {
      for (String site : play.sites) {
        play.play(site, step * ReferencePlay.STEP);
      }
      play.strike();
    }
  }

  /** Each key that there has been gets one of its earlier rows, or none. */
  private static void sendSnapshot(ReferencePlay play, Relation relation, long time) {
    Reference reference = Reference.of(relation);
    var byKey = new LinkedHashMap<List<Object>, List<Fact>>();
    for (Fact fact : play.fleet.facts) {
      if (fact.stream().equals(relation.name())) {
        List<Object> key = reference.key().stream().map(fact.values()::get).toList();
        byKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(fact);
      }
    }
    var rows = new ArrayList<byte[]>();
    for (List<Fact> earlier : byKey.values()) {
      var values = new ArrayList<>(play.pick(earlier).values());
      if (values.get(reference.deleted()).equals(0L) && play.random.nextInt(3) > 0) {
        values.set(reference.clock(), ReferenceRow.UNSTAMPED);
        rows.add(Values.encode(values));
      } else {
        values.set(reference.deleted(), 1L);
      }
      values.set(reference.clock(), time);
      play.fleet.facts.add(new Fact(relation.name(), OFFICE, time, values));
    }
    send(play.fleet, relation, new SnapshotStep.Begin());
    if (!rows.isEmpty()) {
      send(play.fleet, relation, new SnapshotStep.Part(0, rows));
    }
    while (send(play.fleet, relation, new SnapshotStep.End(rows.size()))
        instanceof SnapshotOutcome.UnderWay) {
      play.fleet.nodes.world.run(100);
    }
  }

  private static SnapshotOutcome send(OfficeFleet fleet, Relation relation, SnapshotStep step) {
    int stream = SCHEMA.streamNumber(relation.name());
    Depot.Reply reply =
        fleet.call(OFFICE, (node, done) -> node.snapshot(stream, relation.name(), step, done));
    return ((Depot.SnapshotReply) reply).outcome();
  }
}
