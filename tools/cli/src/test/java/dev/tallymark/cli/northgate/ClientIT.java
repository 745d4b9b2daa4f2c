package dev.tallymark.cli.northgate;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static dev.tallymark.cli.northgate.Northgate.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.bench.play.Inbox;
import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Node;
import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Refused;
import dev.tallymark.client.TallyClient;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java client, against a real fleet. */
class ClientIT {
  // More than a depot takes in one call.
  private static final int PARCELS = 20_000;
  private static final String PADDING = "x".repeat(1_000);

  @Test
  void fromFactsToEvidence(@TempDir Path temp) throws Exception {
    try (var fleet = new Northgate(temp, 8, 1)) {
      DepotClient depot = fleet.clients.depot("d000");
      TallyClient analyst = fleet.clients.analyst();
      analyst.add("missing", Cluster.program("missing"));
      assertThat(analyst.programs()).containsExactly("missing");

      try (var one = new Inbox(analyst, "missing", 1);
          var two = new Inbox(analyst, "missing", 2)) {
        depot.closeThrough(1, "scan");
        List<String> scans =
            IntStream.range(0, PARCELS)
                .mapToObj(i -> scan("P" + i, "d000", i).strip().replace("Signer", PADDING))
                .toList();
        assertThat(depot.append("scan", scans, DepotClient.Late.DROP)).containsExactly(0, 1);
        depot.closeThrough(24 * HOUR + PARCELS / 2);
        one.await(24 * HOUR + PARCELS / 2);
        assertThat(analyst.waiting("missing"))
            .containsExactly(new TallyClient.Holdup("d000", "scan", 24 * HOUR + PARCELS / 2));

        // One subscriber must resume elsewhere, and the other must go on with its second node.
        Node first = fleet.cluster.node("t0");
        first.kill();
        depot.closeThrough(25 * HOUR);
        for (Inbox inbox : List.of(one, two)) {
          assertThat(inbox.await(25 * HOUR).answers()).hasSize(PARCELS - 2);
          assertThat(inbox.rows()).hasSize(PARCELS - 2);
        }
        assertThat(analyst.evidence(one.answers().getLast().seal().orElseThrow()))
            .singleElement()
            .extracting(TallyClient.Mark::count)
            .isEqualTo(PARCELS - 2L);

        analyst.remove("missing");
        assertThatThrownBy(() -> two.await(Long.MAX_VALUE))
            .isInstanceOf(Refused.class)
            .hasMessageStartingWith("404");
      }
    }
  }
}
