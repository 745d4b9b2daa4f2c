package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.depot.log.IndexLimits;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to one old part of a depot's store, which lies unnoticed until something reads it. */
class DamagedLogTest {
  private static final String SEEN =
      ".decl seen(p: symbol)\n.output seen\nseen(p) :- scan{parcel: p}.";
  private static final int HOURS = 80;

  private static final byte[] OLD_ENTRY = Space.LOG.key().octet(2).fixed(HOURS).toBytes();
  private static final byte[] INDEX_PAGES = Space.FACTS.key().octet(6).toBytes();

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Machine<DepotNode> owner = fleet.member("d000-a");
  private final Machine<DepotNode> replica = fleet.member("d000-b");
  private final List<String> parcels = new ArrayList<>();

  DamagedLogTest() {
    for (int hour = 1; hour <= HOURS; hour++) {
      parcels.add("p" + hour);
      fleet.scan("p" + hour, "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR, "d000");
    }
    // These bring a checkpoint of the index, so after a restart all the rest is only on the disk.
    List<String> bulk =
        IntStream.range(0, IndexLimits.USUAL.checkpointFacts()).mapToObj(i -> "b" + i).toList();
    parcels.addAll(bulk);
    fleet.scans(bulk, "d000", (HOURS + 1) * HOUR, "delivered");
    fleet.close((HOURS + 1) * HOUR, "d000");
    restart(owner);
    restart(replica);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackfillThatMeetsADamagedEntryGoesOnFromTheMendedLog(boolean arranged) {
    owner.disk().corruptKeys(key -> Arrays.equals(key, OLD_ENTRY));
    Deployment missing =
        fleet.deploy(
            "missing",
            arranged ? ScriptedFleet.example("missing") : ScriptedFleet.unarrangedMissing());
    fleet.close((HOURS + 25) * HOUR, "d000");
    assertThat(fleet.answers("t0", missing).stream().map(List::getFirst))
        .containsExactlyInAnyOrderElementsOf(parcels.subList(0, HOURS));
    assertMended(owner);
  }

  @Test
  void aRetryThatMeetsADamagedIndexPageIsStillKnown() {
    owner.disk().corruptKeys(DamagedLogTest::isIndexPage);
    // Its time is closed, so a depot that had forgotten it would refuse it as late.
    var retry = Values.encode(List.of("p40", "d000", 40 * HOUR, "r", "arrive", 0L, "a signer"));
    var replies = new ArrayList<Depot.Reply>();
    replica.call(node -> node.append(0, List.of(retry), false, replies::add));
    fleet.settle();
    assertThat(replies).containsExactly(new Depot.Acked(1, List.of()));
    assertMended(owner);
  }

  @Test
  void aReplicaThatMeetsADamagedIndexPageIsRefilledBeforeTheAck() {
    replica.disk().corruptKeys(DamagedLogTest::isIndexPage);
    parcels.add("new");
    fleet.scan("new", "d000", (HOURS + 2) * HOUR, "arrive");
    assertMended(replica);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d000-a", "d000-b"})
  void aMemberWhoseLogIsTornBelowAnAckGetsTheRestFromItsPartner(String name) {
    Machine<DepotNode> member = fleet.member(name);
    FakeDisk.Copy torn = member.disk().copy();
    parcels.add("acked");
    fleet.scan("acked", "d000", (HOURS + 2) * HOUR, "arrive");
    owner.powerCut();
    replica.powerCut();
    member.restore(torn);
    owner.start();
    replica.start();
    assertMended(member);
  }

  /** The member has every fact again, for it alone has them once its partner's disk is gone. */
  private void assertMended(Machine<DepotNode> member) {
    fleet.settle();
    assertThat(member.disk().isCorrupt()).as("the damage is still unnoticed").isFalse();
    Machine<DepotNode> partner = member == owner ? replica : owner;
    partner.wipe();
    partner.start();
    Deployment seen = fleet.deploy("seen", SEEN);
    assertThat(fleet.answers("t0", seen).stream().map(row -> (String) row.getFirst()).sorted())
        .containsExactlyElementsOf(parcels.stream().sorted().toList());
  }

  private void restart(Machine<DepotNode> member) {
    member.crash();
    member.start();
    fleet.settle();
  }

  private static boolean isIndexPage(byte[] key) {
    return Arrays.mismatch(key, INDEX_PAGES) == INDEX_PAGES.length;
  }
}
