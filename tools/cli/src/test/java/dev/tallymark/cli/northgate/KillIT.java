package dev.tallymark.cli.northgate;

import static dev.tallymark.cli.northgate.Northgate.HOUR;

import dev.tallymark.bench.play.Inbox;
import dev.tallymark.bench.run.Workload;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.cli.cluster.Node;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Each kind of node gets {@code kill -9} with facts under way, and is started again. */
class KillIT {
  // Owner and replica; and each tally node, so a twin of both shards and the catalog's leader too.
  private static final List<String> VICTIMS =
      List.of("d000-a", "t0", "d000-b", "t1", "d001-b", "t2");

  @Test
  void noAcknowledgedFactIsLostAndNoAnswerChanges(@TempDir Path temp) throws Exception {
    try (var fleet = new Northgate(temp, 6, 6)) {
      fleet.addAllPrograms();
      int hour = 0;
      for (String name : VICTIMS) {
        Node victim = fleet.cluster.node(name);
        fleet.play(hour, hour + 6, 3);
        fleet.player.play((hour + 9) * HOUR);
        victim.kill();
        hour += 12;
        fleet.player.play(hour * HOUR);
        victim.start();
        victim.awaitServing();
      }
      fleet.finishAndCompare(hour);

      for (var tally : fleet.clients.cluster().tallies()) {
        for (String program : Workload.NORTHGATE) {
          try (var again = new Inbox(fleet.clients.analystAt(List.of(tally)), program, 1)) {
            Northgate.assertSame(
                program + " at " + tally.name(),
                again.await(hour * HOUR).rows(),
                fleet.inbox(program).rows());
          }
        }
      }
      for (String depot : fleet.clients.cluster().depots()) {
        for (String stream : Fact.STREAMS) {
          assertAudit(fleet, depot, stream);
        }
      }
    }
  }

  private static void assertAudit(Northgate fleet, String depot, String stream) throws Exception {
    Set<List<String>> acked =
        fleet.oneMachine.facts().stream()
            .filter(fact -> fact.depot().equals(depot) && fact.stream().equals(stream))
            .map(fact -> fact.values().stream().map(String::valueOf).toList())
            .collect(Collectors.toSet());
    for (var member : fleet.clients.cluster().site(depot)) {
      var held = new HashSet<List<String>>();
      fleet
          .clients
          .depotAt(List.of(member))
          .audit(stream, row -> held.add(row.valueStream().map(JsonNode::asString).toList()));
      Northgate.assertSame(stream + " at " + member.name(), held, acked);
    }
  }
}
