package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.fakes.Machine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A purge needs room for a copy of what it rewrites, so it should rewrite little, and once. */
class RoomForPurgesTest {
  private static final String READER =
      """
      .decl o(parcel: symbol, tier: symbol) .output o
      o(p, k) :- booked{parcel: p, customer: c, at: t}, account{customer: c, tier: k} @ t.
      """;

  private final OfficeFleet fleet = new OfficeFleet(1, 2, 2, 1).withOffice();

  RoomForPurgesTest() {
    fleet.retain(2 * HOUR);
    fleet.deploy("reader", READER);
  }

  @Test
  void anExpiryThatEndsNoRowOfAReferenceRewritesNoTallyNodesStore() {
    fleet.change("account", false, "C", 1L, "gold", 1L);
    fleet.send("booked", "P", "d000", HOUR, "C");
    close(HOUR);
    int before = fleet.nodes.tally("t0").disk().erasures();
    close(10 * HOUR);
    close(11 * HOUR);
    assertThat(fleet.nodes.catalog.fleet().retention().expiredThrough())
        .isGreaterThanOrEqualTo(HOUR);

    assertThat(fleet.nodes.tally("t0").disk().erasures())
        .as("the rewrites of its store")
        .isEqualTo(before);
  }

  @Test
  void aPurgeThatIsBrokenOffLeavesNoCopyBehind() {
    List<byte[]> rows =
        IntStream.range(0, 2_000)
            .mapToObj(i -> OfficeFleet.row(false, "customer " + i, 1L, "gold", (long) i))
            .toList();
    assertThat(fleet.append(OfficeFleet.OFFICE, "account", rows)).isInstanceOf(Depot.Acked.class);
    fleet.change("account", false, "customer 0", HOUR, "silver", 0L);
    close(HOUR);
    long unpurged = bytesAtOffice();
    // No purge can end before both twins have saved past it.
    fleet.nodes.tally("t1").crash();
    close(10 * HOUR);
    long withOneCopy = bytesAtOffice();
    assertThat(withOneCopy).isGreaterThan(unpurged + 10 * rows.size());

    for (int restart = 0; restart < 3; restart++) {
      ScriptedFleet.site(OfficeFleet.OFFICE).forEach(node -> fleet.nodes.member(node).crash());
      ScriptedFleet.site(OfficeFleet.OFFICE).forEach(node -> fleet.nodes.member(node).start());
      fleet.nodes.world.run(20_000);
    }

    assertThat(bytesAtOffice())
        .as("the office's store after three restarts")
        .isLessThan(withOneCopy + (withOneCopy - unpurged) / 2);
  }

  @Test
  void andNoneBeginsWithoutRoomForItsCopy() {
    fleet.change("account", false, "C", 1L, "a secret tier", 1L);
    fleet.change("account", false, "C", HOUR, "silver", 0L);
    close(HOUR);
    office().forEach(node -> node.disk().setFreeBytes(bytesAtOffice() / 2));
    close(10 * HOUR);

    assertThat(fleet.nodesWith("a secret tier")).contains("office-a");
    assertThat(office()).anyMatch(node -> node.node().warning().orElse("").contains("MiB more"));

    office().forEach(node -> node.disk().setFreeBytes(Long.MAX_VALUE));
    close(11 * HOUR);
    assertThat(fleet.nodesWith("a secret tier")).isEmpty();
    assertThat(office()).allMatch(node -> node.node().warning().isEmpty());
  }

  @Test
  void aPurgeGoesOnFromAnyPageAndKeepsEachRowOnce() {
    for (int batch = 0; batch < 10; batch++) {
      var rows = new ArrayList<byte[]>();
      for (int i = 0; i < 1_000; i++) {
        rows.add(OfficeFleet.row(false, "customer " + batch + "." + i, 1L, "gold", (long) i));
      }
      assertThat(fleet.append(OfficeFleet.OFFICE, "account", rows)).isInstanceOf(Depot.Acked.class);
    }
    fleet.change("account", false, "customer 0.0", HOUR, "silver", 0L);
    close(HOUR);
    fleet.nodes.world.setWallMillis(10 * HOUR);
    fleet.close(10 * HOUR, "d000", "d001", OfficeFleet.OFFICE);

    int breaks = 0;
    for (int kept = 0; kept < 10_000 && breaks < 20; kept = keptRows().size(), breaks++) {
      long before = officeLog().length();
      assertThat(
              fleet.nodes.world.runUntil(
                  () -> office().stream().allMatch(it -> it.node().log().length() > before),
                  60_000))
          .isTrue();
      office().forEach(Machine::crash);
      office().forEach(Machine::start);
    }
    fleet.nodes.world.run(60_000);

    assertThat(breaks).isBetween(3, 19);
    assertThat(office().getFirst().node().log().start()).isPositive();
    assertThat(keptRows()).hasSize(10_000).doesNotHaveDuplicates();
  }

  private List<ByteBuffer> keptRows() {
    Log log = officeLog();
    return LongStream.range(log.start(), log.length())
        .mapToObj(log::read)
        .flatMap(entry -> entry instanceof Entry.Kept it ? it.facts().rows().stream() : Stream.of())
        .map(ByteBuffer::wrap)
        .toList();
  }

  private Log officeLog() {
    return new Log(office().getFirst().disk().durableView(), new Streams(OfficeFleet.SCHEMA));
  }

  private List<Machine<DepotNode>> office() {
    return ScriptedFleet.site(OfficeFleet.OFFICE).stream().map(fleet.nodes::member).toList();
  }

  private void close(long through) {
    fleet.nodes.world.setWallMillis(Math.max(through, fleet.nodes.world.wallMillis()));
    fleet.close(through, "d000", "d001", OfficeFleet.OFFICE);
    fleet.nodes.world.run(60_000);
  }

  private long bytesAtOffice() {
    return fleet.nodes.member("office-a").disk().items().entrySet().stream()
        .mapToLong(item -> item.getKey().length + item.getValue().length)
        .sum();
  }
}
