package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import java.util.List;
import java.util.stream.IntStream;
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
  @KnownBug("the rewrites of its store")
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
  @KnownBug("the office's store after three restarts")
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
