package dev.tallymark.cli.northgate;

import static dev.tallymark.cli.northgate.Northgate.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.bench.run.Workload;
import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Node;
import dev.tallymark.cli.cluster.Shell;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Facts expire, and every node is restarted in turn with facts under way, as for an upgrade. */
class LongLifeIT {
  @Test
  void noAnswerChanges(@TempDir Path temp) throws Exception {
    try (var fleet = new Northgate(temp, 7, 2)) {
      for (String name : Workload.NORTHGATE) {
        if (!name.equals("cut_off")) { // which has no answers with only two depots
          // The fact at -1 below is not among those that the answers are compared with.
          fleet.clients.analyst().addSince(name, Cluster.program(name), 0);
          fleet.follow(name, Cluster.program(name));
        }
      }
      fleet.clients.admin().retain(Optional.of(Duration.ofHours(8)), Optional.empty());
      Node owner = fleet.cluster.node("d000-a");
      String early = Cluster.scan("early", "d000", -1);
      owner.insist("POST", "/v1/facts/scan", early).is(200);
      int hour = 30;
      fleet.play(0, hour, 3);
      Shell.eventually(
          "the first fact to expire",
          () -> !owner.get("/v1/facts/scan").text().contains("\"early\""));
      owner.insist("POST", "/v1/facts/scan?late=keep", early).is(409);
      fleet
          .cluster
          .node("t0")
          .insist("PUT", "/v1/programs/old?since=0", Cluster.program("missing"))
          .is(422);
      Node tally = fleet.cluster.node("t0");
      String lookingBack = "/v1/programs/old?start=" + 20 * HOUR;
      assertThat(tally.insist("PUT", lookingBack, Cluster.program("missing")).is(422).text())
          .contains("have expired", "`since`");

      for (Node node : fleet.cluster.nodes()) {
        fleet.player.play((hour + 3) * HOUR);
        node.signal("TERM");
        Shell.eventually(node.name() + " to end", () -> !node.listens());
        hour += 6;
        fleet.player.play(hour * HOUR);
        node.start();
        node.awaitServing();
      }
      fleet.finishAndCompare(hour);
    }
  }
}
